package io.fencelog.server.http;

import io.fencelog.api.ErrorCode;
import io.fencelog.api.RecordPage;
import io.fencelog.api.ShardDescription;
import io.fencelog.api.internal.Futures;
import io.fencelog.ledger.client.LedgerCalls;
import io.fencelog.protocol.FailureDetails;
import io.fencelog.protocol.Generation;
import io.fencelog.protocol.RecordPages;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Sends the calls to the node, on behalf of one HTTP connection. */
record GatewayLedgerCalls(Gateway gateway, long generation, Supplier<CompletableFuture<?>> transferCheck)
        implements LedgerCalls {
    private static final int MAX_PAGE_BYTES = 256 << 10;

    /** Uses the pair numbers of the current history. */
    GatewayLedgerCalls(Gateway gateway) {
        this(gateway, Generation.UNSPECIFIED, CompletableFuture::allOf);
    }

    @Override
    public CompletableFuture<byte[]> query(int shard, byte[] query) {
        return gateway.call(shard, new Request.Query(query), Reply.Value.class).thenApply(Reply.Value::bytes);
    }

    @Override
    public CompletableFuture<ShardDescription> describe(int shard) {
        return gateway.call(shard, new Request.Describe(), Reply.ShardInfo.class)
                .thenApply(info -> info.toDescription(shard));
    }

    @Override
    public CompletableFuture<RecordPage> read(ShardDescription shard, long fromOffset, int maxRecords) {
        Request request = new Request.Read(fromOffset, maxRecords, MAX_PAGE_BYTES, 0, shard.generation());
        return gateway.call(shard.shard(), request, Reply.Entries.class)
                .thenApply(entries -> RecordPages.decodePage(shard.shard(), fromOffset, maxRecords, entries));
    }

    @Override
    public FailureDetails findDetails(Throwable failure) {
        if (!(Futures.unwrapFailure(failure) instanceof ApiException refusal)) {
            return new FailureDetails.None();
        }
        long trimOffset = refusal.getField("trimOffset", -1);
        long survivingOffset = refusal.getField("survivingOffset", -1);
        if (survivingOffset >= 0) {
            return new FailureDetails.SurvivingHistory(refusal.getField("generation", 0), survivingOffset);
        }
        return trimOffset >= 0 ? new FailureDetails.RetainedRecords(trimOffset) : new FailureDetails.None();
    }

    @Override
    public boolean isCallerGone() {
        return gateway.isInputClosed();
    }

    @Override
    public int getShardCount() {
        return gateway.getShardCount();
    }

    @Override
    public CompletableFuture<Reply> call(int shard, Request request) {
        return gateway.call(shard, request, Reply.class);
    }

    @Override
    public boolean hasCode(Throwable failure, ErrorCode code) {
        return Futures.unwrapFailure(failure) instanceof ApiException refusal && refusal.hasCode(code);
    }
}
