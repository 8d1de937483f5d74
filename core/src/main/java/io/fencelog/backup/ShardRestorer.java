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
import io.fencelog.storage.file.DamagedFileException;
import io.fencelog.storage.file.FileHeader;
import io.fencelog.storage.keys.KeyChunk;
import io.fencelog.storage.keys.KeyIndex;
import io.fencelog.storage.segment.Extent;
import io.fencelog.storage.segment.HistoryChunk;
import io.fencelog.storage.snapshot.PageRewriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

/** Builds one replica from a backup as a follower catches up: it installs the snapshot, imports the older records and applies the newer ones. */
final class ShardRestorer {
    private final Backup backup;
    private final int shard;
    private final BackupManifest.ShardCut cut;
    private final ClusterMetadata metadata;
    private final FileHeader header;
    private final OfflineStorage storage;
    private final ShardStore store;
    private final LongConsumer progress;
    private long appliedIndex;
    private boolean historyComplete;

    ShardRestorer(Backup backup, int shard, ClusterMetadata metadata, OfflineStorage storage, LongConsumer progress)
            throws IOException {
        this.backup = backup;
        this.shard = shard;
        this.metadata = metadata;
        this.storage = storage;
        this.progress = progress;
        cut = backup.getCut(shard);
        header = FileHeader.of(metadata.clusterId());
        store = storage.callOnLoop(() -> storage.getStorage().createShard(shard));
        appliedIndex = cut.snapshotIndex();
    }

    /** Ends with a snapshot in {@code term} that has the new cluster's voters. */
    void restoreShard(StateMachine machine, long term) throws IOException {
        ShardFiles files = backup.getShardFiles(shard);
        machine.initialize(shard, metadata.shardCount());
        ShardState state = installSnapshot(files.getSnapshot(cut.snapshotIndex()), machine);
        importKeys(files, state);
        historyComplete = storage.callOnLoop(() -> {
            store.setTrimOffset(cut.trimOffset());
            return store.getGaps().isEmpty();
        });
        for (BackupFile file : files.selectRecordFiles(cut)) {
            backup.directory.readFrames(file, chunk -> restoreChunk(file.getExtent(), chunk, state));
        }
        List<?> gaps =
                storage.callOnLoop(() -> Stream.concat(store.getGaps().stream(), store.getKeyIndex().getGaps().stream())
                        .toList());
        if (appliedIndex != cut.index() || state.getEndOffset() != cut.endOffset() || !gaps.isEmpty()) {
            throw backup.directory.createFailure(
                    "does not restore shard=%d through index=%d: reached index=%d with gaps=%s"
                            .formatted(shard, cut.index(), appliedIndex, gaps));
        }
        // No backup of the original cluster would ever move its checkpoint here, so it would block every trim.
        List<Command> deletions = state.describe().checkpoints().keySet().stream()
                .filter(consumer -> consumer.startsWith(BackupDirectory.CONSUMER_PREFIX))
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
        saveSnapshot(new LogBase(appliedIndex, term, membership), state);
    }

    private ShardState installSnapshot(BackupFile file, StateMachine machine) throws IOException {
        PageRewriter rewriter = new PageRewriter(header);
        backup.directory.readFrames(file, pages -> {
            long position = rewriter.getPosition();
            rewriter.rewritePages(pages);
            storage.awaitCompletion(callback -> store.receiveSnapshot(position, pages, callback));
            progress.accept(pages.length);
        });
        List<ShardState> loaded = new ArrayList<>();
        ShardStore.SnapshotLoader loader =
                (base, input) -> loaded.add(ShardState.restore(shard, metadata.shardCount(), machine, input));
        if (!storage.<Boolean>awaitResult(callback -> store.loadReceivedSnapshot(loader, callback))) {
            throw backup.directory.createFailure("has a snapshot in file=%s that stateMachine=%s cannot load"
                    .formatted(file, metadata.stateMachine()));
        }
        storage.runOnLoop(store::installReceivedSnapshot);
        return loaded.get(0);
    }

    /** Imports the keys of the snapshot. The replay adds the later ones. */
    private void importKeys(ShardFiles files, ShardState state) throws IOException {
        KeyIndex index = store.getKeyIndex();
        long keyCount = state.getKeys().getCount();
        storage.runOnLoop(() -> index.skipTo(keyCount));
        for (BackupFile file : files.selectKeyFiles(keyCount)) {
            backup.directory.readFrames(file, frame -> {
                byte[] chunk = KeyChunk.decode(frame).limitRange(keyCount).encode();
                if (!storage.<Boolean>awaitResult(
                        callback -> index.getTransfer().importChunk(chunk, callback))) {
                    throw new DamagedFileException("a chunk of keys does not continue the previous one");
                }
                progress.accept(frame.length);
            });
        }
        storage.runOnLoop(() -> state.getKeys().updateIndex(index));
    }

    private void restoreChunk(Extent fileExtent, byte[] chunk, ShardState state) throws IOException {
        System.arraycopy(header.encode(), 0, chunk, 0, Math.min(chunk.length, FileHeader.BYTES));
        if (!historyComplete) {
            historyComplete = storage.<Boolean>awaitResult(callback -> store.importHistory(
                    chunk, () -> callback.accept(store.getGaps().isEmpty())));
        }
        if (historyComplete && fileExtent.lastIndex() > appliedIndex) {
            List<AppliedEntry> replayed = new ArrayList<>();
            for (AppliedEntry original : HistoryChunk.decode(header, shard, chunk)) {
                long index = original.entry().index();
                if (index == appliedIndex + replayed.size() + 1 && index <= cut.index()) {
                    replayed.add(replayEntry(original, state));
                }
            }
            storeEntries(replayed, state);
        }
        progress.accept(chunk.length);
    }

    private AppliedEntry replayEntry(AppliedEntry original, ShardState state) {
        AppliedEntry replayed = state.apply(original.entry(), null);
        if (!Arrays.equals(replayed.results(), original.results())) {
            throw backup.directory.createFailure(
                    "has other results at index=%d of shard=%d than stateMachine=%s computes; restore it with the state machine that wrote it"
                            .formatted(original.entry().index(), shard, metadata.stateMachine()));
        }
        return replayed;
    }

    private void storeEntries(List<AppliedEntry> entries, ShardState state) throws IOException {
        appliedIndex += entries.size();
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
            throw new IOException(
                    "cannot write the snapshot of shard=" + shard + "; check the free space of the dataDirectory");
        }
    }
}
