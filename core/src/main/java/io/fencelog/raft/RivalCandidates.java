package io.fencelog.raft;

import io.fencelog.protocol.RaftMessage;
import java.util.HashMap;
import java.util.Map;

/**
 * The candidates that got this replica's PreVote and take precedence over it: by a more up-to-date log, or else by the
 * placement order. Election delays alone do not prevent split votes when a round trip exceeds them, or when all voters
 * have been waiting for the same missing PreVote.
 */
final class RivalCandidates {
    /** A rival asks again in each round of its PreVote. */
    private static final long EXPIRY_MILLIS = Candidate.PRE_VOTE_EXPIRY_MILLIS + Candidate.MAX_RESEND_MILLIS;

    private final Raft raft;
    private final Map<Integer, Grant> grantsByRival = new HashMap<>();

    private record Grant(long term, long grantMillis) {}

    RivalCandidates(Raft raft) {
        this.raft = raft;
    }

    void onPreVoteGranted(int candidateId, RaftMessage.VoteRequest request) {
        if (raft.log.compareEnd(request.lastIndex(), request.lastTerm()) < 0 || precedesInPlacement(candidateId)) {
            grantsByRival.put(candidateId, new Grant(request.term(), raft.context.getNowMillis()));
        }
    }

    /** Returns the number of such rivals that campaigned in the current term at {@code millis} or later. */
    long countPreferred(long millis) {
        return grantsByRival.values().stream()
                .filter(grant -> grant.term() == raft.getTerm() && grant.grantMillis() + EXPIRY_MILLIS > millis)
                .count();
    }

    private boolean precedesInPlacement(int candidateId) {
        int ownId = raft.context.nodeId();
        return candidateId
                == raft.owner.getPlacement().stream()
                        .filter(nodeId -> nodeId == candidateId || nodeId == ownId)
                        .findFirst()
                        .orElse(Math.min(candidateId, ownId));
    }
}
