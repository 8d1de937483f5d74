package io.fencelog.storage.keys;

import io.fencelog.protocol.KeyCursor;
import io.fencelog.protocol.KeyId;
import io.fencelog.protocol.KeyTimes;
import io.fencelog.storage.file.FileName;
import io.fencelog.storage.file.ReplicaId;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The verdicts of one replica's idempotency keys. The log gives each key an ordinal, and a snapshot holds only their count.
 * The index is complete if its runs and memory tables cover all ordinals; a gap is filled from a peer.
 *
 * <p>Except during recovery, only the event loop calls it, and no method blocks.
 */
public final class KeyIndex {
    /** Runs whose keys all have a time or an expiry are merged up to this share of the index, which keeps their number logarithmic. */
    private static final int TIMED_RUN_DIVISOR = 16;

    final RunSet runs;
    final MemoryTables tables;

    private final KeyIndexes node;
    private final KeyTransfer transfer;
    private final RunScrub scrub;
    private List<FileName> unrecoveredFiles;
    private boolean isReplaying;
    private boolean isRestored = true;
    private long keyCount;
    private long snapshotKeyCount;

    /** Not 0 while a run or a job of {@link #storeKeysAhead} may exist. */
    private long aheadEndOrdinal;

    /** Valid while {@link #gapsVersion} is that of the runs. */
    private List<KeyCursor> gaps = List.of();

    private long gapsVersion;

    /** Keeps the compiler from removing the loads of {@link #prefetchKeys}. */
    @SuppressWarnings("unused")
    private int prefetchedSum;

    /** The resources that an index uses. */
    public record Usage(int runCount, long diskBytes, long memoryBytes) {}

    KeyIndex(KeyIndexes node, ReplicaId replica, List<FileName> files) {
        this.node = node;
        unrecoveredFiles = files;
        runs = new RunSet(node, replica);
        tables = new MemoryTables(node, runs);
        transfer = new KeyTransfer(node, this);
        scrub = new RunScrub(node.context, runs);
    }

    /** Continues from a stored snapshot with {@code storedKeyCount} keys. This and {@link #addKey} block until {@link #finishReplay}. */
    public void recover(long storedKeyCount) {
        try {
            runs.load(unrecoveredFiles, storedKeyCount);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot load the keys of shard=" + runs.replica.shard(), e);
        }
        unrecoveredFiles = List.of();
        keyCount = storedKeyCount;
        snapshotKeyCount = storedKeyCount;
        gapsVersion = -1;
        isReplaying = true;
    }

    public void finishReplay() {
        isReplaying = false;
    }

    /** Adds the key with the next ordinal. Every later lookup finds it. */
    public void addKey(KeyId id, KeyLookup.Settled verdict) {
        addEntry(KeyEntries.encodeEntry(id, verdict), 0);
    }

    /** As {@link #addKey}, for each key of {@code buffer}. */
    public void addKeys(KeyBuffer buffer) {
        for (int index = 0; index < buffer.length; index += KeyEntries.getLength(buffer.entries, index)) {
            prefetchedSum += tables.prefetchSlot(buffer.entries, index);
        }
        for (int index = 0; index < buffer.length; index += KeyEntries.getLength(buffer.entries, index)) {
            addEntry(buffer.entries, index);
        }
    }

    private void addEntry(byte[] entries, int index) {
        deleteKeysAhead();
        if (!tables.addEntry(keyCount++, entries, index)) {
            return;
        }
        if (!isReplaying) {
            tables.startFlush();
            return;
        }
        try {
            tables.flushDuringRecovery();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot write the keys of shard=" + runs.replica.shard(), e);
        }
    }

    /** Continues from a peer's snapshot with {@code newKeyCount} keys. Those that this index lacks become a gap. */
    public void skipTo(long newKeyCount) {
        if (aheadEndOrdinal > newKeyCount) {
            deleteKeysAhead();
        }
        aheadEndOrdinal = 0;
        tables.startFlush();
        keyCount = newKeyCount;
        gapsVersion = -1;
    }

    /**
     * Stores committed keys that start at the key count, for a following {@link #skipTo}. {@link #addKey} and a restart delete them,
     * since the log then supplies those ordinals. {@code callback} receives whether they are durable.
     */
    public void storeKeysAhead(KeyChunk chunk, Consumer<Boolean> callback) {
        aheadEndOrdinal = Math.max(aheadEndOrdinal, chunk.start().endOrdinal());
        runs.startJob(keyCount, chunk.start().endOrdinal())
                .runStep(
                        writer -> KeyTransfer.writeChunk(chunk, writer),
                        progress -> callback.accept(progress == RunJob.Progress.PUBLISHED));
    }

    /** Returns the key count, or the end of the keys that are stored ahead of it. */
    public long findEndOrdinal() {
        return runs.findUncoveredOrdinal(keyCount);
    }

    private void deleteKeysAhead() {
        if (aheadEndOrdinal != 0) {
            aheadEndOrdinal = 0;
            runs.deleteRunsFrom(keyCount);
        }
    }

    /** Takes an applied horizon, below which keys may be dropped. */
    public void setHorizonMillis(long newHorizonMillis) {
        runs.horizonMillis = newHorizonMillis;
    }

    /** Returns the time below which an entry may be missing. After a restore, that of a run can exceed the applied horizon. */
    public long getHorizonMillis() {
        return Math.max(runs.horizonMillis, runs.getSearchView().horizonMillis);
    }

    /** Sets whether a leader has restored the abandoned keys that the stored entries show. */
    public void setRestored(boolean restored) {
        isRestored = restored;
    }

    /** Returns whether this index may lack keys that the stored entries show. No key counts as absent meanwhile. */
    public boolean needsRestoration() {
        return !isRestored && hasAbandonedKeys();
    }

    /** As {@link #lookUpKey(long, long, long, KeyLookup.Listener, int)}. {@code callback} runs at once unless a file must be read. */
    public void lookUpKey(KeyId id, Consumer<KeyLookup> callback) {
        KeyLookup answer =
                lookUpKey(id.timeMillis(), id.highBits(), id.lowBits(), (tag, lookup) -> callback.accept(lookup), 0);
        if (answer != null) {
            callback.accept(answer);
        }
    }

    /**
     * Answers for the keys that were added before this call, given the components of a {@link KeyId}. An entry that
     * {@linkplain KeyLookup.Settled#isExpired has expired} counts as absent.
     *
     * @return null if a file must be read, in which case {@code listener} later receives {@code tag} and the answer. Such lookups
     *     are batched, and start with {@link KeyIndexes#startSearches} at the latest
     */
    public @Nullable KeyLookup lookUpKey(
            long timeMillis, long highBits, long lowBits, KeyLookup.Listener listener, int tag) {
        byte[] id = node.lookupId;
        KeyEntries.putId(id, 0, timeMillis, highBits, lowBits);
        SearchView view = runs.getSearchView();
        KeyLookup verdict = tables.findVerdict(id);
        if (verdict != null) {
            return verdict;
        }
        boolean isComplete = getGaps().isEmpty() && (isRestored || !view.lacksKeys);
        KeyLookup fallback = isComplete ? KeyLookup.Missing.ABSENT : KeyLookup.Missing.UNKNOWN;
        runs.recordSearch();
        if (KeyTimes.isExpired(timeMillis, view.horizonMillis)) {
            fallback = isComplete ? KeyLookup.Missing.EXPIRED : KeyLookup.Missing.EXPIRED_OR_UNKNOWN;
        }
        if (!view.needsRead(id)) {
            return fallback;
        }
        node.searcher.addSearch(new RunSearch(view, id.clone(), fallback, listener, tag));
        return null;
    }

    /** Loads the memory that the lookups of {@code ids} will test. Their cache misses, which are most of their time, then overlap. */
    public void prefetchKeys(@Nullable KeyId[] ids) {
        SearchView view = runs.getSearchView();
        for (KeyId id : ids) {
            prefetchedSum += id == null ? 0 : view.prefetchBlock(id);
        }
        for (KeyId id : ids) {
            if (id != null) {
                KeyEntries.putId(node.lookupId, 0, id.timeMillis(), id.highBits(), id.lowBits());
                prefetchedSum += tables.prefetchSlot(node.lookupId, 0);
            }
        }
    }

    /** Returns a cursor at the start of each missing range of ordinals, in order. Usually takes constant time. */
    public List<KeyCursor> getGaps() {
        if (gapsVersion != runs.getVersion()) {
            gapsVersion = runs.getVersion();
            gaps = findGaps();
        }
        return gaps;
    }

    public KeyTransfer getTransfer() {
        return transfer;
    }

    public Usage getUsage() {
        long diskBytes = runs.filters.getDiskBytes();
        long memoryBytes =
                tables.getHeapBytes() + runs.filters.getMemoryFilter().getMemoryBytes();
        for (KeyRun run : runs.getRuns()) {
            diskBytes += run.getFileBytes();
            memoryBytes += run.groups.getHeapBytes();
        }
        return new Usage(runs.getRuns().size(), diskBytes, memoryBytes);
    }

    /** Returns the most that an expiry must copy before it frees anything: the keys without a time in one run. */
    public long computeExpiryBytes() {
        return runs.getRuns().stream()
                .mapToLong(RunMerge::computeExpiryBytes)
                .max()
                .orElse(0);
    }

    /** Starts to write all keys to runs that end here, and returns their count. */
    public long startFlush() {
        tables.startFlush();
        return keyCount;
    }

    /** {@code callback} receives whether the flush that returned {@code flushedKeyCount} succeeded. It may run at once. */
    public void awaitFlush(long flushedKeyCount, Consumer<Boolean> callback) {
        tables.awaitFlush(flushedKeyCount, callback);
    }

    /** Allows merges below the key count of a durable snapshot. Recovery deletes every run that reaches above it. */
    public void setSnapshotKeyCount(long durableKeyCount) {
        snapshotKeyCount = durableKeyCount;
    }

    /** Verifies the next group of a run. {@code callback} receives true when a pass is complete. */
    public void scrubNext(Consumer<Boolean> callback) {
        scrub.verifyNext(callback);
    }

    /** Deletes the runs beyond the recovered snapshot, whose keys the log still holds. */
    public void deleteLaterRuns() {
        runs.deleteLaterRuns();
    }

    /** Like {@link #deleteLaterRuns}, for a log of {@code generation} that may have lost entries. */
    public void setAsideLaterRuns(long generation) {
        runs.setAsideLaterRuns(generation);
    }

    /** Returns the highest {@link KeyId#timeMillis} outside the gaps, or 0. */
    public long findMaxTimeMillis() {
        return LongStream.concat(
                        tables.getTables().stream().mapToLong(MemoryTable::getMaxTimeMillis),
                        runs.getRuns().stream().mapToLong(run -> run.footer.maxTimeMillis()))
                .max()
                .orElse(0);
    }

    public boolean hasAbandonedKeys() {
        return runs.getSearchView().lacksKeys;
    }

    /** Returns whether a run that starts below {@code endOrdinal} has abandoned keys. */
    public boolean hasAbandonedKeysBefore(long endOrdinal) {
        return runs.getRuns().stream().anyMatch(run -> run.fromOrdinal < endOrdinal && run.lacksKeys());
    }

    /**
     * Sets all runs aside until the replica is complete in {@code generation}. {@code callback} receives true once the index is durably
     * empty, or false if space ran out.
     */
    public void setAsideKeys(long generation, Consumer<Boolean> callback) {
        tables.clear();
        runs.setAsideAll(generation, isSetAside -> {
            tables.clear();
            snapshotKeyCount = 0;
            gapsVersion = -1;
            callback.accept(isSetAside);
        });
    }

    /** Ends the work for a deleted replica. */
    public void close() {
        node.removeIndex(this);
        tables.close();
        runs.close();
    }

    /** Expiry keeps a run's ordinals, so unlike a merge it need not wait for a snapshot, which a full shard may never take. */
    List<KeyRun> selectMergeSources() {
        for (KeyRun run : runs.getRuns()) {
            if (RunMerge.isExpiryDue(run, runs.horizonMillis, node.isDiskFull(), node.getFreeBytes())) {
                return List.of(run);
            }
        }
        if (node.isDiskFull()) {
            return List.of();
        }
        // With a retention, a merge of most of a small index would copy keys that are about to expire.
        long minTimedBytes = (runs.horizonMillis == 0 ? 256L : 8L) * node.context.options.ioBytes();
        long maxTimedBytes = Math.max(minTimedBytes, getUsage().diskBytes() / TIMED_RUN_DIVISOR);
        List<KeyRun> sources = RunMerge.selectSources(runs.getRuns(), snapshotKeyCount, maxTimedBytes);
        // One source without a filter would leave the whole result without one.
        long uncoveredCount = sources.stream()
                .filter(run -> run.footer.entryCount() > 0
                        && runs.filters.getCoverage(run).isNone())
                .count();
        boolean hasCoveredSource =
                sources.stream().anyMatch(run -> !runs.filters.getCoverage(run).isNone());
        return uncoveredCount > 0 && hasCoveredSource ? List.of() : sources;
    }

    private List<KeyCursor> findGaps() {
        SortedMap<Long, Long> endsByStart = new TreeMap<>();
        // The empty range splits a gap, so that no imported run reaches from below the snapshot to above it.
        endsByStart.put(Math.min(snapshotKeyCount, keyCount), 0L);
        endsByStart.put(keyCount, keyCount);
        runs.getRuns().forEach(run -> endsByStart.merge(run.fromOrdinal, run.endOrdinal, Math::max));
        tables.getTables().forEach(table -> endsByStart.merge(table.fromOrdinal, table.getEndOrdinal(), Math::max));
        List<KeyCursor> found = new ArrayList<>();
        long ordinal = 0;
        for (Map.Entry<Long, Long> range : endsByStart.entrySet()) {
            if (range.getKey() > ordinal) {
                found.add(new KeyCursor(ordinal, range.getKey(), KeyId.MIN));
            }
            ordinal = Math.max(ordinal, Math.max(range.getKey(), range.getValue()));
        }
        return List.copyOf(found);
    }
}
