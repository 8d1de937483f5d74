package io.fencelog.backup;

import io.fencelog.storage.file.FileHeader;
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
        AtomicReference<@Nullable Throwable> failure) {
    FileHeader getHeader() {
        return FileHeader.of(source.metadata().clusterId());
    }

    void appendFrame(BackupFileWriter writer, byte[] frame) {
        writer.appendFrame(frame);
        progress.copiedBytes.addAndGet(frame.length);
    }

    /** Like {@link BackupSource#repeatStep}, but ends early when any step of the backup has failed. */
    CompletableFuture<Void> repeatStep(Supplier<CompletableFuture<Boolean>> step) {
        return source.repeatStep(() -> {
                    Throwable firstFailure = failure.get();
                    return firstFailure == null ? step.get() : CompletableFuture.failedFuture(firstFailure);
                })
                .whenComplete((unused, stepFailure) -> failure.compareAndSet(null, stepFailure));
    }
}
