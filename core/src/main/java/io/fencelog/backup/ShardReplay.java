package io.fencelog.backup;

import io.fencelog.api.StateMachine;
import io.fencelog.protocol.AppliedEntry;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.KeyCursor;
import io.fencelog.protocol.KeyId;
import io.fencelog.replica.state.ShardState;
import io.fencelog.storage.file.DamagedFileException;
import io.fencelog.storage.file.FileHeader;
import io.fencelog.storage.keys.KeyChunk;
import io.fencelog.storage.segment.ChunkEncoder;
import io.fencelog.storage.segment.Extent;
import io.fencelog.storage.segment.HistoryChunk;
import io.fencelog.storage.snapshot.PageRewriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/**
 * Rebuilds the state of one shard from a snapshot and the entries after it. Invariant: every check of a backup's contents
 * is made here and not by a {@link ReplayTarget}, so that a verification fails whenever a restore would.
 */
final class ShardReplay {
    private final BackupDirectory directory;
    private final ShardFiles files;
    private final ClusterMetadata metadata;
    private final FileHeader header;
    private final ReplayTarget target;
    private final ShardState state;
    private long appliedIndex;

    /** The last index that {@link #target} has received. Files may overlap. */
    private long importedIndex;

    /** Loads the snapshot of {@code backup} and its keys, for the cluster of {@code metadata}. */
    ShardReplay(Backup backup, int shard, ClusterMetadata metadata, StateMachine machine, ReplayTarget target)
            throws IOException {
        this.metadata = metadata;
        this.target = target;
        directory = backup.directory;
        files = backup.getShardFiles(shard);
        header = FileHeader.of(metadata.clusterId());
        appliedIndex = backup.getCut(shard).snapshotIndex();
        machine.initialize(shard, metadata.shardCount());
        state = loadSnapshot(files.getSnapshot(appliedIndex), machine);
        importKeys(backup.getCut(shard), state.getKeys().getCount());
    }

    /** Returns the state at {@code cut}. A later call may continue to a later cut that has the same snapshot. */
    ShardState replayThrough(BackupManifest.ShardCut cut) throws IOException {
        return replayThrough(cut, Map.of());
    }

    /** Also checks the end offsets of earlier cuts, by their index, while it passes them. */
    ShardState replayThrough(BackupManifest.ShardCut cut, Map<Long, Long> endOffsetsByIndex) throws IOException {
        long readIndex = 0;
        for (BackupFile file : files.selectRecordFiles(cut)) {
            long lastIndex = file.getExtent().lastIndex();
            if (lastIndex > readIndex && (lastIndex > appliedIndex || target.needsFile(file))) {
                BackupFile opened =
                        directory.openRecordFile(file, reader -> replayFile(reader, cut.index(), endOffsetsByIndex));
                target.onFileRead(opened);
                readIndex = opened.getExtent().lastIndex();
            }
        }
        if (appliedIndex != cut.index() || state.getEndOffset() != cut.endOffset()) {
            throw directory.createFailure("replays shard=%d to index=%d and endOffset=%d; expected %d and %d"
                    .formatted(files.shard, appliedIndex, state.getEndOffset(), cut.index(), cut.endOffset()));
        }
        return state;
    }

    private ShardState loadSnapshot(BackupFile file, StateMachine machine) throws IOException {
        PageRewriter rewriter = new PageRewriter(header);
        directory.readFrames(file, pages -> {
            long position = rewriter.getPosition();
            rewriter.rewritePages(pages);
            target.receiveSnapshot(position, pages);
        });
        target.onFileRead(file);
        List<ShardState> loaded = new ArrayList<>();
        boolean isLoaded = target.loadSnapshot((base, input) -> {
            if (base.index() == file.getStart()) {
                loaded.add(ShardState.restore(files.shard, metadata.shardCount(), machine, input));
            }
        });
        if (!isLoaded || loaded.isEmpty()) {
            throw directory.createFailure("has a snapshot in file=%s that stateMachine=%s cannot load"
                    .formatted(file, metadata.stateMachine()));
        }
        return loaded.get(0);
    }

    /** Imports the keys of the snapshot. The replay adds the later ones. */
    private void importKeys(BackupManifest.ShardCut cut, long keyCount) throws IOException {
        target.expectKeys(keyCount);
        long ordinal = 0;
        for (BackupFile file : files.selectKeyFiles(cut)) {
            if (ordinal >= keyCount || file.getStart() != ordinal) {
                break;
            }
            if (target.needsFile(file)) {
                directory.openFile(file, reader -> importKeyFile(reader, file, keyCount));
                target.onFileRead(file);
            }
            ordinal = file.getEndOrdinal();
        }
        if (ordinal < keyCount) {
            throw directory.createFailure("has no file with the idempotency keys of shard=%d from ordinal=%d"
                    .formatted(files.shard, ordinal));
        }
    }

    private void importKeyFile(BackupFileReader reader, BackupFile file, long keyCount) throws IOException {
        KeyCursor expected = new KeyCursor(file.getStart(), file.getEndOrdinal(), KeyId.MIN);
        while (reader.hasFrame()) {
            KeyChunk chunk = KeyChunk.decode(reader.readFrame());
            if (!chunk.start().equals(expected) || !chunk.isSorted()) {
                throw new DamagedFileException(
                        "the chunk at %s does not continue the keys in order".formatted(chunk.start()));
            }
            target.importKeys(chunk.limitRange(keyCount));
            expected = chunk.getNextCursor(file.getEndOrdinal());
        }
        if (expected != null) {
            throw new DamagedFileException("its keys end at " + expected);
        }
    }

    private void replayFile(BackupFileReader reader, long cutIndex, Map<Long, Long> endOffsetsByIndex)
            throws IOException {
        Extent extent = reader.getFile().getExtent();
        long index = extent.firstIndex();
        long offset = extent.firstOffset();
        while (reader.hasFrame()) {
            byte[] chunk = reader.readFrame();
            System.arraycopy(header.encode(), 0, chunk, 0, Math.min(chunk.length, FileHeader.BYTES));
            List<AppliedEntry> replayed = new ArrayList<>();
            List<AppliedEntry> entries = HistoryChunk.decode(header, files.shard, chunk);
            for (AppliedEntry original : entries) {
                if (original.entry().index() != index || original.firstOffset() != offset) {
                    throw new DamagedFileException(
                            "it lacks the entry at index=%d and offset=%d".formatted(index, offset));
                }
                if (index == appliedIndex + 1 && index <= cutIndex) {
                    replayed.add(replayEntry(original));
                }
                offset = original.getEndOffset();
                if (endOffsetsByIndex.getOrDefault(index, offset) != offset) {
                    throw directory.createFailure("has endOffset=%d at index=%d of shard=%d; a manifest expects %d"
                            .formatted(offset, index, files.shard, endOffsetsByIndex.get(index)));
                }
                index++;
            }
            importNewEntries(entries, chunk);
            target.storeEntries(replayed, state);
        }
        if (index != extent.lastIndex() + 1 || offset != extent.endOffset()) {
            throw new DamagedFileException("it ends before index=%d and offset=%d".formatted(index, offset));
        }
    }

    private void importNewEntries(List<AppliedEntry> entries, byte[] chunk) throws IOException {
        List<AppliedEntry> newEntries = entries.stream()
                .filter(applied -> applied.entry().index() > importedIndex)
                .toList();
        if (!newEntries.isEmpty()) {
            target.importHistory(
                    newEntries.size() == entries.size()
                            ? chunk
                            : ChunkEncoder.encodeChunk(header, files.shard, newEntries));
            importedIndex = newEntries.get(newEntries.size() - 1).entry().index();
        }
    }

    private AppliedEntry replayEntry(AppliedEntry original) {
        AppliedEntry replayed = state.apply(original.entry(), null);
        appliedIndex++;
        if (!Arrays.equals(replayed.results(), original.results())) {
            throw directory.createFailure(
                    "has other results at index=%d of shard=%d than stateMachine=%s computes; either another state machine wrote it, or it was copied from a diverged replica"
                            .formatted(appliedIndex, files.shard, metadata.stateMachine()));
        }
        return replayed;
    }
}
