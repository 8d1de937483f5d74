import io.fencelog.client.FencelogClient;
import io.fencelog.client.FencelogTransport;
import java.nio.ByteBuffer;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/** Usage: SERVERS CONCURRENCY SECONDS SHARD_COUNT QUERY_BYTES QUERY_MICROS RESULT_BYTES. Queries a CostlyQueryMachine in a closed loop. */
public final class QueryLoop {
    public static void main(String[] arguments) throws Exception {
        FencelogTransport transport = FencelogClient.builder().servers(arguments[0]).connectTransport();
        byte[] query = ByteBuffer.allocate(Integer.parseInt(arguments[4]))
                .putInt(Integer.parseInt(arguments[5]))
                .putInt(Integer.parseInt(arguments[6]))
                .array();
        Semaphore permits = new Semaphore(Integer.parseInt(arguments[1]));
        AtomicInteger answeredCount = new AtomicInteger();
        AtomicInteger failedCount = new AtomicInteger();
        System.out.println("started");
        long endNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(Long.parseLong(arguments[2]));
        for (int index = 0; System.nanoTime() < endNanos; ) {
            if (permits.tryAcquire(100, TimeUnit.MILLISECONDS)) {
                transport.query(index++ % Integer.parseInt(arguments[3]), query).whenComplete((result, failure) -> {
                    (failure == null ? answeredCount : failedCount).incrementAndGet();
                    permits.release();
                });
            }
        }
        System.out.println("answered_count=" + answeredCount + " failed_count=" + failedCount);
        Runtime.getRuntime().halt(0);
    }
}
