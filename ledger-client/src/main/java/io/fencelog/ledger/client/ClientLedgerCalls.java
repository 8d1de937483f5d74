package io.fencelog.ledger.client;

import io.fencelog.api.ErrorCode;
import io.fencelog.api.HistoryLostException;
import io.fencelog.api.OffsetTrimmedException;
import io.fencelog.api.RecordPage;
import io.fencelog.api.ShardDescription;
import io.fencelog.api.internal.Futures;
import io.fencelog.client.LogOperations;
import io.fencelog.protocol.FailureDetails;
import io.fencelog.protocol.Generation;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Sends the calls through the Java client. */
record ClientLedgerCalls(LogOperations log, long generation, Supplier<CompletableFuture<?>> transferCheck)
        implements LedgerCalls {
    /** Uses the pair numbers of the current history. */
    ClientLedgerCalls(LogOperations log) {
        this(log, Generation.UNSPECIFIED, CompletableFuture::allOf);
    }

    @Override
    public CompletableFuture<byte[]> query(int shard, byte[] query) {
        return log.query(shard, query);
    }

    @Override
    public CompletableFuture<ShardDescription> describe(int shard) {
        return log.describe(shard);
    }

    @Override
    public CompletableFuture<RecordPage> read(ShardDescription shard, long fromOffset, int maxRecords) {
        return log.read(shard.shard(), fromOffset, maxRecords, shard.generation());
    }

    @Override
    public int getShardCount() {
        return log.getShardCount();
    }

    @Override
    public CompletableFuture<Reply> call(int shard, Request request) {
        return log.call(shard, request);
    }

    @Override
    public boolean hasCode(Throwable failure, ErrorCode code) {
        return LedgerRecords.hasCode(failure, code);
    }

    @Override
    public FailureDetails findDetails(Throwable failure) {
        Throwable cause = Futures.unwrapFailure(failure);
        if (cause instanceof OffsetTrimmedException trimmed) {
            return new FailureDetails.RetainedRecords(trimmed.getFirstRetainedOffset());
        }
        return cause instanceof HistoryLostException loss
                ? new FailureDetails.SurvivingHistory(loss.getGeneration(), loss.getSurvivingOffset())
                : new FailureDetails.None();
    }
}
