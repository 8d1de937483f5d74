package io.fencelog.ledger;

import io.fencelog.api.LogRecord;
import io.fencelog.api.MessageStream;
import java.util.Optional;

/** The payer of a delivered credit, and the offset of its transfer on the credit's source shard. */
public record CreditOrigin(long debitAccount, long transferOffset) {
    /** Returns the origin of a credit that the cluster delivered, or nothing for a record that a client appended. */
    public static Optional<CreditOrigin> of(LogRecord record) {
        return MessageStream.of(record.requestId()).flatMap(stream -> CreditMessage.findOrigin(record.payload()));
    }
}
