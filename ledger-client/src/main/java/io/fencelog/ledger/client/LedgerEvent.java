package io.fencelog.ledger.client;

import io.fencelog.api.LogRecord;
import io.fencelog.ledger.CreditOrigin;
import io.fencelog.ledger.LedgerOperation;
import io.fencelog.ledger.LedgerResult;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One record of the {@link LedgerFeed}. It has moved money only if its result {@linkplain LedgerResult#isPosted is posted}.
 *
 * @param idempotencyKey that of the record, or of its payment if it is a credit; null if there is none, or the payment's record is gone
 */
public record LedgerEvent(LogRecord record, @Nullable String idempotencyKey) {
    public int getShard() {
        return record.requestId().shard();
    }

    /** Returns nothing for a payload that is no operation. */
    public Optional<LedgerOperation> decodeOperation() {
        return LedgerFields.decodeOperation(record);
    }

    public LedgerResult decodeResult() {
        return LedgerResult.decode(record.result());
    }

    /** Returns the payer and the payment of a delivered credit. */
    public Optional<CreditOrigin> decodeOrigin() {
        return CreditOrigin.of(record);
    }
}
