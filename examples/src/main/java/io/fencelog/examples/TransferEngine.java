package io.fencelog.examples;

import io.fencelog.api.RequestId;
import io.fencelog.client.FencelogClient;
import io.fencelog.examples.PaymentStore.Payment;
import io.fencelog.examples.PaymentStore.State;
import io.fencelog.ledger.client.LedgerClient;
import io.fencelog.ledger.client.LedgerOutcome;
import io.fencelog.ledger.client.PreparedPosting;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/**
 * Posts every row of a SQLite table {@code payments} exactly once, however often this process is killed. Two rules
 * achieve that: a request ID is stored before its request is sent, and a payment gets a new ID only after never.
 */
public final class TransferEngine {
    private final LedgerClient ledger;
    private final PaymentStore store;

    private TransferEngine(LedgerClient ledger, PaymentStore store) {
        this.ledger = ledger;
        this.store = store;
    }

    public static void main(String[] arguments) throws SQLException {
        if (arguments.length != 2) {
            System.err.println("usage: TransferEngine HOST:PORT,... DATABASE_FILE");
            System.exit(2);
        }
        // Connecting under the same client ID fences the previous process, even if that is only paused.
        try (FencelogClient client = Clients.createBuilder(arguments[0])
                        .clientId(System.getenv().getOrDefault("FENCELOG_CLIENT_ID", "transfer-engine"))
                        .connect();
                PaymentStore store = new PaymentStore(Path.of(arguments[1]))) {
            new TransferEngine(new LedgerClient(client), store).settleAllPayments();
        }
    }

    private void settleAllPayments() throws SQLException {
        while (true) {
            List<Payment> pendingPayments = store.findPayments(State.PENDING);
            for (Payment payment : pendingPayments) {
                RequestId id = RequestId.parse(Objects.requireNonNull(payment.requestId()));
                System.out.println("payment " + payment.id() + " resolving " + id);
                storeOutcome(payment, ledger.resolve(id).join());
            }
            List<Payment> newPayments = store.findPayments(State.NEW);
            if (pendingPayments.isEmpty() && newPayments.isEmpty()) {
                return;
            }
            sendPayments(newPayments);
        }
    }

    private void sendPayments(List<Payment> payments) throws SQLException {
        Map<Payment, CompletableFuture<LedgerOutcome>> outcomes = new LinkedHashMap<>();
        for (Payment payment : payments) {
            PreparedPosting transfer =
                    ledger.prepareTransfer(payment.debitAccount(), payment.creditAccount(), payment.amount());
            if (store.claimPayment(payment, transfer.id())) {
                System.out.println("payment " + payment.id() + " sending " + transfer.id());
                outcomes.put(payment, transfer.send());
            } else {
                transfer.cancel();
            }
        }
        for (Map.Entry<Payment, CompletableFuture<LedgerOutcome>> sent : outcomes.entrySet()) {
            storeOutcome(sent.getKey(), sent.getValue().join());
        }
    }

    private void storeOutcome(Payment payment, LedgerOutcome outcome) throws SQLException {
        State state = toState(outcome);
        store.settlePayment(payment, outcome.requestId(), state);
        System.out.println("payment " + payment.id() + " " + state);
    }

    private static State toState(LedgerOutcome outcome) {
        if (outcome instanceof LedgerOutcome.Posted) {
            return State.POSTED;
        }
        if (outcome instanceof LedgerOutcome.Refused) {
            return State.REFUSED;
        }
        if (outcome instanceof LedgerOutcome.Never) {
            return State.NEW;
        }
        return outcome instanceof LedgerOutcome.Unknown ? State.PENDING : State.NEEDS_REVIEW;
    }
}
