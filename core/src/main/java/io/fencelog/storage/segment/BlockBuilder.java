package io.fencelog.storage.segment;

import io.fencelog.protocol.AppliedEntry;
import io.fencelog.protocol.LittleEndian;
import java.nio.ByteBuffer;

/** Copies consecutive entries into one {@link MemoryBlock}, and keeps no object for any of them. */
final class BlockBuilder {
    private final int shard;
    private final long firstIndex;
    private final long firstOffset;
    private final IndexRows sequenceRows = new IndexRows(SequenceRows.COLUMN_COUNT);
    private ByteBuffer body;
    private long nextIndex;
    private long endOffset;

    /** Creates an empty block in {@code array}, to which {@code first} must be added next. */
    BlockBuilder(int shard, AppliedEntry first, byte[] array, int expectedRowCount) {
        this.shard = shard;
        firstIndex = first.entry().index();
        firstOffset = first.firstOffset();
        nextIndex = firstIndex;
        body = LittleEndian.wrap(array);
        sequenceRows.reserveRows(expectedRowCount);
        EntryBlocks.putPrefix(body, shard, first);
    }

    void addEntry(AppliedEntry applied) {
        int requiredBytes = body.position() + EntryBlocks.getEncodedBytes(applied);
        if (requiredBytes > body.capacity()) {
            body = LittleEndian.wrap(new byte[Math.max(requiredBytes, body.capacity() / 2 * 3)])
                    .put(body.flip());
        }
        EntryBlocks.putEntry(body, applied);
        sequenceRows.addRows(SequenceRows.getRows(applied));
        nextIndex++;
        endOffset = applied.getEndOffset();
    }

    long getNextIndex() {
        return nextIndex;
    }

    int getEntryBytes() {
        return body.position() - EntryBlocks.PREFIX_BYTES;
    }

    /** Returns the entries so far. The view shares the arrays, which is safe because they are only appended to. */
    MemoryBlock createView() {
        return new MemoryBlock(
                shard,
                new Extent(firstIndex, nextIndex - 1, firstOffset, endOffset),
                body.slice(0, body.position()).order(body.order()),
                sequenceRows.createView());
    }
}
