package io.fencelog.storage.segment;

import io.fencelog.storage.disk.Disk;
import io.fencelog.storage.disk.DiskFile;
import io.fencelog.storage.file.DamagedFileException;
import io.fencelog.storage.file.FileHeader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Appends to one open segment. Any method may throw {@link DiskFullException} and be called again later.
 *
 * <pre>
 * file header
 * per fsync:   entry blocks, new sequence rows, new block rows, link, padding to a page
 * when sealed: entry blocks, all sequence rows, all block rows, one sequence row per session
 * link:        int64 end of the previous footer; if there are references, the three int64 of {@link WalUsage}
 * </pre>
 *
 * Start-up restores the indexes by following the footers, without reading any entry.
 */
final class SegmentWriter {
    /** Bounds the entries that only the WAL holds, in units of {@code ioBytes}. */
    static final int MAX_UNSYNCED_WRITES = 16;

    /** Bounds the burst of one fsync while the segment writer keeps up, in the same unit. */
    private static final int WRITE_BACK_WRITES = 2;

    private static final int EXTENDED_LINK_BYTES = 4 * Long.BYTES;

    /** Bounds the reads with which start-up restores the indexes. */
    private static final int MAX_FOOTERS = 256;

    private final long fileId;
    private DiskFile file;
    private final BlockTable blocks = new BlockTable();
    private final SequenceTable sequences = new SequenceTable();
    private WalUsage walUsage = WalUsage.NONE;
    private long position;
    private long syncedLength;
    private long writtenBackLength;
    private int syncedBlockCount;
    private int footerCount;

    SegmentWriter(long fileId, DiskFile file) {
        this.fileId = fileId;
        this.file = file;
    }

    /** Continues after the footer that ends at {@code length}. */
    void restoreIndexes(long length) throws IOException {
        Deque<Long> tableEnds = new ArrayDeque<>();
        for (long footerEnd = length; footerEnd != 0; ) {
            ByteBuffer link = Blocks.readBodyBefore(file, footerEnd);
            boolean isExtended = link.remaining() == EXTENDED_LINK_BYTES;
            if ((!isExtended && link.remaining() != Long.BYTES) || link.getLong(0) >= footerEnd) {
                throw new DamagedFileException("no footer ends at position=" + footerEnd);
            }
            tableEnds.push(footerEnd - Blocks.OVERHEAD_BYTES - link.remaining());
            footerEnd = link.getLong();
            if (isExtended && walUsage.isEmpty()) {
                walUsage = new WalUsage(link.getLong(), link.getLong(), link.getLong());
            }
        }
        for (long tableEnd : tableEnds) {
            blocks.rows().addRows(Blocks.readBodyBefore(file, tableEnd));
            sequences.rows().addRows(Blocks.readBodyBefore(file, Blocks.findStart(file, tableEnd)));
        }
        if (isEmpty()) {
            throw new DamagedFileException("the footers before position=" + length + " list no block");
        }
        footerCount = tableEnds.size();
        markSynced(length);
    }

    long getFileId() {
        return fileId;
    }

    DiskFile getFile() {
        return file;
    }

    /** Continues in {@code copy}, which has the bytes of {@link #getFile}. */
    void replaceFile(DiskFile copy) {
        file = copy;
    }

    boolean isEmpty() {
        return blocks.getBlockCount() == 0;
    }

    /** Returns whether the entry at {@code index} is the next one and this segment is within its limits. */
    boolean canAppend(long index, long maxTotalBytes, long maxIndexBytes) {
        return isEmpty()
                || (index == getExtent().lastIndex() + 1
                        && position + walUsage.bytes() < maxTotalBytes
                        && footerCount < MAX_FOOTERS
                        && (long) sequences.rows().getEncodedBytes(0)
                                        + blocks.rows().getEncodedBytes(0)
                                < maxIndexBytes);
    }

    /** Encodes {@code block} in {@code buffer}, as {@link MemoryBlock#encodeBlock} does, and appends it. */
    void appendBlock(FileHeader header, MemoryBlock block, ByteBuffer buffer) throws IOException {
        if (position == 0) {
            position = writeBuffers(ByteBuffer.wrap(header.encode()));
        }
        long endPosition = writeBuffers(block.encodeBlock(buffer));
        sequences.addMergedRows(block.sequenceRows());
        blocks.addBlock(
                block.extent(),
                position,
                (int) (endPosition - position),
                sequences.rows().getRowCount());
        position = endPosition;
    }

    /** Sends the appended blocks to the device once they fill a few writes. Without a footer, they do not count as durable. */
    void writeBackBlocks(int ioBytes) throws IOException {
        if (position - Math.max(syncedLength, writtenBackLength) >= (long) WRITE_BACK_WRITES * ioBytes) {
            file.sync();
            writtenBackLength = position;
        }
    }

    SyncPoint.FilePrefix sync() throws IOException {
        if (syncedBlockCount < blocks.getBlockCount()) {
            long length = writeBuffers(
                    sequences.rows().encodeBlock(blocks.getFirstSequenceRow(syncedBlockCount)),
                    blocks.rows().encodeBlock(syncedBlockCount),
                    encodeLink());
            file.sync();
            footerCount++;
            markSynced(length);
        }
        return isEmpty() ? SyncPoint.FilePrefix.NONE : new SyncPoint.FilePrefix(fileId, syncedLength);
    }

    /** Writes and fsyncs the final footer, and returns the description under which the caller renames the file. */
    Segment seal() throws IOException {
        long length = writeBuffers(
                sequences.rows().encodeBlock(0),
                blocks.rows().encodeBlock(0),
                sequences.mergeBySession().rows().encodeBlock(0));
        file.truncate(length);
        file.sync();
        return new Segment(fileId, getExtent(), length, 0, walUsage, null);
    }

    Segment createView() {
        Segment.OpenState state = new Segment.OpenState(
                file,
                new BlockTable(blocks.rows().createView(), 0),
                new SequenceTable(sequences.rows().createView()),
                syncedLength);
        return new Segment(fileId, getExtent(), position, 0, walUsage, state);
    }

    private ByteBuffer encodeLink() {
        ByteBuffer link = Blocks.allocateBlock(EXTENDED_LINK_BYTES).putLong(syncedLength);
        if (!walUsage.isEmpty()) {
            link.putLong(walUsage.firstId()).putLong(walUsage.lastId()).putLong(walUsage.bytes());
        }
        return Blocks.finishBlock(link);
    }

    private Extent getExtent() {
        return blocks.getExtent(0).extendThrough(blocks.getExtent(blocks.getBlockCount() - 1));
    }

    /** Later blocks start on a new page, so that a torn write cannot damage entries that have left the WAL. */
    private void markSynced(long length) {
        syncedLength = length;
        syncedBlockCount = blocks.getBlockCount();
        position = Disk.alignToPage(length);
    }

    /** Writes at {@code position} without advancing it, and returns the end position. */
    private long writeBuffers(ByteBuffer... buffers) throws IOException {
        long endPosition = position;
        for (ByteBuffer buffer : buffers) {
            int length = buffer.remaining();
            file.write(buffer, endPosition);
            endPosition += length;
        }
        return endPosition;
    }
}
