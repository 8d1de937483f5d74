package io.fencelog.harness.bench;

import io.fencelog.client.FencelogClient;
import io.fencelog.client.FencelogTransport;
import io.fencelog.ledger.client.KeyedLedgerClient;
import io.fencelog.ledger.client.LedgerAudit;
import io.fencelog.ledger.client.LedgerOutcome;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.SynchronizedHistogram;
import tools.jackson.databind.JsonNode;

/**
 * Prints the capacity of each path of a new five-node ledger, and its waits at a fixed rate: directly after that saturation, and in a
 * second pass without one. It uses only calls that release 0.5.0 has, and inputs unlike those of {@code bench}: sparse account numbers of
 * 16 digits, keys that are no UUIDs, and memos of any length up to 180 bytes. Any wrong answer ends it. {@code benchmarks/paths.sh} runs it.
 */
final class PathCost {
    private static final int NODE_COUNT = 5;
    private static final int THREAD_COUNT = 3;
    private static final int ACCOUNT_COUNT = 400_000;
    private static final int STORED_TRANSFER_COUNT = 400_000;
    private static final int BATCH_SIZE = 100;
    private static final int JAVA_WINDOW = 4096;
    private static final int HTTP_WINDOW = 480;
    private static final int BATCH_WINDOW = 60;
    private static final long FUNDS = 1L << 40;
    private static final long HOT_PAYER = getAccount(0);
    private static final long HOT_PAYEE = 9;

    /** A node polls again about 5 s after its threads have last waited for processors. See journal/low-load-latency.md. */
    private static final long RECOVERY_NANOS = 7_000_000_000L;

    private final List<KeyedLedgerClient> ledgers = new ArrayList<>();
    private final List<HttpPool> pools = new ArrayList<>();
    private final FencelogTransport transport;
    private final long phaseNanos;

    /** Numbers the calls of all paths, and thereby their keys. */
    private long nextIndex;

    /** {@code rate} counts calls per second, of which each has {@code operationCount} operations. */
    private record Path(int window, int rate, int operationCount, LongFunction<CompletableFuture<?>> call) {}

    private PathCost(int basePort, double phaseSeconds) {
        phaseNanos = (long) (phaseSeconds * 1e9);
        EventLoopGroup threads = new MultiThreadIoEventLoopGroup(THREAD_COUNT, NioIoHandler.newFactory());
        for (int index = 0; index < THREAD_COUNT * NODE_COUNT; index++) {
            pools.add(new HttpPool(threads.next(), "127.0.0.1", basePort + 11 + 10 * (index % NODE_COUNT)));
        }
        transport = connectTransport(basePort);
        ledgers.addAll(List.of(new KeyedLedgerClient(transport), new KeyedLedgerClient(connectTransport(basePort))));
    }

    /** Takes BASE_PORT, the SECONDS of each phase, and the names of the paths, which are all by default. */
    public static void main(String[] arguments) {
        Thread.setDefaultUncaughtExceptionHandler((thread, failure) -> exitWithFailure(failure));
        PathCost benchmark = new PathCost(Integer.parseInt(arguments[0]), Double.parseDouble(arguments[1]));
        Map<String, Path> paths = benchmark.createPaths();
        benchmark.storeHistory();
        List<String> names = arguments.length > 2 ? List.of(arguments).subList(2, arguments.length) : List.copyOf(paths.keySet());
        for (String name : names) {
            benchmark.measurePath(name, paths.get(name));
        }
        benchmark.measureWaits(paths.get(names.get(0)), RECOVERY_NANOS);
        for (String name : names) {
            System.out.printf("%-14s   steady; %s%n", name, benchmark.describeWaits(paths.get(name)));
        }
        checkEqual(LedgerAudit.run(benchmark.transport).join().violations(), List.of());
        System.exit(0);
    }

    private Map<String, Path> createPaths() {
        Map<String, Path> paths = new LinkedHashMap<>();
        paths.put("transfers", new Path(JAVA_WINDOW, 20_000, 1, index -> postTransfer(index, getPayer(index), getPayee(index))));
        paths.put("hot-payer", new Path(JAVA_WINDOW, 20_000, 1, index -> postTransfer(index, HOT_PAYER, getPayee(index))));
        paths.put("hot-payee", new Path(JAVA_WINDOW, 20_000, 1, index -> postTransfer(index, getPayer(index), HOT_PAYEE)));
        paths.put("balances", new Path(JAVA_WINDOW, 20_000, 1, index -> getLedger(index)
                .getBalance(getPayer(index))
                .thenAccept(PathCost::checkBalance)));
        paths.put("lookups", new Path(HTTP_WINDOW, 2000, 1, index -> getLedger(index)
                .lookUp(getKey(getStoredIndex(index)), getPayer(getStoredIndex(index)))
                .thenAccept(outcome -> checkPosted(outcome.orElseThrow()))));
        paths.put("absent-lookups", new Path(JAVA_WINDOW, 20_000, 1, index -> getLedger(index)
                .lookUp(getKey(index), getPayer(index))
                .thenAccept(outcome -> checkEqual(outcome, Optional.empty()))));
        paths.put("resolves", new Path(HTTP_WINDOW, 2000, 1, index -> getLedger(index)
                .resolve(getKey(getStoredIndex(index)), getPayer(getStoredIndex(index)))
                .thenAccept(PathCost::checkPosted)));
        paths.put("cancellations", new Path(JAVA_WINDOW, 20_000, 1, index -> getLedger(index)
                .resolve(getKey(index), getPayer(index))
                .thenAccept(outcome -> checkEqual(outcome.getClass(), LedgerOutcome.Never.class))));
        paths.put("http-transfers", new Path(HTTP_WINDOW, 10_000, 1, index -> callNode(index, "/v1/ledger/transfers", formatTransfer(index))
                .thenAccept(PathCost::checkResult)));
        paths.put("http-batches", new Path(BATCH_WINDOW, 200, BATCH_SIZE, this::postBatch));
        paths.put("http-balances", new Path(HTTP_WINDOW, 10_000, 1, index -> callNode(index, "/v1/ledger/accounts/" + getPayer(index), "")
                .thenAccept(reply -> checkBalance(reply.path("balance").asLong(0)))));
        paths.put("http-lookups", new Path(HTTP_WINDOW, 2000, 1, index -> callNode(
                        index, "/v1/ledger/accounts/" + getPayer(getStoredIndex(index)) + "/postings/" + getKey(getStoredIndex(index)), "")
                .thenAccept(PathCost::checkResult)));
        paths.put("http-verdicts", new Path(HTTP_WINDOW, 2000, 1, index -> callNode(
                        index, "/v1/lookup?key=" + getPayer(getStoredIndex(index)) + "&idempotencyKey=" + getKey(getStoredIndex(index)), "")
                .thenAccept(reply -> checkEqual(reply.path("outcome").asString(""), "committed"))));
        return paths;
    }

    private void storeHistory() {
        sendCalls(JAVA_WINDOW, count -> count < ACCOUNT_COUNT, index -> getLedger(index)
                .deposit("funding", getAccount(index), FUNDS)
                .thenAccept(PathCost::checkPosted));
        sendCalls(JAVA_WINDOW, count -> count < STORED_TRANSFER_COUNT, index -> postTransfer(index, getPayer(index), getPayee(index)));
    }

    /** The capacity includes the time until every payee has the money. */
    private void measurePath(String name, Path path) {
        double rate = 0;
        // The first round warms up.
        for (int round = 0; round < 2; round++) {
            long startNanos = System.nanoTime();
            long count = sendCalls(path.window(), unused -> System.nanoTime() - startNanos < phaseNanos, path.call());
            long endNanos = System.nanoTime();
            while (LedgerAudit.run(transport).join().uncreditedCount() > 0) {
                endNanos = System.nanoTime();
            }
            rate = count * path.operationCount() * 1e9 / (endNanos - startNanos);
        }
        System.out.printf("%-14s %7.0f/s; %s%n", name, rate, describeWaits(path));
    }

    private String describeWaits(Path path) {
        Histogram waitMicros = measureWaits(path, phaseNanos);
        return String.format(
                "at %5d/s p50 %5.2f p99 %6.2f ms",
                path.rate() * path.operationCount(),
                waitMicros.getValueAtPercentile(50) / 1e3,
                waitMicros.getValueAtPercentile(99) / 1e3);
    }

    /** Sends on a fixed schedule, and counts each wait from the scheduled time. */
    private Histogram measureWaits(Path path, long durationNanos) {
        Histogram waitMicros = new SynchronizedHistogram(3);
        long startNanos = System.nanoTime();
        long firstIndex = nextIndex;
        sendCalls(Integer.MAX_VALUE, count -> count < durationNanos * path.rate() / 1e9, index -> {
            long dueNanos = startNanos + (index - firstIndex) * 1_000_000_000L / path.rate();
            while (System.nanoTime() < dueNanos) {
                LockSupport.parkNanos(dueNanos - System.nanoTime());
            }
            return path.call().apply(index).thenRun(() -> waitMicros.recordValue((System.nanoTime() - dueNanos) / 1000));
        });
        return waitMicros;
    }

    /** Keeps up to {@code windowSize} calls in flight while {@code continues} accepts their count, and returns that once all have ended. */
    private long sendCalls(int windowSize, LongPredicate continues, LongFunction<CompletableFuture<?>> call) {
        Semaphore window = new Semaphore(windowSize);
        long count = 0;
        for (; continues.test(count); count++) {
            window.acquireUninterruptibly();
            call.apply(nextIndex++).whenComplete((result, failure) -> {
                if (failure != null) {
                    exitWithFailure(failure);
                }
                window.release();
            });
        }
        window.acquireUninterruptibly(windowSize);
        return count;
    }

    private CompletableFuture<?> postTransfer(long index, long payer, long payee) {
        return getLedger(index).transfer(getKey(index), payer, payee, 1, getMemo(index)).thenAccept(PathCost::checkPosted);
    }

    /** Repeats the whole batch while one of its transfers has the status 503. Their indexes are negative, so no other call has them. */
    private CompletableFuture<Void> postBatch(long index) {
        String body = LongStream.range(0, BATCH_SIZE)
                .mapToObj(position -> formatTransfer(-index * BATCH_SIZE - position))
                .collect(Collectors.joining(",", "{\"requests\":[", "]}"));
        return callNode(index, "/v1/ledger/transfers/batch", body).thenCompose(reply -> {
            checkEqual(reply.path("responses").size(), BATCH_SIZE);
            for (JsonNode response : reply.get("responses")) {
                if (response.get("status").intValue() == 503) {
                    return postBatch(index);
                }
                checkResult(response.get("body"));
            }
            return CompletableFuture.completedFuture(null);
        });
    }

    /** Calls the nodes in turn, as a load balancer does, and repeats a call that a node is too busy for. */
    private CompletableFuture<JsonNode> callNode(long index, String path, String body) {
        return pools.get((int) (index % pools.size()))
                .sendRequest(path, body)
                .thenCompose(reply -> List.of("OVERLOADED", "UNAVAILABLE", "LEADER_CHANGED", "NO_QUORUM").contains(reply.path("error").asString(""))
                        ? callNode(index + 1, path, body)
                        : CompletableFuture.completedFuture(reply));
    }

    private KeyedLedgerClient getLedger(long index) {
        return ledgers.get((int) (index % ledgers.size()));
    }

    private static FencelogTransport connectTransport(int basePort) {
        return FencelogClient.builder().servers("127.0.0.1:" + (basePort + 10)).deadline(Duration.ofMinutes(1)).connectTransport();
    }

    private static String formatTransfer(long index) {
        return "{\"idempotencyKey\":\"" + getKey(index) + "\",\"debitAccount\":" + getPayer(index) + ",\"creditAccount\":"
                + getPayee(index) + ",\"amount\":1,\"memo\":\"" + Base64.getEncoder().encodeToString(getMemo(index)) + "\"}";
    }

    private static long getAccount(long rank) {
        return 4_000_000_000_000_000L + rank * 2_654_435_761L;
    }

    /** The rank is the fourth power of a uniform number, so the first account has 4% of the calls. */
    private static long getPayer(long index) {
        return getAccount((long) (Math.pow(new SplittableRandom(index).nextDouble(), 4) * ACCOUNT_COUNT));
    }

    private static long getPayee(long index) {
        return getAccount(new SplittableRandom(~index).nextInt(ACCOUNT_COUNT));
    }

    /** Returns the index of a random transfer of {@link #storeHistory}. */
    private static long getStoredIndex(long index) {
        return ACCOUNT_COUNT + new SplittableRandom(index).nextInt(STORED_TRANSFER_COUNT);
    }

    private static String getKey(long index) {
        return "order_2027_" + index;
    }

    private static byte[] getMemo(long index) {
        return Long.toString(index * index, 36).concat(" ").repeat(Math.floorMod(index * 7, 13)).getBytes(StandardCharsets.US_ASCII);
    }

    private static void checkBalance(long balance) {
        checkEqual(Math.abs(balance - FUNDS) < FUNDS / 1000, true);
    }

    private static void checkResult(JsonNode reply) {
        checkEqual(reply.has("result") ? reply.get("result").asString() : reply, "ok");
    }

    private static void checkPosted(LedgerOutcome outcome) {
        checkEqual(outcome instanceof LedgerOutcome.Posted ? "Posted" : outcome, "Posted");
    }

    private static void checkEqual(Object actual, Object expected) {
        if (!actual.equals(expected)) {
            throw new IllegalStateException("expected " + expected + ", found " + actual);
        }
    }

    private static void exitWithFailure(Throwable failure) {
        failure.printStackTrace();
        System.exit(1);
    }
}
