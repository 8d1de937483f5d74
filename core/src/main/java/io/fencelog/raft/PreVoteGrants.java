package io.fencelog.raft;

import io.fencelog.protocol.RaftMessage;
import java.util.HashMap;
import java.util.Map;

/**
 * The candidates that got this replica's PreVote and take precedence over it: by a more up-to-date log, or else by the
 * placement order. Election delays alone do not prevent split votes when a round trip exceeds them, or when all voters
 * have been waiting for the same missing PreVote.
 */
final class PreVoteGrants {
    private final ShardContext context;
    private final Map<Integer, Grant> grantsByCandidate = new HashMap<>();

    private record Grant(long term, long grantMillis) {}

    PreVoteGrants(ShardContext context) {
        this.context = context;
    }

    void onPreVoteGranted(int candidateId, RaftMessage.VoteRequest request) {
        if (context.log().compareEnd(request.lastIndex(), request.lastTerm()) < 0 || precedesInPlacement(candidateId)) {
            grantsByCandidate.put(candidateId, new Grant(request.term(), context.getNowMillis()));
        }
    }

    /** Returns the number of such candidates that campaigned in the current term at {@code millis} or later. */
    long countPreferred(long millis) {
        // A candidate asks again in each round of its PreVote.
        long expiryMillis =
                context.node().getPreVoteTimeoutMillis() + context.node().getMaxVoteResendMillis();
        return grantsByCandidate.values().stream()
                .filter(grant -> grant.term() == context.getTerm() && grant.grantMillis() + expiryMillis > millis)
                .count();
    }

    private boolean precedesInPlacement(int candidateId) {
        int ownId = context.getNodeId();
        return candidateId
                == context.owner().getPlacement().stream()
                        .filter(nodeId -> nodeId == candidateId || nodeId == ownId)
                        .findFirst()
                        .orElse(Math.min(candidateId, ownId));
    }
}
