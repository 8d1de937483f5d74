package io.fencelog.raft;

import io.fencelog.protocol.NodeInfo;
import io.fencelog.protocol.RaftMessage;
import java.util.ArrayList;
import java.util.List;

/**
 * Collects the votes of one PreVote or one election. A PreVote changes no term, so a replica that cannot win does not
 * disturb a working leader (Raft dissertation section 9.6).
 */
final class Candidate implements Role {
    /** The least wait before a new election once another candidate is known. */
    static final long SPLIT_VOTE_MILLIS = 20;

    private static final long NO_MAJORITY = Long.MAX_VALUE;

    private final ShardContext context;
    private final RoleTransitions roles;
    private final boolean preVote;
    private final boolean transfer;
    /** Excludes replies to an earlier round, or to an earlier boot with another log. */
    private final long nonce;

    private final long startMillis;
    private final List<Integer> missingVoters;
    private long deadlineMillis;
    private long resendMillis;
    private long majorityMillis = NO_MAJORITY;

    Candidate(ShardContext context, RoleTransitions roles, boolean preVote, boolean transfer) {
        this.context = context;
        this.roles = roles;
        this.preVote = preVote;
        this.transfer = transfer;
        nonce = context.node().random().nextLong();
        startMillis = context.getNowMillis();
        deadlineMillis = startMillis
                + context.getMajorityRoundTripMillis()
                + (preVote
                        ? context.node().getPreVoteTimeoutMillis()
                        : roles.drawTimeoutMillis(context.node().electionTimeoutMillis()));
        missingVoters = new ArrayList<>(context.log().getMembership().voters());
        if (preVote || roles.getRecovery().canVoteIn(context.getTerm())) {
            missingVoters.remove(Integer.valueOf(context.getNodeId()));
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
        long nowMillis = context.getNowMillis();
        resendMillis = nowMillis
                + Math.min((nowMillis - startMillis) / 2, context.node().getMaxVoteResendMillis());
        RaftMessage request = new RaftMessage.VoteRequest(
                context.shard(),
                context.getTerm(),
                nonce,
                preVote,
                context.log().getLastIndex(),
                context.log().getLastTerm());
        for (int voterId : missingVoters) {
            if (voterId != context.getNodeId()) {
                context.send(voterId, request);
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
        if (context.state().isAwaitingFsync()) {
            // The requests have not left yet, so a slow disk must not use up the timeout.
            deadlineMillis = Math.max(deadlineMillis, 3 * context.getNowMillis() - 2 * startMillis);
        } else if (majorityMillis != NO_MAJORITY && isPrecedenceWaitOver()) {
            roles.startElection(false);
        } else if (majorityMillis == NO_MAJORITY && isTimedOut()) {
            roles.startPreVote(!preVote);
        } else if (context.getNowMillis() >= resendMillis) {
            requestVotes();
        }
    }

    /** The round trip may have risen since the deadline was set. */
    private boolean isTimedOut() {
        long nowMillis = context.getNowMillis();
        return nowMillis >= deadlineMillis && nowMillis - startMillis >= context.getMajorityRoundTripMillis() * 5 / 4;
    }

    private void shortenDeadline() {
        long nowMillis = context.getNowMillis();
        deadlineMillis = Math.min(
                deadlineMillis, nowMillis + (nowMillis - startMillis) + roles.drawTimeoutMillis(SPLIT_VOTE_MILLIS));
    }

    private void countVotes() {
        if (!context.log().getMembership().isQuorum(voterId -> !missingVoters.contains(voterId))) {
            return;
        }
        if (!preVote) {
            roles.becomeLeader(transfer);
            return;
        }
        majorityMillis = Math.min(majorityMillis, context.getNowMillis());
        if (isPrecedenceWaitOver()) {
            roles.startElection(false);
        }
    }

    /** Leaves each preferred candidate about two round trips, which the duration of this PreVote bounds, to ask for votes. */
    private boolean isPrecedenceWaitOver() {
        long waitMillis = Math.min(
                2 * (majorityMillis - startMillis) + SPLIT_VOTE_MILLIS,
                Math.max(context.node().quorumTimeoutMillis() / 2, context.getMajorityRoundTripMillis()));
        return context.getNowMillis()
                >= majorityMillis + waitMillis * roles.getPreVoteGrants().countPreferred(majorityMillis);
    }
}
