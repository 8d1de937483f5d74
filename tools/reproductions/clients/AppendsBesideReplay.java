import io.fencelog.client.FencelogClient;
import io.fencelog.client.FencelogTransport;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * After a line of standard input, subscribes to shard 0 from offset 0, and sends 50 keyed appends per second for 20 s. It prints the
 * subscriber's record count, the count of appends without a verdict, and their median latency. Arguments: the servers, and the deadline in ms.
 */
public class AppendsBesideReplay {
    public static void main(String[] arguments) throws Exception {
        FencelogTransport transport = FencelogClient.builder().servers(arguments[0])
                .deadline(Duration.ofMillis(Long.parseLong(arguments[1]))).connectTransport();
        for (int index = 0; index < 200; index++) {
            transport.append(new byte[1], new byte[1], "warm-up-" + index).join();
        }
        System.out.println("connected");
        new BufferedReader(new InputStreamReader(System.in)).readLine();
        transport.describe(0).join(); // The proxy applies its packet size from the next reply on.
        AtomicInteger recordCount = new AtomicInteger();
        AtomicInteger unknownCount = new AtomicInteger();
        transport.subscribe(0, 0, page -> recordCount.addAndGet(page.records().size()));
        long[] latencyMillis = new long[1000];
        CompletableFuture<?>[] appends = new CompletableFuture<?>[latencyMillis.length];
        for (int index = 0; index < appends.length; index++) {
            int appendIndex = index;
            long startNanos = System.nanoTime();
            appends[index] = transport.append(new byte[1], new byte[1], "payment-" + index).handle((outcome, failure) -> {
                latencyMillis[appendIndex] = (System.nanoTime() - startNanos) / 1_000_000;
                return unknownCount.addAndGet(outcome instanceof io.fencelog.api.Committed ? 0 : 1);
            });
            Thread.sleep(20);
        }
        CompletableFuture.allOf(appends).join();
        Arrays.sort(latencyMillis);
        System.out.println(recordCount + " " + unknownCount + " " + latencyMillis[latencyMillis.length / 2]);
    }
}
