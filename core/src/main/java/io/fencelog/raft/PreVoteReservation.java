package io.fencelog.raft;

import io.fencelog.protocol.NodeInfo;

/**
 * Lets a replica that has just recovered from its peers support only one candidate at first, which may be itself. The
 * other voters have all been campaigning, and if each got the missing PreVote, they would split the vote.
 */
final class PreVoteReservation {
    private static final long DURATION_MILLIS = 250;

    private long enabledTerm;
    private int candidateId = NodeInfo.NO_NODE;
    private long endMillis;

    void enable(long term) {
        enabledTerm = term;
    }

    /** Returns whether the replica may support {@code requestingId} in {@code term}. */
    boolean tryReserve(long term, int requestingId, long nowMillis) {
        if (term != enabledTerm) {
            return true;
        }
        if (candidateId == NodeInfo.NO_NODE) {
            candidateId = requestingId;
            endMillis = nowMillis + DURATION_MILLIS;
        }
        return requestingId == candidateId || nowMillis >= endMillis;
    }
}
