import com.sun.management.ThreadMXBean;
import io.fencelog.api.Committed;
import io.fencelog.client.FencelogClient;
import io.fencelog.ledger.Accounts;
import io.fencelog.ledger.LedgerOperation;
import io.fencelog.ledger.LedgerQuery;
import io.fencelog.testkit.EmbeddedCluster;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Prints the CPU time and the allocation per read and per Resolve, on a node's loop and on a client's I/O thread. Both
 * run in this process, with enough calls in flight to amortize system calls.
 *
 * <pre>java -XX:+UseShenandoahGC -cp 'cli/target/runtime/*' benchmarks/calls/CallCost.java</pre>
 */
final class CallCost {
    private static final int ACCOUNT_COUNT = 10_000;
    private static final int CALL_COUNT = 1_000_000;
    private static final int MAX_CALLS_IN_FLIGHT = 4000;
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    public static void main(String[] arguments) throws IOException {
        try (EmbeddedCluster cluster = EmbeddedCluster.builder().nodes(1).shards(8).stateMachine("ledger").start();
                FencelogClient client = FencelogClient.builder()
                        .servers(cluster.getServers())
                        .clientId("bench.10")
                        .callbackExecutor(Runnable::run)
                        .connect()) {
            List<Committed> deposits = IntStream.range(0, ACCOUNT_COUNT)
                    .mapToObj(account -> client.append(
                            Accounts.getKey(account), new LedgerOperation.Deposit(account, account + 1).encode()))
                    .map(outcome -> (Committed) outcome.join())
                    .toList();
            for (int round = 0; round < 5; round++) {
                measureCalls("read", account -> client.query(
                                deposits.get(account).requestId().shard(), LedgerQuery.encodeBalance(account))
                        .thenApply(answer -> LedgerQuery.decodeBalance(answer) == account + 1));
                measureCalls("Resolve", account -> client.resolve(deposits.get(account).requestId())
                        .thenApply(verdict -> ((Committed) verdict).offset() == deposits.get(account).offset()));
            }
        }
    }

    /** {@code checkedCall} takes an account, and completes with whether the answer was right. */
    private static void measureCalls(String name, IntFunction<CompletableFuture<Boolean>> checkedCall) {
        long[] threadIds = {findThreadId("loop"), findThreadId("fencelog-client")};
        long[] startNanos = THREADS.getThreadCpuTime(threadIds);
        long[] startBytes = THREADS.getThreadAllocatedBytes(threadIds);
        SplittableRandom random = new SplittableRandom();
        Queue<CompletableFuture<Boolean>> calls = new ArrayDeque<>();
        for (int index = 0; index < CALL_COUNT + MAX_CALLS_IN_FLIGHT; index++) {
            if (index < CALL_COUNT) {
                calls.add(checkedCall.apply(random.nextInt(ACCOUNT_COUNT)));
            }
            if (index >= MAX_CALLS_IN_FLIGHT && !calls.remove().join()) {
                throw new IllegalStateException("a " + name + " had a wrong answer");
            }
        }
        System.out.printf("%-8s", name);
        for (int index = 0; index < threadIds.length; index++) {
            System.out.printf(
                    "  %s %4d ns %4d bytes",
                    index == 0 ? "node" : "client",
                    (THREADS.getThreadCpuTime(threadIds[index]) - startNanos[index]) / CALL_COUNT,
                    (THREADS.getThreadAllocatedBytes(threadIds[index]) - startBytes[index]) / CALL_COUNT);
        }
        System.out.println();
    }

    private static long findThreadId(String namePrefix) {
        return Thread.getAllStackTraces().keySet().stream()
                .filter(thread -> thread.getName().startsWith(namePrefix))
                .findFirst()
                .orElseThrow()
                .getId();
    }
}
