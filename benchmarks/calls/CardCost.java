import io.fencelog.client.FencelogClient;
import io.fencelog.client.FencelogTransport;
import io.fencelog.ledger.AccountState;
import io.fencelog.ledger.Leg;
import io.fencelog.ledger.client.AuditReport;
import io.fencelog.ledger.client.KeyedLedgerClient;
import io.fencelog.ledger.client.LedgerAudit;
import io.fencelog.ledger.client.LedgerOutcome;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * On a new ledger cluster, prints the nodes' CPU time and the elapsed time per keyed transfer and per hold with its capture, in alternating rounds. It
 * then prints the waits of transfers before and while HOLD_COUNT holds expire at once.
 *
 * <pre>
 * java -cp 'cli/target/runtime/*' benchmarks/calls/CardCost.java SERVERS PAYMENTS_PER_ROUND HOLD_COUNT NODE_PID...
 * </pre>
 */
final class CardCost {
    private static final int ACCOUNT_COUNT = 100_000;
    private static final int WINDOW = 4000;
    private static final int ROUND_COUNT = 4;
    private static final int TIMED_TRANSFER_COUNT = 20_000;
    private static final long TIMED_INTERVAL_NANOS = 500_000;

    private final KeyedLedgerClient ledger;
    private final List<ProcessHandle> nodes;

    /** Per payment. An event loop may poll, so the CPU time can include its waits. */
    private record Cost(double cpuMicros, double elapsedMicros) {}

    private CardCost(KeyedLedgerClient ledger, List<ProcessHandle> nodes) {
        this.ledger = ledger;
        this.nodes = nodes;
    }

    public static void main(String[] arguments) {
        List<ProcessHandle> nodes = Stream.of(arguments)
                .skip(3)
                .map(pid -> ProcessHandle.of(Long.parseLong(pid)).orElseThrow())
                .toList();
        try (FencelogTransport transport = FencelogClient.builder()
                .servers(arguments[0])
                .deadline(Duration.ofMinutes(1))
                .connectTransport()) {
            CardCost benchmark = new CardCost(new KeyedLedgerClient(transport), nodes);
            Cost card = benchmark.compareCosts(Integer.parseInt(arguments[1]));
            if (Integer.parseInt(arguments[2]) > 0) {
                benchmark.expireHolds(Integer.parseInt(arguments[2]), card);
            }
            AuditReport report = LedgerAudit.run(transport).join();
            if (!report.violations().isEmpty()) {
                throw new IllegalStateException("the audit failed: " + report);
            }
        }
    }

    /** Returns the last cost of a hold with its capture. */
    private Cost compareCosts(int count) {
        Cost card = measureCost(ACCOUNT_COUNT, account -> ledger.deposit(createKey(), account, 1L << 40));
        for (int round = 0; round < ROUND_COUNT; round++) {
            Cost transfer = measureCost(count, this::postTransfer);
            card = measureCost(count, this::postCardPayment);
            System.out.printf(
                    "transfer, hold and capture, ratio: CPU of all nodes %.1f us, %.1f us, %.2f; elapsed %.1f us, %.1f us, %.2f%n",
                    transfer.cpuMicros(),
                    card.cpuMicros(),
                    card.cpuMicros() / transfer.cpuMicros(),
                    transfer.elapsedMicros(),
                    card.elapsedMicros(),
                    card.elapsedMicros() / transfer.elapsedMicros());
        }
        return card;
    }

    private void expireHolds(int holdCount, Cost card) {
        // Allows each hold two thirds of the time of one with its capture, and for the transfers that are timed before the expiry.
        long deadlineMillis = System.currentTimeMillis() + (long) (holdCount * card.elapsedMicros() / 1500) + 15_000;
        measureCost(holdCount, index -> ledger.placeHold(
                createKey(), getPayer(index), 1, Duration.ofMillis(deadlineMillis - System.currentTimeMillis()), null));
        timeTransfers("before the expiry");
        if (countHeldAmount() == 0) {
            throw new IllegalStateException("the holds expired too early, because the cluster took them too slowly");
        }
        LockSupport.parkUntil(deadlineMillis - 1000);
        timeTransfers("from 1 s before the expiry");
        while (countHeldAmount() > 0) {
            LockSupport.parkNanos(100_000_000);
        }
        System.out.printf("the sampled holds were released within %d ms%n", System.currentTimeMillis() - deadlineMillis);
    }

    private long countHeldAmount() {
        return IntStream.range(0, 200)
                .mapToObj(account -> ledger.getAccount(account, null))
                .map(CompletableFuture::join)
                .mapToLong(AccountState::held)
                .sum();
    }

    /** Sends on a fixed schedule, and counts each wait from the scheduled time. */
    private void timeTransfers(String label) {
        long startNanos = System.nanoTime();
        long[] waitMicros = IntStream.range(0, TIMED_TRANSFER_COUNT)
                .mapToObj(index -> {
                    long dueNanos = startNanos + index * TIMED_INTERVAL_NANOS;
                    while (System.nanoTime() < dueNanos) {
                        LockSupport.parkNanos(dueNanos - System.nanoTime());
                    }
                    return postTransfer(index).thenApply(CardCost::checkPosted).thenApply(outcome -> (System.nanoTime() - dueNanos) / 1000);
                })
                .toList()
                .stream()
                .mapToLong(CompletableFuture::join)
                .toArray();
        Arrays.sort(waitMicros);
        System.out.printf(
                "%s: p50 %d us, p99 %d us, maximum %d us%n",
                label,
                waitMicros[waitMicros.length / 2],
                waitMicros[waitMicros.length * 99 / 100],
                waitMicros[waitMicros.length - 1]);
    }

    private CompletableFuture<LedgerOutcome> postTransfer(int index) {
        return ledger.transfer(createKey(), getPayer(index), getPayee(index), 10);
    }

    private CompletableFuture<LedgerOutcome> postCardPayment(int index) {
        String holdKey = createKey();
        return ledger.placeHold(holdKey, getPayer(index), 12, Duration.ofDays(7), null)
                .thenCompose(held -> ledger.captureHold(
                        createKey(), getPayer(index), holdKey, List.of(new Leg(getPayee(index), 10)), null));
    }

    private Cost measureCost(int count, IntFunction<CompletableFuture<LedgerOutcome>> payment) {
        long startNanos = System.nanoTime();
        long startCpuNanos = getCpuNanos();
        Semaphore window = new Semaphore(WINDOW);
        AtomicReference<Throwable> firstFailure = new AtomicReference<>();
        for (int index = 0; index < count; index++) {
            window.acquireUninterruptibly();
            payment.apply(index).thenApply(CardCost::checkPosted).whenComplete((outcome, failure) -> {
                firstFailure.compareAndSet(null, failure);
                window.release();
            });
        }
        window.acquireUninterruptibly(WINDOW);
        if (firstFailure.get() != null) {
            throw new IllegalStateException("a payment failed", firstFailure.get());
        }
        return new Cost((getCpuNanos() - startCpuNanos) / 1000.0 / count, (System.nanoTime() - startNanos) / 1000.0 / count);
    }

    private long getCpuNanos() {
        return nodes.stream()
                .mapToLong(node -> node.info().totalCpuDuration().orElseThrow().toNanos())
                .sum();
    }

    private static LedgerOutcome checkPosted(LedgerOutcome outcome) {
        if (!(outcome instanceof LedgerOutcome.Posted)) {
            throw new IllegalStateException("expected Posted, got " + outcome);
        }
        return outcome;
    }

    private static long getPayer(int index) {
        return index % ACCOUNT_COUNT;
    }

    private static long getPayee(int index) {
        return (index * 7919L + 1) % ACCOUNT_COUNT;
    }

    private static String createKey() {
        return UUID.randomUUID().toString();
    }
}
