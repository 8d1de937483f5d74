package io.fencelog.ledger;

import io.fencelog.api.LogRecord;
import io.fencelog.api.MessageStream;
import io.fencelog.api.RequestId;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The payer of a delivered credit, and its transfer on the credit's source shard.
 *
 * @param transferRequestId null in a credit of release 0.4.0
 * @param idempotencyKey that of the payment; null if it has none, or is a transfer with one leg in the unnamed currency
 * @param holdKey null unless the payment is a capture
 */
public record CreditOrigin(
        long debitAccount,
        long transferOffset,
        @Nullable RequestId transferRequestId,
        int legIndex,
        int legCount,
        @Nullable String idempotencyKey,
        @Nullable String holdKey) {
    /** Creates the origin of the credit of a transfer with one leg in the unnamed currency. */
    public CreditOrigin(long debitAccount, long transferOffset, @Nullable RequestId transferRequestId) {
        this(debitAccount, transferOffset, transferRequestId, 0, 1, null, null);
    }

    /** Returns the origin of a credit that the cluster delivered, or nothing for a record that a client appended. */
    public static Optional<CreditOrigin> of(LogRecord record) {
        return MessageStream.of(record.requestId())
                .flatMap(stream -> CreditMessage.findOrigin(stream.sourceShard(), record.payload()));
    }
}
