package io.fencelog.storage.snapshot;

import io.fencelog.api.StateMachine;
import io.fencelog.api.internal.MachineFailures;
import io.fencelog.raft.InvariantViolationError;
import io.fencelog.raft.LogBase;
import io.fencelog.storage.disk.Disk;
import io.fencelog.storage.disk.DiskFile;
import io.fencelog.storage.disk.DiskFullException;
import io.fencelog.storage.file.FileIds;
import io.fencelog.storage.file.FileName;
import io.fencelog.storage.file.ReplicaId;
import io.fencelog.storage.file.StorageContext;
import io.fencelog.storage.file.TaskRunner;
import io.fencelog.storage.file.WritePacer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Creates the snapshot files of one replica, from its own state or from a peer's bytes. Event loop only. */
public final class SnapshotWriter {
    private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotWriter.class);

    /** Bounds the burst of one fsync of a received file, in units of {@code ioBytes}. */
    private static final int MAX_UNSYNCED_WRITES = 8;

    private final StorageContext context;
    private final ReplicaId replica;
    private @Nullable FileName receivingName;
    private @Nullable SnapshotFile loadedFile;
    private long unsyncedBytes;

    public SnapshotWriter(StorageContext context, ReplicaId replica) {
        this.context = context;
        this.replica = replica;
    }

    /**
     * {@code callback} receives a durable file, or nothing if space ran out or {@code state} failed.
     *
     * @param job paces the writes, and is finished before {@code callback} runs
     */
    public void writeSnapshot(
            LogBase base,
            long endOffset,
            StateMachine.Snapshot state,
            WritePacer.Job job,
            Consumer<Optional<SnapshotFile>> callback) {
        FileName name = allocateName();
        TaskRunner.IoSupplier<Optional<SnapshotFile>> task = () -> {
            Optional<SnapshotFile> file = TaskRunner.runUnlessFull(
                            () -> SnapshotFile.write(context, name, base, endOffset, state, job))
                    .flatMap(Function.identity());
            if (file.isEmpty()) {
                context.disk.delete(name.toString());
            }
            return file;
        };
        // The snapshot writer first stores the bound of the file IDs, and sets aside the files of a replaced log.
        context.snapshotWriter.execute(() -> context.stateWriter.submit(task, file -> {
            job.finish();
            callback.accept(file);
        }));
    }

    /** Bytes for which there is no space are dropped; {@link #loadReceived} then rejects the file. */
    public void receiveBytes(long position, byte[] bytes, Runnable callback) {
        FileName previousName = receivingName;
        FileName name = position == 0 || previousName == null ? allocateName() : previousName;
        if (position == 0 && previousName != null) {
            context.snapshotWriter.execute(() -> context.disk.delete(previousName.toString()));
        }
        receivingName = name;
        loadedFile = null;
        unsyncedBytes += bytes.length;
        boolean shouldSync = unsyncedBytes >= (long) MAX_UNSYNCED_WRITES * context.options.ioBytes();
        if (shouldSync) {
            unsyncedBytes = 0;
        }
        context.snapshotWriter.execute(() -> writeBytes(name, position, bytes, shouldSync), callback);
    }

    /** {@code callback} receives nothing if the file is incomplete or damaged. */
    public void loadReceived(SnapshotLoader loader, Consumer<Optional<SnapshotFile>> callback) {
        FileName name = receivingName;
        if (name == null) {
            context.snapshotWriter.postCompletion(() -> callback.accept(Optional.empty()));
            return;
        }
        context.snapshotWriter.submit(() -> syncAndLoad(name, loader), file -> {
            boolean isLoaded = file.isPresent() && name.equals(receivingName);
            if (isLoaded) {
                loadedFile = file.orElseThrow();
            }
            callback.accept(file);
        });
    }

    /** Returns false once another transfer has begun. */
    public boolean isLoaded(SnapshotFile file) {
        return file.equals(loadedFile);
    }

    /** Passes ownership of the loaded file to the caller. */
    public SnapshotFile takeLoaded() {
        SnapshotFile file = loadedFile;
        if (file == null) {
            throw new InvariantViolationError("shard=" + replica.shard() + " has no loaded snapshot to install");
        }
        loadedFile = null;
        receivingName = null;
        return file;
    }

    private FileName allocateName() {
        long fileId = context.fileIds.allocateId();
        context.snapshotWriter.execute(() -> context.fileIds.storeBound(FileIds.Creator.SNAPSHOT_WRITER));
        return replica.getFileName(FileName.Kind.SNAPSHOT, fileId);
    }

    private void writeBytes(FileName name, long position, byte[] bytes, boolean shouldSync) throws IOException {
        try (DiskFile file = context.disk.open(name.toString(), Disk.Mode.WRITE)) {
            file.write(ByteBuffer.wrap(bytes), position);
            if (shouldSync) {
                file.sync();
            }
        } catch (DiskFullException e) {
            context.disk.delete(name.toString());
        }
    }

    private Optional<SnapshotFile> syncAndLoad(FileName name, SnapshotLoader loader) throws IOException {
        writeBytes(name, 0, new byte[0], true);
        context.disk.syncDirectory();
        try {
            return Optional.of(SnapshotFile.load(context.disk, context.header, name, loader));
        } catch (Throwable e) {
            MachineFailures.rethrowIfFatal(e);
            // No write is at stake, so a state machine that cannot load the file must not halt the other shards.
            LOGGER.warn("shard={} rejects a snapshot from a peer: {}", replica.shard(), e.toString());
            return Optional.empty();
        }
    }
}
