package io.fencelog.raft;

import io.fencelog.protocol.EntryDigest;
import io.fencelog.protocol.LogEntry;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.protocol.RaftMessage;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Accepts the entries of one term's leader, and starts a PreVote when it loses contact. */
final class Follower implements Role {
    private static final Logger LOG = LoggerFactory.getLogger(Follower.class);

    private final ShardContext context;
    private final RoleTransitions roles;
    private final Recovery recovery;
    private final RaftLog log;
    private int leaderId = NodeInfo.NO_NODE;
    private long contactMillis;
    private long electionMillis;
    /** Invariant: the log through this index equals the leader's. Nothing beyond it is acknowledged or committed. */
    private long verifiedIndex;

    /** The end of the first entries that this untrusted replica did not store, because they were uncommitted. */
    private long deferredIndex = Long.MAX_VALUE;

    /** Null until a message of the current leader needs it. */
    private @Nullable DelegatedCommit delegatedCommit;

    private long acknowledgedIndex;
    private long readRound;
    private boolean replyDue;
    private boolean preVoteGranted;
    private boolean candidateOutdated;

    Follower(ShardContext context, RoleTransitions roles, Recovery recovery) {
        this.context = context;
        this.roles = roles;
        this.recovery = recovery;
        log = context.log();
    }

    @Override
    public int getLeaderId() {
        return leaderId;
    }

    void onLeaderContact(int leaderId) {
        this.leaderId = leaderId;
        preVoteGranted = false;
        candidateOutdated = false;
        contactMillis = context.getNowMillis();
    }

    void onAppendEntries(RaftMessage.AppendEntries append) {
        replyDue |= append.replyRequired() || append.readRound() > readRound;
        readRound = Math.max(readRound, append.readRound());
        if (append.replyRequired()
                && append.previousChecksum() == EntryDigest.NO_CHECKSUM
                && append.previousIndex() <= append.commitIndex()) {
            // That entry is in the leader's snapshot, so only a comparison of committed entries can verify it.
            log.restoreCommitIndex(append.previousIndex(), append.previousTerm());
        }
        if (log.findConflictIndex(append.entries()) <= log.getCommitIndex()) {
            context.conflicts().add(leaderId, context.getTerm());
        } else if (verifyPrefix(append.previousIndex(), append.previousTerm(), append.previousChecksum())) {
            List<LogEntry> entries = selectEntries(append);
            if (context.tryMergeEntries(entries, context.getTerm())) {
                verifiedIndex = Math.max(verifiedIndex, append.previousIndex() + entries.size());
                log.commitThrough(Math.min(append.commitIndex(), verifiedIndex));
            }
        }
    }

    /**
     * An untrusted replica may have forgotten a later term. If such replicas stored the tail of a deposed leader, a new
     * generation would find it on a majority and keep it. So they wait until the leader has committed without them.
     */
    private List<LogEntry> selectEntries(RaftMessage.AppendEntries append) {
        long lastIndex = append.previousIndex() + append.entries().size();
        if (context.state().getTrust().isTrusted() || append.commitIndex() >= Math.min(lastIndex, deferredIndex)) {
            return append.entries();
        }
        deferredIndex = Math.min(deferredIndex, lastIndex);
        return append.entries().subList(0, (int) Math.max(0, append.commitIndex() - append.previousIndex()));
    }

    void onCommitNotice(long commitIndex) {
        if (!isInConflict()) {
            log.commitThrough(Math.min(commitIndex, verifiedIndex));
        }
    }

    DelegatedCommit getDelegatedCommit() {
        if (delegatedCommit == null) {
            delegatedCommit = new DelegatedCommit(context);
        }
        return delegatedCommit;
    }

    void onSnapshotRequired(RaftMessage.SnapshotRequired required) {
        replyDue = true;
        log.restoreCommitIndex(required.baseIndex(), required.baseTerm());
        if (!verifyPrefix(required.baseIndex(), required.baseTerm(), EntryDigest.NO_CHECKSUM)
                && required.baseIndex() > log.getCommitIndex()
                && !isInConflict()) {
            context.owner().fetchSnapshot(leaderId, required.urgent());
        }
    }

    boolean hasMatchedLeader() {
        return leaderId != NodeInfo.NO_NODE && verifiedIndex > 0 && !isInConflict();
    }

    /** Returns whether a reply of this replica would count toward a read round of its leader. */
    boolean isCountedByLeader() {
        return recovery.isFinished() && !isInConflict();
    }

    void onRecovered() {
        replyDue = true;
        deferElection(0);
    }

    void dropLeader(String reason) {
        LOG.info("shard={} term={}: lost leader={} because {}", context.shard(), context.getTerm(), leaderId, reason);
        leaderId = NodeInfo.NO_NODE;
        // A shard that has lost history can use this term again, with another log.
        verifiedIndex = 0;
        acknowledgedIndex = 0;
        delegatedCommit = null;
        readRound = 0;
        electionMillis = 0;
        deferElection(0);
        tick();
    }

    /**
     * Gives the candidate time to win. Only the first PreVote counts: a candidate that receives no replies repeats its
     * request forever, and this replica may be the only one that can win.
     */
    void onVoteGranted(boolean preVote) {
        if (!preVote) {
            deferElection(roles.drawTimeoutMillis(context.node().electionTimeoutMillis()));
        } else if (!preVoteGranted) {
            preVoteGranted = true;
            deferElection(roles.drawTimeoutMillis(Candidate.SPLIT_VOTE_MILLIS));
        }
    }

    /** A candidate with a shorter log may be unable to win, so this replica no longer waits for those ranked before it. */
    void onOutdatedCandidate() {
        candidateOutdated = true;
    }

    void deferElection(long delayMillis) {
        electionMillis = Math.max(electionMillis, context.getNowMillis() + delayMillis);
    }

    @Override
    public void tick() {
        long nowMillis = context.getNowMillis();
        if (leaderId != NodeInfo.NO_NODE) {
            if (nowMillis - contactMillis > context.getPeers().getFailureTimeoutMillis(leaderId)) {
                dropLeader("its heartbeats for this shard stopped");
            }
        } else if ((roles.canCampaign() || canCampaignAsLearner(nowMillis))
                && nowMillis
                        >= electionMillis
                                + (candidateOutdated ? 0 : context.owner().getElectionDelayMillis())) {
            roles.startPreVote(false);
        }
    }

    @Override
    public void flush() {
        long durableIndex = Math.min(verifiedIndex, log.getDurableIndex());
        if (leaderId != NodeInfo.NO_NODE && (replyDue || durableIndex > acknowledgedIndex)) {
            acknowledgedIndex = durableIndex;
            sendReply(true, durableIndex, 0);
        }
        if (delegatedCommit != null && isCountedByLeader()) {
            delegatedCommit.flush(durableIndex);
        }
    }

    /**
     * A learner may hold the only log that can win, while a voter with its uncommitted promotion needs its vote. So it
     * campaigns after two rounds of the voters' PreVotes, without a vote of its own.
     */
    private boolean canCampaignAsLearner(long nowMillis) {
        return nowMillis >= electionMillis + 2 * context.node().getPreVoteTimeoutMillis()
                && recovery.isFinished()
                && log.getMembership().learners().contains(context.getNodeId());
    }

    /** Returns whether the log contains the given entry. If not, sends a hint that skips all conflicting terms. */
    private boolean verifyPrefix(long index, long term, int checksum) {
        if (isInConflict()) {
            return false;
        }
        if (log.contains(index, term, checksum)) {
            // A new match must not rest on the term alone. Without a checksum, committed entries are compared from
            // storage, and any other entry waits for the checksum in the leader's retry.
            if ((index < log.getBaseIndex() || (index > verifiedIndex && !log.canCompareChecksum(index, checksum)))
                    && (index > log.getCommitIndex() || !context.owner().verifyDonor(leaderId))) {
                replyDue = false;
                return false;
            }
            verifiedIndex = Math.max(verifiedIndex, Math.max(index, log.getBaseIndex()));
            return true;
        }
        if (index <= log.getCommitIndex()) {
            context.conflicts().add(leaderId, context.getTerm());
            return false;
        }
        // If only the checksum differs, another leader wrote all of this log's entries of that term.
        long maxTerm = log.contains(index, term) ? term - 1 : term;
        long hintIndex = Math.max(
                Math.max(log.getCommitIndex(), verifiedIndex), log.findLastIndexWithTermAtMost(index - 1, maxTerm));
        sendReply(false, hintIndex, log.getTerm(hintIndex));
        return false;
    }

    /** Returns whether the leader lacks committed entries of this replica, which then neither accepts nor replies. */
    private boolean isInConflict() {
        return context.conflicts().contains(leaderId, context.getTerm());
    }

    private void sendReply(boolean accepted, long index, long indexTerm) {
        replyDue = false;
        if (isInConflict()) {
            return;
        }
        context.send(
                leaderId,
                new RaftMessage.AppendReply(
                        context.shard(),
                        context.getTerm(),
                        context.bootId(),
                        accepted,
                        index,
                        indexTerm,
                        readRound,
                        !recovery.isFinished(),
                        recovery.isRejoinRequested(),
                        context.owner().isHistoryComplete()));
    }
}
