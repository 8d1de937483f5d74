package io.fencelog.ledger.client;

import io.fencelog.api.RecordPage;
import io.fencelog.api.RequestId;
import io.fencelog.api.ShardDescription;
import io.fencelog.api.Verdict;
import io.fencelog.client.LogOperations;
import io.fencelog.ledger.CreditCalls;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.Generation;
import io.fencelog.protocol.KeyId;
import io.fencelog.protocol.MessageReplies;
import io.fencelog.protocol.PairRanges;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Sends the calls about credits through the Java client. Pair numbers are those of {@code generation}.
 *
 * @param transferCheck follows a wait if the source has lost history, and fails unless the awaited transfer has that pair number
 */
record ClientCreditCalls(LogOperations log, long generation, Supplier<CompletableFuture<?>> transferCheck)
        implements CreditCalls {
    /** Uses the pair numbers of the current history. */
    ClientCreditCalls(LogOperations log) {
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
    public CompletableFuture<Verdict> awaitDelivery(int sourceShard, int targetShard, long pairNumber) {
        Request.AwaitDelivery request = new Request.AwaitDelivery(targetShard, pairNumber, generation);
        return log.call(sourceShard, request)
                .thenCompose(reply -> MessageReplies.hasSourceLostHistory(reply)
                        ? transferCheck.get().thenApply(unused -> reply)
                        : CompletableFuture.completedFuture(reply))
                .thenApply(reply -> MessageReplies.decodeVerdict(request, reply));
    }

    @Override
    public CompletableFuture<Predicate<RequestId>> fetchLostMessages(int sourceShard, int targetShard) {
        return log.call(sourceShard, new Request.DescribePair(targetShard))
                .thenApply(reply -> PairRanges.decode(reply)::hasLostMessage);
    }

    @Override
    public RequestId getRequestId(int shard, byte[] recordKey, String idempotencyKey) {
        return KeyId.of(recordKey, idempotencyKey).toRequestId(shard);
    }

    @Override
    public CompletableFuture<byte[]> commitChange(int shard, byte[] change) {
        return log.call(shard, new Command.ChangeMachine(change)).thenApply(reply -> ((Reply.Value) reply).bytes());
    }
}
