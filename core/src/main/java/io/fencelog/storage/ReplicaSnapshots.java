package io.fencelog.storage;

import io.fencelog.api.StateMachine;
import io.fencelog.protocol.Generation;
import io.fencelog.raft.HardState;
import io.fencelog.raft.InvariantViolationError;
import io.fencelog.raft.LogBase;
import io.fencelog.storage.file.DamagedFileException;
import io.fencelog.storage.file.FileName;
import io.fencelog.storage.file.WritePacer;
import io.fencelog.storage.snapshot.SharedSnapshot;
import io.fencelog.storage.snapshot.SnapshotFile;
import io.fencelog.storage.snapshot.SnapshotInfo;
import io.fencelog.storage.snapshot.SnapshotLoader;
import io.fencelog.storage.snapshot.SnapshotPin;
import io.fencelog.storage.snapshot.SnapshotWriter;
import java.io.IOException;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Saves, receives and installs one replica's snapshots, in such an order with its WAL records that every crash leaves a valid log. */
final class ReplicaSnapshots {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaSnapshots.class);

    private final ReplicaParts parts;
    private final ReplicaLifecycle lifecycle;
    private final SnapshotWriter snapshotWriter;

    /** The snapshot that the latest manifest names. */
    private @Nullable SharedSnapshot latestSnapshot;

    /** The snapshot that callers see. It follows a saved snapshot once the manifest is durable. */
    private @Nullable SharedSnapshot publishedSnapshot;

    private WritePacer.@Nullable Job snapshotJob;

    ReplicaSnapshots(ReplicaParts parts, ReplicaLifecycle lifecycle) {
        this.parts = parts;
        this.lifecycle = lifecycle;
        snapshotWriter = new SnapshotWriter(parts.context(), parts.replica());
    }

    /** Loads the snapshot that the manifest names. Returns null if there is none, or if it is damaged. Blocks. */
    @Nullable
    SnapshotFile loadSnapshot(SnapshotLoader loader) throws IOException {
        long fileId = parts.log().getManifest().snapshotFileId();
        if (fileId == 0) {
            return null;
        }
        FileName name = parts.replica().getFileName(FileName.Kind.SNAPSHOT, fileId);
        try {
            SnapshotFile file = SnapshotFile.load(parts.context().disk, parts.context().header, name, loader);
            latestSnapshot = new SharedSnapshot(parts.context(), file);
            publishedSnapshot = latestSnapshot;
            parts.history().setSnapshot(file.base().index(), file.endOffset());
            return file;
        } catch (DamagedFileException e) {
            LOGGER.error("{} is damaged: {}", name, e.getMessage());
            return null;
        }
    }

    @Nullable
    SnapshotInfo getSnapshot() {
        return publishedSnapshot == null || publishedSnapshot.isDamaged() ? null : publishedSnapshot.getInfo();
    }

    void saveSnapshot(LogBase base, long endOffset, StateMachine.Snapshot state, boolean isUrgent, Runnable callback) {
        lifecycle.prepareWrite();
        Runnable completion = lifecycle.skipIfDeleted(callback);
        long keyCount = parts.keys().startFlush();
        snapshotJob = parts.context()
                .snapshotPacer
                .startJob(latestSnapshot == null ? 0 : latestSnapshot.getInfo().fileBytes(), isUrgent);
        snapshotWriter.writeSnapshot(
                base,
                endOffset,
                state,
                snapshotJob,
                written -> written.ifPresentOrElse(
                        file -> parts.keys().awaitFlush(keyCount, isFlushed -> {
                            if (isFlushed) {
                                publishSnapshot(file, keyCount, completion);
                            } else {
                                discardSnapshot(file, completion);
                            }
                        }),
                        completion));
    }

    void expediteSnapshot() {
        if (snapshotJob != null) {
            snapshotJob.markUrgent();
        }
    }

    /** Entries below a snapshot are never applied again, so their results must be durable before the snapshot is. */
    private void publishSnapshot(SnapshotFile file, long keyCount, Runnable callback) {
        long index = file.base().index();
        lifecycle.syncAppliedEntries(isSynced -> {
            if (!isSynced || (latestSnapshot != null && latestSnapshot.getInfo().index() > index)) {
                discardSnapshot(file, callback);
                return;
            }
            Manifest manifest = parts.log().getManifest();
            parts.log()
                    .saveManifest(manifest.withSnapshot(
                            file.name().getFileId(),
                            Math.max(index, manifest.syncPoint().index())));
            replaceSnapshot(file);
            parts.wal().runWhenDurable(() -> {
                parts.keys().setSnapshotKeyCount(keyCount);
                callback.run();
            });
        });
    }

    private void discardSnapshot(SnapshotFile file, Runnable callback) {
        parts.context().deleter.deleteLater(file.name());
        callback.run();
    }

    SnapshotPin pinSnapshot() {
        if (publishedSnapshot == null) {
            throw new InvariantViolationError(
                    "pinSnapshot: shard=" + parts.replica().shard() + " has no snapshot");
        }
        return publishedSnapshot.pin();
    }

    void receiveSnapshot(long position, byte[] bytes, Runnable callback) {
        snapshotWriter.receiveBytes(position, bytes, lifecycle.skipIfDeleted(callback));
    }

    void loadReceivedSnapshot(SnapshotLoader loader, Consumer<Boolean> callback) {
        Consumer<Boolean> completion = isLoaded ->
                lifecycle.skipIfDeleted(() -> callback.accept(isLoaded)).run();
        lifecycle.prepareWrite();
        snapshotWriter.loadReceived(
                loader,
                loaded -> loaded.ifPresentOrElse(
                        file -> parts.history()
                                .prepareInstall(
                                        file.base().index(),
                                        isPrepared -> completion.accept(isPrepared && snapshotWriter.isLoaded(file))),
                        () -> completion.accept(false)));
    }

    long installReceivedSnapshot() {
        lifecycle.prepareWrite();
        SnapshotFile file = snapshotWriter.takeLoaded();
        if (file.base().index() < parts.history().getAppliedIndex()) {
            throw new InvariantViolationError("installReceivedSnapshot: shard=%d, index=%d is below appliedIndex=%d"
                    .formatted(
                            parts.replica().shard(),
                            file.base().index(),
                            parts.history().getAppliedIndex()));
        }
        HardState state = parts.log().getManifest().hardState();
        if (!state.trust().isTrusted()) {
            // An untrusted replica resolves only the entries of an earlier generation.
            lifecycle.setAsideTail(entry -> entry.index() > parts.history().getAppliedIndex()
                    && Generation.of(entry.term()) == Generation.of(state.term()));
        }
        parts.history().beginInstall();
        parts.history().setGeneration(Generation.of(file.base().term()));
        // The caller has fsynced the committed entries in segments, so only their second copy and uncommitted ones go.
        long writeId = parts.log()
                .reset(parts.log()
                        .getManifest()
                        .withSnapshot(file.name().getFileId(), file.base().index())
                        .withUnverifiedIndex(parts.history().getUnverifiedIndex()));
        replaceSnapshot(file);
        publishedSnapshot = latestSnapshot;
        return writeId;
    }

    /** Recovery needs the previous snapshot, and the segments after it, until the manifest just written is durable. */
    private void replaceSnapshot(SnapshotFile file) {
        SharedSnapshot previous = latestSnapshot;
        SharedSnapshot next = new SharedSnapshot(parts.context(), file);
        latestSnapshot = next;
        parts.history().setSnapshot(file.base().index(), file.endOffset());
        parts.wal().runWhenDurable(lifecycle.skipIfDeleted(() -> {
            if (Objects.equals(publishedSnapshot, previous)) {
                publishedSnapshot = next;
            }
            if (previous != null) {
                previous.release();
            }
            parts.history().setDurableSnapshotIndex(file.base().index());
        }));
    }

    void scrubSnapshot(Consumer<Boolean> callback) {
        if (publishedSnapshot == null || publishedSnapshot.isDamaged()) {
            callback.accept(true);
        } else {
            publishedSnapshot.scrub(callback);
        }
    }
}
