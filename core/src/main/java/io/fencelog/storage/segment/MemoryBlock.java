package io.fencelog.storage.segment;

import io.fencelog.protocol.AppliedEntry;
import io.fencelog.storage.file.DamagedFileException;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * Consecutive applied entries, encoded as the body of one of the {@link EntryBlocks}. Immutable until {@link BlockArrays#releaseArray}.
 *
 * @param sequenceRows the entries' {@link SequenceRows}, in log order
 */
record MemoryBlock(int shard, Extent extent, ByteBuffer body, IndexRows sequenceRows) {
    static MemoryBlock of(int shard, List<AppliedEntry> entries) {
        BlockBuilder builder = new BlockBuilder(shard, entries.get(0), new byte[EntryBlocks.getBodyBytes(entries)], 0);
        entries.forEach(builder::addEntry);
        return builder.createView();
    }

    int getBodyBytes() {
        return body.limit();
    }

    /** Returns the complete block in {@code output}, which must be little-endian and large enough. */
    ByteBuffer encodeBlock(ByteBuffer output) {
        return Blocks.finishBlock(output.position(Blocks.HEADER_BYTES).put(body.duplicate()));
    }

    List<AppliedEntry> decodeEntries() {
        return decodeEntries(EntryBlocks.ALL_OFFSETS);
    }

    /** Returns only the entry that has the record at {@code selectedOffset}. */
    List<AppliedEntry> decodeEntries(long selectedOffset) {
        try {
            return EntryBlocks.decode(shard, body.duplicate().order(body.order()), selectedOffset);
        } catch (DamagedFileException e) {
            throw new IllegalStateException("shard=" + shard + " has a malformed block in memory: " + extent, e);
        }
    }
}
