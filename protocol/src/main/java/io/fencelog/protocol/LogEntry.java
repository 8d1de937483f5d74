package io.fencelog.protocol;

/** One entry of a shard's Raft log. */
public record LogEntry(long index, long term, Kind kind, byte[] data) {
    /** Selects the layout of {@code data}. Files store the position of each constant, so constants are only appended. */
    public enum Kind {
        /** A term fence or a Rejoin; {@code data} is the boot ID of the leader, or empty from releases before 0.4.0. */
        BARRIER,
        /** An encoded {@link Membership}. */
        MEMBERSHIP,
        /** A timestamp and commands; see {@link CommandCursor}. */
        COMMANDS
    }
}
