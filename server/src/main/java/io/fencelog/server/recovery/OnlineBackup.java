package io.fencelog.server.recovery;

import io.fencelog.api.internal.Futures;
import io.fencelog.backup.BackupJob;
import io.fencelog.backup.BackupManifest;
import io.fencelog.backup.BackupOptions;
import io.fencelog.backup.BackupProgress;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.storage.objects.DirectoryStore;
import io.fencelog.storage.objects.ObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;

/** Runs a {@link BackupJob} through a client connection into a store, which stays locked until {@link #close}. */
public final class OnlineBackup implements AutoCloseable {
    private final BackupSession session;
    private final BackupJob job;
    private final CompletableFuture<BackupManifest> result;

    public OnlineBackup(
            ClusterMetadata metadata,
            BiFunction<Integer, Request, CompletableFuture<Reply>> calls,
            Path directory,
            BackupOptions options)
            throws IOException {
        this(metadata, calls, new DirectoryStore(directory), options);
    }

    /** Starts the backup. */
    public OnlineBackup(
            ClusterMetadata metadata,
            BiFunction<Integer, Request, CompletableFuture<Reply>> calls,
            ObjectStore store,
            BackupOptions options)
            throws IOException {
        session = new BackupSession(metadata, calls, store);
        try {
            job = new BackupJob(session.getSource(), store, options);
        } catch (IOException | RuntimeException e) {
            session.close();
            throw e;
        }
        result = job.start();
        scheduleRenewal();
    }

    private void scheduleRenewal() {
        CompletableFuture.delayedExecutor(BackupJob.RENEWAL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS)
                .execute(() -> {
                    if (!result.isDone()) {
                        scheduleRenewal();
                        job.renewCheckpoints();
                    }
                });
    }

    public BackupProgress getProgress() {
        return job.getProgress();
    }

    public BackupManifest awaitManifest() {
        return Futures.await(result);
    }

    /** Cancels an unfinished backup, and waits up to {@code timeout} for the deletion of its checkpoints. */
    public void cancel(Duration timeout) {
        job.cancel();
        result.handle((manifest, failure) -> true)
                .completeOnTimeout(false, timeout.toMillis(), TimeUnit.MILLISECONDS)
                .join();
    }

    /** Requires that the backup has ended. */
    @Override
    public void close() throws IOException {
        session.close();
    }
}
