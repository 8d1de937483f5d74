import io.fencelog.client.FencelogClient;
import io.fencelog.ledger.client.KeyedLedgerClient;
import io.fencelog.ledger.client.LedgerOutcome;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;

/**
 * An {@code Engine} that pays with idempotency keys, for release 0.5.0 or later: {@code KeyedEngine SERVERS CLIENT_ID FIRST_ACCOUNT}.
 * It never restarts, so any call that fails or stays unknown across an upgrade makes it exit with 1.
 */
public final class KeyedEngine {
    private static final int THREAD_COUNT = 8;
    private static final long FUNDS = 1_000_000_000_000L;
    private static final AtomicLong PAYMENT_COUNT = new AtomicLong();

    private static volatile boolean stopping;

    private KeyedEngine() {}

    public static void main(String[] arguments) throws IOException, InterruptedException {
        Thread.setDefaultUncaughtExceptionHandler((thread, failure) -> {
            failure.printStackTrace();
            Runtime.getRuntime().halt(1);
        });
        try (FencelogClient client = FencelogClient.builder()
                .servers(arguments[0])
                .clientId(arguments[1])
                .deadline(Duration.ofSeconds(120))
                .connect()) {
            List<Thread> threads = new ArrayList<>();
            for (int index = 0; index < THREAD_COUNT; index++) {
                long payer = Long.parseLong(arguments[2]) + 2L * index;
                threads.add(new Thread(() -> sendPayments(new KeyedLedgerClient(client), payer, payer + 1)));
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

    private static void sendPayments(KeyedLedgerClient ledger, long payer, long payee) {
        awaitOffset(ledger.deposit("funding", payer, FUNDS));
        List<Long> offsets = new ArrayList<>();
        while (!stopping) {
            offsets.add(awaitOffset(ledger.transferAndCredit("payment-" + offsets.size(), payer, payee, 1)));
            int index = ThreadLocalRandom.current().nextInt(offsets.size());
            String key = "payment-" + index;
            checkEqual("repetition of " + key, awaitOffset(ledger.transfer(key, payer, payee, 1)), offsets.get(index));
            checkEqual("Resolve of " + key, awaitOffset(ledger.resolve(key, payer)), offsets.get(index));
            checkEqual("balance of account " + payer, ledger.getBalance(payer).join(), FUNDS - offsets.size());
            checkEqual("balance of account " + payee, ledger.getBalance(payee).join(), offsets.size());
            PAYMENT_COUNT.incrementAndGet();
        }
    }

    private static long awaitOffset(CompletableFuture<LedgerOutcome> outcome) {
        return ((LedgerOutcome.Posted) outcome.join()).offset();
    }

    private static void checkEqual(String name, long value, long expected) {
        if (value != expected) {
            throw new AssertionError("%s yields %d; expected %d".formatted(name, value, expected));
        }
    }
}
