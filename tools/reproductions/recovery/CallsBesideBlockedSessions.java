import io.fencelog.client.FencelogClient;
import io.fencelog.client.FencelogTransport;
import io.fencelog.ledger.client.KeyedLedgerClient;
import io.fencelog.ledger.client.LedgerClient;
import io.fencelog.ledger.client.LedgerOutcome;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Sends one deposit to shard 0 in each of many sessions, and then prints the results of other calls to that shard. */
public class CallsBesideBlockedSessions {
    public static void main(String[] arguments) throws Exception {
        int clientCount = Integer.parseInt(arguments[1]);
        long account = Long.parseLong(arguments[2]);
        FencelogTransport transport = FencelogClient.builder().servers(arguments[0]).connectTransport();
        FencelogTransport probeTransport =
                Boolean.parseBoolean(arguments[3]) ? FencelogClient.builder().servers(arguments[0]).connectTransport() : transport;
        List<CompletableFuture<FencelogClient>> clients = new ArrayList<>();
        for (int index = 0; index < clientCount; index++) {
            clients.add(transport.connectClient("engine." + index));
        }
        clients.forEach(CompletableFuture::join);
        clients.forEach(client -> new LedgerClient(client.join()).deposit(account, 1));
        Thread.sleep(3000);
        printResult("retry", () -> new KeyedLedgerClient(probeTransport).deposit("funding", account, 5).join() instanceof LedgerOutcome.Posted);
        Thread.sleep(10_000);
        printResult("checkpoint", () -> probeTransport.setCheckpoint("reports", 0, 0).join() != null);
        System.exit(0);
    }

    private static void printResult(String name, Supplier<Boolean> call) {
        long startNanos = System.nanoTime();
        Object result;
        try {
            result = call.get();
        } catch (RuntimeException e) {
            result = e.getCause();
        }
        System.out.println("result " + name + " " + (System.nanoTime() - startNanos) / 1_000_000 + " " + result);
    }
}
