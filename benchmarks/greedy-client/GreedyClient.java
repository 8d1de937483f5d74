import io.fencelog.api.Committed;
import io.fencelog.api.RequestId;
import io.fencelog.client.FencelogClient;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.SessionId;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * One process of the greedy-client benchmark. It uses only the API of release 0.4.0.
 *
 * <p>Arguments: HOST:PORT ROLE SECONDS
 */
final class GreedyClient {
    /** These take twice a node's log cache, so that the oldest are read from the disk. */
    private static final int HISTORY_RECORDS = 1_000_000;

    private static final int HISTORY_PAYLOAD_BYTES = 512;
    private static final int OLD_SEQUENCES = 4096;
    private static final SessionId HISTORY_SESSION = new SessionId("history", 1);
    private static final int WRITES_PER_SECOND = 200;
    private static final int WRITES_PER_RESOLVE = 10;

    private final SplittableRandom random = new SplittableRandom();
    private final FencelogClient client;
    private final int durationSeconds;

    private GreedyClient(FencelogClient client, int durationSeconds) {
        this.client = client;
        this.durationSeconds = durationSeconds;
    }

    public static void main(String[] arguments) throws InterruptedException {
        FencelogClient client = FencelogClient.builder()
                .servers(arguments[0])
                .clientId(arguments[1])
                .connect();
        new GreedyClient(client, Integer.parseInt(arguments[2])).runRole(arguments[1]);
    }

    private void runRole(String role) throws InterruptedException {
        switch (role) {
            case "history" -> writeHistory();
            case "key-history" -> writeKeyHistory();
            case "light" -> measureLightLoad();
            case "key-light" -> measureLightKeyedLoad();
            case "key-appends" -> keepInFlight(40_000, () -> appendKeyed(random.nextLong()));
            case "key-lookups" -> keepInFlight(40_000, () -> callWithOldKey(client::lookUp));
            case "key-resolves" -> keepInFlight(40_000, () -> callWithOldKey(client::resolve));
            case "none", "key-none" -> {}
            case "records" -> keepInFlight(60, () -> appendRecord(1 << 20));
            case "resolves" ->
                keepInFlight(
                        100_000,
                        () -> client.call(
                                drawShard(), new Command.Resolve(HISTORY_SESSION, drawSequence(), OLD_SEQUENCES)));
            case "reads" -> keepInFlight(40_000, () -> client.read(drawShard(), drawSequence(), 10_000));
            case "polls" -> keepInFlight(40_000, () -> client.poll(drawShard(), drawSequence(), 10_000));
            default -> throw new IllegalArgumentException("role=" + role + " is unknown");
        }
    }

    private void writeHistory() {
        for (int recordCount = 0; recordCount < HISTORY_RECORDS; recordCount += 5000) {
            Stream.generate(() -> appendRecord(HISTORY_PAYLOAD_BYTES))
                    .limit(5000)
                    .toList()
                    .forEach(CompletableFuture::join);
        }
    }

    private void writeKeyHistory() {
        for (int firstNumber = 0; firstNumber < HISTORY_RECORDS; firstNumber += 5000) {
            LongStream.range(firstNumber, firstNumber + 5000)
                    .mapToObj(this::appendKeyed)
                    .toList()
                    .forEach(CompletableFuture::join);
        }
    }

    private void keepInFlight(int callCount, Supplier<CompletableFuture<?>> call) throws InterruptedException {
        Semaphore permits = new Semaphore(callCount);
        LongAdder successCount = new LongAdder();
        long endNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(durationSeconds);
        while (System.nanoTime() < endNanos && permits.tryAcquire(endNanos - System.nanoTime(), TimeUnit.NANOSECONDS)) {
            call.get().whenComplete((result, failure) -> {
                successCount.add(failure == null ? 1 : 0);
                permits.release();
            });
        }
        System.out.printf("  greedy client: %,d calls/s%n", successCount.sum() / durationSeconds);
    }

    /** The load is open loop: each latency counts from the intended send time. */
    private void measureLightLoad() {
        appendRecord(128).join();
        List<CompletableFuture<Long>> writes = new ArrayList<>();
        List<CompletableFuture<Long>> resolves = new ArrayList<>();
        long startNanos = System.nanoTime();
        for (int index = 0; index < WRITES_PER_SECOND * durationSeconds; index++) {
            long dueNanos = waitForWrite(startNanos, index);
            writes.add(measureCommit(appendRecord(128), dueNanos));
            if (index % WRITES_PER_RESOLVE == 0) {
                RequestId id =
                        new RequestId(HISTORY_SESSION.clientId(), drawShard(), HISTORY_SESSION.epoch(), drawSequence());
                resolves.add(measureCommit(client.resolve(id).thenApply(Committed.class::cast), dueNanos));
            }
        }
        printLatencies("writes", writes);
        printLatencies("old Resolves", resolves);
    }

    /** The first third of the run warms the client up. */
    private void measureLightKeyedLoad() {
        List<CompletableFuture<Long>> writes = new ArrayList<>();
        long startNanos = System.nanoTime();
        for (int index = 0; index < WRITES_PER_SECOND * durationSeconds; index++) {
            long dueNanos = waitForWrite(startNanos, index);
            writes.add(measureCommit(appendKeyed(random.nextLong()), dueNanos));
        }
        printLatencies("keyed writes", writes.subList(writes.size() / 3, writes.size()));
    }

    /** Returns when write number {@code index} was due. */
    private static long waitForWrite(long startNanos, int index) {
        long dueNanos = startNanos + TimeUnit.SECONDS.toNanos(index) / WRITES_PER_SECOND;
        while (System.nanoTime() < dueNanos) {
            LockSupport.parkNanos(dueNanos - System.nanoTime());
        }
        return dueNanos;
    }

    private CompletableFuture<Committed> appendKeyed(long number) {
        return client.append(toRecordKey(number), new byte[128], "payment " + number)
                .thenApply(Committed.class::cast);
    }

    private CompletableFuture<?> callWithOldKey(BiFunction<byte[], String, CompletableFuture<?>> call) {
        long number = random.nextInt(HISTORY_RECORDS);
        return call.apply(toRecordKey(number), "payment " + number);
    }

    private static byte[] toRecordKey(long number) {
        return ByteBuffer.allocate(Long.BYTES).putLong(number).array();
    }

    private CompletableFuture<Committed> appendRecord(int payloadBytes) {
        byte[] key = toRecordKey(random.nextLong());
        byte[] payload = new byte[payloadBytes];
        random.nextBytes(payload);
        return client.append(key, payload).thenApply(Committed.class::cast);
    }

    private int drawShard() {
        return random.nextInt(client.getShardCount());
    }

    private int drawSequence() {
        return 1 + random.nextInt(OLD_SEQUENCES);
    }

    /** Returns the latency in nanoseconds, negated if the call failed. */
    private static CompletableFuture<Long> measureCommit(CompletableFuture<Committed> call, long dueNanos) {
        return call.handle((result, failure) -> (System.nanoTime() - dueNanos) * (failure == null ? 1 : -1));
    }

    private static void printLatencies(String label, List<CompletableFuture<Long>> calls) {
        long[] nanos =
                calls.stream().mapToLong(call -> Math.abs(call.join())).sorted().toArray();
        System.out.printf(
                "  %s: p50 %.1f ms, p99 %.1f ms, max %.1f ms, %d failed%n",
                label,
                nanos[nanos.length / 2] / 1e6,
                nanos[nanos.length * 99 / 100] / 1e6,
                nanos[nanos.length - 1] / 1e6,
                calls.stream().filter(call -> call.join() < 0).count());
    }
}
