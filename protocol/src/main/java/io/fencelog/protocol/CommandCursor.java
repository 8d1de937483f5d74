package io.fencelog.protocol;

/**
 * Iterates over the data of a {@link LogEntry.Kind#COMMANDS} entry.
 *
 * <pre>
 * int64 timestampMillis
 * per command: int8 type, int32 bodyLength, body          (little-endian)
 * </pre>
 *
 * The body of a {@link #BATCH_TYPE} command is a {@link RecordBatch}. Other types are control commands.
 */
public final class CommandCursor {
    public static final byte BATCH_TYPE = 0;
    public static final int COMMAND_HEADER_BYTES = 5;

    private final byte[] data;
    private int commandIndex;
    private int nextIndex;

    /** Creates a cursor before the first command. An entry of another kind has no commands. */
    public CommandCursor(LogEntry entry) {
        data = entry.data();
        nextIndex = entry.kind() == LogEntry.Kind.COMMANDS ? Long.BYTES : data.length;
    }

    /** Creates a cursor over bare commands, which have no timestamp. */
    public CommandCursor(byte[] commands) {
        data = commands;
    }

    public byte[] getData() {
        return data;
    }

    /** Advances to the next command; returns false after the last. */
    public boolean next() {
        if (nextIndex == data.length) {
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
