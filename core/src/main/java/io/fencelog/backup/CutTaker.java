package io.fencelog.backup;

import io.fencelog.api.ErrorCode;
import io.fencelog.api.FencelogException;
import io.fencelog.api.internal.Futures;
import io.fencelog.protocol.BackupLayouts;
import io.fencelog.protocol.BackupRequest;
import io.fencelog.protocol.Reply;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Finds an index in each shard such that no message is delivered before it is sent, or acknowledged before it is delivered. */
final class CutTaker {
    /** Bounds the delay of messages if the backup stalls. It doubles after each failed round. */
    private static final int FIRST_HOLD_MILLIS = 125;

    private static final int MAX_ROUNDS = 50;

    private final BackupContext context;
    private List<Reply.ShardInfo> cut = List.of();
    private int holdMillis = FIRST_HOLD_MILLIS;
    private int roundCount;

    CutTaker(BackupContext context) {
        this.context = context;
    }

    CompletableFuture<List<Reply.ShardInfo>> takeCut() {
        return context.repeatStep(this::runRound).thenApply(unused -> cut);
    }

    /** No shard is read before all hold their messages. Yields whether some hold ended early. */
    private CompletableFuture<Boolean> runRound() {
        if (roundCount++ == MAX_ROUNDS) {
            throw new FencelogException(
                    ErrorCode.UNAVAILABLE,
                    "a leader changed or stalled in each of " + MAX_ROUNDS + " attempts to take the cut");
        }
        BackupSource source = context.source();
        int shardCount = source.metadata().shardCount();
        // The first calls wait for a leader of every shard, so that no message is held during an election.
        return Futures.collectShards(shardCount, source::describeShard)
                .thenCompose(unused -> Futures.collectShards(
                        shardCount, shard -> source.fetchBytes(shard, new BackupRequest.HoldMessages(holdMillis))))
                .thenCompose(holds -> Futures.collectShards(shardCount, shard -> readIndex(shard, holds.get(shard))))
                .thenApply(replies -> {
                    cut = replies.stream()
                            .filter(Reply.ShardInfo.class::isInstance)
                            .map(Reply.ShardInfo.class::cast)
                            .toList();
                    holdMillis = Math.min(2 * holdMillis, BackupRequest.HoldMessages.MAX_HOLD_MILLIS);
                    return cut.size() < shardCount;
                });
    }

    private CompletableFuture<Reply> readIndex(int shard, byte[] hold) {
        return context.source()
                .call(
                        shard,
                        new BackupRequest.TakeCut(BackupLayouts.decode(BackupRequest.Hold.class, hold)
                                .holdId()));
    }
}
