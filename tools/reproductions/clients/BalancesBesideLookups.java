import io.fencelog.client.FencelogClient;
import io.fencelog.ledger.client.KeyedLedgerClient;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/**
 * Looks up 1,000 absent keys per second. Meanwhile reads two balances, and prints how many
 * of these two calls failed. Arguments: the servers, and whether to look up the absent keys.
 */
public class BalancesBesideLookups {
    public static void main(String[] arguments) throws Exception {
        KeyedLedgerClient ledger = new KeyedLedgerClient(FencelogClient.builder().servers(arguments[0]).connectTransport());
        if (Boolean.parseBoolean(arguments[1])) {
            Executors.newSingleThreadScheduledExecutor()
                    .scheduleAtFixedRate(() -> ledger.lookUp(UUID.randomUUID().toString(), 1), 0, 1, TimeUnit.MILLISECONDS);
        }
        Thread.sleep(12_000);
        List<CompletableFuture<?>> calls = List.of(ledger.getBalance(1), ledger.getBalance(2));
        calls.forEach(call -> System.err.println(call.handle((value, failure) -> value + " " + failure).join()));
        System.out.println(calls.stream().filter(CompletableFuture::isCompletedExceptionally).count());
    }
}
