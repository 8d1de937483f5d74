package io.fencelog.simulator;

/** Situations that a range of seeds must reach, besides every {@link io.fencelog.replica.core.ReplicaMetrics.Event}. */
enum RareState {
    /** An entry that a majority had fsynced was replaced (Raft section 5.4.2). */
    MAJORITY_HELD_TAIL_TRUNCATED,
    /** A record reached the log after the fence or the epoch change that made it never. */
    RECORD_BEHIND_FENCE,
    /** A Resolve was sent for an unsettled request, whose record then committed first. */
    RECORD_AHEAD_OF_FENCE,
    /** A keyed record reached the log after the end of its sender's session. */
    KEYED_RECORD_BEHIND_FENCE,
    /** The appends of one call got answers of different kinds. */
    MIXED_KEYED_BATCH,
    KEYED_APPEND_FENCED,
    DUPLICATE_RECORD_IN_LOG,
    UNKNOWN_OUTCOME,
    RESEND_AFTER_NEVER,
    DETAILS_TRIMMED,
    KEY_EXPIRED,
    STORED_RANDOM_KEY_EXPIRED,
    KEY_TIME_REQUIRED,
    KEY_PAYLOAD_MISMATCH,
    READ_BELOW_TRIM_OFFSET,
    DISK_FULL_REFUSAL,
    OVERLOADED_REFUSAL,
    TWO_LEADERS_IN_DIFFERENT_TERMS,
    FOLLOWER_COMMITTED_BEFORE_LEADER,
    CRASH_INSIDE_STORAGE_TASK,
    CRASH_DURING_START_UP,
    FAILED_FSYNC,
    WAL_FILE_REUSED,
    COPIED_DIRECTORY_RECOVERED,
    LOST_DISK_RECOVERED,
    /** A disk was wiped while at least two other replicas of one of its shards lacked records or keys. */
    DISK_LOST_WHILE_PEERS_HAVE_GAPS,
    FOREIGN_PEER_REFUSED,
    DIVERGED_REPLICA_HALTED,
    DISPUTED_CREDIT_POSTED,
    DISPUTED_CREDIT_MATCHED,
    BACKUP_UNDER_LOAD,
    BACKUP_INTERRUPTED,
    NODE_REMOVED
}
