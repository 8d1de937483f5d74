package io.fencelog.replica.dataloss;

import io.fencelog.api.LogRecord;
import io.fencelog.api.RequestId;
import io.fencelog.api.ShardMessage;
import io.fencelog.protocol.KeyId;
import io.fencelog.protocol.SessionId;
import io.fencelog.replica.confirm.Confirmation;
import io.fencelog.replica.core.MessageRecovery;
import io.fencelog.replica.core.ReplicaCore;
import io.fencelog.replica.serve.KeyRequests;
import io.fencelog.storage.keys.KeyLookup;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Finds the orphans at one other shard for whose request this shard's history has sent a message to the same key. */
final class OrphanMatcher {
    private final ReplicaCore replica;
    private final Confirmation confirmation;
    private final KeyRequests keys;
    private final int otherShard;
    private final BooleanSupplier isLeaderOfTerm;
    private final SessionReplayScan sessionReplays;

    OrphanMatcher(
            ReplicaCore replica,
            Confirmation confirmation,
            KeyRequests keys,
            int otherShard,
            BooleanSupplier isLeaderOfTerm) {
        this.replica = replica;
        this.confirmation = confirmation;
        this.keys = keys;
        this.otherShard = otherShard;
        this.isLeaderOfTerm = isLeaderOfTerm;
        sessionReplays = new SessionReplayScan(replica, otherShard);
    }

    /** Extends {@code matchedNumbers}, with one read in flight. Completes with whether a majority has confirmed every comparison. */
    CompletableFuture<Boolean> matchOrphans(List<LogRecord> orphans, boolean isDiscarded, Set<Long> matchedNumbers) {
        CompletableFuture<Boolean> done = CompletableFuture.completedFuture(true);
        for (LogRecord orphan : orphans) {
            long number = orphan.requestId().sequence();
            Consumer<ShardMessage> matcher = message -> {
                if (message.destinationShard() == otherShard && Arrays.equals(message.key(), orphan.key())) {
                    matchedNumbers.add(number);
                }
            };
            done = done.thenCompose(isConfirmed -> isConfirmed
                    ? recoverMessagesOfCause(orphan, isDiscarded, matcher)
                    : CompletableFuture.completedFuture(false));
        }
        return done;
    }

    /**
     * Passes the messages of this shard's retained record that has the idempotency key of the cause of {@code orphan} to
     * {@code consumer}. If {@code isDiscarded}, that may be the record of a session's request that the cause has replayed.
     * Completes with false if they are unconfirmed.
     */
    private CompletableFuture<Boolean> recoverMessagesOfCause(
            LogRecord orphan, boolean isDiscarded, Consumer<ShardMessage> consumer) {
        RequestId cause = OrphanCalls.findCause(replica, orphan).orElse(null);
        if (cause == null || !KeyId.isKeyEpoch(cause.epoch())) {
            return CompletableFuture.completedFuture(true);
        }
        KeyId id = KeyId.of(SessionId.of(cause), cause.sequence());
        CompletableFuture<KeyLookup> result = new CompletableFuture<>();
        keys.searchIndex(id, result::complete);
        return result.thenCompose(lookup -> {
                    if (lookup instanceof KeyLookup.Settled settled && settled.offset() >= 0) {
                        return CompletableFuture.completedFuture(settled.offset());
                    }
                    return isDiscarded && !id.hasTime()
                            ? sessionReplays.findOffset(cause)
                            : CompletableFuture.completedFuture(-1L);
                })
                .thenCompose(offset -> recoverRecord(offset, consumer));
    }

    /** A negative {@code offset} has no record. */
    private CompletableFuture<Boolean> recoverRecord(long offset, Consumer<ShardMessage> consumer) {
        if (offset < 0 || !isLeaderOfTerm.getAsBoolean()) {
            return CompletableFuture.completedFuture(isLeaderOfTerm.getAsBoolean());
        }
        CompletableFuture<Boolean> result = new CompletableFuture<>();
        replica.getStore().readByOffset(offset, 1, 1, entries -> {
            if (entries.isEmpty() || !isLeaderOfTerm.getAsBoolean()) {
                result.complete(isLeaderOfTerm.getAsBoolean());
            } else {
                byte[] hash = MessageRecovery.recoverRecord(replica.getState(), entries, offset, consumer);
                confirmation.confirmRecovery(MessageRecovery.encodeRecord(entries, offset), hash, result::complete);
            }
        });
        return result;
    }
}
