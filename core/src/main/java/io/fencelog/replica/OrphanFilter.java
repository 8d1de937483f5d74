package io.fencelog.replica;

import io.fencelog.api.ErrorCode;
import io.fencelog.api.MessageStream;
import io.fencelog.api.RequestId;
import io.fencelog.api.internal.MachineFailures;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.KeyId;
import io.fencelog.protocol.KeyedBatch;
import io.fencelog.protocol.RecordBatch;
import io.fencelog.protocol.Reply;
import io.fencelog.replica.state.RecoveryStage;
import io.fencelog.replica.state.ShardState;
import io.fencelog.storage.keys.KeyLookup;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Stores the idempotency key of an append as lost, before its lookup, if the append could repeat an orphan with another request ID. */
final class OrphanFilter {
    /** Those of an operator's corrections, which repeat no lost request: a message's request ID, and any other. */
    private static final List<String> CORRECTION_KEY_PREFIXES = List.of(MessageStream.CLIENT_ID + ":", "repair:");

    private final ShardState state;
    private final KeyRequests keys;

    OrphanFilter(ShardState state, KeyRequests keys) {
        this.state = state;
        this.keys = keys;
    }

    /** As {@link KeyRequests#append}. */
    void append(
            Command.Append append,
            DestinationChecks.@Nullable Refusal refusal,
            boolean isReplay,
            Consumer<Reply> callback) {
        Runnable appender = () -> keys.append(append, refusal, isReplay, callback);
        if (state.getLostGeneration() == 0) {
            appender.run();
            return;
        }
        RecordBatch batch = new RecordBatch().wrap(append.batch(), 0);
        batch.next();
        String idempotencyKey = KeyedBatch.decodeKey(batch).text();
        RequestId sessionRequestId = parseRequestId(idempotencyKey);
        if (state.getRecoveryStage() == RecoveryStage.ORPHANS) {
            // The search may end during the lookup of the key, and this filter has not seen its results.
            keys.append(append, refusal, false, callback);
        } else if (isReplay && mayRepeatSkippedOrphan(append, idempotencyKey)) {
            storeLostKey(append, callback, appender);
        } else if (sessionRequestId == null || (!isReplay && state.getRecoveryStage() != RecoveryStage.OPEN)) {
            appender.run();
        } else {
            // A concurrent PairRecovery stores the other marker before it reads this one, so at least one sees the
            // other's.
            keys.storeLostKey(
                    KeyId.ofSessionReplay(sessionRequestId),
                    continueOnSuccess(callback, () -> lookUpOrphan(sessionRequestId, append, callback, appender)));
        }
    }

    private void lookUpOrphan(RequestId id, Command.Append append, Consumer<Reply> callback, Runnable appender) {
        keys.searchIndex(KeyId.ofSessionRequest(id), lookup -> {
            if (lookup == KeyLookup.Missing.UNKNOWN) {
                callback.accept(new Reply.Failure(
                        ErrorCode.UNAVAILABLE, "the leader cannot look up whether requestId=" + id + " has an orphan"));
            } else if (lookup instanceof KeyLookup.Settled) {
                storeLostKey(append, callback, appender);
            } else {
                appender.run();
            }
        });
    }

    private void storeLostKey(Command.Append append, Consumer<Reply> callback, Runnable appender) {
        keys.storeLostKey(append, continueOnSuccess(callback, appender));
    }

    private static Consumer<Reply> continueOnSuccess(Consumer<Reply> failureCallback, Runnable action) {
        return reply -> {
            if (reply instanceof Reply.Failure) {
                failureCallback.accept(reply);
            } else {
                action.run();
            }
        };
    }

    private boolean mayRepeatSkippedOrphan(Command.Append append, String idempotencyKey) {
        Set<Integer> skippedShards = state.getOrphans().getSkippedShards();
        if (skippedShards.isEmpty() || isCorrection(idempotencyKey)) {
            return false;
        }
        Set<Integer> destinations = new HashSet<>();
        try {
            state.createMessageFinder()
                    .predictMessages(append.batch(), (message, index) -> destinations.add(message.destinationShard()));
        } catch (Throwable exception) {
            MachineFailures.rethrowIfFatal(exception);
            return true;
        }
        return !Collections.disjoint(destinations, skippedShards);
    }

    private static boolean isCorrection(String idempotencyKey) {
        return CORRECTION_KEY_PREFIXES.stream().anyMatch(idempotencyKey::startsWith);
    }

    /** A session's request is replayed with its request ID as the idempotency key. */
    private static @Nullable RequestId parseRequestId(String idempotencyKey) {
        try {
            return !isCorrection(idempotencyKey)
                            && idempotencyKey
                                            .chars()
                                            .filter(character -> character == ':')
                                            .count()
                                    == 3
                    ? RequestId.parse(idempotencyKey)
                    : null;
        } catch (IllegalArgumentException otherSyntax) {
            return null;
        }
    }
}
