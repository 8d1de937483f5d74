package io.fencelog.replica.state;

import io.fencelog.api.ErrorCode;
import io.fencelog.protocol.FailureDetails;
import io.fencelog.protocol.Reply;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The progress of a data shard from a loss of history back to service. In every stage but {@link #OPEN} it is closed. */
public enum RecoveryStage {
    /** Serves every request, and treats an absent idempotency key as new. */
    OPEN,
    /** Identifies the credits whose debits it has lost. A replay could still pay one of their payees again. */
    ORPHANS,
    /** Accepts an administrator's replays of lost payments and cancellations, until {@code keys reconcile}. */
    REPLAYS;

    /** Returns the refusal of a request that has no verdict yet, or null if the shard is open. */
    public Reply.@Nullable Failure findRefusal(int shard) {
        if (this == OPEN) {
            return null;
        }
        return new Reply.Failure(
                ErrorCode.UNAVAILABLE,
                "shard=%d may have lost history, and is closed until an administrator replays the lost requests and runs `fencelog keys reconcile`%s"
                        .formatted(
                                shard,
                                this == ORPHANS ? "; replays wait until it has identified its orphaned credits" : ""),
                new FailureDetails.ClosedShard());
    }

    /** Returns the spelling in JSON and in messages. */
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
