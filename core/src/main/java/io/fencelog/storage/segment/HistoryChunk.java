package io.fencelog.storage.segment;

import io.fencelog.protocol.AppliedEntry;
import io.fencelog.protocol.AppliedRecordCursor;
import io.fencelog.protocol.CommandCursor;
import io.fencelog.protocol.LittleEndian;
import io.fencelog.storage.file.DamagedFileException;
import io.fencelog.storage.file.FileHeader;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** History in transit between peers: the file header, then entry blocks as they are stored. */
public final class HistoryChunk {
    private final FileHeader header;
    private final List<ByteBuffer> blocks = new ArrayList<>();
    private int totalBytes = FileHeader.BYTES;
    private long nextIndex;

    HistoryChunk(FileHeader header) {
        this.header = header;
    }

    public static List<AppliedEntry> decode(FileHeader header, int shard, byte[] chunk) throws DamagedFileException {
        ByteBuffer input = LittleEndian.wrap(chunk);
        header.checkPrefixOf(input);
        input.position(FileHeader.BYTES);
        List<AppliedEntry> entries = new ArrayList<>();
        while (input.hasRemaining()) {
            entries.addAll(EntryBlocks.decode(shard, Blocks.decodeBody(input)));
        }
        for (AppliedEntry applied : entries) {
            if (!hasValidRecords(applied)) {
                throw new DamagedFileException(
                        "the entry at index=" + applied.entry().index() + " has malformed records");
            }
        }
        return entries;
    }

    /** Indexing walks the records, so a malformed entry from a defective peer would halt this node. */
    private static boolean hasValidRecords(AppliedEntry applied) {
        try {
            for (CommandCursor commands = new CommandCursor(applied.entry()); commands.next(); ) {
                if (commands.getBodyLength() < 0) {
                    return false;
                }
            }
            int recordCount = 0;
            for (AppliedRecordCursor records = new AppliedRecordCursor(applied); records.next(); ) {
                recordCount++;
            }
            return recordCount == applied.recordCount();
        } catch (IndexOutOfBoundsException e) {
            return false;
        }
    }

    /** Adds the block that ends with the entry at {@code lastIndex}, and returns the size of the chunk so far. */
    int addBlock(ByteBuffer block, long lastIndex) {
        blocks.add(block);
        nextIndex = lastIndex + 1;
        totalBytes += block.remaining();
        return totalBytes;
    }

    long getNextIndex() {
        return nextIndex;
    }

    boolean isEmpty() {
        return blocks.isEmpty();
    }

    /** Returns an empty array if there is no block. */
    byte[] encode() {
        if (isEmpty()) {
            return new byte[0];
        }
        byte[] chunk = new byte[totalBytes];
        blocks.forEach(ByteBuffer.wrap(chunk).put(header.encode())::put);
        return chunk;
    }
}
