package io.fencelog.raft;

import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/**
 * What all Raft instances of one node share.
 *
 * @param clock milliseconds that never decrease
 */
public record RaftContext(
        int nodeId,
        LongSupplier clock,
        RandomGenerator random,
        Peers peers,
        int electionTimeoutMillis,
        int quorumTimeoutMillis,
        int maxInFlightBytes,
        int chunkBytes,
        long logCacheBytes) {
    /** A PreVote changes no term, so it may wait for replies that are too late for a leader. */
    long getPreVoteTimeoutMillis() {
        return 2L * quorumTimeoutMillis;
    }

    /** A voter that missed one request gets another before it campaigns itself. */
    long getMaxVoteResendMillis() {
        return electionTimeoutMillis * 2L / 3;
    }

    public long getNowMillis() {
        return clock.getAsLong();
    }
}
