package io.fencelog.backup;

import io.fencelog.protocol.AppliedEntry;
import io.fencelog.storage.file.DamagedFileException;
import io.fencelog.storage.file.FileHeader;
import io.fencelog.storage.objects.ObjectStore;
import io.fencelog.storage.segment.HistoryChunk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/**
 * Reads files of records in blocks of about 1 MiB, and caches them. A file has no index, so its first read starts at its beginning,
 * and remembers where each block starts. Thread-safe.
 */
final class ArchiveBlocks {
    private static final int BLOCK_BYTES = 1 << 20;
    private static final int ENTRY_OVERHEAD_BYTES = 128;
    private static final int MAX_INDEXED_FILES = 256;

    /** An archive may be that of a cluster with another name. The header of the file has the instance ID. */
    private static final FileHeader ANY_CLUSTER = FileHeader.of("archive");

    private final long maxCachedBytes;
    private final Map<BlockId, Block> blocks = new LinkedHashMap<>(16, 0.75f, true);
    private final Map<BackupFile, NavigableMap<Long, Long>> positionsByFile = new LinkedHashMap<>(16, 0.75f, true);
    private long cachedBytes;

    private record BlockId(BackupFile file, long position) {}

    /** {@code entries} omits those without records. */
    private record Block(List<AppliedEntry> entries, long endOffset, long endPosition, long heapBytes) {}

    ArchiveBlocks(long maxCachedBytes) {
        this.maxCachedBytes = maxCachedBytes;
    }

    /** Returns the entries of one block from the one with {@code offset} on, or null if {@code file} is missing. */
    @Nullable
    List<AppliedEntry> readEntries(ObjectStore store, long instanceId, BackupFile file, long offset)
            throws IOException {
        NavigableMap<Long, Long> positionsByOffset = getPositions(file);
        Map.Entry<Long, Long> start = Objects.requireNonNull(positionsByOffset.floorEntry(offset));
        long firstOffset = start.getKey();
        BlockId id = new BlockId(file, start.getValue());
        BackupFileReader reader = null;
        while (true) {
            Block block = reader == null ? findBlock(id) : null;
            if (block == null) {
                reader = reader == null ? openFile(store, instanceId, id) : reader;
                if (reader == null) {
                    return null;
                }
                block = readBlock(reader, firstOffset);
                positionsByOffset.putIfAbsent(block.endOffset(), block.endPosition());
            }
            if (block.endOffset() > offset) {
                cacheBlock(id, block);
                return block.entries().stream()
                        .dropWhile(entry -> entry.getEndOffset() <= offset)
                        .toList();
            }
            firstOffset = block.endOffset();
            id = new BlockId(file, block.endPosition());
        }
    }

    private static @Nullable BackupFileReader openFile(ObjectStore store, long instanceId, BlockId id)
            throws IOException {
        BackupFileReader reader = BackupFileReader.openAt(store, id.file(), id.position(), 2 * BLOCK_BYTES);
        if (reader != null && id.position() == 0) {
            reader.checkHeader(instanceId);
        }
        return reader;
    }

    /** Each frame has its own checksums, so the rest of the file need not be read. */
    private static Block readBlock(BackupFileReader reader, long firstOffset) throws IOException {
        List<AppliedEntry> entries = new ArrayList<>();
        long endOffset = firstOffset;
        long heapBytes = 0;
        long startPosition = reader.getPosition();
        do {
            byte[] frame = reader.readFrame();
            System.arraycopy(ANY_CLUSTER.encode(), 0, frame, 0, Math.min(frame.length, FileHeader.BYTES));
            for (AppliedEntry entry :
                    HistoryChunk.decode(ANY_CLUSTER, (int) reader.getFile().getShard(), frame)) {
                if (entry.firstOffset() != endOffset) {
                    throw new DamagedFileException("it lacks the record at offset=" + endOffset);
                }
                endOffset = entry.getEndOffset();
                if (entry.recordCount() > 0) {
                    entries.add(entry);
                    heapBytes += ENTRY_OVERHEAD_BYTES + entry.entry().length() + entry.results().length;
                }
            }
        } while (reader.hasFrame() && reader.getPosition() - startPosition < BLOCK_BYTES / 2);
        return new Block(entries, endOffset, reader.getPosition(), heapBytes);
    }

    private synchronized NavigableMap<Long, Long> getPositions(BackupFile file) {
        NavigableMap<Long, Long> positions = positionsByFile.computeIfAbsent(
                file,
                unused -> new ConcurrentSkipListMap<>(Map.of(file.getExtent().firstOffset(), 0L)));
        if (positionsByFile.size() > MAX_INDEXED_FILES) {
            positionsByFile.remove(positionsByFile.keySet().iterator().next());
        }
        return positions;
    }

    private synchronized @Nullable Block findBlock(BlockId id) {
        return blocks.get(id);
    }

    private synchronized void cacheBlock(BlockId id, Block block) {
        if (blocks.putIfAbsent(id, block) == null) {
            cachedBytes += block.heapBytes();
        }
        while (cachedBytes > maxCachedBytes && blocks.size() > 1) {
            cachedBytes -= Objects.requireNonNull(
                            blocks.remove(blocks.keySet().iterator().next()))
                    .heapBytes();
        }
    }
}
