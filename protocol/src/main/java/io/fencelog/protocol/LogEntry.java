package io.fencelog.protocol;

import java.util.Arrays;

/**
 * One entry of a shard's Raft log. Its data is a range of an array, which may be a received bundle or a chunk of the log cache. That range
 * never changes, so any thread may read it.
 */
public record LogEntry(long index, long term, Kind kind, byte[] array, int offset, int length) {
    /** Selects the layout of {@code data}. Files store the position of each constant, so constants are only appended. */
    public enum Kind {
        /** A term fence or a Rejoin; {@code data} is the boot ID of the leader, or empty from releases before 0.4.0. */
        BARRIER,
        /** An encoded {@link Membership}. */
        MEMBERSHIP,
        /** A timestamp and commands; see {@link CommandCursor}. */
        COMMANDS
    }

    public LogEntry(long index, long term, Kind kind, byte[] data) {
        this(index, term, kind, data, 0, data.length);
    }

    /** Returns the data in an array of its length, which is a copy unless {@link #array} is one. */
    public byte[] data() {
        return length == array.length ? array : Arrays.copyOfRange(array, offset, offset + length);
    }

    /** Returns an entry that retains only its own data. */
    public LogEntry detachData() {
        return length == array.length ? this : new LogEntry(index, term, kind, data());
    }

    public boolean hasSameData(LogEntry other) {
        return Arrays.equals(array, offset, offset + length, other.array, other.offset, other.offset + other.length);
    }
}
