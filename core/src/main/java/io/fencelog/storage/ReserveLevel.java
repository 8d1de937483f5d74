package io.fencelog.storage;

import io.fencelog.protocol.Command;
import java.util.function.Predicate;

/**
 * Everything that consumes disk space, in the order in which a filling disk stops it. No level can use up the space of a
 * later one, so a full disk can always be freed.
 */
public enum ReserveLevel {
    /** Clients' records; history and keys from peers; merges of key runs; files of lost history; restores. */
    APPENDS(100),
    /** Resolves of requests and keys that have no verdict yet, and the keys that a recovery stores. */
    FENCES(75),
    /** Messages from other shards. */
    DELIVERIES(50),
    /** The messages that block the trim of a full source, and what a consumer needs to connect and to register. */
    TRIM_PREREQUISITES(25),
    /**
     * Whatever frees space: trims, acknowledgements of messages, key expiry, snapshots and rewrites. Also votes, term fences,
     * an operator's commands, and a replica's storage of the entries, keys and snapshots that its leader has admitted.
     */
    ALWAYS(0);

    private final int reservePercent;

    ReserveLevel(int reservePercent) {
        this.reservePercent = reservePercent;
    }

    /**
     * {@code isReleaseOrRenewal} tests whether a change deletes or raises a checkpoint, for which a trim may wait, or renews that
     * of a backup, which is its first step and keeps a temporary one from expiring.
     */
    public static ReserveLevel of(Command command, Predicate<Command.SetCheckpoint> isReleaseOrRenewal) {
        return switch (command.getType()) {
            case APPEND -> APPENDS;
            case RESOLVE, FENCE_KEY, STORE_LOST_KEY, STORE_KEY, STORE_TIMED_KEY -> FENCES;
            case GRANT_EPOCH, OPEN, CLOSE -> TRIM_PREREQUISITES;
            case SET_CHECKPOINT ->
                isReleaseOrRenewal.test((Command.SetCheckpoint) command) ? ALWAYS : TRIM_PREREQUISITES;
            // Only administrators and nodes send these.
            case TRIM,
                    EXPIRE_KEYS,
                    REQUIRE_KEY_TIME,
                    ADMINISTER,
                    CHANGE_MACHINE,
                    CHECK_HASH,
                    ADVANCE_TIME,
                    RAISE_VERSION,
                    START_GENERATION,
                    MARK_UNCOMMITTED,
                    RESUME_MESSAGES,
                    CLOSE_STREAMS,
                    RESTART_STREAM,
                    SETTLE_ORPHANS,
                    SKIP_ORPHANS,
                    MATCH_ORPHANS,
                    RECORD_KEY_LOSS,
                    RECORD_REPAIR,
                    RECORD_RECOVERY_TIME,
                    ABANDON_RECORDS,
                    RECONCILE_KEYS,
                    OPEN_SHARD,
                    ABANDON_KEYS,
                    ADVANCE_SPELLING_SCAN,
                    FINISH_ORPHANS -> ALWAYS;
        };
    }

    /** Returns the part of {@code reserveBytes} that this level leaves to the later ones. */
    public long computeMinFreeBytes(long reserveBytes) {
        return (long) (reserveBytes * (reservePercent / 100.0));
    }

    /** Returns the cause of a refusal at this level. */
    public String describeShortage() {
        return "free disk space is below " + (this == APPENDS ? "" : reservePercent + "% of ") + "the reserve";
    }
}
