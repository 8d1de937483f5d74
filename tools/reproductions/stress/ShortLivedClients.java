import io.fencelog.client.FencelogClient;
import io.fencelog.client.FencelogTransport;
import io.fencelog.ledger.client.LedgerClient;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Usage: SERVERS IDENTITY_COUNT CLIENT_IDS_PER_IDENTITY. Each client connects with sessionsOnDemand, posts one deposit and closes. */
public final class ShortLivedClients {
    public static void main(String[] arguments) throws Exception {
        int identityCount = Integer.parseInt(arguments[1]);
        ExecutorService executor = Executors.newFixedThreadPool(128);
        try (FencelogTransport transport =
                FencelogClient.builder().servers(arguments[0]).sessionsOnDemand(true).connectTransport()) {
            List<Future<?>> futures = new ArrayList<>();
            for (int index = 0; index < identityCount * Integer.parseInt(arguments[2]); index++) {
                String clientId = "payment-worker" + index % identityCount + "." + UUID.randomUUID();
                long account = index % 1000;
                futures.add(executor.submit(() -> {
                    try (FencelogClient client = transport.connectClient(clientId).join()) {
                        new LedgerClient(client).deposit(account, 100).join();
                    }
                }));
            }
            for (Future<?> future : futures) {
                future.get();
            }
        } finally {
            executor.shutdownNow();
        }
    }
}
