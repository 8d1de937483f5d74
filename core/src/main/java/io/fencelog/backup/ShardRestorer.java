package io.fencelog.backup;

import io.fencelog.api.StateMachine;
import io.fencelog.protocol.AppliedEntry;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.LogEntry;
import io.fencelog.protocol.Membership;
import io.fencelog.raft.LogBase;
import io.fencelog.replica.state.EntryBuilder;
import io.fencelog.replica.state.ShardState;
import io.fencelog.storage.OfflineStorage;
import io.fencelog.storage.ShardStore;
import io.fencelog.storage.keys.KeyChunk;
import io.fencelog.storage.snapshot.SnapshotLoader;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

/** Builds one replica from a backup as a follower catches up: it installs the snapshot, imports the older records and applies the newer ones. */
final class ShardRestorer implements ReplayTarget {
    private final Backup backup;
    private final int shard;
    private final ClusterMetadata metadata;
    private final OfflineStorage storage;
    private final ShardStore store;
    private final LongConsumer progress;
    private boolean historyComplete;

    ShardRestorer(Backup backup, int shard, ClusterMetadata metadata, OfflineStorage storage, LongConsumer progress)
            throws IOException {
        this.backup = backup;
        this.shard = shard;
        this.metadata = metadata;
        this.storage = storage;
        this.progress = progress;
        store = storage.callOnLoop(() -> storage.getStorage().createShard(shard));
    }

    /** Ends with a snapshot in {@code term} that has the new cluster's voters. */
    void restoreShard(StateMachine machine, long term) throws IOException {
        ShardState state = new ShardReplay(backup, shard, metadata, machine, this).replayThrough(backup.getCut(shard));
        long appliedIndex = backup.getCut(shard).index();
        List<?> gaps =
                storage.callOnLoop(() -> Stream.concat(store.getGaps().stream(), store.getKeyIndex().getGaps().stream())
                        .toList());
        if (!gaps.isEmpty()) {
            throw createWriteFailure("gaps=" + gaps);
        }
        // No backup of the original cluster would ever move its checkpoint here, so it would block every trim.
        List<Command> deletions = state.describe().checkpoints().keySet().stream()
                .filter(BackupCheckpoints::isBackupName)
                .<Command>map(consumer -> new Command.SetCheckpoint(consumer, Command.SetCheckpoint.DELETE))
                .toList();
        Membership membership = new Membership(metadata.version(), metadata.getPlacement(shard), List.of());
        storeEntries(
                List.of(
                        state.apply(
                                new LogEntry(
                                        appliedIndex + 1,
                                        term,
                                        LogEntry.Kind.COMMANDS,
                                        EntryBuilder.encode(state.getTimestampMillis(), deletions)),
                                null),
                        state.apply(
                                new LogEntry(appliedIndex + 2, term, LogEntry.Kind.MEMBERSHIP, membership.encode()),
                                null)),
                state);
        saveSnapshot(new LogBase(appliedIndex + 2, term, membership), state);
    }

    @Override
    public void onFileRead(BackupFile file) {
        progress.accept(file.fileBytes());
    }

    @Override
    public void receiveSnapshot(long position, byte[] pages) throws IOException {
        storage.awaitCompletion(callback -> store.receiveSnapshot(position, pages, callback));
    }

    @Override
    public boolean loadSnapshot(SnapshotLoader loader) throws IOException {
        if (!storage.<Boolean>awaitResult(callback -> store.loadReceivedSnapshot(loader, callback))) {
            return false;
        }
        historyComplete = storage.callOnLoop(() -> {
            store.installReceivedSnapshot();
            store.setTrimOffset(backup.getCut(shard).trimOffset());
            store.setAbandonedGaps(backup.getCut(shard).abandoned().gaps());
            return store.getGaps().isEmpty();
        });
        return true;
    }

    @Override
    public void expectKeys(long keyCount) throws IOException {
        storage.runOnLoop(() -> store.getKeyIndex().skipTo(keyCount));
    }

    @Override
    public void importKeys(KeyChunk chunk) throws IOException {
        byte[] bytes = chunk.encode();
        if (!storage.<Boolean>awaitResult(
                callback -> store.getKeyIndex().getTransfer().importChunk(bytes, callback))) {
            throw createWriteFailure("the idempotency keys");
        }
    }

    @Override
    public void importHistory(byte[] chunk) throws IOException {
        if (!historyComplete) {
            historyComplete = storage.<Boolean>awaitResult(callback -> store.importHistory(
                    chunk, () -> callback.accept(store.getGaps().isEmpty())));
        }
    }

    @Override
    public void storeEntries(List<AppliedEntry> entries, ShardState state) throws IOException {
        storage.runOnLoop(() -> {
            for (AppliedEntry applied : entries) {
                store.appendEntry(applied.entry());
                store.appendApplied(applied);
            }
            state.getKeys().updateIndex(store.getKeyIndex());
        });
    }

    private void saveSnapshot(LogBase base, ShardState state) throws IOException {
        storage.awaitCompletion(callback -> store.saveSnapshot(base, state.getEndOffset(), state.snapshot(), callback));
        if (storage.callOnLoop(() -> Optional.ofNullable(store.getSnapshot()))
                .filter(saved -> saved.index() == base.index())
                .isEmpty()) {
            throw createWriteFailure("the snapshot");
        }
    }

    private IOException createWriteFailure(String part) {
        return new IOException(
                "cannot write %s of shard=%d; check the free space of the dataDirectory".formatted(part, shard));
    }
}
