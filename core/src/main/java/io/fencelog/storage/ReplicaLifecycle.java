package io.fencelog.storage;

import io.fencelog.protocol.AppliedEntry;
import io.fencelog.protocol.Generation;
import io.fencelog.protocol.LogEntry;
import io.fencelog.raft.DiskTrust;
import io.fencelog.raft.HardState;
import io.fencelog.raft.InvariantViolationError;
import io.fencelog.storage.file.FileName;
import io.fencelog.storage.file.PreservedFiles;
import io.fencelog.storage.file.ReplicaId;
import io.fencelog.storage.file.StorageContext;
import io.fencelog.storage.file.TaskRunner;
import io.fencelog.storage.keys.KeyIndex;
import io.fencelog.storage.segment.ShardHistory;
import io.fencelog.storage.snapshot.SnapshotFile;
import io.fencelog.storage.wal.WalRecord;
import io.fencelog.storage.wal.WriteAheadLog;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes one replica's files from their recovery to their deletion, and sets aside what a loss or a reset takes out of its log. */
final class ReplicaLifecycle {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaLifecycle.class);

    private final StorageContext context;
    private final WriteAheadLog wal;
    private final ReplicaId replica;
    private final ShardLog log;
    private final ShardHistory history;
    private final KeyIndex keys;
    private final LostHistory lostHistory;
    private final LeftoverFiles leftoverFiles;
    private List<FileName> unrecoveredFiles;

    /** Set by {@link #recoverLog}, which may run on any thread and so cannot write. */
    private boolean needsCleanUp;

    /** Takes effect only when the replica changes its log. Until then, a start without the read error finds the whole log. */
    private @Nullable Manifest manifestAfterLoss;

    /** The history that {@link #recoverLog} found is of this generation or a later one. */
    private long recoveredGeneration;

    private long hardStateWriteId;

    private @Nullable PrefixImporter prefixImporter;

    private OptionalLong resetGeneration = OptionalLong.empty();

    private boolean isDeleted;

    ReplicaLifecycle(ReplicaParts parts, LostHistory lostHistory, LeftoverFiles leftoverFiles, StoredShard stored) {
        context = parts.context();
        wal = parts.wal();
        replica = parts.replica();
        log = parts.log();
        history = parts.history();
        keys = parts.keys();
        this.lostHistory = lostHistory;
        this.leftoverFiles = leftoverFiles;
        recoveredGeneration = stored.minGeneration();
        unrecoveredFiles = stored.files();
    }

    /** Replays the history after {@code snapshot}, which is null if the replica has none or its file is damaged. Blocks. */
    ShardStore.RecoveredLog recoverLog(@Nullable SnapshotFile snapshot, Consumer<AppliedEntry> replay)
            throws IOException {
        boolean isSnapshotLost = snapshot == null && log.getManifest().snapshotFileId() != 0;
        Manifest manifest = isSnapshotLost ? log.getManifest().withSnapshot(0, 0) : log.getManifest();
        AtomicLong lastTerm =
                new AtomicLong(snapshot == null ? 0 : snapshot.base().term());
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
            return new ShardStore.RecoveredLog(manifest.hardState(), tail);
        }
        history.markUnloggedEntries(appliedIndex);
        LOGGER.warn("shard={} keeps its log only through index={}", replica.shard(), appliedIndex);
        HardState stored = manifest.hardState();
        HardState lost = stored.withVote(Math.max(stored.term(), lastTerm.get()), stored.votedFor())
                .withTrust(DiskTrust.LOST);
        manifestAfterLoss = manifest.withHardState(lost).withSnapshot(manifest.snapshotFileId(), appliedIndex);
        return new ShardStore.RecoveredLog(lost, List.of());
    }

    boolean hasUnreadLog() {
        return manifestAfterLoss != null;
    }

    /** Precedes every other write of this replica. */
    void finishRecovery() {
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

    boolean hasAbandonedData() {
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

    void prepareReset(long generation, long sharedIndex, Consumer<Boolean> callback) {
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

    long saveHardState(HardState state) {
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

    void syncAppliedEntries(Consumer<Boolean> callback) {
        if (isDeleted) {
            callback.accept(false);
        } else {
            history.appender.sync(isSynced -> callback.accept(isSynced && !isDeleted));
        }
    }

    boolean isDeleted() {
        return isDeleted;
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
    void setAsideTail(Predicate<LogEntry> filter) {
        List<LogEntry> entries = log.getTail().stream().filter(filter).toList();
        if (!entries.isEmpty()) {
            context.writeBarrier.runBeforeLaterWrites(
                    context.snapshotWriter, () -> lostHistory.setAsideEntries(replica.shard(), entries));
        }
    }

    /** A later start takes the segments beyond the log of a trusted replica for copies of its WAL entries. */
    void prepareAppend() {
        prepareWrite();
        history.setAsideUnloggedEntries();
    }

    void prepareWrite() {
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

    Runnable skipIfDeleted(Runnable callback) {
        return () -> {
            if (!isDeleted) {
                callback.run();
            }
        };
    }
}
