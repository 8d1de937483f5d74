package io.fencelog.storage.segment;

import io.fencelog.protocol.AppliedEntry;
import io.fencelog.storage.file.FileHeader;
import java.util.List;

/** Creates a {@link HistoryChunk} from entries in memory. */
public final class ChunkEncoder {
    private ChunkEncoder() {}

    /** Reverses {@link HistoryChunk#decode} for consecutive {@code entries}. */
    public static byte[] encodeChunk(FileHeader header, int shard, List<AppliedEntry> entries) {
        HistoryChunk chunk = new HistoryChunk(header);
        chunk.addBlock(
                EntryBlocks.encode(shard, entries),
                entries.get(entries.size() - 1).entry().index());
        return chunk.encode();
    }
}
