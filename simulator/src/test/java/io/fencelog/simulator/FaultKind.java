package io.fencelog.simulator;

/** The faults that a seed chooses from. {@link FaultFactory} starts each. */
enum FaultKind {
    CRASH,
    CRASH_ALL_NODES,
    /** The process crashes between two disk operations of one task, and perhaps again while it starts. */
    CRASH_INSIDE_TASK,
    GRACEFUL_STOP,
    PAUSE,
    CLOCK_JUMP,
    /** The wall clock of one node, the same throughout a run, is wrong by up to a year. */
    CLOCK_ERROR,
    /** The state of one replica differs from the others'. */
    DIVERGENCE,
    ISOLATE_NODE,
    PARTITION,
    ONE_WAY_PARTITION,
    /** A random subset of the directed links fails. */
    PARTIAL_PARTITION,
    /** Every new leader loses most of its links at once, which leaves competing uncommitted tails. */
    ISOLATE_NEW_LEADERS,
    PACKET_LOSS,
    PACKET_DELAY,
    /** The connections of one traffic class of one node deliver nothing, and then everything. */
    STALLED_CONNECTIONS,
    /** Packets are delivered again, at once or seconds later. */
    REPLAY,
    CONNECTION_RESET,
    SLOW_DISK,
    HUNG_DISK,
    FULL_DISK,
    FAILED_FSYNC,
    BIT_FLIP,
    READ_ERROR,
    /** The node is killed, and the owner or the permissions of its files change. */
    PERMISSION_CHANGE,
    WIPE,
    /** A backup is written over the directory, by a tool that may leave newer files or skip unchanged ones. */
    RESTORE_OVER_DIRECTORY,
    /** The directory is replaced by an old copy, whose files have new identities. */
    RESTORE_COPY,
    /** The volume returns to an earlier state with no local evidence. */
    SILENT_ROLLBACK,
    /** A copy of one node, or of all nodes, runs elsewhere. */
    CLONE,
    /** The node starts on its directory from an earlier cluster with the same {@code clusterId}. */
    EARLIER_CLUSTER,
    MEMBERSHIP_CHANGE,
    CONFIGURATION_CHANGE,
    CLIENT_RESTART
}
