package io.fencelog.storage.segment;

import io.fencelog.protocol.AppliedEntry;
import io.fencelog.storage.disk.DiskFile;
import io.fencelog.storage.disk.FileSource;
import io.fencelog.storage.file.DamagedFileException;
import io.fencelog.storage.file.FileBytes;
import io.fencelog.storage.file.FileHeader;
import io.fencelog.storage.file.ReplicaId;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads one segment, verifying every block that it returns. {@link SegmentWriter} describes the layout. */
final class SegmentReader implements Closeable {
    /** A separate read takes as long as the transfer of this many bytes. */
    private static final long READ_COST_BYTES = 64 << 10;

    private final int shard;
    private final Segment segment;
    private final Segment.@Nullable OpenState open;
    private final DiskFile file;
    private final ReferenceReader references;
    private final long lastIndex;
    private @Nullable BlockTable storedBlocks;
    private int nextSequentialBlock = -1;

    SegmentReader(
            FileSource disk, ChunkPrefetcher prefetcher, ReplicaId replica, Segment segment, long lastReadableIndex)
            throws IOException {
        lastIndex = Math.min(lastReadableIndex, segment.extent().lastIndex());
        this.segment = segment;
        shard = replica.shard();
        open = segment.open();
        references = new ReferenceReader(disk, prefetcher);
        file = open != null ? open.file() : FileBytes.openExisting(disk, segment.getFileName(replica));
    }

    /** Returns the smallest table that covers all sessions of the segment. */
    SequenceTable readSessions() throws IOException {
        return open != null ? open.sequences() : readSequencesBefore(segment.fileBytes());
    }

    /** Returns the blocks that hold readable entries. */
    BlockTable readBlockTable() throws IOException {
        BlockTable table = readStoredBlockTable();
        int count = table.getBlockCount();
        while (count > 0 && table.getExtent(count - 1).firstIndex() > lastIndex) {
            count--;
        }
        return new BlockTable(
                table.rows().createView(count), table.findBlock(segment.extent().firstIndex(), 0));
    }

    /** Returns whether the file holds entries after the last readable one. */
    boolean hasSkippedEntries() throws IOException {
        BlockTable table = readStoredBlockTable();
        return table.getExtent(table.getBlockCount() - 1).lastIndex() > lastIndex;
    }

    long getLastIndex(BlockTable table, int block) {
        return Math.min(lastIndex, table.getExtent(block).lastIndex());
    }

    private BlockTable readStoredBlockTable() throws IOException {
        if (open != null) {
            return open.blocks();
        }
        if (storedBlocks == null) {
            BlockTable table = new BlockTable();
            table.rows().addRows(Blocks.readBodyBefore(file, Blocks.findStart(file, segment.fileBytes())));
            int count = table.getBlockCount();
            if (count == 0
                    || table.getExtent(0).firstIndex() > segment.extent().firstIndex()
                    || table.getExtent(count - 1)
                            .isBefore(
                                    segment.extent().lastIndex(),
                                    segment.extent().endOffset())) {
                throw new DamagedFileException("the block table does not cover " + segment.extent());
            }
            storedBlocks = table;
        }
        return storedBlocks;
    }

    /** Returns the rows to which {@link BlockTable#getFirstSequenceRow} refers. */
    SequenceTable readSequences() throws IOException {
        return open != null
                ? open.sequences()
                : readSequencesBefore(Blocks.findStart(file, Blocks.findStart(file, segment.fileBytes())));
    }

    /** Returns a whole entry block without references. */
    ByteBuffer readBlock(BlockTable table, int block) throws IOException {
        return segment.walUsage().isEmpty() && table.getExtent(block).lastIndex() <= lastIndex
                ? readStoredBlock(table, block)
                : EntryBlocks.encode(shard, readEntries(table, block));
    }

    /** Verifies an entry block and the data to which it refers, and returns the cost in bytes. */
    long verifyBlock(BlockTable table, int block) throws IOException {
        return segment.walUsage().isEmpty()
                ? readStoredBlock(table, block).limit()
                : readEntries(table, block).stream()
                        .mapToLong(applied -> READ_COST_BYTES + EntryBlocks.getEncodedBytes(applied))
                        .sum();
    }

    private ByteBuffer readStoredBlock(BlockTable table, int block) throws IOException {
        ByteBuffer bytes = FileBytes.readExactly(file, table.getPosition(block), table.getLength(block));
        long firstIndex = EntryBlocks.getFirstIndex(shard, Blocks.decodeBody(bytes));
        if (bytes.hasRemaining() || firstIndex != table.getExtent(block).firstIndex()) {
            throw new DamagedFileException(
                    "the block at position=" + table.getPosition(block) + " is not the indexed one");
        }
        return bytes.flip();
    }

    List<AppliedEntry> readEntries(BlockTable table, int block) throws IOException {
        boolean isScan = block == nextSequentialBlock;
        nextSequentialBlock = block + 1;
        List<AppliedEntry> entries = new ArrayList<>();
        for (EntryBlocks.StoredEntry stored : readStoredEntries(table, block)) {
            entries.add(stored.loadEntry(reference -> references.readData(reference, isScan)));
        }
        return entries;
    }

    /** Returns the entries of a block for {@link #loadEntry}, without reading any WAL file. */
    List<EntryBlocks.StoredEntry> readStoredEntries(BlockTable table, int block) throws IOException {
        List<EntryBlocks.StoredEntry> entries = EntryBlocks.decodeStored(shard, readBody(table, block));
        entries.removeIf(stored -> stored.applied().entry().index() > lastIndex);
        return entries;
    }

    AppliedEntry loadEntry(EntryBlocks.StoredEntry stored) throws IOException {
        return stored.loadEntry(reference -> references.readData(reference, false));
    }

    /** Returns the entry that has the record at {@code offset}, or none, from a result of {@link #readBody}. */
    List<AppliedEntry> loadEntryAt(ByteBuffer body, long offset) throws IOException {
        for (EntryBlocks.StoredEntry stored : EntryBlocks.decodeStored(shard, body, offset)) {
            if (stored.applied().entry().index() <= lastIndex) {
                return List.of(loadEntry(stored));
            }
        }
        return List.of();
    }

    ByteBuffer readBody(BlockTable table, int block) throws IOException {
        ByteBuffer bytes = readStoredBlock(table, block);
        return bytes.slice(Blocks.HEADER_BYTES, bytes.limit() - Blocks.OVERHEAD_BYTES)
                .order(ByteOrder.LITTLE_ENDIAN);
    }

    /** Verifies the file header and the stored indexes. */
    void verifyMetadata(FileHeader header) throws IOException {
        header.checkPrefixOf(FileBytes.readExactly(file, 0, FileHeader.BYTES));
        readSessions();
        readSequences();
        if (open != null && open.syncedLength() > 0) {
            new SegmentWriter(segment.fileId(), file).restoreIndexes(open.syncedLength());
        }
    }

    private SequenceTable readSequencesBefore(long endPosition) throws IOException {
        SequenceTable table = new SequenceTable();
        table.rows().addRows(Blocks.readBodyBefore(file, endPosition));
        return table;
    }

    @Override
    public void close() throws IOException {
        try (references) {
            if (open == null) {
                file.close();
            }
        }
    }
}
