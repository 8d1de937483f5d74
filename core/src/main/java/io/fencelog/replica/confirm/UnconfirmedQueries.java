package io.fencelog.replica.confirm;

import io.fencelog.api.ErrorCode;
import io.fencelog.protocol.RaftMessage;
import io.fencelog.protocol.Reply;
import io.fencelog.raft.Leader;
import io.fencelog.raft.Peers;
import io.fencelog.replica.core.MessageRecovery;
import io.fencelog.replica.core.QueryBudget;
import io.fencelog.replica.core.QueryRunner;
import io.fencelog.replica.core.ReplicaContext;
import io.fencelog.replica.core.ReplicaCore;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has a majority run a leader's queries, and returns the answer that a majority has computed, whether or not it is the leader's.
 * No replica halts or steps down over an answer, so no caller can harm a shard with a nondeterministic query.
 *
 * <p>Invariant: each vote is from a committed state at or after the read index, and from a voter that confirmed the leader's term after
 * the query had arrived. So the votes are the query's ReadIndex round too, and its answer is linearizable.
 *
 * <p>If followers may commit before the leader, the check names an index that it has yet to apply, and it runs the queries again there.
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

    /** The queries in flight of all shards, besides the small ones of {@link QueryBudget}. Appends share their connections, so this is far below a peer's congestion threshold. */
    private static final long MAX_NODE_QUERY_BYTES = 512 << 10;

    private static final int MAX_QUERIES_PER_CHECK = 64;

    /** A voter runs a check without interruption, so a query and answer of this size get their own. */
    private static final int MIN_SEPARATE_BYTES = 2 << 10;

    private static final long MAX_NODE_BYTES = 16 << 20;
    private static final long MAX_SHARD_BYTES = 4 << 20;

    private final ReplicaCore replica;
    private final ReplicaContext context;
    private final ConfirmationQuorum quorum;
    private final QueryRunner queryRunner;
    private final VoterSelector selector;
    private final long windowBytes;
    private final long queryWindowBytes;

    /** In the order of their start. */
    private final Map<Long, HeldCheck> checksById = new LinkedHashMap<>();

    /** The checks that are not late yet, in the same order. Completed ones leave from the front. */
    private final Queue<HeldCheck> timelyChecks = new ArrayDeque<>();

    /** The checks that have gone to no majority, because too many voters were silent or congested. They may have completed since. */
    private final Set<HeldCheck> unsentChecks = new LinkedHashSet<>();

    /** The queries of this flush that have no check yet. */
    private List<HeldCheck.HeldQuery> uncheckedQueries = new ArrayList<>();

    private int heldCount;
    private long heldBytes;
    private long heldQueryBytes;
    private long lastCheckId;
    private long warnedTerm;

    UnconfirmedQueries(
            ReplicaCore replica,
            ReplicaContext context,
            ConfirmationQuorum quorum,
            VoterSelector selector,
            QueryRunner queryRunner) {
        this.selector = selector;
        this.queryRunner = queryRunner;
        this.replica = replica;
        this.context = context;
        this.quorum = quorum;
        windowBytes = computeWindowBytes(context);
        queryWindowBytes =
                MAX_NODE_QUERY_BYTES / Math.max(1, context.host().getMetadata().shardCount());
    }

    /** Returns the size of the queries and answers from which a shard's leader runs no further query. */
    static long computeWindowBytes(ReplicaContext context) {
        return Math.min(
                MAX_SHARD_BYTES,
                MAX_NODE_BYTES / Math.max(1, context.host().getMetadata().shardCount()));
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
        HeldCheck.HeldQuery held = holdQuery(query, answer, callback);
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
            startCheck(true, List.of(holdQuery(page, answer, callback)));
        } else {
            callback.accept(answer);
        }
    }

    /** Sends the check of the added queries, and asks further voters about the late checks. */
    void flush() {
        startSharedCheck();
        while (!timelyChecks.isEmpty()) {
            HeldCheck held = timelyChecks.element();
            if (checksById.containsKey(held.check.checkId())) {
                if (!selector.isLate(held.startNanos)) {
                    return;
                }
                Set<Integer> askedIds = Set.copyOf(held.askedIds);
                sendCheck(held, nodeId -> !askedIds.contains(nodeId) && !held.hasAnyVote(nodeId));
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
        if (!unsentChecks.isEmpty()) {
            sendUnsentChecks();
        }
        if (checksById.isEmpty()) {
            return;
        }
        long nowMillis = context.time().getMonotonicMillis();
        List<HeldCheck> dueChecks = checksById.values().stream()
                .takeWhile(held -> nowMillis - held.startMillis >= RETRY_MILLIS)
                .filter(held -> nowMillis >= Math.min(computeRetryMillis(held), held.startMillis + TIMEOUT_MILLIS))
                .toList();
        for (HeldCheck held : dueChecks) {
            boolean hasDisagreement = hasDisagreement(held);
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
                sendCheck(held, nodeId -> hasDisagreement || !held.hasAnyVote(nodeId));
            }
        }
    }

    void failAll(Reply.Failure failure) {
        List<HeldCheck.HeldQuery> unchecked = uncheckedQueries;
        uncheckedQueries = new ArrayList<>();
        timelyChecks.clear();
        unsentChecks.clear();
        List.copyOf(checksById.values()).forEach(held -> failCheck(held, failure));
        unchecked.forEach(query -> completeQuery(query, failure));
    }

    /** Returns whether the leader must pause its queries. */
    boolean isSaturated() {
        if (heldBytes >= windowBytes || heldQueryBytes >= queryWindowBytes) {
            return true;
        }
        for (HeldCheck held : checksById.values()) {
            if (!hasDisagreement(held)) {
                return context.time().getMonotonicMillis() - held.startMillis
                        >= MAX_VOTE_DELAY_MILLIS + selector.getMajorityRoundTripMillis();
            }
        }
        return false;
    }

    int getCount() {
        return heldCount;
    }

    /** A leader that has removed itself is no longer the only voter. */
    private boolean needsVotes() {
        return quorum.needsPeers()
                || (quorum.isDataShard()
                        && !replica.getMembership()
                                .voters()
                                .contains(context.raft().nodeId()));
    }

    private HeldCheck.HeldQuery holdQuery(byte[] query, Reply answer, Consumer<Reply> callback) {
        boolean isInNodeBudget = answer instanceof Reply.Value value
                && context.admission().queries.tryHoldQuery(query.length, value.bytes().length, heldCount);
        HeldCheck.HeldQuery held =
                new HeldCheck.HeldQuery(query, replica.getAppliedIndex(), answer, isInNodeBudget, callback);
        heldCount++;
        if (!isInNodeBudget) {
            heldBytes += held.countBytes();
            heldQueryBytes += query.length;
        }
        return held;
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
                        getCommitIndex(),
                        getCheckIndex(),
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
        sendCheck(held, nodeId -> isRecovery || selector.isSelected(nodeId));
    }

    private void addVote(HeldCheck held, HeldCheck.Vote vote) {
        held.votes.add(vote);
        compareVotes(held);
        HeldCheck.Vote majorityVote = findMajorityVote(held);
        if (majorityVote != null) {
            acceptVote(held, majorityVote);
        } else if (haveLiveVotersReported(held)) {
            rejectVotes(held);
        } else if (!held.hasDissent && hasDissentingVote(held)) {
            held.hasDissent = true;
            sendCheck(held, nodeId -> !held.askedIds.containsInt(nodeId));
        }
    }

    /** Tells the selector which followers have computed the leader's answers, and which have computed others from the same entries. */
    private void compareVotes(HeldCheck held) {
        for (HeldCheck.Vote vote : held.votes) {
            boolean isMatch = held.hasVote(context.raft().nodeId(), vote.answerHash());
            if (isMatch || held.findVote(context.raft().nodeId(), vote.index()) != null) {
                selector.onComparison(vote.nodeId(), VoterSelector.Subject.QUERIES, isMatch);
            }
        }
    }

    /** Returns a vote whose hash has a majority, with its values if any has them, or null. */
    private HeldCheck.@Nullable Vote findMajorityVote(HeldCheck held) {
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
    private boolean hasDissentingVote(HeldCheck held) {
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

    /** Returns whether a majority has voted on {@code held}, which has no answer yet. */
    private boolean hasDisagreement(HeldCheck held) {
        return quorum.isMetBy(held::hasAnyVote);
    }

    private long computeRetryMillis(HeldCheck held) {
        long minDelayMillis = hasDisagreement(held) ? RETRY_MILLIS : MISSING_VOTE_RETRY_MILLIS;
        return held.sentMillis + Math.max(minDelayMillis, held.sentMillis - held.startMillis);
    }

    /** Sends the check to the voters that pass {@code filter}. */
    private void sendCheck(HeldCheck held, IntPredicate filter) {
        RaftMessage.QueryCheck previous = held.check;
        long index = getCheckIndex();
        if (previous.index() != index) {
            held.askedIds.clear();
            held.check = new RaftMessage.QueryCheck(
                    previous.shard(),
                    previous.term(),
                    getCommitIndex(),
                    index,
                    previous.checkId(),
                    previous.answerHash(),
                    previous.recovery(),
                    previous.queries());
        }
        Peers peers = context.raft().peers();
        int ownId = context.raft().nodeId();
        // A delivery waits for its one page, which must not starve behind appends.
        boolean ignoresCongestion = previous.recovery() && !isMajorityReachable();
        boolean hasSkippedVoter = false;
        for (int nodeId : replica.getMembership().voters()) {
            if (nodeId == ownId || !filter.test(nodeId)) {
                continue;
            }
            if (ignoresCongestion ? peers.isAlive(nodeId) : selector.isReachable(nodeId)) {
                peers.send(nodeId, held.check);
                held.askedIds.addInt(nodeId);
                held.recipientIds.addInt(nodeId);
                selector.onRequestSent(nodeId, VoterSelector.Subject.QUERIES, previous.checkId());
            } else {
                hasSkippedVoter = true;
            }
        }
        if (hasSkippedVoter && !hasMajorityOfRecipients(held)) {
            unsentChecks.add(held);
        }
        if (!held.hasCurrentVote(ownId) && (filter.test(ownId) || index > getCommitIndex())) {
            held.askedIds.addInt(ownId);
            queryRunner.addCheck(held.check);
            replica.requestFlush();
        }
        held.sentMillis = context.time().getMonotonicMillis();
    }

    /** The oldest check without votes pauses all queries, so it must not wait for the interval after which a lost one is repeated. */
    private void sendUnsentChecks() {
        unsentChecks.removeIf(held -> !checksById.containsKey(held.check.checkId()) || hasMajorityOfRecipients(held));
        if (isMajorityReachable()) {
            List.copyOf(unsentChecks).forEach(held -> sendCheck(held, nodeId -> true));
        }
    }

    private boolean hasMajorityOfRecipients(HeldCheck held) {
        return quorum.isMetBy(nodeId -> nodeId == context.raft().nodeId() || held.recipientIds.containsInt(nodeId));
    }

    private boolean isMajorityReachable() {
        return quorum.isMetBy(nodeId -> nodeId == context.raft().nodeId() || selector.isReachable(nodeId));
    }

    /** Returns the lowest index that no follower can have passed when a check arrives, so that all answer from one state, however often it changes. */
    private long getCheckIndex() {
        Leader leader = replica.getRaft().getLeader();
        return Math.max(getCommitIndex(), leader == null ? 0 : leader.getDelegatedIndex());
    }

    private long getCommitIndex() {
        return replica.getRaft().getLog().getCommitIndex();
    }

    private boolean haveLiveVotersReported(HeldCheck held) {
        for (int nodeId : replica.getMembership().voters()) {
            if (!held.hasCurrentVote(nodeId)
                    && (nodeId == context.raft().nodeId()
                            || context.raft().peers().isAlive(nodeId))) {
                return false;
            }
        }
        return quorum.isMetBy(held::hasCurrentVote);
    }

    private void failCheck(HeldCheck held, Reply.Failure failure) {
        completeCheck(held, index -> failure);
    }

    private void completeCheck(HeldCheck held, IntFunction<Reply> replies) {
        if (checksById.remove(held.check.checkId()) != null) {
            for (int index = 0; index < held.queries.size(); index++) {
                completeQuery(held.queries.get(index), replies.apply(index));
            }
        }
    }

    private void completeQuery(HeldCheck.HeldQuery query, Reply reply) {
        heldCount--;
        if (query.isInNodeBudget()) {
            context.admission().queries.releaseQuery();
        } else {
            heldBytes -= query.countBytes();
            heldQueryBytes -= query.query().length;
        }
        query.callback().accept(reply);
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
