package io.fencelog.backup;

import io.fencelog.protocol.Chunk;
import io.fencelog.protocol.ChunkRequest;
import io.fencelog.storage.file.FileHeader;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What the parts of one {@link BackupJob} share. {@code failure} holds the first failure, which ends all of them. */
record BackupContext(
        BackupSource source,
        BackupDirectory directory,
        BackupOptions options,
        BackupProgress progress,
        FetchWindow fetchWindow,
        AtomicReference<@Nullable Throwable> failure) {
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
