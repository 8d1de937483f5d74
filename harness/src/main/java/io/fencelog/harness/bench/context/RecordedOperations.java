package io.fencelog.harness.bench.context;

import io.fencelog.api.LogRecord;
import io.fencelog.api.MessageStream;
import io.fencelog.checker.history.Operation;
import io.fencelog.checker.history.Operation.Kind;
import io.fencelog.ledger.LedgerOperation;
import io.fencelog.protocol.KeyId;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Translates a ledger record into the checker's {@link Operation}. */
final class RecordedOperations {
    private RecordedOperations() {}

    static Operation decodeRecord(LogRecord record, int checksum) {
        LedgerOperation operation;
        try {
            operation = LedgerOperation.decode(record.payload());
        } catch (IllegalArgumentException e) {
            return new Operation(Kind.MALFORMED, 0, 0, 0, 0, checksum);
        }
        long account = operation.getKeyAccount();
        long amount = operation.amount();
        Operation.Details details = createDetails(record, operation);
        if (operation instanceof LedgerOperation.Payment payment) {
            return new Operation(
                    payment instanceof LedgerOperation.Capture ? Kind.CAPTURE : Kind.TRANSFER,
                    account,
                    payment.legs().get(0).creditAccount(),
                    amount,
                    0,
                    checksum,
                    details);
        }
        if (operation instanceof LedgerOperation.Credit credit) {
            Kind kind = MessageStream.isStreamEpoch(record.requestId().epoch()) ? Kind.CREDIT : Kind.CLIENT_CREDIT;
            return new Operation(kind, account, credit.sourceShard(), amount, credit.pairNumber(), checksum, details);
        }
        if (operation instanceof LedgerOperation.AccountSettings settings) {
            Boolean frozen = settings.frozen();
            long frozenValue = Boolean.TRUE.equals(frozen) ? 1 : 0;
            return new Operation(
                    Kind.SETTINGS,
                    account,
                    frozen == null ? Operation.UNCHANGED : frozenValue,
                    Objects.requireNonNullElse(settings.overdraftLimit(), Operation.UNCHANGED),
                    0,
                    checksum,
                    details);
        }
        if (operation instanceof LedgerOperation.Hold hold) {
            return new Operation(
                    details.holdId() == 0 ? Kind.MALFORMED : Kind.HOLD,
                    account,
                    hold.timeoutMillis(),
                    amount,
                    0,
                    checksum,
                    details);
        }
        if (operation instanceof LedgerOperation.VoidHold) {
            return new Operation(Kind.VOID, account, 0, 0, 0, checksum, details);
        }
        Kind kind = operation instanceof LedgerOperation.Withdrawal ? Kind.WITHDRAWAL : Kind.DEPOSIT;
        return new Operation(kind, account, 0, amount, 0, checksum, details);
    }

    private static Operation.Details createDetails(LogRecord record, LedgerOperation operation) {
        List<Operation.Leg> legs = operation instanceof LedgerOperation.Payment payment
                        && payment.legs().size() > 1
                ? payment.legs().stream()
                        .map(leg -> new Operation.Leg(leg.creditAccount(), leg.amount()))
                        .toList()
                : List.of();
        String holdKey = findHoldKey(record, operation);
        return new Operation.Details(
                Objects.requireNonNullElse(operation.currency(), ""),
                legs,
                holdKey == null ? 0 : KeyId.of(record.key(), holdKey).getSequence());
    }

    private static @Nullable String findHoldKey(LogRecord record, LedgerOperation operation) {
        if (operation instanceof LedgerOperation.Capture capture) {
            return capture.holdKey();
        }
        if (operation instanceof LedgerOperation.VoidHold voidHold) {
            return voidHold.holdKey();
        }
        return operation instanceof LedgerOperation.Hold ? record.idempotencyKey() : null;
    }
}
