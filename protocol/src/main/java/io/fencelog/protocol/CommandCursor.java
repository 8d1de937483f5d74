package io.fencelog.protocol;

/**
 * Iterates over the data of a {@link LogEntry.Kind#COMMANDS} entry.
 *
 * <pre>
 * int64 timestampMillis
 * per command: int8 type, int32 bodyLength, body          (little-endian)
 * </pre>
 *
 * The body of a {@link #BATCH_TYPE} command is a {@link RecordBatch}. Other types are control commands. An entry may be
 * {@linkplain EntryCompression compressed}, so every index refers to {@link #getData}.
 */
public final class CommandCursor {
    public static final byte BATCH_TYPE = 0;
    public static final int COMMAND_HEADER_BYTES = 5;

    private static final byte[] NO_BYTES = new byte[0];

    private final byte[] data;
    private final int endIndex;
    private int commandIndex;
    private int nextIndex;

    /** Creates a cursor before the first command. An entry of another kind has no commands. */
    public CommandCursor(LogEntry entry) {
        this(entry, NO_BYTES);
    }

    /** Decompresses or copies {@code entry} into {@code buffer}, if it fits and its array does not start with its original data. */
    public CommandCursor(LogEntry entry, byte[] buffer) {
        this(
                readData(entry, buffer),
                entry.kind() == LogEntry.Kind.COMMANDS ? Long.BYTES : entry.length(),
                EntryCompression.getOriginalLength(entry));
    }

    /** Creates a cursor over bare commands, which have no timestamp. */
    public CommandCursor(byte[] commands) {
        this(commands, 0, commands.length);
    }

    private CommandCursor(byte[] data, int nextIndex, int endIndex) {
        this.data = data;
        this.nextIndex = nextIndex;
        this.endIndex = endIndex;
    }

    /** Indexes into the result are the same wherever the entry lies, so a caller may keep them. */
    private static byte[] readData(LogEntry entry, byte[] buffer) {
        if (EntryCompression.isCompressed(entry)) {
            return EntryCompression.decompress(entry, buffer);
        } else if (entry.offset() == 0) {
            return entry.array();
        }
        byte[] data = buffer.length < entry.length() ? new byte[entry.length()] : buffer;
        System.arraycopy(entry.array(), entry.offset(), data, 0, entry.length());
        return data;
    }

    /** Returns an independent cursor before the next command. */
    public CommandCursor copyRemaining() {
        return new CommandCursor(data, nextIndex, endIndex);
    }

    public byte[] getData() {
        return data;
    }

    /** Advances to the next command; returns false after the last. */
    public boolean next() {
        if (nextIndex == endIndex) {
            return false;
        }
        commandIndex = nextIndex;
        nextIndex = getBodyIndex() + getBodyLength();
        return true;
    }

    public long getTimestampMillis() {
        return LittleEndian.getLong(data, 0);
    }

    public byte getType() {
        return data[commandIndex];
    }

    public int getBodyIndex() {
        return commandIndex + COMMAND_HEADER_BYTES;
    }

    public int getBodyLength() {
        return LittleEndian.getInt(data, commandIndex + 1);
    }
}
