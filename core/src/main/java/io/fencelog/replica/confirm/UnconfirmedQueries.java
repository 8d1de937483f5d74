package io.fencelog.replica.confirm;

import io.fencelog.api.ErrorCode;
import io.fencelog.protocol.RaftMessage;
import io.fencelog.protocol.Reply;
import io.fencelog.raft.Peers;
import io.fencelog.replica.core.QueryRunner;
import io.fencelog.replica.core.ReplicaContext;
import io.fencelog.replica.core.ReplicaCore;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has every voter run a leader's queries, and returns the answer that a majority has computed, whether or not it is the leader's.
 * No replica halts or steps down over an answer, so no caller can harm a shard with a nondeterministic query.
 *
 * <p>Invariant: each vote is from a committed state at or after the read index, so it is linearizable and stays valid.
 */
final class UnconfirmedQueries {
    private static final Logger LOG = LoggerFactory.getLogger(UnconfirmedQueries.class);

    private static final long TIMEOUT_MILLIS = 3000;
    private static final long RETRY_MILLIS = 100;
    private static final long MISSING_VOTE_RETRY_MILLIS = 750;

    /** Includes the leader's own execution, so it bounds the time for which the checks in flight occupy a voter. */
    private static final long MAX_VOTE_DELAY_MILLIS = 100;

    /** The queries in flight of all shards. Appends share their connections, so this is far below a peer's congestion threshold. */
    private static final long MAX_NODE_QUERY_BYTES = 512 << 10;

    private static final int OBJECT_BYTES = 512;
    private static final long MAX_NODE_BYTES = 16 << 20;
    private static final long MAX_SHARD_BYTES = 4 << 20;

    private final ReplicaCore replica;
    private final ReplicaContext context;
    private final ConfirmationQuorum quorum;
    private final QueryRunner queryRunner;
    private final long windowBytes;
    private final long queryWindowBytes;

    /** In the order of their start. */
    private final Map<Long, HeldQuery> queriesById = new LinkedHashMap<>();

    private long heldBytes;
    private long heldQueryBytes;
    private long lastCheckId;
    private long warnedTerm;

    private record Vote(int nodeId, long index, long answerHash) {}

    private static final class HeldQuery {
        final Reply answer;
        final Consumer<Reply> callback;
        final long startMillis;

        /** The first is that of {@link #answer}. */
        final List<Vote> votes = new ArrayList<>();

        RaftMessage.QueryCheck check;
        long sentMillis;

        HeldQuery(RaftMessage.QueryCheck check, Reply answer, Consumer<Reply> callback, long startMillis) {
            this.check = check;
            this.answer = answer;
            this.callback = callback;
            this.startMillis = startMillis;
        }

        boolean hasVote(int nodeId, long answerHash) {
            for (Vote vote : votes) {
                if (vote.nodeId() == nodeId && vote.answerHash() == answerHash) {
                    return true;
                }
            }
            return false;
        }

        boolean hasAnyVote(int nodeId) {
            for (Vote vote : votes) {
                if (vote.nodeId() == nodeId) {
                    return true;
                }
            }
            return false;
        }

        boolean hasVoteAt(int nodeId, long index) {
            for (Vote vote : votes) {
                if (vote.nodeId() == nodeId && vote.index() == index) {
                    return true;
                }
            }
            return false;
        }

        long countBytes() {
            return (long) OBJECT_BYTES
                    + check.query().length
                    + (answer instanceof Reply.Value value ? value.bytes().length : 0);
        }
    }

    UnconfirmedQueries(
            ReplicaCore replica, ReplicaContext context, ConfirmationQuorum quorum, QueryRunner queryRunner) {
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
    void addQuery(boolean isRecovery, byte[] query, Reply answer, Consumer<Reply> callback) {
        if (!quorum.needsPeers()) {
            callback.accept(answer);
            return;
        }
        long hash = answer instanceof Reply.Value value
                ? QueryRunner.hashAnswer(value.bytes())
                : RaftMessage.QueryReport.FAILED;
        HeldQuery held = new HeldQuery(
                createCheck(++lastCheckId, hash, isRecovery, query),
                answer,
                callback,
                context.time().getMonotonicMillis());
        held.votes.add(new Vote(context.raft().nodeId(), replica.getAppliedIndex(), hash));
        queriesById.put(lastCheckId, held);
        heldBytes += held.countBytes();
        heldQueryBytes += query.length;
        sendChecks(held, true);
    }

    void onReport(int senderId, RaftMessage.QueryReport report) {
        HeldQuery held = queriesById.get(report.checkId());
        if (held == null || report.checkTerm() != held.check.term()) {
            return;
        }
        long hash = report.answerHash();
        held.votes.add(new Vote(senderId, report.index(), hash));
        boolean isOwnAnswer = hash == held.check.answerHash();
        if ((isOwnAnswer || hash != RaftMessage.QueryReport.FAILED)
                && quorum.isMetBy(nodeId -> held.hasVote(nodeId, hash))) {
            if (!isOwnAnswer && report.index() == held.votes.get(0).index()) {
                warnOfWrongAnswer(report.index());
            }
            completeQuery(held, isOwnAnswer ? held.answer : new Reply.Value(report.answer()));
        } else if (haveLiveVotersReported(held)) {
            completeQuery(
                    held,
                    new Reply.Failure(
                            ErrorCode.UNAVAILABLE,
                            "the replicas of shard=" + replica.getShard()
                                    + " have different answers to the query, and none has a majority; check that the query is deterministic"));
        }
    }

    /** Expires queries, and repeats the checks whose votes disagree or are missing. */
    void tick() {
        long nowMillis = context.time().getMonotonicMillis();
        List<HeldQuery> dueQueries = queriesById.values().stream()
                .takeWhile(held -> nowMillis - held.startMillis >= RETRY_MILLIS)
                .filter(held -> nowMillis >= Math.min(computeRetryMillis(held), held.startMillis + TIMEOUT_MILLIS))
                .toList();
        for (HeldQuery held : dueQueries) {
            if (nowMillis - held.startMillis >= TIMEOUT_MILLIS) {
                completeQuery(
                        held,
                        new Reply.Failure(
                                ErrorCode.NO_QUORUM,
                                "no majority of shard=" + replica.getShard()
                                        + " has computed one answer to the query"));
            } else {
                held.check = createCheck(
                        held.check.checkId(), held.check.answerHash(), held.check.recovery(), held.check.query());
                sendChecks(held, hasDisagreement(held));
            }
        }
    }

    void failAll(Reply.Failure failure) {
        List.copyOf(queriesById.values()).forEach(held -> completeQuery(held, failure));
    }

    /** Returns whether the leader must pause its queries. */
    boolean isSaturated() {
        if (heldBytes >= windowBytes || heldQueryBytes >= queryWindowBytes) {
            return true;
        }
        for (HeldQuery held : queriesById.values()) {
            if (!hasDisagreement(held)) {
                return context.time().getMonotonicMillis() - held.startMillis >= MAX_VOTE_DELAY_MILLIS;
            }
        }
        return false;
    }

    int getCount() {
        return queriesById.size();
    }

    /** No voter has passed the commit index, so all of them can answer from the same state, however often it changes. */
    private RaftMessage.QueryCheck createCheck(long checkId, long answerHash, boolean isRecovery, byte[] query) {
        return new RaftMessage.QueryCheck(
                replica.getShard(),
                replica.getTerm(),
                replica.getRaft().getLog().getCommitIndex(),
                checkId,
                answerHash,
                isRecovery,
                query);
    }

    /** Returns whether a majority has voted on {@code held}, which has no answer yet. */
    private boolean hasDisagreement(HeldQuery held) {
        return quorum.isMetBy(held::hasAnyVote);
    }

    private long computeRetryMillis(HeldQuery held) {
        long minDelayMillis = hasDisagreement(held) ? RETRY_MILLIS : MISSING_VOTE_RETRY_MILLIS;
        return held.sentMillis + Math.max(minDelayMillis, held.sentMillis - held.startMillis);
    }

    private void sendChecks(HeldQuery held, boolean includesVoted) {
        Peers peers = context.raft().peers();
        // A delivery waits for its one page, which must not starve behind appends.
        boolean ignoresCongestion = held.check.recovery()
                && !quorum.isMetBy(nodeId ->
                        nodeId == context.raft().nodeId() || (peers.isAlive(nodeId) && !peers.isCongested(nodeId)));
        for (int nodeId : replica.getMembership().voters()) {
            if (!includesVoted && held.hasAnyVote(nodeId)) {
                continue;
            }
            if (nodeId == context.raft().nodeId()) {
                if (!held.hasVoteAt(nodeId, held.check.index())) {
                    queryRunner.addCheck(held.check);
                    replica.requestFlush();
                }
            } else if (peers.isAlive(nodeId) && (ignoresCongestion || !peers.isCongested(nodeId))) {
                peers.send(nodeId, held.check);
            }
        }
        held.sentMillis = context.time().getMonotonicMillis();
    }

    private boolean haveLiveVotersReported(HeldQuery held) {
        for (int nodeId : replica.getMembership().voters()) {
            if (!held.hasVoteAt(nodeId, held.check.index())
                    && (nodeId == context.raft().nodeId()
                            || context.raft().peers().isAlive(nodeId))) {
                return false;
            }
        }
        return quorum.isMetBy(nodeId -> held.hasVoteAt(nodeId, held.check.index()));
    }

    private void completeQuery(HeldQuery held, Reply reply) {
        if (queriesById.remove(held.check.checkId()) != null) {
            heldBytes -= held.countBytes();
            heldQueryBytes -= held.check.query().length;
            held.callback.accept(reply);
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
