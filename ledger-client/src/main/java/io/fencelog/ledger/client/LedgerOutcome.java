package io.fencelog.ledger.client;

import io.fencelog.api.RequestId;
import io.fencelog.ledger.LedgerOperation.Credit;
import io.fencelog.ledger.LedgerStatus;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The outcome of a ledger operation. Only {@link Posted} says that it took effect; a refusal is committed too. */
public sealed interface LedgerOutcome {
    RequestId requestId();

    /** Returns the payment that this outcome concerns, or null unless the call had an idempotency key. */
    default @Nullable PaymentKey key() {
        return null;
    }

    /**
     * The operation has taken effect on its own shard.
     *
     * @param credits the second halves of the legs to other shards, which the cluster delivers and {@link LedgerClient#postCredit}
     *     waits for; empty if this record completed the operation, or if a Resolve or lookup by idempotency key found the
     *     record trimmed
     */
    record Posted(
            RequestId requestId, long offset, @Nullable PaymentKey key, List<Credit> credits) implements LedgerOutcome {
        public Posted(RequestId requestId, long offset, @Nullable Credit credit, @Nullable PaymentKey key) {
            this(requestId, offset, key, credit == null ? List.of() : List.of(credit));
        }

        public Posted(RequestId requestId, long offset, @Nullable Credit credit) {
            this(requestId, offset, credit, (PaymentKey) null);
        }

        /** Returns the first of {@code credits}, which is the only one of a transfer with one leg, or null. */
        public @Nullable Credit credit() {
            return credits.isEmpty() ? null : credits.get(0);
        }
    }

    /** The record committed and moved nothing. */
    record Refused(
            RequestId requestId,
            long offset,
            LedgerStatus reason,
            @Nullable PaymentKey key) implements LedgerOutcome {
        public Refused(RequestId requestId, long offset, LedgerStatus reason) {
            this(requestId, offset, reason, null);
        }
    }

    /** The record committed and has been trimmed, so the log no longer says whether it was posted or refused. */
    record DetailsTrimmed(RequestId requestId) implements LedgerOutcome {}

    /** The record never commits, so the operation may be sent again under a new request ID. */
    record Never(RequestId requestId, @Nullable PaymentKey key) implements LedgerOutcome {
        public Never(RequestId requestId) {
            this(requestId, null);
        }
    }

    /** The record may still commit; see {@link LedgerClient#resolve}. {@code cause} describes the last failure. */
    record Unknown(
            RequestId requestId, String cause, @Nullable PaymentKey key) implements LedgerOutcome {
        public Unknown(RequestId requestId) {
            this(requestId, "no node answered", null);
        }

        /** Ignores {@code cause}, which is only diagnostic. */
        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof Unknown unknown && requestId.equals(unknown.requestId);
        }

        @Override
        public int hashCode() {
            return requestId.hashCode();
        }
    }
}
