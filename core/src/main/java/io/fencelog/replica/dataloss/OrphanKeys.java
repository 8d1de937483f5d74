package io.fencelog.replica.dataloss;

import io.fencelog.api.ErrorCode;
import io.fencelog.api.FencelogException;
import io.fencelog.api.LogRecord;
import io.fencelog.api.MessageStream;
import io.fencelog.api.RequestId;
import io.fencelog.protocol.KeyId;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.SessionId;
import io.fencelog.replica.serve.KeyRequests;
import io.fencelog.storage.keys.KeyLookup;
import java.util.concurrent.CompletableFuture;

/** Stores the keys that keep the request of an orphan at one other shard from being paid again. */
final class OrphanKeys {
    private final KeyRequests keys;
    private final int otherShard;
    private final boolean isReview;

    /** @param isReview whether the shard admits corrections meanwhile */
    OrphanKeys(KeyRequests keys, int otherShard, boolean isReview) {
        this.keys = keys;
        this.otherShard = otherShard;
        this.isReview = isReview;
    }

    /** Completes with whether this shard's history is known not to repeat {@code orphan}, and fails if the key index is incomplete. */
    CompletableFuture<Boolean> storeKeys(RequestId cause, LogRecord orphan) {
        return storeCause(cause)
                .thenCompose(isExcluded -> isExcluded
                        ? storeOrphanMarker(cause, orphan).thenCompose(done -> excludeCorrection(cause, orphan))
                        : CompletableFuture.completedFuture(false));
    }

    /** Completes with whether this shard's history is known to lack {@code cause} and its replay. */
    private CompletableFuture<Boolean> storeCause(RequestId cause) {
        if (MessageStream.isStreamEpoch(cause.epoch())) {
            return CompletableFuture.completedFuture(false);
        }
        boolean isKeyed = KeyId.isKeyEpoch(cause.epoch());
        KeyId id = isKeyed ? KeyId.of(SessionId.of(cause), cause.sequence()) : KeyId.ofSessionRequest(cause);
        return OrphanCalls.toFuture(callback -> keys.storeLostKey(id, callback)).thenCompose(done -> {
            CompletableFuture<KeyLookup> result = new CompletableFuture<>();
            keys.searchIndex(isKeyed ? id : KeyId.ofSessionReplay(cause), result::complete);
            return result.thenApply(lookup -> isKeyed
                    ? lookup instanceof KeyLookup.Settled settled && settled.isLost()
                    : lookup == KeyLookup.Missing.ABSENT);
        });
    }

    /**
     * A review finds an orphan while a correction of it may be in flight. Each stores its marker before it reads the other's, so at least
     * one sees the other. Any other search ends before its generation admits a correction.
     */
    private CompletableFuture<Reply> storeOrphanMarker(RequestId cause, LogRecord orphan) {
        return isReview
                ? OrphanCalls.toFuture(callback -> keys.storeLostKey(
                        CorrectionCheck.createOrphanMarker(cause, otherShard, orphan.key()), callback))
                : CompletableFuture.completedFuture(new Reply.Done());
    }

    /** Completes with whether no correction of {@code cause} repeats {@code orphan}, and fails if the key index is incomplete. */
    private CompletableFuture<Boolean> excludeCorrection(RequestId cause, LogRecord orphan) {
        CompletableFuture<Boolean> result = new CompletableFuture<>();
        keys.searchIndex(CorrectionCheck.createResendMarker(cause, otherShard, orphan.key()), lookup -> {
            if (lookup == KeyLookup.Missing.UNKNOWN) {
                result.completeExceptionally(new FencelogException(
                        ErrorCode.UNAVAILABLE, "cannot look up the corrections of requestId=" + cause));
            } else {
                result.complete(lookup == KeyLookup.Missing.ABSENT);
            }
        });
        return result;
    }
}
