import io.fencelog.client.FencelogClient;
import io.fencelog.client.FencelogTransport;
import io.fencelog.ledger.client.KeyedLedgerClient;
import io.fencelog.ledger.client.LedgerOutcome;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** Arguments: servers, payer, availablePayee, unavailablePayee, transfersPerSecond, awaitsCredits. Prints failureCount, maxTransferMillis and maxCreditMillis. */
public class CreditsBesideOutage {
    public static void main(String[] arguments) throws Exception {
        long payer = Long.parseLong(arguments[1]);
        long availablePayee = Long.parseLong(arguments[2]);
        long unavailablePayee = Long.parseLong(arguments[3]);
        int transfersPerSecond = Integer.parseInt(arguments[4]);
        boolean awaitsCredits = Boolean.parseBoolean(arguments[5]);
        FencelogTransport transport = FencelogClient.builder().servers(arguments[0]).connectTransport();
        KeyedLedgerClient ledger = new KeyedLedgerClient(transport);
        ledger.deposit("funding", payer, 1_000_000_000).join();
        AtomicLong keyNumber = new AtomicLong(System.nanoTime());
        Executors.newSingleThreadScheduledExecutor().scheduleAtFixedRate(() -> {
            for (int index = 0; index < transfersPerSecond / 100; index++) {
                String key = "payment-" + keyNumber.incrementAndGet();
                if (awaitsCredits) {
                    ledger.transferAndCredit(key, payer, unavailablePayee, 1);
                } else {
                    ledger.transfer(key, payer, unavailablePayee, 1);
                }
            }
        }, 0, 10, TimeUnit.MILLISECONDS);
        long failureCount = 0;
        long maxTransferMillis = 0;
        long maxCreditMillis = 0;
        for (long endMillis = System.currentTimeMillis() + 12_000; System.currentTimeMillis() < endMillis; Thread.sleep(100)) {
            long startMillis = System.currentTimeMillis();
            LedgerOutcome outcome = ledger.transfer("payment-" + keyNumber.incrementAndGet(), payer, availablePayee, 1).join();
            long postedMillis = System.currentTimeMillis();
            try {
                ledger.postCredit((LedgerOutcome.Posted) outcome).join();
            } catch (CompletionException | ClassCastException e) {
                failureCount++;
                System.err.println(e.getMessage());
            }
            maxTransferMillis = Math.max(maxTransferMillis, postedMillis - startMillis);
            maxCreditMillis = Math.max(maxCreditMillis, System.currentTimeMillis() - postedMillis);
        }
        System.out.println(failureCount + " " + maxTransferMillis + " " + maxCreditMillis);
        System.exit(0);
    }
}
