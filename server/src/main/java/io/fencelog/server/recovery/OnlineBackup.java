package io.fencelog.server.recovery;

import io.fencelog.api.internal.Futures;
import io.fencelog.backup.BackupJob;
import io.fencelog.backup.BackupManifest;
import io.fencelog.backup.BackupOptions;
import io.fencelog.backup.BackupProgress;
import io.fencelog.backup.BackupSource;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.protocol.TimeSource;
import io.fencelog.storage.disk.DirectoryLockedException;
import io.fencelog.storage.disk.LocalDisk;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;

/** Runs a {@link BackupJob} through a client connection into a local directory, which stays locked until {@link #close}. */
public final class OnlineBackup implements AutoCloseable {
    private final ExecutorService executor = Executors.newFixedThreadPool(
            BackupJob.CONCURRENT_SHARDS, new io.netty.util.concurrent.DefaultThreadFactory("backup", true));
    private final Closeable lock;
    private final BackupJob job;
    private final CompletableFuture<BackupManifest> result;

    /** Starts the backup. */
    public OnlineBackup(
            ClusterMetadata metadata,
            BiFunction<Integer, Request, CompletableFuture<Reply>> calls,
            Path directory,
            BackupOptions options)
            throws IOException {
        LocalDisk disk = new LocalDisk(directory);
        lock = lockDirectory(disk);
        try {
            job = new BackupJob(
                    new BackupSource(metadata, calls, executor, TimeSource.SYSTEM, new SecureRandom()), disk, options);
        } catch (IOException | RuntimeException e) {
            lock.close();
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
        executor.shutdown();
        lock.close();
    }

    private static Closeable lockDirectory(LocalDisk disk) throws IOException {
        try {
            return disk.acquireFileLock();
        } catch (FileSystemException e) {
            throw new IOException("cannot write to backupDirectory=" + disk + ": " + e, e);
        } catch (DirectoryLockedException e) {
            throw new IOException("cannot lock backupDirectory=" + disk + "; another backup or a node is using it", e);
        } catch (IOException e) {
            throw new IOException("cannot lock backupDirectory=" + disk + ": " + e, e);
        }
    }
}
