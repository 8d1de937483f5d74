package io.fencelog.replica;

import io.fencelog.api.ShardMessage;
import io.fencelog.protocol.AppliedEntry;
import io.fencelog.protocol.LittleEndian;
import io.fencelog.protocol.LogEntry;
import io.fencelog.replica.state.ShardState;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/** Rebuilds the messages of a page of stored entries: on a leader to deliver them, and on its voters to confirm their hash. */
@SuppressWarnings({"ByteBufferBackingArray", "EnumOrdinal"
}) // Each buffer wraps a whole array, and only the wire carries a page.
public final class MessageRecovery {
    private static final int ENTRY_HEADER_BYTES = 3 * Long.BYTES + 4 * Integer.BYTES;
    private static final int MESSAGE_HEADER_BYTES = Long.BYTES + 3 * Integer.BYTES;

    private MessageRecovery() {}

    /** Passes the messages of {@code entries} to {@code consumer}, and returns their hash. Throws what the machine throws. */
    public static byte[] recoverPage(ShardState state, List<AppliedEntry> entries, Consumer<ShardMessage> consumer) {
        CRC32C checksum = new CRC32C();
        ByteBuffer header = LittleEndian.wrap(new byte[MESSAGE_HEADER_BYTES]);
        for (AppliedEntry entry : entries) {
            state.createMessageFinder().recoverMessages(entry, message -> {
                header.clear().putInt(message.destinationShard()).putLong(message.pairNumber());
                checksum.update(header.putInt(message.key().length)
                        .putInt(message.payload().length)
                        .array());
                checksum.update(message.key());
                checksum.update(message.payload());
                consumer.accept(message);
            });
        }
        return LittleEndian.wrap(new byte[Long.BYTES])
                .putLong(checksum.getValue())
                .array();
    }

    static byte[] encodePage(List<AppliedEntry> entries) {
        ByteBuffer page = LittleEndian.wrap(
                new byte
                        [entries.stream()
                                .mapToInt(applied ->
                                        ENTRY_HEADER_BYTES + applied.entry().data().length + applied.results().length)
                                .sum()]);
        for (AppliedEntry applied : entries) {
            LogEntry entry = applied.entry();
            page.putLong(entry.index())
                    .putLong(entry.term())
                    .putInt(entry.kind().ordinal());
            page.putInt(entry.data().length).put(entry.data());
            page.putLong(applied.firstOffset()).putInt(applied.recordCount());
            page.putInt(applied.results().length).put(applied.results());
        }
        return page.array();
    }

    static List<AppliedEntry> decodePage(byte[] bytes) {
        List<AppliedEntry> entries = new ArrayList<>();
        for (ByteBuffer page = LittleEndian.wrap(bytes); page.hasRemaining(); ) {
            LogEntry entry = new LogEntry(
                    page.getLong(), page.getLong(), LogEntry.Kind.values()[page.getInt()], readArray(page));
            entries.add(new AppliedEntry(entry, page.getLong(), page.getInt(), readArray(page)));
        }
        return entries;
    }

    private static byte[] readArray(ByteBuffer page) {
        byte[] array = new byte[page.getInt()];
        page.get(array);
        return array;
    }
}
