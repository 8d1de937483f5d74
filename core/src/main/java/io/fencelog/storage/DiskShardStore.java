package io.fencelog.storage;

import io.fencelog.api.StateMachine;
import io.fencelog.protocol.AppliedEntry;
import io.fencelog.protocol.LinkedRecord;
import io.fencelog.protocol.LogEntry;
import io.fencelog.protocol.Request;
import io.fencelog.protocol.SessionId;
import io.fencelog.raft.EntryChunk;
import io.fencelog.raft.HardState;
import io.fencelog.raft.LogBase;
import io.fencelog.storage.file.ReplicaId;
import io.fencelog.storage.file.StorageContext;
import io.fencelog.storage.keys.KeyIndex;
import io.fencelog.storage.keys.KeyIndexes;
import io.fencelog.storage.segment.ExportedHistory;
import io.fencelog.storage.segment.HistoryGap;
import io.fencelog.storage.segment.SegmentResources;
import io.fencelog.storage.segment.ShardHistory;
import io.fencelog.storage.segment.SyncPoint;
import io.fencelog.storage.snapshot.SnapshotInfo;
import io.fencelog.storage.snapshot.SnapshotLoader;
import io.fencelog.storage.snapshot.SnapshotPin;
import io.fencelog.storage.wal.WriteAheadLog;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Composes the stored parts of one replica, and passes each operation to the part that performs it. */
final class DiskShardStore implements ShardStore {

    final ShardLog log;
    final ShardHistory history;
    final ReplicaLifecycle lifecycle;
    final ReplicaSnapshots snapshots;

    private final KeyIndex keys;
    private final SpaceManager space;

    DiskShardStore(
            StorageContext context,
            WriteAheadLog wal,
            SegmentResources resources,
            SpaceManager space,
            KeyIndexes keyIndexes,
            LostHistory lostHistory,
            LeftoverFiles leftoverFiles,
            StoredShard stored) {
        this.space = space;
        ReplicaId replica = stored.getReplicaId();
        keys = keyIndexes.createIndex(replica, stored.files());
        log = new ShardLog(wal, stored);
        history = new ShardHistory(resources, replica, stored.files().isEmpty(), this::onHistorySynced);
        ReplicaParts parts = new ReplicaParts(context, wal, replica, log, history, keys);
        lifecycle = new ReplicaLifecycle(parts, lostHistory, leftoverFiles, stored);
        snapshots = new ReplicaSnapshots(parts, lifecycle);
    }

    @Override
    public RecoveredLog recover(SnapshotLoader loader, Consumer<AppliedEntry> replay) throws IOException {
        return lifecycle.recoverLog(snapshots.loadSnapshot(loader), replay);
    }

    @Override
    public boolean hasUnreadLog() {
        return lifecycle.hasUnreadLog();
    }

    @Override
    public boolean hasAbandonedData() {
        return lifecycle.hasAbandonedData();
    }

    @Override
    public void prepareReset(long generation, long sharedIndex, Consumer<Boolean> callback) {
        lifecycle.prepareReset(generation, sharedIndex, callback);
    }

    @Override
    public StoredLog getStoredLog() {
        Manifest manifest = log.getManifest();
        return new StoredLog(
                manifest.hardState().term(),
                manifest.syncPoint().index(),
                manifest.syncedDigest(),
                log.getTailSlices());
    }

    @Override
    public long appendLastEntry(EntryChunk chunk) {
        lifecycle.prepareAppend();
        space.addUnmeasuredBytes(chunk.getSlice(chunk.getLastIndex()).length());
        return log.appendLastEntry(chunk, history.getAppliedIndex());
    }

    @Override
    public long saveHardState(HardState state) {
        return lifecycle.saveHardState(state);
    }

    @Override
    public void appendApplied(AppliedEntry entry) {
        lifecycle.prepareWrite();
        history.appender.appendApplied(entry);
    }

    @Override
    public void syncAppliedEntries(Consumer<Boolean> callback) {
        lifecycle.syncAppliedEntries(callback);
    }

    @Override
    public void setTrimOffset(long trimOffset) {
        history.setTrimOffset(trimOffset);
    }

    @Override
    public void setAbandonedGaps(List<HistoryGap> abandoned) {
        history.setAbandonedGaps(abandoned);
    }

    @Override
    public long findRetentionOffset(long retentionBytes) {
        return history.findRetentionOffset(retentionBytes);
    }

    @Override
    public long estimateLogBytes(long previousIndex, long toIndex) {
        return history.estimateLogBytes(previousIndex, toIndex);
    }

    @Override
    public void readByOffset(long fromOffset, int maxRecords, int maxBytes, Consumer<List<AppliedEntry>> callback) {
        history.reader.readByOffset(fromOffset, maxRecords, maxBytes, callback);
    }

    @Override
    public void readRecords(Request.ReadRecords read, long minOffset, Consumer<List<LinkedRecord>> callback) {
        history.reader.readRecords(read, minOffset, callback);
    }

    @Override
    public void readBySequence(
            SessionId session, long firstSequence, int count, Consumer<List<AppliedEntry>> callback) {
        history.reader.readBySequence(session, firstSequence, count, callback);
    }

    @Override
    public void readLog(long previousIndex, int maxBytes, Consumer<List<LogEntry>> callback) {
        history.reader.readLog(previousIndex, maxBytes, callback);
    }

    @Override
    public List<HistoryGap> getGaps() {
        return history.getGaps();
    }

    @Override
    public void exportHistory(
            long fromIndex, long toIndex, long fromOffset, int chunkBytes, Consumer<ExportedHistory> callback) {
        history.reader.exportHistory(fromIndex, toIndex, fromOffset, chunkBytes, callback);
    }

    /** Drops {@code chunk} while the disk is full, so that history cannot use up the reserve. */
    @Override
    public void importHistory(byte[] chunk, Runnable callback) {
        lifecycle.prepareWrite();
        history.importHistory(space.isFull() ? new byte[0] : chunk, lifecycle.skipIfDeleted(() -> {
            if (history.getUnverifiedIndex() != log.getManifest().unverifiedIndex()) {
                log.saveManifest(log.getManifest().withUnverifiedIndex(history.getUnverifiedIndex()));
            }
            callback.run();
        }));
    }

    @Override
    public KeyIndex getKeyIndex() {
        return keys;
    }

    @Override
    public @Nullable SnapshotInfo getSnapshot() {
        return snapshots.getSnapshot();
    }

    @Override
    public boolean needsSnapshot() {
        return history.isWorthRewriting(space.selectPolicy()) && history.isSnapshotBelowTrimOffset();
    }

    @Override
    public void saveSnapshot(
            LogBase base, long endOffset, StateMachine.Snapshot state, boolean isUrgent, Runnable callback) {
        snapshots.saveSnapshot(base, endOffset, state, isUrgent || needsSnapshot(), callback);
    }

    @Override
    public void expediteSnapshot() {
        snapshots.expediteSnapshot();
    }

    @Override
    public SnapshotPin pinSnapshot() {
        return snapshots.pinSnapshot();
    }

    @Override
    public void receiveSnapshot(long position, byte[] bytes, Runnable callback) {
        snapshots.receiveSnapshot(position, bytes, callback);
    }

    @Override
    public void loadReceivedSnapshot(SnapshotLoader loader, Consumer<Boolean> callback) {
        snapshots.loadReceivedSnapshot(loader, callback);
    }

    @Override
    public long installReceivedSnapshot() {
        return snapshots.installReceivedSnapshot();
    }

    void tick(long nowMillis) {
        lifecycle.finishRecovery();
        history.appender.tick(nowMillis);
    }

    /**
     * Moves the entries written before {@code writeId} into segments or, failing that, to the head of the WAL. {@code
     * callback} receives the bytes rewritten, and runs even if the replica is deleted.
     */
    void evacuateEntriesBefore(long writeId, LongConsumer callback) {
        lifecycle.syncAppliedEntries(
                isSynced -> callback.accept(lifecycle.isDeleted() ? 0 : log.rewriteEntriesBefore(writeId)));
    }

    private void onHistorySynced(SyncPoint syncPoint) {
        if (!lifecycle.isDeleted()) {
            // A snapshot may have been installed since the fsync began.
            Manifest manifest = log.getManifest();
            log.saveManifest(manifest.withSyncPoint(syncPoint.withIndex(
                    Math.max(syncPoint.index(), manifest.syncPoint().index()))));
        }
    }
}
