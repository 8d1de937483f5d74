import io.fencelog.client.FencelogClient;
import io.fencelog.client.FencelogTransport;
import io.fencelog.api.Routing;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Usage: SERVERS ROUTING (QUERY_COUNT RESULT_BYTES)... Sends each burst of queries to shard 0. */
public final class QueryBurst {
    public static void main(String[] arguments) throws Exception {
        try (FencelogTransport transport = FencelogClient.builder()
                .servers(arguments[0])
                .routing(Routing.valueOf(arguments[1]))
                .connectTransport()) {
            for (int index = 2; index < arguments.length; index += 2) {
                byte[] query = ByteBuffer.allocate(4).putInt(Integer.parseInt(arguments[index + 1])).array();
                long startNanos = System.nanoTime();
                List<CompletableFuture<Boolean>> failures = IntStream.range(0, Integer.parseInt(arguments[index]))
                        .mapToObj(unused -> transport.query(0, query).handle((result, failure) -> failure != null))
                        .toList();
                long failedCount = failures.stream().filter(CompletableFuture::join).count();
                System.out.printf(
                        "query_count=%s result_bytes=%s failed_count=%d millis=%d%n",
                        arguments[index], arguments[index + 1], failedCount, (System.nanoTime() - startNanos) / 1_000_000);
            }
        }
    }
}
