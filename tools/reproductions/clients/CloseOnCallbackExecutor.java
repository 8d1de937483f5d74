import io.fencelog.client.FencelogClient;
import io.fencelog.ledger.client.LedgerClient;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Sends a deposit and closes the client in a task of its callback executor, and prints the time of close in ms. Arguments: the servers, and the thread count. */
public class CloseOnCallbackExecutor {
    public static void main(String[] arguments) throws Exception {
        ExecutorService executor = Executors.newFixedThreadPool(Integer.parseInt(arguments[1]));
        FencelogClient client = FencelogClient.builder().servers(arguments[0]).callbackExecutor(executor).clientId("engine").connect();
        System.out.println(executor.submit(() -> {
            new LedgerClient(client).deposit(1, 1);
            long startNanos = System.nanoTime();
            client.close();
            return (System.nanoTime() - startNanos) / 1_000_000;
        }).get());
        executor.shutdown();
    }
}
