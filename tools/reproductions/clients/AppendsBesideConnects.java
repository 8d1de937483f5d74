import io.fencelog.api.Committed;
import io.fencelog.client.FencelogClient;
import io.fencelog.client.FencelogTransport;
import io.fencelog.client.LogOperations;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;

/**
 * Submits a burst of connects, and then 20 keyed appends per second for 5 s. Prints the count of appends without a verdict, their median
 * latency and the count of successful connects, and then the last outcome that is not committed.
 * Arguments: the servers, the count of connects, and whether to append through {@code withoutSession}.
 */
public class AppendsBesideConnects {
    public static void main(String[] arguments) throws Exception {
        FencelogTransport transport = FencelogClient.builder().servers(arguments[0]).connectTransport();
        FencelogClient client = transport.connectClient("engine").join();
        LogOperations writer = Boolean.parseBoolean(arguments[2]) ? client.withoutSession() : client;
        for (int index = 0; index < 1000; index++) {
            writer.append(new byte[1], new byte[200], "warm-up-" + index).join();
        }
        AtomicInteger connectedCount = new AtomicInteger();
        for (int index = 0; index < Integer.parseInt(arguments[1]); index++) {
            transport.connectClient("worker-" + index % 100 + "." + index).thenRun(connectedCount::incrementAndGet);
        }
        AtomicInteger unknownCount = new AtomicInteger();
        AtomicReference<Object> lastFailure = new AtomicReference<>("none");
        long[] latencyMillis = new long[100];
        CompletableFuture<?>[] appends = new CompletableFuture<?>[latencyMillis.length];
        for (int index = 0; index < appends.length; index++) {
            int appendIndex = index;
            long startNanos = System.nanoTime();
            appends[index] = writer.append(new byte[1], new byte[1], "payment-" + index).handle((outcome, failure) -> {
                latencyMillis[appendIndex] = (System.nanoTime() - startNanos) / 1_000_000;
                if (!(outcome instanceof Committed)) {
                    unknownCount.incrementAndGet();
                    lastFailure.set(failure == null ? outcome : failure);
                }
                return null;
            });
            Thread.sleep(50);
        }
        CompletableFuture.allOf(appends).join();
        Arrays.sort(latencyMillis);
        System.out.println(unknownCount + " " + latencyMillis[latencyMillis.length / 2] + " " + connectedCount);
        System.out.println(lastFailure);
        Runtime.getRuntime().halt(0);
    }
}
