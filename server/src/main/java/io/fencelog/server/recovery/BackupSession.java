package io.fencelog.server.recovery;

import io.fencelog.backup.BackupFollower;
import io.fencelog.backup.BackupSource;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.protocol.TimeSource;
import io.fencelog.storage.objects.ObjectStore;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.Closeable;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;

/** The threads, the clock and the writer's lock with which backups are added to a store. */
public final class BackupSession implements Closeable {
    private final ExecutorService executor =
            Executors.newFixedThreadPool(BackupFollower.THREAD_COUNT, new DefaultThreadFactory("backup", true));
    private final BackupSource source;
    private final Closeable lock;

    public BackupSession(
            ClusterMetadata metadata, BiFunction<Integer, Request, CompletableFuture<Reply>> calls, ObjectStore store)
            throws IOException {
        source = new BackupSource(metadata, calls, executor, TimeSource.SYSTEM, new SecureRandom());
        lock = store.acquireLock(ObjectStore.Role.WRITER);
    }

    public BackupSource getSource() {
        return source;
    }

    public Executor createDelayedExecutor(long delayMillis) {
        return CompletableFuture.delayedExecutor(delayMillis, TimeUnit.MILLISECONDS, executor);
    }

    /** Waits for the tasks that have started, so that none writes without the lock. */
    @Override
    public void close() throws IOException {
        executor.shutdown();
        try {
            while (!executor.awaitTermination(1, TimeUnit.MINUTES)) {
                executor.shutdownNow();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        } finally {
            lock.close();
        }
    }
}
