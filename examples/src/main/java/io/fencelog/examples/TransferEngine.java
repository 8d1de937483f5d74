package io.fencelog.examples;

import io.fencelog.client.FencelogTransport;
import io.fencelog.ledger.client.KeyedLedgerClient;
import io.fencelog.ledger.client.LedgerOutcome;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/**
 * Posts every line {@code PAYMENT_ID,DEBIT_ACCOUNT,CREDIT_ACCOUNT,AMOUNT} of a file exactly once. The payment ID is the
 * idempotency key, so the engine stores nothing: it can be killed and started again, and several can run at once.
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
        System.out.println(fields[0] + " " + outcome);
    }
}
