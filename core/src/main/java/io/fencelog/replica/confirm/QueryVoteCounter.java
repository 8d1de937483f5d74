package io.fencelog.replica.confirm;

import io.fencelog.protocol.RaftMessage;
import io.fencelog.replica.core.ReplicaContext;
import io.fencelog.replica.core.ReplicaCore;
import org.jspecify.annotations.Nullable;

/** Evaluates the votes of a {@link HeldCheck} for {@link UnconfirmedQueries}. */
final class QueryVoteCounter {
    private final ReplicaCore replica;
    private final ReplicaContext context;
    private final ConfirmationQuorum quorum;
    private final VoterSelector selector;

    QueryVoteCounter(ReplicaCore replica, ReplicaContext context, ConfirmationQuorum quorum, VoterSelector selector) {
        this.replica = replica;
        this.context = context;
        this.quorum = quorum;
        this.selector = selector;
    }

    /** Tells the selector which followers have computed the leader's answers, and which have computed others from the same entries. */
    void compareVotes(HeldCheck held) {
        for (HeldCheck.Vote vote : held.votes) {
            boolean isMatch = held.hasVote(context.raft().nodeId(), vote.answerHash());
            if (isMatch || held.findVote(context.raft().nodeId(), vote.index()) != null) {
                selector.onComparison(vote.nodeId(), VoterSelector.Subject.QUERIES, isMatch);
            }
        }
    }

    /** Returns a vote whose hash has a majority, with its values if any has them, or null. */
    HeldCheck.@Nullable Vote findMajorityVote(HeldCheck held) {
        HeldCheck.Vote majorityVote = null;
        for (HeldCheck.Vote vote : held.votes) {
            long hash = vote.answerHash();
            boolean isFirstAnswer = hash == held.check.answerHash();
            // A later read at this leader must not precede the state from which the answer is.
            if ((isFirstAnswer || (hash != RaftMessage.QueryReport.FAILED && vote.index() <= getCommitIndex()))
                    && quorum.isMetBy(nodeId -> held.hasVote(nodeId, hash))) {
                if (isFirstAnswer || !vote.values().isEmpty()) {
                    return vote;
                }
                majorityVote = vote;
            }
        }
        return majorityVote;
    }

    /** Delegates vote before the leader has reached the index of the check, so their votes differ only once it has. */
    boolean hasDissentingVote(HeldCheck held) {
        int ownId = context.raft().nodeId();
        HeldCheck.Vote ownVote = held.findVote(ownId, held.check.index());
        if (ownVote == null && held.askedIds.containsInt(ownId)) {
            return false;
        }
        long ownHash = ownVote == null ? held.check.answerHash() : ownVote.answerHash();
        for (HeldCheck.Vote vote : held.votes) {
            if (vote.nodeId() != ownId && vote.answerHash() != ownHash) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether a majority has voted on {@code held}, which has no answer yet. */
    boolean hasDisagreement(HeldCheck held) {
        return quorum.isMetBy(held::hasAnyVote);
    }

    boolean haveLiveVotersReported(HeldCheck held) {
        for (int nodeId : replica.getMembership().voters()) {
            if (!held.hasCurrentVote(nodeId)
                    && (nodeId == context.raft().nodeId()
                            || context.raft().peers().isAlive(nodeId))) {
                return false;
            }
        }
        return quorum.isMetBy(held::hasCurrentVote);
    }

    private long getCommitIndex() {
        return replica.getRaft().getLog().getCommitIndex();
    }
}
