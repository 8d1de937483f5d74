package io.fencelog.backup;

import io.fencelog.api.internal.Futures;
import io.fencelog.protocol.Chunk;
import io.fencelog.protocol.ChunkRequest;
import io.fencelog.storage.file.FileHeader;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What the parts of one task on a {@link BackupTarget} share. {@code failure} holds the first failure, which ends all of them. */
record BackupContext(
        BackupSource source,
        BackupTarget target,
        BackupOptions options,
        BackupProgress progress,
        FetchWindow fetchWindow,
        PartialFiles partialFiles,
        AtomicReference<@Nullable Throwable> failure) {
    BackupContext(BackupSource source, BackupTarget target, BackupOptions options, FetchWindow fetchWindow) {
        this(
                source,
                target,
                options,
                new BackupProgress(),
                fetchWindow,
                new PartialFiles(target.directory),
                new AtomicReference<>());
    }

    /** Verifies bytes from a leader. */
    @FunctionalInterface
    interface Decoder<T> {
        T decode() throws IOException;
    }

    static <T> T decodeReply(int shard, Decoder<T> decoder) {
        try {
            return decoder.decode();
        } catch (IOException e) {
            throw new BackupException("the leader of shard=" + shard + " sent damaged bytes: " + e.getMessage(), e);
        }
    }

    BackupDirectory getDirectory() {
        return target.directory;
    }

    FileHeader getHeader() {
        return FileHeader.of(source.metadata().clusterId());
    }

    void appendFrame(BackupFileWriter writer, byte[] frame) {
        writer.appendFrame(frame);
        progress.copiedBytes.addAndGet(frame.length);
    }

    /** Like {@link BackupSource#repeatStep}, but ends early when any step of the backup has failed. */
    CompletableFuture<Void> repeatStep(Supplier<CompletableFuture<Boolean>> step) {
        return recordFailure(source.repeatStep(() -> runUnlessFailed(step)));
    }

    /** Runs {@code step} for every shard, {@code workerCount} at a time. */
    CompletableFuture<List<Void>> runOnShardsInTurn(int workerCount, IntFunction<CompletableFuture<Void>> step) {
        AtomicInteger nextShard = new AtomicInteger();
        return Futures.collectShards(
                workerCount,
                worker -> repeatStep(() -> {
                    int shard = nextShard.getAndIncrement();
                    return shard < source.metadata().shardCount()
                            ? step.apply(shard).thenApply(unused -> true)
                            : CompletableFuture.completedFuture(false);
                }));
    }

    /** Waits for a slot of {@code fetchWindow}, and sends nothing if the backup has failed by then. */
    CompletableFuture<Chunk> fetchChunk(int shard, ChunkRequest request) {
        return fetchWindow.submitFetch(() -> recordFailure(runUnlessFailed(() -> source.fetchChunk(shard, request))));
    }

    private <T> CompletableFuture<T> runUnlessFailed(Supplier<CompletableFuture<T>> step) {
        Throwable firstFailure = failure.get();
        return firstFailure == null ? step.get() : CompletableFuture.failedFuture(firstFailure);
    }

    private <T> CompletableFuture<T> recordFailure(CompletableFuture<T> result) {
        return result.whenComplete((unused, stepFailure) -> failure.compareAndSet(null, stepFailure));
    }
}
