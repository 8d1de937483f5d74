import io.fencelog.api.ErrorCode;
import io.fencelog.api.FencelogException;
import io.fencelog.api.Routing;
import io.fencelog.client.FencelogClient;
import io.fencelog.client.FencelogTransport;
import io.fencelog.ledger.client.KeyedLedgerClient;
import io.fencelog.ledger.client.LedgerOutcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/** Usage: SERVERS. Replaces engines that have keyed transfers in flight, until a line of input. Then prints the count of each event. */
public final class ReplacedEngines {
    private static final int ENGINE_COUNT = 12;
    private static final long FUNDS = 1_000_000_000L;
    private static final Map<String, Long> COUNTS = new ConcurrentSkipListMap<>();
    private static volatile boolean isStopping;

    private final FencelogTransport transport;
    private final KeyedLedgerClient observer;
    private final String clientId;
    private final long payer;

    /** The transfers that are acknowledged, and those that were sent. A linearizable balance lies between them. */
    private final AtomicLong acknowledgedCount = new AtomicLong();

    private final AtomicLong sentCount = new AtomicLong();
    private long paidCount;

    private ReplacedEngines(FencelogTransport transport, FencelogTransport observerTransport, int number) {
        this.transport = transport;
        observer = new KeyedLedgerClient(observerTransport);
        clientId = "engine-" + number;
        payer = 1000 + 2L * number;
    }

    public static void main(String[] arguments) throws Exception {
        Thread.setDefaultUncaughtExceptionHandler((thread, failure) -> {
            failure.printStackTrace();
            Runtime.getRuntime().halt(1);
        });
        List<FencelogTransport> transports = new ArrayList<>();
        for (Routing routing : Routing.values()) {
            transports.add(FencelogClient.builder().servers(arguments[0]).routing(routing).deadline(Duration.ofSeconds(20)).connectTransport());
        }
        List<Thread> threads = new ArrayList<>();
        for (int number = 0; number < ENGINE_COUNT; number++) {
            ReplacedEngines engine = new ReplacedEngines(
                    transports.get(number % transports.size()), transports.get((number + 1) % transports.size()), number);
            engine.settle(() -> engine.observer.deposit("funding", engine.payer, FUNDS));
            threads.add(new Thread(engine::runRounds));
            threads.add(new Thread(engine::readBalances));
        }
        threads.forEach(Thread::start);
        System.out.println("started");
        System.in.read();
        isStopping = true;
        for (Thread thread : threads) {
            thread.join();
        }
        System.out.println(COUNTS);
        System.exit(0);
    }

    private void runRounds() {
        FencelogClient client = retryCall(() -> transport.connectClient(clientId));
        while (!isStopping) {
            Map<String, CompletableFuture<LedgerOutcome>> outcomes = new LinkedHashMap<>();
            for (int remaining = ThreadLocalRandom.current().nextInt(40); remaining > 0; remaining--) {
                sendTransfer(client, outcomes);
                sleep(ThreadLocalRandom.current().nextInt(10));
            }
            CompletableFuture<Long> fence = CompletableFuture.supplyAsync(
                    () -> retryCall(() -> transport.fenceClient(clientId)), task -> new Thread(task).start());
            for (int remaining = 100; remaining > 0 && !fence.isDone(); remaining--) {
                sendTransfer(client, outcomes);
                sleep(1);
            }
            fence.join();
            String lateKey = sendTransfer(client, outcomes);
            FencelogClient replacement = retryCall(() -> transport.connectClient(clientId));
            outcomes.forEach((key, outcome) -> checkAndRepeat(replacement, key, outcome, key.equals(lateKey)));
            countIf(retryCall(() -> observer.getBalance(payer)) != FUNDS - paidCount, "VIOLATION_wrong_balance");
            client.abandon();
            client = replacement;
            countIf(true, "fences");
        }
        while (retryCall(() -> observer.getBalance(payer + 1)) < paidCount) {
            sleep(50);
        }
        countIf(retryCall(() -> observer.getBalance(payer + 1)) != paidCount, "VIOLATION_wrong_payee_balance");
    }

    private String sendTransfer(FencelogClient client, Map<String, CompletableFuture<LedgerOutcome>> outcomes) {
        String key = "payment-" + sentCount.incrementAndGet();
        outcomes.put(key, new KeyedLedgerClient(client).transfer(key, payer, payer + 1, 1).thenApply(outcome -> {
            acknowledgedCount.addAndGet(outcome instanceof LedgerOutcome.Posted ? 1 : 0);
            return outcome;
        }));
        return key;
    }

    /** Compares the fenced engine's outcome with a lookup, and sends the payment again as its replacement would. */
    private void checkAndRepeat(FencelogClient replacement, String key, CompletableFuture<LedgerOutcome> pending, boolean followsFence) {
        Object first = pending.<Object>handle((outcome, failure) ->
                failure == null ? outcome : ((FencelogException) failure.getCause()).getCode()).join();
        Optional<LedgerOutcome> lookup = retryCall(() -> observer.lookUp(key, payer));
        boolean wasPaid = lookup.orElse(null) instanceof LedgerOutcome.Posted;
        LedgerOutcome second = settle(() -> new KeyedLedgerClient(replacement).transfer(key, payer, payer + 1, 1));
        countIf(true, first instanceof ErrorCode code ? code.name() : first.getClass().getSimpleName());
        countIf(wasPaid && followsFence, "VIOLATION_paid_after_fence");
        countIf(wasPaid && (first == ErrorCode.FENCED || first instanceof LedgerOutcome.Never), "VIOLATION_paid_although_refused");
        countIf(first instanceof LedgerOutcome.Posted posted && !(wasPaid && getOffset(second) == posted.offset()), "VIOLATION_changed_verdict");
        countIf(second instanceof LedgerOutcome.Never, "VIOLATION_key_cancelled_by_fenced_engine");
        if (second instanceof LedgerOutcome.Posted) {
            paidCount++;
            acknowledgedCount.addAndGet(first instanceof LedgerOutcome.Posted ? 0 : 1);
        }
    }

    private void readBalances() {
        long previousCount = 0;
        while (!isStopping) {
            long minCount = Math.max(previousCount, acknowledgedCount.get());
            previousCount = FUNDS - retryCall(() -> observer.getBalance(payer));
            countIf(previousCount < minCount || previousCount > sentCount.get(), "VIOLATION_stale_balance");
            countIf(true, "reads");
            sleep(5);
        }
    }

    private static long getOffset(LedgerOutcome outcome) {
        return outcome instanceof LedgerOutcome.Posted posted ? posted.offset() : -1;
    }

    private LedgerOutcome settle(Supplier<CompletableFuture<LedgerOutcome>> call) {
        LedgerOutcome outcome = retryCall(call);
        return outcome instanceof LedgerOutcome.Unknown ? settle(call) : outcome;
    }

    private static <T> T retryCall(Supplier<CompletableFuture<T>> call) {
        for (int attemptCount = 1; ; attemptCount++) {
            try {
                return call.get().join();
            } catch (CompletionException failure) {
                if (attemptCount == 10) {
                    throw failure;
                }
                sleep(100);
            }
        }
    }

    private static void countIf(boolean condition, String event) {
        if (condition) {
            COUNTS.merge(event, 1L, Long::sum);
        }
    }

    private static void sleep(long millis) {
        try {
            Thread.sleep(millis);
        } catch (InterruptedException failure) {
            throw new IllegalStateException(failure);
        }
    }
}
