package io.fencelog.replica.serve;

import io.fencelog.api.ErrorCode;
import io.fencelog.api.StateMachine;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.IdempotencyKey;
import io.fencelog.protocol.KeyId;
import io.fencelog.protocol.KeyedBatch;
import io.fencelog.protocol.RecordBatch;
import io.fencelog.protocol.Reply;
import io.fencelog.replica.state.ShardState;
import io.fencelog.storage.keys.KeyLookup;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Resolves the key of {@link StateMachine#findPrerequisiteKey} before its record is proposed. A request with that key has then
 * committed before the record, or never will.
 *
 * <p>The record holds no reservation of its own key meanwhile, so two records that name each other cannot deadlock.
 */
public final class PrerequisiteKeys {
    /** Otherwise a caller would take a refusal under {@code requireKeyTime} for one of the record's own key. */
    private static final String NO_TIME_NOTE = ", whose time it does not state (a void's holdCreatedAtMillis)";

    private final ShardState state;
    private final KeyRequests keys;

    public PrerequisiteKeys(ShardState state, KeyRequests keys) {
        this.state = state;
        this.keys = keys;
    }

    /**
     * Answers with null once the record at {@code recordIndex} of {@code append} may proceed, or else with a failure. A record
     * that has a verdict, or is known to be refused, cancels nothing.
     */
    void resolveKey(
            Command.Append append,
            int recordIndex,
            IdempotencyKey key,
            boolean isReplay,
            Consumer<Reply.@Nullable Failure> callback) {
        RecordBatch batch = new RecordBatch().wrap(append.batch(), 0);
        if (!KeyedBatch.isKeyed(append.batch())) {
            if (state.getSettledThrough(batch.decodeSession()) >= batch.getFirstSequence() + recordIndex) {
                callback.accept(null);
            } else {
                sendResolve(key, false, callback);
            }
            return;
        }
        keys.searchIndex(KeyId.of(batch), lookup -> {
            // The key is not reserved, so another copy may have committed between this lookup's start and the fence.
            // A fence is permanent: KeyRequests answers under a reservation, and proposes nothing.
            if (lookup instanceof KeyLookup.Settled || keys.findSenderFence(append) != null) {
                callback.accept(null);
                return;
            }
            Reply.Failure refusal = lookup == KeyLookup.Missing.ABSENT ? findRefusal(append, isReplay) : null;
            if (refusal == null) {
                sendResolve(key, isReplay, callback);
            } else {
                keys.confirmRefusal(refusal, callback);
            }
        });
    }

    private Reply.@Nullable Failure findRefusal(Command.Append append, boolean isReplay) {
        Reply.Failure refusal = keys.findTimeRefusal(append);
        return refusal == null ? state.findKeyedRefusal(append.batch(), isReplay) : refusal;
    }

    /** An expired key cannot commit any more, so it needs no verdict. */
    private void sendResolve(IdempotencyKey key, boolean isReplay, Consumer<Reply.@Nullable Failure> callback) {
        keys.resolve(
                key.createResolve(),
                isReplay,
                reply -> callback.accept(
                        reply instanceof Reply.Failure failure && failure.code() != ErrorCode.KEY_EXPIRED
                                ? new Reply.Failure(
                                        failure.code(),
                                        "the record first needs a verdict for idempotencyKey=%s%s: %s"
                                                .formatted(
                                                        key.text(),
                                                        key.createdAtMillis() == 0 ? NO_TIME_NOTE : "",
                                                        failure.message()),
                                        failure.details())
                                : null));
    }
}
