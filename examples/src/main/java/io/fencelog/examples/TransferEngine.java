package io.fencelog.examples;

import io.fencelog.client.FencelogTransport;
import io.fencelog.ledger.client.CreditPendingException;
import io.fencelog.ledger.client.KeyedLedgerClient;
import io.fencelog.ledger.client.LedgerOutcome;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/**
 * Posts every line {@code PAYMENT_ID,DEBIT_ACCOUNT,CREDIT_ACCOUNT,AMOUNT} of a file exactly once. The payment ID is the
 * idempotency key, so the engine stores nothing: it can be killed and started again, and several can run at once.
 * Each line waits for its credit, so a later line can spend that money.
 */
public final class TransferEngine {
    private TransferEngine() {}

    public static void main(String[] arguments) throws IOException {
        if (arguments.length != 2) {
            System.err.println("usage: TransferEngine HOST:PORT,... PAYMENTS_FILE");
            System.exit(2);
        }
        try (FencelogTransport transport = Clients.createBuilder(arguments[0]).connectTransport();
                Stream<String> lines = Files.lines(Path.of(arguments[1]))) {
            KeyedLedgerClient ledger = new KeyedLedgerClient(transport);
            // A byte order mark would become part of the first key.
            lines.map(line -> line.replace("\uFEFF", "").strip())
                    .filter(line -> !line.isEmpty())
                    .forEach(line -> postPayment(ledger, line));
        }
    }

    private static void postPayment(KeyedLedgerClient ledger, String line) {
        String[] fields = line.split(",", -1);
        if (fields.length != 4) {
            throw new IllegalArgumentException(
                    "line=" + line + " is not PAYMENT_ID,DEBIT_ACCOUNT,CREDIT_ACCOUNT,AMOUNT");
        }
        LedgerOutcome outcome;
        do {
            outcome = ledger.transfer(
                            fields[0], Long.parseLong(fields[1]), Long.parseLong(fields[2]), Long.parseLong(fields[3]))
                    .join();
        } while (outcome instanceof LedgerOutcome.Unknown);
        if (outcome instanceof LedgerOutcome.Posted posted && posted.credit() != null) {
            awaitCredit(ledger, posted);
        }
        System.out.println(fields[0] + " " + outcome);
    }

    private static void awaitCredit(KeyedLedgerClient ledger, LedgerOutcome.Posted transfer) {
        while (true) {
            try {
                ledger.postCredit(transfer).join();
                return;
            } catch (CompletionException e) {
                if (!(e.getCause() instanceof CreditPendingException pending
                        && pending.getCode().isRetriable())) {
                    throw e;
                }
                System.err.println(pending.getMessage());
                if (pending.isHeld()) {
                    return; // The payee's account is nearly full, and a later line may be the debit that makes room.
                }
                LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(1)); // A missing credit fails at once.
            }
        }
    }
}
