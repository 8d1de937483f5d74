package io.fencelog.simulator;

import io.fencelog.api.RecordPage;
import io.fencelog.api.RequestId;
import io.fencelog.api.ShardDescription;
import io.fencelog.api.Verdict;
import io.fencelog.client.core.ClientOptions;
import io.fencelog.client.core.Replies;
import io.fencelog.ledger.CreditCalls;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.KeyId;
import io.fencelog.protocol.MessageReplies;
import io.fencelog.protocol.PairRanges;
import io.fencelog.protocol.RecordPages;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** Runs the ledger's procedures for credits through a simulated client. */
final class SimulatedCreditCalls implements CreditCalls {
    private static final int MAX_PAGE_BYTES = 16 << 10;

    private final Simulation simulation;
    private final ClientProcess client;

    SimulatedCreditCalls(Simulation simulation) {
        this.simulation = simulation;
        client = new ClientProcess(simulation.context, simulation.cluster, ClientOptions.DEFAULT);
    }

    <T> T awaitResult(CompletableFuture<T> future) {
        simulation.pollUntil("call-answered", future::isDone);
        return future.join();
    }

    CompletableFuture<Reply> call(int shard, Request request) {
        CompletableFuture<Reply> future = new CompletableFuture<>();
        client.core.call(shard, request, future::complete);
        return future.thenApply(reply -> {
            if (reply instanceof Reply.Failure failure) {
                throw Replies.toException(failure);
            }
            return reply;
        });
    }

    /** Reads the committed state, because {@link ReplyChecker} expects only queries for balances. */
    @Override
    public CompletableFuture<byte[]> query(int shard, byte[] query) {
        return CompletableFuture.completedFuture(
                simulation.cluster.getLog(shard).getState().query(query));
    }

    @Override
    public CompletableFuture<ShardDescription> describe(int shard) {
        return call(shard, new Request.Describe()).thenApply(reply -> ((Reply.ShardInfo) reply).toDescription(shard));
    }

    @Override
    public CompletableFuture<RecordPage> read(ShardDescription shard, long fromOffset, int maxRecords) {
        return call(shard.shard(), new Request.Read(fromOffset, maxRecords, MAX_PAGE_BYTES, 0, shard.generation()))
                .thenApply(
                        reply -> RecordPages.decodePage(shard.shard(), fromOffset, maxRecords, (Reply.Entries) reply));
    }

    @Override
    public CompletableFuture<Verdict> awaitDelivery(int sourceShard, int targetShard, long pairNumber) {
        Request.AwaitDelivery request = new Request.AwaitDelivery(targetShard, pairNumber, 0);
        return call(sourceShard, request).thenApply(reply -> MessageReplies.decodeVerdict(request, reply));
    }

    @Override
    public CompletableFuture<Predicate<RequestId>> fetchLostMessages(int sourceShard, int targetShard) {
        return call(sourceShard, new Request.DescribePair(targetShard))
                .thenApply(reply -> PairRanges.decode(reply)::hasLostMessage);
    }

    @Override
    public RequestId getRequestId(int shard, byte[] recordKey, String idempotencyKey) {
        return KeyId.of(recordKey, idempotencyKey).toRequestId(shard);
    }

    @Override
    public CompletableFuture<byte[]> commitChange(int shard, byte[] change) {
        return call(shard, new Command.ChangeMachine(change)).thenApply(reply -> ((Reply.Value) reply).bytes());
    }
}
