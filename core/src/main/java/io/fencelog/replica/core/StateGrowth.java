package io.fencelog.replica.core;

/**
 * The requests that enlarge replicated state, in the order in which a filling heap refuses them. Resolve, Open and Close
 * are never refused: each adds at most one row per granted epoch and shard, or one never range per committed record.
 */
public enum StateGrowth {
    NEW_CLIENT_ID(1, 90, "new client IDs"),
    /** See {@link io.fencelog.api.StateMachine#growsState}. */
    GROWING_RECORD(2, 100, "records that add state"),
    /** A further epoch of a known client ID leaves a tombstone on each shard that the previous one wrote to. */
    NEW_EPOCH(4, 115, "new epochs"),
    ANY_RECORD(8, 125, "all records");

    /** Clients can connect while sessions take less than this part of the limit, however large the machines are. */
    private static final int RESERVED_SESSION_PERCENT = 3;

    private final int mask;
    private final int limitPercent;
    private final String description;

    StateGrowth(int mask, int limitPercent, String description) {
        this.mask = mask;
        this.limitPercent = limitPercent;
        this.description = description;
    }

    /** Returns whether a node whose state takes {@code stateBytes}, {@code sessionBytes} included, refuses this growth. */
    public boolean isRefused(long stateBytes, long sessionBytes, long maxStateBytes) {
        boolean reserved = isEpoch() && 100 * sessionBytes < RESERVED_SESSION_PERCENT * maxStateBytes;
        return !reserved && 100 * stateBytes >= limitPercent * maxStateBytes;
    }

    public boolean isEpoch() {
        return this == NEW_CLIENT_ID || this == NEW_EPOCH;
    }

    /** Returns this constant's bit in a heartbeat. */
    public int getMask() {
        return mask;
    }

    public String describeRefusal(int nodeId) {
        return description + " are refused, because the replicated state of node=" + nodeId + " has reached "
                + limitPercent + "% of its tuning.maxStateBytes; restart the nodes with a larger heap";
    }
}
