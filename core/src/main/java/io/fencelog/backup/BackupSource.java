package io.fencelog.backup;

import io.fencelog.api.internal.Futures;
import io.fencelog.protocol.BackupLayouts;
import io.fencelog.protocol.BackupRequest;
import io.fencelog.protocol.Chunk;
import io.fencelog.protocol.ChunkRequest;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.protocol.TimeSource;
import io.fencelog.protocol.admin.MetadataCalls;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * A running cluster, as a backup reaches it.
 *
 * @param metadata a copy that may be stale; only its immutable parts are used
 * @param calls retries a request until a deadline, and completes exceptionally instead of with a failure
 * @param executor runs all work of the backup, which includes blocking writes
 */
public record BackupSource(
        ClusterMetadata metadata,
        java.util.function.BiFunction<Integer, Request, CompletableFuture<Reply>> calls,
        Executor executor,
        TimeSource time,
        RandomGenerator random) {
    /** A large snapshot, or the repair of a gap, can outlast the deadline of one call. */
    private static final int MAX_CALLS = 6;

    /** Returns a source whose replies do not queue behind blocking writes. Their callbacks must not block. */
    BackupSource withoutExecutor() {
        return new BackupSource(metadata, calls, Runnable::run, time, random);
    }

    CompletableFuture<Reply> call(int shard, Request request) {
        return call(shard, request, MAX_CALLS);
    }

    CompletableFuture<Reply> call(int shard, Request request, int maxCalls) {
        return calls.apply(shard, request)
                .whenCompleteAsync((reply, failure) -> {}, executor)
                .exceptionallyCompose(failure -> maxCalls > 1 && Futures.isRetriable(failure)
                        ? call(shard, request, maxCalls - 1)
                        : CompletableFuture.failedFuture(failure));
    }

    /** Reads the metadata linearizably. */
    CompletableFuture<ClusterMetadata> readMetadata() {
        return new MetadataCalls(
                        request -> call(ClusterMetadata.METADATA_SHARD, request).thenApply(Reply.Value.class::cast))
                .readMetadata();
    }

    CompletableFuture<byte[]> fetchBytes(int shard, BackupRequest request) {
        return call(shard, request).thenApply(reply -> ((Reply.Value) reply).bytes());
    }

    CompletableFuture<Chunk> fetchChunk(int shard, ChunkRequest request) {
        return fetchBytes(shard, request).thenApply(bytes -> BackupLayouts.decode(Chunk.class, bytes));
    }

    CompletableFuture<Reply.ShardInfo> describeShard(int shard) {
        return call(shard, new Request.Describe()).thenApply(Reply.ShardInfo.class::cast);
    }

    /** Runs {@code step} until it yields false. Unlike recursive composition, this takes constant memory. */
    CompletableFuture<Void> repeatStep(Supplier<CompletableFuture<Boolean>> step) {
        CompletableFuture<Void> result = new CompletableFuture<>();
        runStep(step, result);
        return result;
    }

    @SuppressWarnings("FutureReturnValueIgnored") // Every outcome is passed to result.
    private void runStep(Supplier<CompletableFuture<Boolean>> step, CompletableFuture<Void> result) {
        CompletableFuture.supplyAsync(step, executor)
                .thenCompose(Function.identity())
                .whenComplete((repeated, failure) -> {
                    if (failure != null) {
                        result.completeExceptionally(failure);
                    } else if (repeated) {
                        runStep(step, result);
                    } else {
                        result.complete(null);
                    }
                });
    }
}
