package io.fencelog.harness.bench.context;

import io.fencelog.api.LogRecord;
import io.fencelog.api.MessageStream;
import io.fencelog.checker.history.Operation;
import io.fencelog.checker.history.Operation.Kind;
import io.fencelog.ledger.LedgerOperation;
import java.util.List;
import java.util.Objects;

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
        Operation.Details details = createDetails(operation);
        if (operation instanceof LedgerOperation.Payment payment) {
            return new Operation(
                    Kind.TRANSFER, account, payment.legs().get(0).creditAccount(), amount, 0, checksum, details);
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
        Kind kind = operation instanceof LedgerOperation.Withdrawal ? Kind.WITHDRAWAL : Kind.DEPOSIT;
        return new Operation(kind, account, 0, amount, 0, checksum, details);
    }

    private static Operation.Details createDetails(LedgerOperation operation) {
        List<Operation.Leg> legs = operation instanceof LedgerOperation.Payment payment
                        && payment.legs().size() > 1
                ? payment.legs().stream()
                        .map(leg -> new Operation.Leg(leg.creditAccount(), leg.amount()))
                        .toList()
                : List.of();
        return new Operation.Details(Objects.requireNonNullElse(operation.currency(), ""), legs);
    }
}
