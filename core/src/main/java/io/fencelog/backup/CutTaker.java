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

    /** Exceeds the time in which the whole quota of a consumer's holds refills. */
    private static final int QUOTA_TIMEOUT_MILLIS = 300_000;

    private final BackupContext context;
    private List<Reply.ShardInfo> cut = List.of();
    private int holdMillis = FIRST_HOLD_MILLIS;
    private int roundCount;

    CutTaker(BackupContext context) {
        this.context = context;
    }

    CompletableFuture<List<Reply.ShardInfo>> takeCut() {
        // The first calls may wait for connections or an election.
        return measureRoundTrip()
                .thenCompose(firstMillis -> measureRoundTrip()
                        .thenAccept(secondMillis -> raiseHold(Math.min(firstMillis, secondMillis) * 5 / 4)))
                .thenCompose(unused -> context.repeatStep(this::runRound))
                .thenApply(unused -> cut);
    }

    private CompletableFuture<Long> measureRoundTrip() {
        BackupSource source = context.source();
        long startMillis = getNowMillis();
        return Futures.collectShards(source.metadata().shardCount(), source::describeShard)
                .thenApply(unused -> getNowMillis() - startMillis);
    }

    private void raiseHold(long millis) {
        holdMillis = (int) Math.min(Math.max(holdMillis, millis), BackupRequest.HoldMessages.MAX_HOLD_MILLIS);
    }

    private long getNowMillis() {
        return context.source().time().getMonotonicMillis();
    }

    private CompletableFuture<byte[]> holdMessages(int shard, long deadlineMillis) {
        return context.source()
                .fetchBytes(shard, new BackupRequest.HoldMessages(holdMillis))
                .exceptionallyCompose(failure -> Futures.unwrapFailure(failure) instanceof FencelogException refusal
                                && refusal.getCode() == ErrorCode.OVERLOADED
                                && getNowMillis() < deadlineMillis
                        ? holdMessages(shard, deadlineMillis)
                        : CompletableFuture.failedFuture(failure));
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
        long startMillis = getNowMillis();
        // The first calls wait for a leader of every shard, so that no message is held during an election.
        return Futures.collectShards(shardCount, source::describeShard)
                .thenCompose(unused -> Futures.collectShards(
                        shardCount, shard -> holdMessages(shard, startMillis + QUOTA_TIMEOUT_MILLIS)))
                .thenCompose(holds -> Futures.collectShards(shardCount, shard -> readIndex(shard, holds.get(shard))))
                .thenApply(replies -> {
                    cut = replies.stream()
                            .filter(Reply.ShardInfo.class::isInstance)
                            .map(Reply.ShardInfo.class::cast)
                            .toList();
                    // A round has three calls. If it waited longer, as for its quota, no hold could have lasted.
                    if (getNowMillis() - startMillis < 3L * BackupRequest.HoldMessages.MAX_HOLD_MILLIS) {
                        raiseHold(2L * holdMillis);
                    }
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
