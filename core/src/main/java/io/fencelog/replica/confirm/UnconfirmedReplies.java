package io.fencelog.replica.confirm;

import io.fencelog.api.ErrorCode;
import io.fencelog.protocol.RaftMessage;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.raft.Leader;
import io.fencelog.raft.Peers;
import io.fencelog.raft.RaftLog;
import io.fencelog.replica.core.Applier;
import io.fencelog.replica.core.ReplicaContext;
import io.fencelog.replica.core.ReplicaCore;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Holds a leader's replies until a majority of the voters has computed the same results, so that a diverged leader returns none.
 * A hash covers all earlier results and messages, so a report at any later index confirms a reply too.
 */
final class UnconfirmedReplies {
    /** Exceeds the time in which a hash check halts a diverged leader. */
    private static final long TIMEOUT_MILLIS = 3000;

    /** Committed results stay valid after the term, so a leadership transfer need not fail their replies. */
    private static final long FORMER_LEADER_TIMEOUT_MILLIS = 200;

    private static final long RETRY_MILLIS = 20;
    private static final int MAX_PENDING_REPORTS = 64;
    private static final int OBJECT_BYTES = 48;

    private final ReplicaCore replica;
    private final ReplicaContext context;
    private final Applier applier;
    private final ConfirmationQuorum quorum;
    private final VoterSelector selector;
    private final Deque<HeldReply> replies = new ArrayDeque<>();

    /** The hash of this replica's results at the index of each held reply, and wherever it changed since the first. */
    private final HashHistory hashes = new HashHistory();

    private final List<Voter> voters = new ArrayList<>(0);
    private OptionalLong confirmedHash = OptionalLong.empty();

    /** A majority has computed this replica's results through this index. */
    private long confirmedIndex;

    /** The same holds for the records below this offset. */
    private long confirmedEndOffset;

    /** The selected followers have a query for this index. It is 0 if the selection may have changed. */
    private long selectionIndex;

    // The latest request for early reports.
    private List<Integer> delegateIds = List.of();
    private long delegatedIndex;

    private record HeldReply(
            long index,
            long endOffset,
            long resultsHash,
            long startMillis,
            long startNanos,
            long bytes,
            Reply reply,
            Consumer<Reply> callback) {}

    private static final class Voter {
        final int nodeId;
        long matchedIndex;
        long queriedIndex;
        long retryMillis;
        int backlogMillis;

        /** The lowest reports beyond this replica's applied index, in the order of their indexes. */
        final Deque<RaftMessage.ResultReport> pendingReports = new ArrayDeque<>(0);

        Voter(int nodeId) {
            this.nodeId = nodeId;
        }
    }

    UnconfirmedReplies(
            ReplicaCore replica,
            ReplicaContext context,
            Applier applier,
            ConfirmationQuorum quorum,
            VoterSelector selector) {
        this.selector = selector;
        this.quorum = quorum;
        this.replica = replica;
        this.context = context;
        this.applier = applier;
    }

    /** Passes {@code reply} to {@code callback} once the results so far are confirmed, or else a failure with an unknown outcome. */
    void addReply(Reply reply, Consumer<Reply> callback) {
        if (isConfirmed(applier.getResultsHash())) {
            confirmedIndex = applier.getAppliedIndex();
        }
        boolean hasStoredResults = reply instanceof Reply.Verdicts
                || reply instanceof Reply.Entries
                || (reply instanceof Reply.Parts parts && parts.hasVerdicts());
        if (hasStoredResults && replica.hasDisputedResults()) {
            callback.accept(createFailure());
        } else if (!(hasStoredResults
                        || reply instanceof Reply.Applied
                        || reply instanceof Reply.Parts
                        || reply instanceof Reply.Value)
                || !needsConfirmation()
                || isConfirmedPage(reply)) {
            callback.accept(reply);
        } else if (replica.getHaltReason() != null
                || (!replies.isEmpty() && !context.admission().canHoldReply(reply))) {
            callback.accept(createFailure());
        } else {
            holdReply(reply, callback);
        }
    }

    /** As {@link #addReply}, for the stored records of a {@link Request.ReadRecords}. Most are old, so they wait for no later result. */
    void addRecords(long maxOffset, Reply reply, Consumer<Reply> callback) {
        if (replica.hasDisputedResults()) {
            callback.accept(createFailure());
        } else if (maxOffset < confirmedEndOffset) {
            callback.accept(reply);
        } else {
            addReply(reply, callback);
        }
    }

    /** Passes {@link Reply.Done} to {@code callback} once the results and messages so far are confirmed, or else a failure. */
    void addBarrier(Consumer<Reply> callback) {
        if (needsConfirmation()) {
            holdReply(new Reply.Done(), callback);
        } else {
            callback.accept(new Reply.Done());
        }
    }

    /** Returns whether the leader may apply entries. A saturated one does so only to reach the reports that may complete a majority. */
    boolean permitsApply() {
        if (!isSaturated()) {
            return true;
        }
        long index = replies.getFirst().index();
        return hasMajority(voter -> voter.matchedIndex >= index || !voter.pendingReports.isEmpty());
    }

    /** Returns whether the leader must pause its reads. */
    boolean isSaturated() {
        return !replies.isEmpty() && context.admission().areHeldRepliesSaturated();
    }

    void onEntryApplied(long index, long resultsHash) {
        if (!replies.isEmpty() && hashes.getLastHash() != resultsHash) {
            hashes.addHash(index, resultsHash);
        }
    }

    void onReport(int senderId, RaftMessage.ResultReport report) {
        Voter voter = getVoter(senderId);
        voter.backlogMillis = report.backlogMillis();
        selector.onAnswer(senderId, VoterSelector.Subject.RESULTS, report.index());
        comparePendingReports(voter);
        if (report.index() <= applier.getAppliedIndex()) {
            compareReport(voter, report);
        } else if (voter.pendingReports.isEmpty()
                || report.index() < voter.pendingReports.getFirst().index()) {
            voter.pendingReports.clear();
            voter.pendingReports.add(report);
        } else if (report.index() > voter.pendingReports.getLast().index()
                && voter.pendingReports.size() < MAX_PENDING_REPORTS) {
            voter.pendingReports.add(report);
        }
    }

    /** Asks followers for their results as soon as {@code leader} has fsynced an entry, so that they need not hear of its commit from it. */
    void requestEarlyReports(Leader leader) {
        RaftLog log = replica.getRaft().getLog();
        long index = log.getDurableIndex();
        if (index <= Math.max(log.getCommitIndex(), delegatedIndex) || !quorum.needsPeers()) {
            return;
        }
        delegatedIndex = index;
        delegateIds = leader.delegateCommit();
        delegateIds.forEach(nodeId -> selector.onRequestSent(nodeId, VoterSelector.Subject.RESULTS, index));
    }

    /** Follows the end of a term as leader, whose uncommitted indexes a later term may use again. */
    void forgetDelegation() {
        delegatedIndex = 0;
    }

    /** Sends the replies that are confirmed or have expired, and asks the voters about the others. */
    void flush() {
        long timeoutMillis = replica.isServing() ? TIMEOUT_MILLIS : FORMER_LEADER_TIMEOUT_MILLIS;
        while (!replies.isEmpty()) {
            HeldReply first = replies.getFirst();
            if (isConfirmed(first.resultsHash())) {
                completeFirst(first.reply());
            } else if (hasMajorityAt(first.index())) {
                context.admission().recordConfirmationDelay(getBacklogDelayMillis());
                confirmedHash = OptionalLong.of(first.resultsHash());
                confirmedIndex = first.index();
                confirmedEndOffset = first.endOffset();
                completeFirst(first.reply());
            } else if (context.getNowMillis() - first.startMillis() >= timeoutMillis) {
                completeFirst(createFailure());
            } else {
                hashes.removeBefore(first.index());
                sendQueries(replies.getLast().index(), selector.isLate(first.startNanos()));
                return;
            }
        }
    }

    /** Fails the held replies and forgets the reports, because the state has halted or is being replaced. */
    void failAll() {
        voters.clear();
        confirmedIndex = 0;
        confirmedEndOffset = 0;
        selectionIndex = 0;
        while (!replies.isEmpty()) {
            completeFirst(createFailure());
        }
    }

    /**
     * Returns how long the oldest reply has waited for the voters' backlogs, beyond a round trip and their workers' ticks. Their
     * reports bound it, because a replication connection may be far slower than the heartbeats that measure round trips.
     */
    long getBacklogDelayMillis() {
        if (replies.isEmpty()) {
            return 0;
        }
        long roundTripMillis = 0;
        for (int nodeId : replica.getMembership().voters()) {
            if (nodeId != context.raft().nodeId()) {
                roundTripMillis =
                        Math.max(roundTripMillis, context.raft().peers().getRoundTripMillis(nodeId));
            }
        }
        long delayMillis = context.getNowMillis() - replies.getFirst().startMillis() - roundTripMillis - RETRY_MILLIS;
        return delayMillis <= 0 ? 0 : Math.min(delayMillis, getMajorityBacklogMillis());
    }

    int getCount() {
        return replies.size();
    }

    private void holdReply(Reply reply, Consumer<Reply> callback) {
        HeldReply held = new HeldReply(
                applier.getAppliedIndex(),
                applier.isStateLent() ? 0 : applier.getApplied().state.getEndOffset(),
                applier.getResultsHash(),
                context.getNowMillis(),
                context.time().getMonotonicNanos(),
                OBJECT_BYTES + countBytes(reply),
                reply,
                callback);
        replies.add(held);
        hashes.addHash(held.index(), held.resultsHash());
        context.admission().addHeldReplyBytes(held.bytes());
        replica.requestFlush();
    }

    private boolean needsConfirmation() {
        return quorum.needsPeers() && !isConfirmed(applier.getResultsHash());
    }

    private boolean isConfirmedPage(Reply reply) {
        return reply instanceof Reply.Entries page
                && !page.entries().isEmpty()
                && page.entries().get(page.entries().size() - 1).entry().index() <= confirmedIndex;
    }

    private boolean isConfirmed(long resultsHash) {
        return confirmedHash.isPresent() && confirmedHash.getAsLong() == resultsHash;
    }

    private boolean hasMajorityAt(long index) {
        int matchCount = 1;
        for (Voter voter : voters) {
            comparePendingReports(voter);
            matchCount += voter.matchedIndex >= index ? 1 : 0;
        }
        // Most flushes end at the count, which is far cheaper than the quorum's rule.
        return 2 * matchCount >= replica.getMembership().voters().size()
                && hasMajority(voter -> voter.matchedIndex >= index);
    }

    private void comparePendingReports(Voter voter) {
        while (!voter.pendingReports.isEmpty()
                && voter.pendingReports.getFirst().index() <= applier.getAppliedIndex()) {
            compareReport(voter, voter.pendingReports.removeFirst());
        }
    }

    /** Returns the longest reported backlog within the fastest majority. */
    private long getMajorityBacklogMillis() {
        return replica.getMembership().voters().stream()
                .mapToLong(nodeId -> nodeId == context.raft().nodeId()
                                || context.raft().peers().isAlive(nodeId)
                        ? getVoter(nodeId).backlogMillis
                        : Long.MAX_VALUE)
                .sorted()
                .skip(replica.getMembership().getMajority() - 1)
                .findFirst()
                .orElse(0);
    }

    private boolean hasMajority(Predicate<Voter> condition) {
        return quorum.isMetBy(nodeId -> nodeId == context.raft().nodeId() || condition.test(getVoter(nodeId)));
    }

    private void compareReport(Voter voter, RaftMessage.ResultReport report) {
        if (!hashes.containsIndex(report.index())) {
            return;
        }
        boolean isMatch = hashes.getHash(report.index()) == report.resultsHash();
        selector.onComparison(voter.nodeId, VoterSelector.Subject.RESULTS, isMatch);
        if (isMatch) {
            voter.matchedIndex = Math.max(voter.matchedIndex, report.index());
        }
        if (!isMatch || report.copied()) {
            selectionIndex = 0;
        }
    }

    /** Asks the selected followers about {@code index}, or all of them if {@code isLate}. */
    private void sendQueries(long index, boolean isLate) {
        if (index == selectionIndex && !isLate && replica.isLeading()) {
            return;
        }
        selectionIndex = index;
        selector.selectFollowers(VoterSelector.Subject.RESULTS);
        Peers peers = context.raft().peers();
        boolean isDelegated = !isLate && replica.isLeading() && index <= delegatedIndex;
        // A former leader's term may not be durable yet.
        long term = replica.isLeading() ? replica.getTerm() : 0;
        for (int nodeId : replica.getMembership().voters()) {
            if (nodeId == context.raft().nodeId()
                    || !(isLate || selector.isSelected(nodeId))
                    || (isDelegated && delegateIds.contains(nodeId))) {
                continue;
            }
            Voter voter = getVoter(nodeId);
            if (voter.matchedIndex < index
                    && (voter.queriedIndex < index || context.getNowMillis() >= voter.retryMillis)
                    && selector.isReachable(nodeId)) {
                voter.queriedIndex = index;
                voter.retryMillis = context.getNowMillis() + RETRY_MILLIS + peers.getRoundTripMillis(nodeId);
                peers.send(nodeId, new RaftMessage.ResultQuery(replica.getShard(), term, index));
                selector.onRequestSent(nodeId, VoterSelector.Subject.RESULTS, index);
            }
        }
    }

    private void completeFirst(Reply reply) {
        HeldReply held = replies.removeFirst();
        if (replies.isEmpty()) {
            hashes.clear();
        }
        context.admission().addHeldReplyBytes(-held.bytes());
        held.callback().accept(reply);
    }

    private Voter getVoter(int nodeId) {
        for (Voter voter : voters) {
            if (voter.nodeId == nodeId) {
                return voter;
            }
        }
        Voter added = new Voter(nodeId);
        voters.add(added);
        return added;
    }

    private Reply createFailure() {
        String haltReason = replica.getHaltReason();
        if (haltReason != null) {
            return new Reply.Failure(ErrorCode.SHARD_HALTED, haltReason);
        }
        return new Reply.Failure(
                replica.isServing() ? ErrorCode.NO_QUORUM : ErrorCode.LEADER_CHANGED,
                "no majority of shard=" + replica.getShard() + " has confirmed the results of node="
                        + context.raft().nodeId());
    }

    private static long countBytes(Reply reply) {
        if (reply instanceof Reply.Applied applied) {
            return applied.results().length;
        } else if (reply instanceof Reply.Parts parts) {
            return parts.replies().stream()
                    .mapToLong(part -> OBJECT_BYTES + countBytes(part))
                    .sum();
        } else if (reply instanceof Reply.Verdicts verdicts) {
            return verdicts.verdicts().stream()
                    .mapToLong(verdict -> OBJECT_BYTES + verdict.result().length)
                    .sum();
        } else if (reply instanceof Reply.Entries page) {
            return page.entries().stream()
                    .mapToLong(applied -> OBJECT_BYTES + applied.entry().length() + applied.results().length)
                    .sum();
        }
        return reply instanceof Reply.Value value ? value.bytes().length : 0;
    }
}
