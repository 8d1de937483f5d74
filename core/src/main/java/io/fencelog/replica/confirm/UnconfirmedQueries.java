package io.fencelog.replica.confirm;

import io.fencelog.api.ErrorCode;
import io.fencelog.protocol.RaftMessage;
import io.fencelog.protocol.Reply;
import io.fencelog.replica.core.MessageRecovery;
import io.fencelog.replica.core.QueryRunner;
import io.fencelog.replica.core.ReplicaContext;
import io.fencelog.replica.core.ReplicaCore;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has a majority run a leader's queries, and returns the answer that a majority has computed, whether or not it is the leader's.
 * No replica halts or steps down over an answer, so no caller can harm a shard with a nondeterministic query.
 *
 * <p>Invariant: each vote is from a committed state at or after the read index, and from a voter that confirmed the leader's term after
 * the query had arrived. So the votes are the query's ReadIndex round too, and its answer is linearizable.
 *
 * <p>The queries of one flush share a check and a hash. If that has no majority, each is checked by itself.
 */
final class UnconfirmedQueries {
    private static final Logger LOG = LoggerFactory.getLogger(UnconfirmedQueries.class);

    private static final long TIMEOUT_MILLIS = 3000;
    private static final long RETRY_MILLIS = 100;
    private static final long MISSING_VOTE_RETRY_MILLIS = 750;

    /** Beyond a round trip. It includes the leader's own execution, so it bounds the time for which the checks in flight occupy a voter. */
    private static final long MAX_VOTE_DELAY_MILLIS = 100;

    private static final int MAX_QUERIES_PER_CHECK = 64;

    /** A voter runs a check without interruption, so a query and answer of this size get their own. */
    private static final int MIN_SEPARATE_BYTES = 2 << 10;

    private final ReplicaCore replica;
    private final ReplicaContext context;
    private final ConfirmationQuorum quorum;
    private final VoterSelector selector;
    private final QueryWindow window;
    private final CheckSender sender;
    private final QueryVoteCounter counter;

    /** In the order of their start. */
    private final Map<Long, HeldCheck> checksById = new LinkedHashMap<>();

    /** The checks that are not late yet, in the same order. Completed ones leave from the front. */
    private final Queue<HeldCheck> timelyChecks = new ArrayDeque<>();

    /** The queries of this flush that have no check yet. */
    private List<HeldCheck.HeldQuery> uncheckedQueries = new ArrayList<>();

    private long lastCheckId;
    private long warnedTerm;

    UnconfirmedQueries(
            ReplicaCore replica,
            ReplicaContext context,
            ConfirmationQuorum quorum,
            VoterSelector selector,
            QueryRunner queryRunner) {
        this.selector = selector;
        this.replica = replica;
        this.context = context;
        this.quorum = quorum;
        window = new QueryWindow(context);
        sender = new CheckSender(replica, context, quorum, selector, queryRunner);
        counter = new QueryVoteCounter(replica, context, quorum, selector);
    }

    /** Returns whether {@code reply} is the result or the exception of a query, rather than a refusal to run it. */
    static boolean isOutcome(Reply reply) {
        return reply instanceof Reply.Value
                || (reply instanceof Reply.Failure failure && failure.code() == ErrorCode.INVALID_REQUEST);
    }

    /** Passes a majority's answer, or else a failure, to {@code callback}. The current state has computed {@code answer}. */
    void addQuery(byte[] query, Reply answer, Consumer<Reply> callback) {
        if (!needsVotes()) {
            callback.accept(answer);
            return;
        }
        HeldCheck.HeldQuery held = window.holdQuery(query, replica.getAppliedIndex(), answer, callback);
        if (!(answer instanceof Reply.Value value) || query.length + value.bytes().length >= MIN_SEPARATE_BYTES) {
            startSharedCheck();
            startCheck(false, List.of(held));
            return;
        }
        uncheckedQueries.add(held);
        if (uncheckedQueries.size() == MAX_QUERIES_PER_CHECK) {
            startSharedCheck();
        }
    }

    /** As {@link #addQuery}, for an input of {@link MessageRecovery#runCheck}. */
    void addRecoveryCheck(byte[] page, Reply answer, Consumer<Reply> callback) {
        if (needsVotes()) {
            startCheck(true, List.of(window.holdQuery(page, replica.getAppliedIndex(), answer, callback)));
        } else {
            callback.accept(answer);
        }
    }

    /** Sends the check of the added queries, and asks further voters about the late checks. */
    void flush() {
        startSharedCheck();
        while (!timelyChecks.isEmpty()) {
            HeldCheck held = timelyChecks.element();
            if (isOpen(held)) {
                if (!selector.isLate(held.startNanos)) {
                    return;
                }
                Set<Integer> askedIds = Set.copyOf(held.askedIds);
                sender.sendCheck(held, nodeId -> !askedIds.contains(nodeId) && !held.hasAnyVote(nodeId));
            }
            timelyChecks.remove();
        }
    }

    void onReport(int senderId, RaftMessage.QueryReport report) {
        selector.onAnswer(senderId, VoterSelector.Subject.QUERIES, report.checkId());
        HeldCheck held = checksById.get(report.checkId());
        if (held != null && report.checkTerm() == held.check.term()) {
            boolean hasValue = held.queries.size() == 1 && report.answerHash() != held.check.answerHash();
            List<byte[]> values = hasValue ? List.of(report.answer()) : List.of();
            addVote(held, new HeldCheck.Vote(senderId, report.index(), report.answerHash(), values));
        }
    }

    /** Counts the answers that the leader has computed again, at the index of their check. */
    void onOwnAnswer(QueryRunner.Answer answer) {
        HeldCheck held = checksById.get(answer.check().checkId());
        if (held != null && answer.check().term() == held.check.term()) {
            addVote(held, new HeldCheck.Vote(context.raft().nodeId(), answer.index(), answer.hash(), answer.values()));
        }
    }

    /** Expires checks, and repeats those whose votes disagree or are missing. */
    void tick() {
        sender.sendUnsentChecks(this::isOpen);
        if (checksById.isEmpty()) {
            return;
        }
        long nowMillis = context.time().getMonotonicMillis();
        List<HeldCheck> dueChecks = checksById.values().stream()
                .takeWhile(held -> nowMillis - held.startMillis >= RETRY_MILLIS)
                .filter(held -> nowMillis >= Math.min(computeRetryMillis(held), held.startMillis + TIMEOUT_MILLIS))
                .toList();
        for (HeldCheck held : dueChecks) {
            boolean hasDisagreement = counter.hasDisagreement(held);
            if (nowMillis - held.startMillis >= TIMEOUT_MILLIS) {
                failCheck(
                        held,
                        new Reply.Failure(
                                ErrorCode.NO_QUORUM,
                                "no majority of shard=" + replica.getShard()
                                        + " has computed one answer to the query"));
            } else if (hasDisagreement && held.queries.size() > 1) {
                splitCheck(held);
            } else {
                sender.sendCheck(held, nodeId -> hasDisagreement || !held.hasAnyVote(nodeId));
            }
        }
    }

    void failAll(Reply.Failure failure) {
        List<HeldCheck.HeldQuery> unchecked = uncheckedQueries;
        uncheckedQueries = new ArrayList<>();
        timelyChecks.clear();
        sender.dropUnsentChecks();
        List.copyOf(checksById.values()).forEach(held -> failCheck(held, failure));
        unchecked.forEach(query -> window.completeQuery(query, failure));
    }

    /** Returns whether the leader must pause its queries. */
    boolean isSaturated() {
        if (window.isFull()) {
            return true;
        }
        for (HeldCheck held : checksById.values()) {
            if (!counter.hasDisagreement(held)) {
                return context.time().getMonotonicMillis() - held.startMillis
                        >= MAX_VOTE_DELAY_MILLIS + selector.getMajorityRoundTripMillis();
            }
        }
        return false;
    }

    int getCount() {
        return window.getCount();
    }

    private boolean isOpen(HeldCheck held) {
        return checksById.containsKey(held.check.checkId());
    }

    /** A leader that has removed itself is no longer the only voter. */
    private boolean needsVotes() {
        return quorum.needsPeers()
                || (quorum.isDataShard()
                        && !replica.getMembership()
                                .voters()
                                .contains(context.raft().nodeId()));
    }

    private void startSharedCheck() {
        if (!uncheckedQueries.isEmpty()) {
            List<HeldCheck.HeldQuery> queries = uncheckedQueries;
            uncheckedQueries = new ArrayList<>();
            startCheck(false, queries);
        }
    }

    /** Requires that {@code queries} have values as their answers, or that there is only one. */
    private void startCheck(boolean isRecovery, List<HeldCheck.HeldQuery> queries) {
        List<byte[]> inputs = new ArrayList<>(queries.size());
        List<byte[]> values = new ArrayList<>(queries.size());
        for (HeldCheck.HeldQuery query : queries) {
            inputs.add(query.query());
            if (query.answer() instanceof Reply.Value value) {
                values.add(value.bytes());
            }
        }
        long hash = values.isEmpty() ? RaftMessage.QueryReport.FAILED : QueryRunner.hashAnswers(values);
        HeldCheck held = new HeldCheck(
                new RaftMessage.QueryCheck(
                        replica.getShard(),
                        replica.getTerm(),
                        sender.getCommitIndex(),
                        sender.getCheckIndex(),
                        ++lastCheckId,
                        hash,
                        isRecovery,
                        inputs),
                queries,
                context.time());
        held.votes.add(new HeldCheck.Vote(context.raft().nodeId(), held.getAnswerIndex(), hash, values));
        checksById.put(lastCheckId, held);
        timelyChecks.add(held);
        selector.selectFollowers(VoterSelector.Subject.QUERIES);
        sender.sendCheck(held, nodeId -> isRecovery || selector.isSelected(nodeId));
    }

    private void addVote(HeldCheck held, HeldCheck.Vote vote) {
        held.votes.add(vote);
        counter.compareVotes(held);
        HeldCheck.Vote majorityVote = counter.findMajorityVote(held);
        if (majorityVote != null) {
            acceptVote(held, majorityVote);
        } else if (counter.haveLiveVotersReported(held)) {
            rejectVotes(held);
        } else if (!held.hasDissent && counter.hasDissentingVote(held)) {
            held.hasDissent = true;
            sender.sendCheck(held, nodeId -> !held.askedIds.containsInt(nodeId));
        }
    }

    private void acceptVote(HeldCheck held, HeldCheck.Vote majorityVote) {
        if (majorityVote.answerHash() == held.check.answerHash()) {
            completeCheck(held, index -> held.queries.get(index).answer());
        } else if (majorityVote.values().isEmpty()) {
            splitCheck(held);
        } else {
            HeldCheck.Vote ownVote = held.findVote(context.raft().nodeId(), majorityVote.index());
            if (ownVote != null && ownVote.answerHash() != majorityVote.answerHash()) {
                warnOfWrongAnswer(majorityVote.index());
            }
            completeCheck(held, index -> new Reply.Value(majorityVote.values().get(index)));
        }
    }

    /** Ends a check for which no hash can get a majority. */
    private void rejectVotes(HeldCheck held) {
        if (held.queries.size() > 1) {
            splitCheck(held);
        } else {
            failCheck(
                    held,
                    new Reply.Failure(
                            ErrorCode.UNAVAILABLE,
                            "the replicas of shard=" + replica.getShard()
                                    + " have different answers to the query, and none has a majority; check that the query is deterministic"));
        }
    }

    /** So a nondeterministic query fails no other, and the voters send the answers that differ from the leader's. */
    private void splitCheck(HeldCheck held) {
        if (checksById.remove(held.check.checkId()) != null) {
            held.queries.forEach(query -> startCheck(false, List.of(query)));
        }
    }

    private long computeRetryMillis(HeldCheck held) {
        long minDelayMillis = counter.hasDisagreement(held) ? RETRY_MILLIS : MISSING_VOTE_RETRY_MILLIS;
        return held.sentMillis + Math.max(minDelayMillis, held.sentMillis - held.startMillis);
    }

    private void failCheck(HeldCheck held, Reply.Failure failure) {
        completeCheck(held, index -> failure);
    }

    private void completeCheck(HeldCheck held, IntFunction<Reply> replies) {
        if (checksById.remove(held.check.checkId()) != null) {
            for (int index = 0; index < held.queries.size(); index++) {
                window.completeQuery(held.queries.get(index), replies.apply(index));
            }
        }
    }

    private void warnOfWrongAnswer(long index) {
        if (warnedTerm != replica.getTerm()) {
            warnedTerm = replica.getTerm();
            LOG.warn(
                    "shard={}: a majority has another answer to a query at index={} than this leader; check the node's memory, and that the query is deterministic",
                    replica.getShard(),
                    index);
        }
    }
}
