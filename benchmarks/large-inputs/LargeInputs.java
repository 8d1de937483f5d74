import io.fencelog.api.Committed;
import io.fencelog.api.LogRecord;
import io.fencelog.api.Outcome;
import io.fencelog.client.FencelogClient;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Appends records to a log of one shard, reads them back, and prints both times.
 *
 * <p>Arguments: HOST:PORT RECORD_COUNT PAYLOAD_BYTES RECORDS_IN_FLIGHT
 */
final class LargeInputs {
    private static final byte[] KEY = {'k'};

    public static void main(String[] arguments) {
        int recordCount = Integer.parseInt(arguments[1]);
        byte[] payload = "x".repeat(Integer.parseInt(arguments[2])).getBytes(StandardCharsets.US_ASCII);
        int inFlightCount = Integer.parseInt(arguments[3]);
        try (FencelogClient client =
                FencelogClient.builder().servers(arguments[0]).clientId("java").connect()) {
            long firstOffset = client.describe(0).join().endOffset();
            long startNanos = System.nanoTime();
            for (int sentCount = 0; sentCount < recordCount; sentCount += inFlightCount) {
                appendRecords(client, payload, inFlightCount);
            }
            long readNanos = System.nanoTime();
            checkRecords(client, payload, firstOffset, firstOffset + recordCount);
            System.out.printf("Java append: %.2f s%n", (readNanos - startNanos) / 1e9);
            System.out.printf("Java read: %.2f s%n", (System.nanoTime() - readNanos) / 1e9);
        }
    }

    private static void appendRecords(FencelogClient client, byte[] payload, int count) {
        for (CompletableFuture<Outcome> outcome :
                Stream.generate(() -> client.append(KEY, payload)).limit(count).toList()) {
            if (!(outcome.join() instanceof Committed)) {
                throw new IllegalStateException("expected Committed, found " + outcome.join());
            }
        }
    }

    private static void checkRecords(FencelogClient client, byte[] payload, long firstOffset, long endOffset) {
        for (long offset = firstOffset; offset < endOffset; ) {
            for (LogRecord record : client.read(0, offset, Integer.MAX_VALUE).join().records()) {
                if (record.offset() != offset || !Arrays.equals(record.payload(), payload)) {
                    throw new IllegalStateException("wrong record at offset=" + offset);
                }
                offset++;
            }
        }
    }
}
