import io.fencelog.api.Committed;
import io.fencelog.api.Outcome;
import io.fencelog.client.FencelogClient;
import io.fencelog.client.FencelogTransport;
import io.fencelog.harness.bench.context.BenchOptions;
import io.fencelog.harness.bench.workload.KeyMode;
import io.fencelog.ledger.LedgerOperation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Stores idempotency keys in a ledger cluster, as deposits that bench accepts as its own, and times repetitions of a sample, or new keys.
 *
 * <pre>
 * KeyLoad SERVERS SAMPLE_FILE store COUNT random|ordered
 * KeyLoad SERVERS SAMPLE_FILE repeat
 * KeyLoad SERVERS SAMPLE_FILE time COUNT random|ordered RATE
 * </pre>
 */
public final class KeyLoad {
    private static final int TRANSPORT_COUNT = 5;
    private static final int WINDOW = 8000;
    private static final int SAMPLE_COUNT = 5000;
    private static final long REPETITION_INTERVAL_NANOS = 2_000_000;

    public static void main(String[] arguments) throws IOException {
        Path sampleFile = Path.of(arguments[1]);
        if (arguments[2].equals("repeat")) {
            timeKeys(arguments[0], Files.readAllLines(sampleFile), REPETITION_INTERVAL_NANOS, true);
            return;
        }
        long count = Long.parseLong(arguments[3]);
        KeyMode mode = KeyMode.valueOf(arguments[4].toUpperCase(Locale.ROOT));
        if (arguments[2].equals("time")) {
            List<String> keys = Stream.generate(() -> mode.createKey(BenchOptions.DEFAULT_CLIENT_ID_PREFIX)).limit(count).toList();
            timeKeys(arguments[0], keys, 1_000_000_000 / Long.parseLong(arguments[5]), false);
            return;
        }
        Queue<String> sample = new ConcurrentLinkedQueue<>();
        long startNanos = System.nanoTime();
        IntStream.range(0, TRANSPORT_COUNT)
                .parallel()
                .forEach(index -> storeKeys(arguments[0], count / TRANSPORT_COUNT, mode, sample));
        System.out.printf("stored %d keys at %.0f per second%n", count, count * 1e9 / (System.nanoTime() - startNanos));
        Files.write(sampleFile, sample);
    }

    private static void storeKeys(String servers, long count, KeyMode mode, Queue<String> sample) {
        Semaphore window = new Semaphore(WINDOW);
        try (FencelogTransport transport = connect(servers)) {
            for (long index = 0; index < count; index++) {
                window.acquireUninterruptibly();
                String key = mode.createKey(BenchOptions.DEFAULT_CLIENT_ID_PREFIX);
                if (index % (count * TRANSPORT_COUNT / SAMPLE_COUNT + 1) == 0) {
                    sample.add(key);
                }
                commitDeposit(transport, key).thenRun(window::release);
            }
            window.acquireUninterruptibly(WINDOW);
        }
    }

    /** Open loop. The first fifth is a warm-up. */
    private static void timeKeys(String servers, List<String> keys, long intervalNanos, boolean areStored) {
        long[] latencyNanos = new long[keys.size()];
        CompletableFuture<?>[] calls = new CompletableFuture<?>[keys.size()];
        try (FencelogTransport transport = connect(servers)) {
            long startNanos = System.nanoTime();
            IntStream.range(0, keys.size()).forEach(index -> {
                long intendedNanos = startNanos + index * intervalNanos;
                LockSupport.parkNanos(intendedNanos - System.nanoTime());
                String key = keys.get(keys.size() - 1 - index);
                calls[index] = commitDeposit(transport, key).thenAccept(verdict -> {
                    latencyNanos[index] = System.nanoTime() - intendedNanos;
                    if (areStored && !verdict.duplicate()) {
                        throw new IllegalStateException("idempotencyKey=" + key + " was applied twice");
                    }
                });
            });
            CompletableFuture.allOf(calls).join();
        }
        double[] millis = IntStream.range(keys.size() / 5, keys.size())
                .mapToDouble(index -> latencyNanos[index] / 1e6)
                .sorted()
                .toArray();
        System.out.printf(
                "%d %s keys: p50=%.2f p99=%.2f p99.9=%.2f ms%n",
                millis.length,
                areStored ? "repeated" : "new",
                millis[millis.length / 2],
                millis[millis.length * 99 / 100],
                millis[(int) (millis.length * 0.999)]);
    }

    private static CompletableFuture<Committed> commitDeposit(FencelogTransport transport, String key) {
        LedgerOperation deposit = new LedgerOperation.Deposit(1 + Math.floorMod(key.hashCode(), 100_000), 1);
        CompletableFuture<Outcome> attempt = transport.append(deposit.getKey(), deposit.encode(), key);
        return attempt.exceptionally(failure -> {
                    failure.printStackTrace();
                    Runtime.getRuntime().halt(1);
                    return null;
                })
                .thenCompose(outcome -> outcome instanceof Committed verdict
                        ? CompletableFuture.completedFuture(verdict)
                        : commitDeposit(transport, key));
    }

    private static FencelogTransport connect(String servers) {
        return FencelogClient.builder()
                .servers(servers)
                .callbackExecutor(Runnable::run)
                .connectTransport();
    }
}
