package io.fencelog.backup;

import io.fencelog.api.ErrorCode;
import io.fencelog.node.call.Archive;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.Reply;
import io.fencelog.storage.objects.ObjectStore;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs an {@link ArchiveReader} beside a node's event loop, so that a slow or failed store delays only the reads that need it. */
public final class NodeArchive implements Archive {
    /** Each shard has one read at a time, so a retry finds what its first attempt has fetched in the cache. */
    public static final int THREAD_COUNT = 4;

    private static final int MAX_WAITING_READS_PER_SHARD = 64;

    /** Ends before a client's attempt does. The fetch continues. */
    private static final int READ_TIMEOUT_MILLIS = 1500;

    private static final int NAME_REFRESH_MILLIS = 1000;
    private static final int MISSES_PER_WARNING = 60;
    private static final Logger LOGGER = LoggerFactory.getLogger(NodeArchive.class);

    private final ArchiveReader reader;
    private final ArchivePacer pacer;
    private final Executor workers;
    private final LongFunction<Executor> loopExecutors;

    /** Has a shard while a worker reads for it. */
    private final Map<Integer, Queue<PendingRead>> waitingReadsByShard = new HashMap<>();

    private @Nullable String checkpointName;
    private String missingCheckpointCause = "the node has yet to read its archive";
    private long missCount;
    private boolean isRefreshing;

    private static final class PendingRead {
        final Query query;
        final Consumer<Page> callback;
        final Consumer<Reply.Failure> failureCallback;
        boolean isAnswered;

        PendingRead(Query query, Consumer<Page> callback, Consumer<Reply.Failure> failureCallback) {
            this.query = query;
            this.callback = callback;
            this.failureCallback = failureCallback;
        }

        void complete(Page page) {
            if (!isAnswered) {
                isAnswered = true;
                callback.accept(page);
            }
        }

        void fail(ErrorCode code, String cause) {
            if (!isAnswered) {
                isAnswered = true;
                failureCallback.accept(new Reply.Failure(
                        code,
                        "offset=%d was trimmed, and cannot be read from the archive: %s"
                                .formatted(query.read().fromOffset(), cause)));
            }
        }
    }

    @FunctionalInterface
    private interface StoreTask<T> {
        T run() throws IOException;
    }

    /**
     * @param stores the cluster's own archive, and then those of the clusters from which it was restored
     * @param bytesPerSecond the rate that the readers share
     * @param workers has {@link #THREAD_COUNT} threads, which may block
     * @param loopExecutors returns the event loop with a delay in milliseconds; any thread may use it
     */
    public NodeArchive(
            List<ObjectStore> stores,
            long cacheBytes,
            long bytesPerSecond,
            Executor workers,
            LongFunction<Executor> loopExecutors) {
        reader = new ArchiveReader(stores, cacheBytes);
        pacer = new ArchivePacer(bytesPerSecond, loopExecutors);
        this.workers = workers;
        this.loopExecutors = loopExecutors;
    }

    @Override
    public void readPage(Query query, Consumer<Page> callback, Consumer<Reply.Failure> failureCallback) {
        PendingRead read = new PendingRead(
                query,
                page -> pacer.deliverPage(query.shard(), query.info().endOffset(), page, callback),
                failureCallback);
        Queue<PendingRead> waiting = waitingReadsByShard.get(query.shard());
        if (waiting == null) {
            waitingReadsByShard.put(query.shard(), new ArrayDeque<>());
            startRead(read);
        } else {
            waiting.removeIf(other -> other.isAnswered);
            if (waiting.size() == MAX_WAITING_READS_PER_SHARD) {
                read.fail(ErrorCode.OVERLOADED, MAX_WAITING_READS_PER_SHARD + " reads of the shard are waiting for it");
                return;
            }
            waiting.add(read);
        }
        loopExecutors
                .apply(READ_TIMEOUT_MILLIS)
                .execute(() -> read.fail(ErrorCode.UNAVAILABLE, "it has not answered yet"));
    }

    private void startRead(PendingRead read) {
        runOnWorker(
                () -> reader.readPage(read.query),
                page -> {
                    startNextRead(read.query.shard());
                    read.complete(page);
                },
                cause -> {
                    startNextRead(read.query.shard());
                    read.fail(ErrorCode.UNAVAILABLE, cause);
                });
    }

    private void startNextRead(int shard) {
        Queue<PendingRead> waiting = waitingReadsByShard.getOrDefault(shard, new ArrayDeque<>());
        waiting.removeIf(read -> read.isAnswered);
        if (waiting.isEmpty()) {
            waitingReadsByShard.remove(shard);
        } else {
            startRead(waiting.remove());
        }
    }

    /** The name is kept while the store is down. It is read again if a shard lacks it, since the directory may be a new one. */
    @Override
    public OptionalLong findCheckpoint(ClusterMetadata metadata, Reply.ShardInfo info) {
        Long offset = checkpointName == null ? null : info.checkpoints().get(checkpointName);
        if (offset == null && !isRefreshing) {
            isRefreshing = true;
            logMissingCheckpoint();
            runOnWorker(
                    () -> reader.readCheckpointName(metadata),
                    name -> finishRefresh(name, "it lacks checkpoint=" + name + "; run `backup create --follow`"),
                    cause -> finishRefresh(checkpointName, cause));
        }
        return offset == null ? OptionalLong.empty() : OptionalLong.of(offset);
    }

    /** A retention that waits has no caller to tell. */
    private void logMissingCheckpoint() {
        // The first miss only starts the first read of the name.
        if (missCount++ % MISSES_PER_WARNING == 1) {
            LOGGER.warn("a shard trims only what is archived, but {}", missingCheckpointCause);
        }
    }

    private void finishRefresh(@Nullable String name, String cause) {
        checkpointName = name;
        missingCheckpointCause = cause;
        loopExecutors.apply(NAME_REFRESH_MILLIS).execute(() -> isRefreshing = false);
    }

    @Override
    public String describeMissingCheckpoint() {
        return missingCheckpointCause;
    }

    /** No failure of the store may halt the node. */
    private <T> void runOnWorker(StoreTask<T> task, Consumer<T> callback, Consumer<String> failureCallback) {
        workers.execute(() -> {
            Runnable completion;
            try {
                T result = task.run();
                completion = () -> callback.accept(result);
            } catch (IOException | RuntimeException e) {
                completion = () -> failureCallback.accept(
                        e instanceof BackupException ? String.valueOf(e.getMessage()) : e.toString());
            }
            loopExecutors.apply(0).execute(completion);
        });
    }
}
