package io.fencelog.raft;

import io.fencelog.protocol.Membership;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.protocol.RaftMessage;
import java.util.ArrayList;
import java.util.List;

/**
 * Collects the votes of one PreVote or one election. A PreVote changes no term, so a replica that cannot win does not
 * disturb a working leader (Raft dissertation section 9.6).
 */
final class Candidate implements Role {
    /** The least wait before a new election once a rival is known. */
    static final long SPLIT_VOTE_MILLIS = 20;

    static final long PRE_VOTE_EXPIRY_MILLIS = 1000;
    static final long MAX_RESEND_MILLIS = 100;
    private static final long MAX_RIVAL_WAIT_MILLIS = 250;
    private static final long NO_MAJORITY = Long.MAX_VALUE;

    private final Raft raft;
    private final boolean preVote;
    private final boolean transfer;
    /** Excludes replies to an earlier round, or to an earlier boot with another log. */
    private final long nonce;

    private final long startMillis;
    private final List<Integer> missingVoters;
    private long deadlineMillis;
    private long resendMillis;
    private long majorityMillis = NO_MAJORITY;

    Candidate(Raft raft, boolean preVote, boolean transfer) {
        this.raft = raft;
        this.preVote = preVote;
        this.transfer = transfer;
        nonce = raft.context.random().nextLong();
        startMillis = raft.context.getNowMillis();
        deadlineMillis = startMillis
                + (preVote ? PRE_VOTE_EXPIRY_MILLIS : raft.drawTimeoutMillis(raft.context.electionTimeoutMillis()));
        missingVoters = new ArrayList<>(raft.log.getMembership().voters());
        if (preVote || raft.canVoteIn(raft.getTerm())) {
            missingVoters.remove(Integer.valueOf(raft.context.nodeId()));
        } else {
            shortenDeadline();
        }
    }

    @Override
    public int getLeaderId() {
        return NodeInfo.NO_NODE;
    }

    /** Asks again soon at first, because voters detect a leader's failure a few milliseconds apart. */
    void requestVotes() {
        long nowMillis = raft.context.getNowMillis();
        resendMillis = nowMillis + Math.min((nowMillis - startMillis) / 2, MAX_RESEND_MILLIS);
        RaftMessage request = new RaftMessage.VoteRequest(
                raft.shard, raft.getTerm(), nonce, preVote, raft.log.getLastIndex(), raft.log.getLastTerm());
        for (int voterId : missingVoters) {
            if (voterId != raft.context.nodeId()) {
                raft.send(voterId, request);
            }
        }
        countVotes();
    }

    void onVoteReply(int voterId, RaftMessage.VoteReply reply) {
        if (reply.nonce() != nonce) {
            return;
        }
        if (reply.granted()) {
            missingVoters.remove(Integer.valueOf(voterId));
            countVotes();
        } else if (!preVote) {
            shortenDeadline();
        }
    }

    @Override
    public void tick() {
        if (raft.isAwaitingHardState()) {
            // The requests have not left yet, so a slow disk must not use up the timeout.
            deadlineMillis = Math.max(deadlineMillis, 3 * raft.context.getNowMillis() - 2 * startMillis);
        } else if (majorityMillis != NO_MAJORITY && isRivalWaitOver()) {
            raft.startElection(false);
        } else if (majorityMillis == NO_MAJORITY && raft.context.getNowMillis() >= deadlineMillis) {
            raft.startPreVote(!preVote);
        } else if (raft.context.getNowMillis() >= resendMillis) {
            requestVotes();
        }
    }

    private void shortenDeadline() {
        long nowMillis = raft.context.getNowMillis();
        deadlineMillis = Math.min(
                deadlineMillis, nowMillis + (nowMillis - startMillis) + raft.drawTimeoutMillis(SPLIT_VOTE_MILLIS));
    }

    private void countVotes() {
        Membership membership = raft.log.getMembership();
        if (membership.voters().size() - missingVoters.size() < membership.getMajority()) {
            return;
        }
        if (!preVote) {
            raft.becomeLeader(transfer);
            return;
        }
        majorityMillis = Math.min(majorityMillis, raft.context.getNowMillis());
        if (isRivalWaitOver()) {
            raft.startElection(false);
        }
    }

    /** Leaves each preferred rival about two round trips, which the duration of this PreVote bounds, to ask for votes. */
    private boolean isRivalWaitOver() {
        long waitMillis = Math.min(2 * (majorityMillis - startMillis) + SPLIT_VOTE_MILLIS, MAX_RIVAL_WAIT_MILLIS);
        return raft.context.getNowMillis() >= majorityMillis + waitMillis * raft.rivals.countPreferred(majorityMillis);
    }
}
