package io.fencelog.replica.state;

/** The heap that the sessions and client IDs of one shard take, or will take once they are opened on every shard. */
public final class SessionUsage {
    private final SessionTable sessions;
    private final EpochGrants grants;
    private final int shardCount;

    SessionUsage(SessionTable sessions, EpochGrants grants, int shardCount) {
        this.sessions = sessions;
        this.grants = grants;
        this.shardCount = shardCount;
    }

    public ClientIdCounts getClientIdCounts() {
        return grants.getClientIdCounts();
    }

    /** Returns the heap size of the sessions and grants. */
    public long getSessionBytes() {
        return sessions.getHeapBytes() + grants.getHeapBytes();
    }

    /** Returns the heap for a session on every shard of each client ID whose home is this shard. */
    public long getGrantedSessionBytes() {
        return getClientIdCounts().getSessionBytesPerShard() * shardCount;
    }

    /** Returns the part of {@link #getGrantedSessionBytes} for the client IDs that format 4 or later has granted. */
    public long getReservedSessionBytes() {
        return getClientIdCounts().getReservedBytesPerShard() * shardCount;
    }

    /** Returns the part of {@link #getSessionBytes} that holds the latest session of each client ID. */
    public long getLatestSessionBytes() {
        return sessions.getLatestHeapBytes();
    }
}
