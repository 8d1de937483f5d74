package io.fencelog.storage;

import io.fencelog.api.StateMachine;
import io.fencelog.protocol.AppliedEntry;
import io.fencelog.protocol.Generation;
import io.fencelog.protocol.LinkedRecord;
import io.fencelog.protocol.LogEntry;
import io.fencelog.protocol.Request;
import io.fencelog.protocol.SessionId;
import io.fencelog.raft.DiskTrust;
import io.fencelog.raft.EntryChunk;
import io.fencelog.raft.HardState;
import io.fencelog.raft.InvariantViolationError;
import io.fencelog.raft.LogBase;
import io.fencelog.storage.file.DamagedFileException;
import io.fencelog.storage.file.FileName;
import io.fencelog.storage.file.PreservedFiles;
import io.fencelog.storage.file.ReplicaId;
import io.fencelog.storage.file.SnapshotPacer;
import io.fencelog.storage.file.StorageContext;
import io.fencelog.storage.file.TaskRunner;
import io.fencelog.storage.keys.KeyIndex;
import io.fencelog.storage.keys.KeyIndexes;
import io.fencelog.storage.segment.ExportedHistory;
import io.fencelog.storage.segment.HistoryGap;
import io.fencelog.storage.segment.SegmentResources;
import io.fencelog.storage.segment.ShardHistory;
import io.fencelog.storage.segment.SyncPoint;
import io.fencelog.storage.snapshot.SharedSnapshot;
import io.fencelog.storage.snapshot.SnapshotFile;
import io.fencelog.storage.snapshot.SnapshotInfo;
import io.fencelog.storage.snapshot.SnapshotLoader;
import io.fencelog.storage.snapshot.SnapshotPin;
import io.fencelog.storage.snapshot.SnapshotWriter;
import io.fencelog.storage.wal.WalRecord;
import io.fencelog.storage.wal.WriteAheadLog;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Orders the changes to one replica's WAL records, history and snapshot so that every crash leaves a valid log. */
final class DiskShardStore implements ShardStore {
    private static final Logger LOGGER = LoggerFactory.getLogger(DiskShardStore.class);

    final ShardLog log;
    final ShardHistory history;
    private final KeyIndex keys;

    private final StorageContext context;
    private final WriteAheadLog wal;
    private final ReplicaId replica;
    private final SnapshotWriter snapshotWriter;
    private final SpaceManager space;
    private final LostHistory lostHistory;
    private final LeftoverFiles leftoverFiles;
    private List<FileName> unrecoveredFiles;

    /** The snapshot that the latest manifest names. */
    private @Nullable SharedSnapshot latestSnapshot;

    /** The snapshot that callers see. It follows a saved snapshot once the manifest is durable. */
    private @Nullable SharedSnapshot publishedSnapshot;

    /** Set by {@link #recover}, which may run on any thread and so cannot write. */
    private boolean needsCleanUp;

    /** Takes effect only when the replica changes its log. Until then, a start without the read error finds the whole log. */
    private @Nullable Manifest manifestAfterLoss;

    /** The history that {@link #recover} found is of this generation or a later one. */
    private long recoveredGeneration;

    private SnapshotPacer.@Nullable Job snapshotJob;
    private long hardStateWriteId;
    private @Nullable PrefixImporter prefixImporter;
    private OptionalLong resetGeneration = OptionalLong.empty();
    private boolean isDeleted;

    DiskShardStore(
            StorageContext context,
            WriteAheadLog wal,
            SegmentResources resources,
            SpaceManager space,
            KeyIndexes keyIndexes,
            LostHistory lostHistory,
            LeftoverFiles leftoverFiles,
            StoredShard stored) {
        this.lostHistory = lostHistory;
        this.leftoverFiles = leftoverFiles;
        recoveredGeneration = stored.minGeneration();
        this.context = context;
        this.wal = wal;
        this.space = space;
        replica = stored.getReplicaId();
        unrecoveredFiles = stored.files();
        keys = keyIndexes.createIndex(replica, stored.files());
        log = new ShardLog(wal, stored);
        snapshotWriter = new SnapshotWriter(context, replica);
        history = new ShardHistory(resources, replica, stored.files().isEmpty(), this::onHistorySynced);
    }

    @Override
    public RecoveredLog recover(SnapshotLoader loader, Consumer<AppliedEntry> replay) throws IOException {
        Manifest manifest = log.getManifest();
        AtomicLong lastTerm = new AtomicLong();
        boolean isSnapshotLost = false;
        if (manifest.snapshotFileId() != 0) {
            FileName name = replica.getFileName(FileName.Kind.SNAPSHOT, manifest.snapshotFileId());
            try {
                SnapshotFile file = SnapshotFile.load(context.disk, context.header, name, loader);
                latestSnapshot = new SharedSnapshot(context, file);
                publishedSnapshot = latestSnapshot;
                history.setSnapshot(file.base().index(), file.endOffset());
                lastTerm.set(file.base().term());
            } catch (DamagedFileException e) {
                LOGGER.error("{} is damaged: {}", name, e.getMessage());
                manifest = manifest.withSnapshot(0, 0);
                isSnapshotLost = true;
            }
        }
        history.setUnverifiedIndex(manifest.unverifiedIndex());
        history.recover(unrecoveredFiles, manifest.syncPoint(), applied -> {
            lastTerm.setPlain(applied.entry().term());
            replay.accept(applied);
        });
        unrecoveredFiles = List.of();
        needsCleanUp = true;
        recoveredGeneration = Math.max(recoveredGeneration, Generation.of(lastTerm.get()));
        history.setGeneration(recoveredGeneration);
        long appliedIndex = history.getAppliedIndex();
        if (!isSnapshotLost && appliedIndex == manifest.syncPoint().index()) {
            List<LogEntry> tail = log.getTail();
            if (!manifest.hardState().trust().isTrusted()) {
                history.markUnloggedEntries(appliedIndex + tail.size());
            }
            return new RecoveredLog(manifest.hardState(), tail);
        }
        history.markUnloggedEntries(appliedIndex);
        LOGGER.warn("shard={} keeps its log only through index={}", replica.shard(), appliedIndex);
        HardState stored = manifest.hardState();
        HardState lost = stored.withVote(Math.max(stored.term(), lastTerm.get()), stored.votedFor())
                .withTrust(DiskTrust.LOST);
        manifestAfterLoss = manifest.withHardState(lost).withSnapshot(manifest.snapshotFileId(), appliedIndex);
        return new RecoveredLog(lost, List.of());
    }

    @Override
    public boolean hasUnreadLog() {
        return manifestAfterLoss != null;
    }

    /** Precedes every other write of this replica. */
    private void finishRecovery() {
        if (!needsCleanUp) {
            return;
        }
        needsCleanUp = false;
        if (manifestAfterLoss != null) {
            log.saveManifest(log.getManifest().withHardState(manifestAfterLoss.hardState()));
            return;
        }
        history.cleanUpAfterRecovery();
        leftoverFiles
                .findMinGeneration(replica.shard())
                .ifPresentOrElse(
                        generation -> keys.setAsideLaterRuns(Math.min(generation, recoveredGeneration)),
                        keys::deleteLaterRuns);
    }

    /** Continues the log after the entries of {@link ShardHistory#salvageEntries}, and after the WAL's if {@code keepsTail}. */
    void adoptSalvagedEntries(boolean keepsTail) {
        finishRecovery();
        history.markUnloggedEntries(history.getAppliedIndex());
        Manifest manifest = Objects.requireNonNullElse(manifestAfterLoss, log.getManifest());
        replaceLog(manifest.withSnapshot(manifest.snapshotFileId(), history.getAppliedIndex()), keepsTail);
    }

    /** Sets aside the snapshot, keys and entries that {@code next} leaves out, and then stores it with the current hard state. */
    private void replaceLog(Manifest next, boolean keepsTail) {
        Manifest stored = log.getManifest();
        if (stored.snapshotFileId() != next.snapshotFileId()) {
            List<FileName> names = List.of(replica.getFileName(FileName.Kind.SNAPSHOT, stored.snapshotFileId()));
            // Neither executor may write a file of the new log while a restart could still load this snapshot.
            for (TaskRunner runner : List.of(context.segmentWriter, context.snapshotWriter)) {
                context.writeBarrier.runBeforeLaterWrites(
                        runner, () -> context.preservedFiles.setAside(names, recoveredGeneration));
            }
        }
        if (manifestAfterLoss != null) {
            manifestAfterLoss = null;
            keys.setAsideLaterRuns(recoveredGeneration);
            history.cleanUpAfterRecovery();
        }
        if (keepsTail) {
            log.saveManifest(next.withHardState(stored.hardState()));
            return;
        }
        setAsideTail(entry -> entry.index() > next.syncPoint().index());
        log.reset(next.withHardState(stored.hardState()));
    }

    /** Returns whether the shard may lack records or keys for good that a file of {@code generation} holds. */
    boolean mayHaveLostDataOf(long generation) {
        return Generation.of(log.getManifest().hardState().term()) > generation || hasAbandonedData();
    }

    @Override
    public boolean hasAbandonedData() {
        return history.hasAbandonedRecords() || keys.hasAbandonedKeys();
    }

    long getRecoveredGeneration() {
        return recoveredGeneration;
    }

    boolean isInGeneration(long generation) {
        return !isDeleted && Generation.of(log.getManifest().hardState().term()) == generation;
    }

    /** Returns whether this replica is durably trusted in {@code generation}, and holds every retained record and key. */
    boolean isCompleteIn(long generation) {
        return log.getManifest().hardState().trust().isTrusted()
                && isInGeneration(generation)
                && wal.getProgress().durableWriteId() >= hardStateWriteId
                && history.isDurablyComplete()
                && keys.getGaps().isEmpty();
    }

    @Override
    public void prepareReset(long generation, long sharedIndex, Consumer<Boolean> callback) {
        resetGeneration = OptionalLong.of(generation);
        syncAppliedEntries(isSynced -> {
            if (isSynced) {
                history.sealPrefix(sharedIndex, prefix -> {
                    prefixImporter = new PrefixImporter(prefix, generation);
                    callback.accept(!isDeleted);
                });
            } else {
                callback.accept(false);
            }
        });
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
        prepareAppend();
        space.addUnmeasuredBytes(chunk.getSlice(chunk.getLastIndex()).length());
        return log.appendLastEntry(chunk, history.getAppliedIndex());
    }

    @Override
    public long saveHardState(HardState state) {
        prepareManifestWrite();
        if (state.trust().isTrusted()
                || !state.lateSuffixes().equals(log.getManifest().hardState().lateSuffixes())) {
            prepareAppend();
        }
        if (state.trust().isTrusted()) {
            history.setGeneration(Generation.of(state.term()));
        }
        hardStateWriteId = log.saveManifest(log.getManifest().withHardState(state));
        return hardStateWriteId;
    }

    @Override
    public void appendApplied(AppliedEntry entry) {
        prepareWrite();
        history.appender.appendApplied(entry);
    }

    @Override
    public void syncAppliedEntries(Consumer<Boolean> callback) {
        if (isDeleted) {
            callback.accept(false);
        } else {
            history.appender.sync(isSynced -> callback.accept(isSynced && !isDeleted));
        }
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
        prepareWrite();
        history.importHistory(space.isFull() ? new byte[0] : chunk, skipIfDeleted(() -> {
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
        return publishedSnapshot == null || publishedSnapshot.isDamaged() ? null : publishedSnapshot.getInfo();
    }

    @Override
    public boolean needsSnapshot() {
        return history.isWorthRewriting(space.selectPolicy()) && history.isSnapshotBelowTrimOffset();
    }

    @Override
    public void saveSnapshot(
            LogBase base, long endOffset, StateMachine.Snapshot state, boolean isUrgent, Runnable callback) {
        prepareWrite();
        Runnable completion = skipIfDeleted(callback);
        long keyCount = keys.startFlush();
        snapshotJob = context.snapshotPacer.startJob(
                latestSnapshot == null ? 0 : latestSnapshot.getInfo().fileBytes(), isUrgent || needsSnapshot());
        snapshotWriter.writeSnapshot(
                base,
                endOffset,
                state,
                snapshotJob,
                written -> written.ifPresentOrElse(
                        file -> keys.awaitFlush(keyCount, isFlushed -> {
                            if (isFlushed) {
                                publishSnapshot(file, keyCount, completion);
                            } else {
                                discardSnapshot(file, completion);
                            }
                        }),
                        completion));
    }

    @Override
    public void expediteSnapshot() {
        if (snapshotJob != null) {
            snapshotJob.markUrgent();
        }
    }

    /** Entries below a snapshot are never applied again, so their results must be durable before the snapshot is. */
    private void publishSnapshot(SnapshotFile file, long keyCount, Runnable callback) {
        long index = file.base().index();
        syncAppliedEntries(isSynced -> {
            if (!isSynced || (latestSnapshot != null && latestSnapshot.getInfo().index() > index)) {
                discardSnapshot(file, callback);
                return;
            }
            Manifest manifest = log.getManifest();
            log.saveManifest(manifest.withSnapshot(
                    file.name().getFileId(),
                    Math.max(index, manifest.syncPoint().index())));
            replaceSnapshot(file);
            wal.runWhenDurable(() -> {
                keys.setSnapshotKeyCount(keyCount);
                callback.run();
            });
        });
    }

    private void discardSnapshot(SnapshotFile file, Runnable callback) {
        context.deleter.deleteLater(file.name());
        callback.run();
    }

    @Override
    public SnapshotPin pinSnapshot() {
        if (publishedSnapshot == null) {
            throw new InvariantViolationError("pinSnapshot: shard=" + replica.shard() + " has no snapshot");
        }
        return publishedSnapshot.pin();
    }

    @Override
    public void receiveSnapshot(long position, byte[] bytes, Runnable callback) {
        snapshotWriter.receiveBytes(position, bytes, skipIfDeleted(callback));
    }

    @Override
    public void loadReceivedSnapshot(SnapshotLoader loader, Consumer<Boolean> callback) {
        Consumer<Boolean> completion =
                isLoaded -> skipIfDeleted(() -> callback.accept(isLoaded)).run();
        prepareWrite();
        snapshotWriter.loadReceived(
                loader,
                loaded -> loaded.ifPresentOrElse(
                        file -> history.prepareInstall(
                                file.base().index(),
                                isPrepared -> completion.accept(isPrepared && snapshotWriter.isLoaded(file))),
                        () -> completion.accept(false)));
    }

    @Override
    public long installReceivedSnapshot() {
        prepareWrite();
        SnapshotFile file = snapshotWriter.takeLoaded();
        if (file.base().index() < history.getAppliedIndex()) {
            throw new InvariantViolationError("installReceivedSnapshot: shard=%d, index=%d is below appliedIndex=%d"
                    .formatted(replica.shard(), file.base().index(), history.getAppliedIndex()));
        }
        HardState state = log.getManifest().hardState();
        if (!state.trust().isTrusted()) {
            // An untrusted replica resolves only the entries of an earlier generation.
            setAsideTail(entry -> entry.index() > history.getAppliedIndex()
                    && Generation.of(entry.term()) == Generation.of(state.term()));
        }
        history.beginInstall();
        history.setGeneration(Generation.of(file.base().term()));
        // The caller has fsynced the committed entries in segments, so only their second copy and uncommitted ones go.
        long writeId = log.reset(log.getManifest()
                .withSnapshot(file.name().getFileId(), file.base().index())
                .withUnverifiedIndex(history.getUnverifiedIndex()));
        replaceSnapshot(file);
        publishedSnapshot = latestSnapshot;
        return writeId;
    }

    /** Recovery needs the previous snapshot, and the segments after it, until the manifest just written is durable. */
    private void replaceSnapshot(SnapshotFile file) {
        SharedSnapshot previous = latestSnapshot;
        SharedSnapshot next = new SharedSnapshot(context, file);
        latestSnapshot = next;
        history.setSnapshot(file.base().index(), file.endOffset());
        wal.runWhenDurable(skipIfDeleted(() -> {
            if (Objects.equals(publishedSnapshot, previous)) {
                publishedSnapshot = next;
            }
            if (previous != null) {
                previous.release();
            }
            history.setDurableSnapshotIndex(file.base().index());
        }));
    }

    void tick(long nowMillis) {
        finishRecovery();
        history.appender.tick(nowMillis);
    }

    /**
     * Moves the entries written before {@code writeId} into segments or, failing that, to the head of the WAL. {@code
     * callback} receives the bytes rewritten, and runs even if the replica is deleted.
     */
    void evacuateEntriesBefore(long writeId, LongConsumer callback) {
        syncAppliedEntries(isSynced -> callback.accept(isDeleted ? 0 : log.rewriteEntriesBefore(writeId)));
    }

    void scrubSnapshot(Consumer<Boolean> callback) {
        if (publishedSnapshot == null || publishedSnapshot.isDamaged()) {
            callback.accept(true);
        } else {
            publishedSnapshot.scrub(callback);
        }
    }

    void delete() {
        if (prefixImporter != null) {
            leftoverFiles.onReplicaReset(replica.shard(), prefixImporter);
        }
        if (resetGeneration.isPresent()
                || Generation.of(log.getManifest().hardState().term()) > history.getGeneration()) {
            setAsideAllFiles(resetGeneration.orElse(PreservedFiles.NO_GENERATION));
        } else {
            leftoverFiles.onReplicaRemoved(replica.shard(), history.getGeneration());
        }
        isDeleted = true;
        keys.close();
        wal.append(WalRecord.ofNumber(WalRecord.Type.DELETE_SHARD, replica.shard(), 0));
        wal.runWhenDurable(history::deleteAllFiles);
    }

    private void setAsideAllFiles(long generation) {
        prepareAppend();
        // Before a reset, the applied entries are fsynced, and the others are saved.
        setAsideTail(entry -> resetGeneration.isEmpty());
        context.writeBarrier.runBeforeLaterWrites(
                context.segmentWriter,
                () -> context.preservedFiles.setAside(
                        FileName.listFiles(context.disk).stream()
                                .filter(name -> replica.isOwnerOf(name) && name.kind() != FileName.Kind.KEYDRAFT)
                                .toList(),
                        generation));
    }

    /** {@code filter} selects consecutive entries. */
    private void setAsideTail(Predicate<LogEntry> filter) {
        List<LogEntry> entries = log.getTail().stream().filter(filter).toList();
        if (!entries.isEmpty()) {
            context.writeBarrier.runBeforeLaterWrites(
                    context.snapshotWriter, () -> lostHistory.setAsideEntries(replica.shard(), entries));
        }
    }

    private void onHistorySynced(SyncPoint syncPoint) {
        if (!isDeleted) {
            // A snapshot may have been installed since the fsync began.
            Manifest manifest = log.getManifest();
            log.saveManifest(manifest.withSyncPoint(syncPoint.withIndex(
                    Math.max(syncPoint.index(), manifest.syncPoint().index()))));
        }
    }

    /** A later start takes the segments beyond the log of a trusted replica for copies of its WAL entries. */
    private void prepareAppend() {
        prepareWrite();
        history.setAsideUnloggedEntries();
    }

    private void prepareWrite() {
        prepareManifestWrite();
        if (manifestAfterLoss != null) {
            replaceLog(manifestAfterLoss, false);
        }
    }

    /** WAL records name only the shard, so a write of a deleted replica would corrupt its successor. */
    private void prepareManifestWrite() {
        if (isDeleted) {
            throw new InvariantViolationError("write to the deleted replica of shard=" + replica.shard());
        }
        finishRecovery();
    }

    private Runnable skipIfDeleted(Runnable callback) {
        return () -> {
            if (!isDeleted) {
                callback.run();
            }
        };
    }
}
