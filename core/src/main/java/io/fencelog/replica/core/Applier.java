package io.fencelog.replica.core;

import io.fencelog.api.internal.MachineFailures;
import io.fencelog.protocol.AppliedEntry;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.LogEntry;
import io.fencelog.raft.HardState;
import io.fencelog.raft.LogBase;
import io.fencelog.raft.RaftLog;
import io.fencelog.replica.state.ShardState;
import io.fencelog.storage.ShardStore;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.agrona.collections.LongLongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies the committed entries of one replica to its state: from storage at start-up, and later from memory. A follower may lend
 * the state to a worker for one batch.
 *
 * <p>Invariant: the event loop does not use a lent state. {@link #getApplied} recalls it first.
 */
public final class Applier {
    private static final Logger LOG = LoggerFactory.getLogger(Applier.class);

    private static final int MAX_BATCH_ENTRIES = 1024;
    private static final int MAX_BATCH_BYTES = 4 << 20;

    private final int shard;
    private final ReplicaContext context;
    private final ShardStore store;
    private final RaftLog log;
    private final QueryRunner queries;
    private final ApplyBatch batch;
    private AppliedState applied;
    private long appliedBytes;
    private long resultsHashBeforeTask;
    private LongLongConsumer hashListener = (index, hash) -> {};
    private boolean hasRecoveredKeys;
    private IndexRange replayedIndexes = IndexRange.EMPTY;
    private IndexRange mismatchedIndexes = IndexRange.EMPTY;
    private @Nullable String failure;

    /** While set, a worker owns {@link #batch} and the state. The reader and the index stay with the event loop. */
    private ApplyWorkers.@Nullable Task task;

    private volatile boolean isRecalled;

    Applier(int shard, ReplicaContext context, ShardStore store, RaftLog log, QueryRunner queries) {
        this.queries = queries;
        batch = new ApplyBatch(queries);
        this.shard = shard;
        this.context = context;
        this.store = store;
        this.log = log;
        applied = AppliedState.createEmpty(shard, context.host(), store, log);
    }

    /** Loads the snapshot, replays the applied entries after it, and restores the log's tail. Blocks. */
    HardState recover() {
        long cacheBytes = context.tuning().logCacheBytes()
                / Math.max(1, context.host().getMetadata().shardCount());
        try {
            ShardStore.RecoveredLog recovered = store.recover(this::restoreSnapshot, stored -> {
                LogEntry entry = stored.entry();
                log.restore(entry, true);
                recoverKeys();
                replayEntry(stored);
                evictLog(getCachedBytes(entry.index()) - cacheBytes, entry.index());
            });
            recoverKeys();
            updateKeyIndex();
            store.getKeyIndex().finishReplay();
            recovered.tail().forEach(entry -> log.restore(entry, false));
            return recovered.hardState();
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot recover shard=" + shard + ": " + exception.getMessage(), exception);
        }
    }

    /** Returns whether a batch can start. After large results, it waits for a saturated disk. */
    public boolean canApply() {
        return task == null
                && failure == null
                && applied.getIndex() < log.getCommitIndex()
                && !(batch.hasLargeResults && context.admission().isStorageSaturated())
                && (shard == ClusterMetadata.METADATA_SHARD
                        || context.admission().results.hasRoom());
    }

    /** Applies entries on the event loop: at least one if {@link #canApply}, and further ones until {@code isOver}. */
    public void applyEntries(@Nullable ApplyListener proposals, BooleanSupplier isOver) {
        recallState();
        if (canApply()) {
            selectEntries();
            batch.applyTo(applied.state, proposals != null, isOver);
            storeResults();
            if (proposals != null && failure == null) {
                batch.completeProposals(proposals);
            }
            batch.clear();
        }
    }

    /** Stores the results of a worker that has finished, and queues the next batch. */
    public void lendState(ApplyWorkers workers, boolean isAwaited) {
        recallFinishedState();
        if (canApply()) {
            selectEntries();
            ShardState state = applied.state;
            resultsHashBeforeTask = getResultsHash();
            state.setLent(true);
            isRecalled = false;
            task = workers.queueTask(
                    () -> {
                        state.setLent(false);
                        if (context.admission().results.hasRoomForWorker()) {
                            batch.applyTo(state, false, () -> isRecalled);
                            context.admission().results.addWorkerBytes(batch.oversizedResultBytes);
                        }
                        state.setLent(true);
                    },
                    isAwaited);
        }
    }

    /** Takes the state back from a worker, which finishes its current or first entry, and stores the results. */
    public void recallState() {
        if (task != null) {
            isRecalled = true;
            task.join();
            task = null;
            applied.state.setLent(false);
            context.admission().results.addWorkerBytes(-batch.oversizedResultBytes);
            storeResults();
            batch.clear();
        }
    }

    public void recallFinishedState() {
        if (task != null && task.isDone()) {
            recallState();
        }
    }

    /** See {@link QueryRunner#synchronize}. Does nothing while the state is lent or undefined. */
    public void runQueryChecks() {
        if (task == null && failure == null) {
            queries.synchronize(applied.state, applied.getIndex());
        }
    }

    public boolean isStateLent() {
        return task != null;
    }

    /** Returns whether a read of the history will use the state when it completes. */
    public boolean hasPendingReads() {
        return applied.reader.hasPendingReads();
    }

    /** Returns the last entry whose results storage has received. A lent state may be ahead of it. */
    public long getAppliedIndex() {
        return applied.getIndex();
    }

    /** Returns the hash of all results and messages through {@link #getAppliedIndex}, without recalling a lent state. */
    public long getResultsHash() {
        return task == null ? applied.state.getOutputHash() : resultsHashBeforeTask;
    }

    /** Sets what receives the index of each applied entry, and the hash of all results through it. */
    public void setHashListener(LongLongConsumer listener) {
        hashListener = listener;
    }

    /** Continues from the state in a peer's snapshot. */
    public void replaceState(AppliedState loaded) {
        applied = loaded;
        store.getKeyIndex().skipTo(applied.state.getKeys().getCount());
        updateKeyIndex();
    }

    /** Drops about {@code bytes} of applied entries from memory, through {@code maxIndex} at most. */
    public void evictLog(long bytes, long maxIndex) {
        long targetBytes = getCachedBytes(log.getLastIndex()) - bytes;
        long endIndex = Math.min(maxIndex, log.getDurableIndex());
        while (log.getBaseIndex() < endIndex && getCachedBytes(log.getLastIndex()) > targetBytes) {
            // The results shrink by about the same fraction as their entries.
            double fraction = 1 - (double) targetBytes / getCachedBytes(log.getLastIndex());
            long entryBytes = log.getBytesBetween(log.getBaseIndex(), log.getLastIndex());
            log.evict(Math.max(1, (long) (fraction * entryBytes)), endIndex);
            applied.reader.evictThrough(log.getBaseIndex());
        }
    }

    /** Returns the heap size of the entries in memory through {@code index}, and of all cached results. */
    public long getCachedBytes(long index) {
        return log.getBytesBetween(log.getBaseIndex(), index) + applied.reader.getCachedResultBytes();
    }

    public AppliedState getApplied() {
        recallState();
        return applied;
    }

    /** Returns the size of all entries that this process has applied, as {@link ApplyBatch#replayBytes} counts it. */
    long getAppliedBytes() {
        return appliedBytes;
    }

    /** Returns why the snapshot or an entry failed, or null. The state is then undefined, and no later entry changes it. */
    public @Nullable String getFailure() {
        return failure;
    }

    /** Follows the snapshot, if there is one. If that failed to load, the index stays on disk for the next start. */
    private void recoverKeys() {
        if (!hasRecoveredKeys && failure == null) {
            hasRecoveredKeys = true;
            store.getKeyIndex().recover(applied.state.getKeys().getCount());
        }
    }

    /** Indexes the keys that were applied since the last call. */
    private void updateKeyIndex() {
        if (failure == null) {
            applied.state.getKeys().updateIndex(store.getKeyIndex());
        }
    }

    /** After a failure the log is still recovered whole, so that storage discards nothing. */
    private void restoreSnapshot(LogBase base, InputStream input) {
        log.reset(base);
        try {
            applied = AppliedState.restore(shard, context.host(), store, log, base, input);
        } catch (Throwable exception) {
            MachineFailures.rethrowIfFatal(exception);
            recordFailure("while restoring the snapshot at index=" + base.index(), exception);
        }
    }

    public IndexRange getReplayedIndexes() {
        return replayedIndexes;
    }

    public IndexRange getMismatchedIndexes() {
        return mismatchedIndexes;
    }

    private void replayEntry(AppliedEntry stored) {
        if (failure == null) {
            batch.entries = List.of(stored.entry());
            batch.applyTo(applied.state, false, () -> true);
            if (!batch.results.isEmpty()) {
                long index = stored.entry().index();
                replayedIndexes = replayedIndexes.extendTo(index);
                if (!Arrays.equals(batch.results.get(0).results(), stored.results())) {
                    mismatchedIndexes = mismatchedIndexes.extendTo(index);
                }
            }
            indexResults();
            batch.clear();
        }
    }

    private void selectEntries() {
        runQueryChecks();
        long endIndex = Math.min(log.getCommitIndex(), applied.getIndex() + MAX_BATCH_ENTRIES);
        batch.entries = log.getSlices(applied.getIndex(), endIndex, MAX_BATCH_BYTES);
    }

    private void storeResults() {
        context.admission().results.addBacklogBytes(batch.oversizedResultBytes);
        indexResults();
        for (int index = 0; index < batch.results.size(); index++) {
            store.appendApplied(batch.results.get(index));
        }
    }

    private void indexResults() {
        for (int index = 0; index < batch.results.size(); index++) {
            applied.addEntry(batch.results.get(index));
            hashListener.accept(applied.getIndex(), batch.resultsHashes.getLong(index));
        }
        appliedBytes += batch.replayBytes;
        if (batch.exception != null) {
            recordFailure("at index=" + (applied.getIndex() + 1), batch.exception);
        }
        updateKeyIndex();
    }

    /** Makes the next flush halt the replica. */
    void recordFailure(String position, Throwable exception) {
        failure = "shard=" + shard + " halted " + position + ": " + exception;
        LOG.error("shard={}: halted {}", shard, position, exception);
    }
}
