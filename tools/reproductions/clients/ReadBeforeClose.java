import io.fencelog.api.FencelogException;
import io.fencelog.client.FencelogClient;
import io.fencelog.client.FencelogTransport;
import io.fencelog.ledger.client.LedgerClient;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Starts one balance read per client, closes that client, and counts the results. Arguments: the servers, and whether to await the read first. */
public class ReadBeforeClose {
    public static void main(String[] arguments) {
        Map<String, Integer> countsByResult = new TreeMap<>();
        try (FencelogTransport transport = FencelogClient.builder().servers(arguments[0]).connectTransport()) {
            for (int round = 0; round < 200; round++) {
                CompletableFuture<String> result;
                try (FencelogClient client = transport.connectClient("engine-" + round).join()) {
                    result = new LedgerClient(client).getBalance(1).thenApply(balance -> "ok")
                            .exceptionally(failure -> ((FencelogException) failure.getCause()).getCode().name());
                    if (Boolean.parseBoolean(arguments[1])) {
                        result.join();
                    }
                }
                countsByResult.merge(result.join(), 1, Integer::sum);
            }
        }
        System.out.println(countsByResult);
    }
}
