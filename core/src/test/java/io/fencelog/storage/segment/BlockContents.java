package io.fencelog.storage.segment;

import io.fencelog.protocol.LittleEndian;
import io.fencelog.protocol.LogEntry;
import io.fencelog.storage.file.DamagedFileException;
import java.nio.ByteBuffer;
import java.util.function.Consumer;

/** Decodes the valid entry blocks in any part of a segment or lost-history file, without its index. */
public final class BlockContents {
    private BlockContents() {}

    public static void visitEntries(int shard, byte[] bytes, Consumer<LogEntry> visitor) {
        ByteBuffer input = LittleEndian.wrap(bytes);
        for (int position = 0; position + Blocks.OVERHEAD_BYTES < bytes.length; ) {
            int length = input.getInt(position + Integer.BYTES);
            boolean isPlausible = length > Blocks.OVERHEAD_BYTES
                    && length <= bytes.length - position
                    && input.getInt(position + length - Integer.BYTES) == length
                    && input.getInt(position + Blocks.HEADER_BYTES) == shard;
            position += isPlausible && tryVisitBlock(shard, input.position(position), visitor) ? length : 1;
        }
    }

    private static boolean tryVisitBlock(int shard, ByteBuffer input, Consumer<LogEntry> visitor) {
        try {
            EntryBlocks.decode(shard, Blocks.decodeBody(input)).forEach(applied -> visitor.accept(applied.entry()));
            return true;
        } catch (DamagedFileException e) {
            return false;
        }
    }
}
