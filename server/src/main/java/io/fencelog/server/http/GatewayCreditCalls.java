package io.fencelog.server.http;

import io.fencelog.api.RecordPage;
import io.fencelog.api.RequestId;
import io.fencelog.api.ShardDescription;
import io.fencelog.api.Verdict;
import io.fencelog.ledger.CreditCalls;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.Generation;
import io.fencelog.protocol.KeyId;
import io.fencelog.protocol.MessageReplies;
import io.fencelog.protocol.PairRanges;
import io.fencelog.protocol.RecordPages;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Sends the calls about credits to the node, on behalf of one HTTP connection. Pair numbers are those of {@code generation}.
 *
 * @param transferCheck follows a wait if the source has lost history, and fails unless the awaited transfer has that pair number
 */
record GatewayCreditCalls(Gateway gateway, long generation, Supplier<CompletableFuture<?>> transferCheck)
        implements CreditCalls {
    private static final int MAX_PAGE_BYTES = 256 << 10;

    /** Uses the pair numbers of the current history. */
    GatewayCreditCalls(Gateway gateway) {
        this(gateway, Generation.UNSPECIFIED, CompletableFuture::allOf);
    }

    @Override
    public CompletableFuture<byte[]> query(int shard, byte[] query) {
        return fetchValue(shard, new Request.Query(query));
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
    public long findSurvivingOffset(Throwable failure) {
        return failure instanceof ApiException refusal ? refusal.getField("survivingOffset", -1) : -1;
    }

    @Override
    public CompletableFuture<Verdict> awaitDelivery(int sourceShard, int targetShard, long pairNumber) {
        Request.AwaitDelivery request = new Request.AwaitDelivery(targetShard, pairNumber, generation);
        return gateway.call(sourceShard, request, Reply.class)
                .thenCompose(reply -> MessageReplies.hasSourceLostHistory(reply)
                        ? transferCheck.get().thenApply(unused -> reply)
                        : CompletableFuture.completedFuture(reply))
                .thenApply(reply -> MessageReplies.decodeVerdict(request, reply));
    }

    @Override
    public CompletableFuture<Predicate<RequestId>> fetchLostMessages(int sourceShard, int targetShard) {
        return gateway.call(sourceShard, new Request.DescribePair(targetShard), Reply.class)
                .thenApply(reply -> PairRanges.decode(reply)::hasLostMessage);
    }

    @Override
    public RequestId getRequestId(int shard, byte[] recordKey, String idempotencyKey) {
        return KeyId.of(recordKey, idempotencyKey).toRequestId(shard);
    }

    @Override
    public CompletableFuture<byte[]> commitChange(int shard, byte[] change) {
        return fetchValue(shard, new Command.ChangeMachine(change));
    }

    private CompletableFuture<byte[]> fetchValue(int shard, Request request) {
        return gateway.call(shard, request, Reply.Value.class).thenApply(Reply.Value::bytes);
    }
}
