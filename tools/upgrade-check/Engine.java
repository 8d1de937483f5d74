import io.fencelog.client.FencelogClient;
import io.fencelog.ledger.client.LedgerClient;
import io.fencelog.ledger.client.LedgerOutcome;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * A transfer engine that runs with the client of either release: {@code Engine SERVERS CLIENT_ID FIRST_ACCOUNT}.
 *
 * <p>Each thread owns its accounts, so it knows every correct answer. The engine prints the number of completed payments for
 * each byte of standard input, checks all verdicts and balances at its end, and exits with 1 on any error.
 */
public final class Engine {
    private static final int THREAD_COUNT = 8;
    private static final int PAYEE_COUNT = 6;
    private static final long FUNDS = 1_000_000_000_000L;
    private static final Duration TIMEOUT = Duration.ofSeconds(120);
    private static final AtomicLong PAYMENT_COUNT = new AtomicLong();

    private static volatile boolean stopping;

    private final LedgerClient ledger;
    private final long payer;
    private final Random random;
    private final List<LedgerOutcome.Posted> postings = new ArrayList<>();
    private final long[] sentAmounts = new long[PAYEE_COUNT];
    private final long[] creditedAmounts = new long[PAYEE_COUNT];
    private long payerBalance = FUNDS;

    private Engine(LedgerClient ledger, long payer) {
        this.ledger = ledger;
        this.payer = payer;
        random = new Random(payer);
    }

    public static void main(String[] arguments) throws IOException, InterruptedException {
        Thread.setDefaultUncaughtExceptionHandler((thread, failure) -> {
            failure.printStackTrace();
            Runtime.getRuntime().halt(1);
        });
        try (FencelogClient client = FencelogClient.builder()
                .servers(arguments[0])
                .clientId(arguments[1])
                .deadline(TIMEOUT)
                .connect()) {
            LedgerClient ledger = new LedgerClient(client);
            List<Thread> threads = new ArrayList<>();
            for (int index = 0; index < THREAD_COUNT; index++) {
                Engine engine = new Engine(ledger, Long.parseLong(arguments[2]) + index * (PAYEE_COUNT + 1L));
                threads.add(new Thread(engine::sendPayments));
            }
            threads.forEach(Thread::start);
            while (System.in.read() >= 0) {
                System.out.println(PAYMENT_COUNT.get());
            }
            stopping = true;
            for (Thread thread : threads) {
                thread.join();
            }
        }
    }

    private void sendPayments() {
        postings.add((LedgerOutcome.Posted) settleRequest(() -> ledger.deposit(payer, FUNDS)));
        while (!stopping) {
            sendPayment(random.nextInt(PAYEE_COUNT), 1 + random.nextInt(1000));
            PAYMENT_COUNT.incrementAndGet();
        }
        postings.forEach(this::checkVerdict);
        long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
        for (int payeeIndex = 0; payeeIndex < PAYEE_COUNT; payeeIndex++) {
            do {
                checkPayeeBalance(payeeIndex);
            } while (creditedAmounts[payeeIndex] < sentAmounts[payeeIndex] && System.nanoTime() < deadlineNanos);
            checkRange("final balance", creditedAmounts[payeeIndex], sentAmounts[payeeIndex], sentAmounts[payeeIndex]);
        }
    }

    /** The credits of payees with an odd index are left to the relay or the cluster. */
    private void sendPayment(int payeeIndex, long amount) {
        long payee = payer + 1 + payeeIndex;
        LedgerOutcome.Posted posted = (LedgerOutcome.Posted) settleRequest(() -> ledger.transfer(payer, payee, amount));
        postings.add(posted);
        payerBalance -= amount;
        sentAmounts[payeeIndex] += amount;
        if (payeeIndex % 2 == 0) {
            ledger.postCredit(posted).join();
            creditedAmounts[payeeIndex] = sentAmounts[payeeIndex];
        }
        checkRange("balance of account " + payer, ledger.getBalance(payer).join(), payerBalance, payerBalance);
        checkPayeeBalance(payeeIndex);
        checkVerdict(postings.get(random.nextInt(postings.size())));
    }

    private LedgerOutcome settleRequest(Supplier<CompletableFuture<LedgerOutcome>> sender) {
        LedgerOutcome outcome = sender.get().join();
        while (outcome instanceof LedgerOutcome.Unknown unknown) {
            outcome = ledger.resolve(unknown.requestId()).join();
        }
        return outcome instanceof LedgerOutcome.Never ? settleRequest(sender) : outcome;
    }

    private void checkPayeeBalance(int payeeIndex) {
        long payee = payer + 1 + payeeIndex;
        long balance = ledger.getBalance(payee).join();
        checkRange("balance of account " + payee, balance, creditedAmounts[payeeIndex], sentAmounts[payeeIndex]);
        creditedAmounts[payeeIndex] = balance;
    }

    private void checkVerdict(LedgerOutcome.Posted expected) {
        LedgerOutcome verdict = ledger.resolve(expected.requestId()).join();
        if (!verdict.equals(expected)) {
            throw new AssertionError("Resolve returned " + verdict + "; expected " + expected);
        }
    }

    private static void checkRange(String name, long value, long minimum, long maximum) {
        if (value < minimum || value > maximum) {
            throw new AssertionError("%s is %d; expected %d to %d".formatted(name, value, minimum, maximum));
        }
    }
}
