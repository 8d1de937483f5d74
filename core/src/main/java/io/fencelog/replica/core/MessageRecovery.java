package io.fencelog.replica.core;

import io.fencelog.api.ShardMessage;
import io.fencelog.api.internal.MachineFailures;
import io.fencelog.protocol.AppliedEntry;
import io.fencelog.protocol.LittleEndian;
import io.fencelog.protocol.LogEntry;
import io.fencelog.replica.state.ShardState;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Rebuilds the messages of a page of stored entries: on a leader to deliver or match them, and on its voters to confirm their hash. */
@SuppressWarnings({"ByteBufferBackingArray", "EnumOrdinal"
}) // Each buffer wraps a whole array, and only the wire carries a page.
public final class MessageRecovery {
    private static final Logger LOG = LoggerFactory.getLogger(MessageRecovery.class);
    private static final int ENTRY_HEADER_BYTES = 3 * Long.BYTES + 4 * Integer.BYTES;
    private static final int MESSAGE_HEADER_BYTES = Long.BYTES + 3 * Integer.BYTES;

    private MessageRecovery() {}

    /** Passes the messages of {@code entries} to {@code consumer}, and returns their hash. Throws what the machine throws. */
    public static byte[] recoverPage(ShardState state, List<AppliedEntry> entries, Consumer<ShardMessage> consumer) {
        return recoverMessages(state, entries, offset -> true, consumer);
    }

    /** Returns the hash of the messages of the record at {@code recordOffset}. If the machine throws, the record has none. */
    public static byte[] recoverRecord(
            ShardState state, List<AppliedEntry> entries, long recordOffset, Consumer<ShardMessage> consumer) {
        try {
            return recoverMessages(state, entries, offset -> offset == recordOffset, consumer);
        } catch (Throwable exception) {
            MachineFailures.rethrowIfFatal(exception);
            LOG.warn("recoverMessages failed for the record at offset={}", recordOffset, exception);
            return recoverPage(state, List.of(), consumer);
        }
    }

    /** Returns a voter's hash for the result of {@link #encodePage} or {@link #encodeRecord}. */
    static byte[] runCheck(ShardState state, byte[] bytes) {
        List<AppliedEntry> entries = new ArrayList<>();
        ByteBuffer page = LittleEndian.wrap(bytes);
        while (page.remaining() >= ENTRY_HEADER_BYTES) {
            LogEntry entry = new LogEntry(
                    page.getLong(), page.getLong(), LogEntry.Kind.values()[page.getInt()], readArray(page));
            entries.add(new AppliedEntry(entry, page.getLong(), page.getInt(), readArray(page)));
        }
        return page.hasRemaining()
                ? recoverRecord(state, entries, page.getLong(), message -> {})
                : recoverPage(state, entries, message -> {});
    }

    /** Encodes a page, followed by the offset of the only record to check. */
    public static byte[] encodeRecord(List<AppliedEntry> entries, long recordOffset) {
        byte[] page = encodePage(entries);
        return LittleEndian.wrap(new byte[page.length + Long.BYTES])
                .put(page)
                .putLong(recordOffset)
                .array();
    }

    public static byte[] encodePage(List<AppliedEntry> entries) {
        ByteBuffer page = LittleEndian.wrap(
                new byte
                        [entries.stream()
                                .mapToInt(applied ->
                                        ENTRY_HEADER_BYTES + applied.entry().length() + applied.results().length)
                                .sum()]);
        for (AppliedEntry applied : entries) {
            LogEntry entry = applied.entry();
            page.putLong(entry.index())
                    .putLong(entry.term())
                    .putInt(entry.kind().ordinal());
            page.putInt(entry.length()).put(entry.data());
            page.putLong(applied.firstOffset()).putInt(applied.recordCount());
            page.putInt(applied.results().length).put(applied.results());
        }
        return page.array();
    }

    private static byte[] recoverMessages(
            ShardState state, List<AppliedEntry> entries, LongPredicate offsetFilter, Consumer<ShardMessage> consumer) {
        MessageDigest digest = QueryRunner.createDigest();
        ByteBuffer header = LittleEndian.wrap(new byte[MESSAGE_HEADER_BYTES]);
        for (AppliedEntry entry : entries) {
            state.createMessageFinder().recoverMessages(entry, offsetFilter, message -> {
                header.clear().putInt(message.destinationShard()).putLong(message.pairNumber());
                digest.update(header.putInt(message.key().length)
                        .putInt(message.payload().length)
                        .array());
                digest.update(message.key());
                digest.update(message.payload());
                consumer.accept(message);
            });
        }
        return digest.digest();
    }

    private static byte[] readArray(ByteBuffer page) {
        byte[] array = new byte[page.getInt()];
        page.get(array);
        return array;
    }
}
