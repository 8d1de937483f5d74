package io.fencelog.replica.confirm;

import io.fencelog.protocol.AppliedEntry;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.protocol.RaftMessage;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.raft.Leader;
import io.fencelog.raft.Leadership;
import io.fencelog.replica.core.Applier;
import io.fencelog.replica.core.MessageRecovery;
import io.fencelog.replica.core.QueryRunner;
import io.fencelog.replica.core.ReplicaContext;
import io.fencelog.replica.core.ReplicaCore;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/** Holds a leader's replies until a majority has computed them, and computes a voter's votes on its leader's. */
public final class Confirmation {
    /** Commits this fast meet no busy event loop, so the rows of a delegation cost less than the hop that it saves. See journal/delegated-commit.md. */
    private static final long IDLE_COMMIT_NANOS = 1_200_000;

    private final ReplicaCore replica;
    private final ReplicaContext context;
    private final Applier applier;
    private final QueryRunner queryRunner;
    private final ConfirmationQuorum quorum;
    private final VoterSelector selector;
    private final UnconfirmedQueries unconfirmedQueries;
    private final UnconfirmedReplies unconfirmedReplies;
    private final ResultReporter resultReporter;

    public Confirmation(ReplicaCore replica, ReplicaContext context, Applier applier, QueryRunner queryRunner) {
        this.replica = replica;
        this.context = context;
        this.applier = applier;
        this.queryRunner = queryRunner;
        quorum = new ConfirmationQuorum(replica, context);
        selector = new VoterSelector(replica, context, quorum);
        unconfirmedQueries = new UnconfirmedQueries(replica, context, quorum, selector, queryRunner);
        unconfirmedReplies = new UnconfirmedReplies(replica, context, applier, quorum, selector);
        resultReporter = new ResultReporter(replica, context, applier);
        applier.setHashListener(unconfirmedReplies::onEntryApplied);
    }

    public static QueryRunner createQueryRunner(ReplicaContext context) {
        // Twice the window leaves room for repeated checks.
        return new QueryRunner(
                2 * QueryWindow.computeWindowBytes(context),
                context.admission().queries,
                context.time()::getMonotonicMillis);
    }

    public void onReport(int senderId, RaftMessage.ResultReport report) {
        quorum.setCopied(senderId, report.copied());
        unconfirmedReplies.onReport(senderId, report);
    }

    public void onReport(int senderId, RaftMessage.QueryReport report) {
        quorum.setCopied(senderId, report.copied());
        unconfirmedQueries.onReport(senderId, report);
    }

    public void onResultQuery(int senderId, long index) {
        resultReporter.onQuery(senderId, index);
    }

    /** Returns whether {@link #holdReply} releases the outcome of a query only after a majority has confirmed the leader's term. */
    public boolean hasQueryVotes() {
        return quorum.isDataShard();
    }

    /** Passes the leader's {@code reply} to {@code callback} once it is confirmed. */
    public void holdReply(Request request, Reply reply, Consumer<Reply> callback) {
        if (request instanceof Request.Query query && UnconfirmedQueries.isOutcome(reply)) {
            unconfirmedQueries.addQuery(query.query(), reply, callback);
        } else if (request instanceof Request.ReadRecords read && reply instanceof Reply.Value) {
            unconfirmedReplies.addRecords(read.getMaxOffset(), reply, callback);
        } else {
            unconfirmedReplies.addReply(reply, callback);
        }
    }

    /** Tells {@code callback} whether a majority has computed this leader's results and messages so far, within a timeout. */
    public void confirmResults(Consumer<Boolean> callback) {
        if (replica.isServing()) {
            unconfirmedReplies.addBarrier(reply -> callback.accept(reply instanceof Reply.Done));
        } else {
            callback.accept(false);
        }
    }

    /**
     * Tells {@code callback} whether a majority has the same results as this leader, and rebuilds messages with the same
     * {@code hash} from {@code entries}. If it rebuilds others, another voter must deliver them, so this one transfers its role.
     */
    public void confirmRecovery(List<AppliedEntry> entries, byte[] hash, Consumer<Boolean> callback) {
        confirmRecovery(MessageRecovery.encodePage(entries), hash, callback);
    }

    /** As {@link #confirmRecovery(List, byte[], Consumer)}, for an input of {@link MessageRecovery#runCheck}. */
    public void confirmRecovery(byte[] check, byte[] hash, Consumer<Boolean> callback) {
        confirmResults(isConfirmed -> {
            Leadership leadership = replica.findLeadership();
            if (!isConfirmed || leadership == null || replica.hasDisputedResults()) {
                callback.accept(false);
                return;
            }
            Reply.Value answer = new Reply.Value(hash);
            unconfirmedQueries.addRecoveryCheck(check, answer, reply -> {
                boolean isMatch = reply instanceof Reply.Value value && Arrays.equals(value.bytes(), hash);
                if (!isMatch && reply instanceof Reply.Value) {
                    boolean unused = replica.getMembership().voters().stream().anyMatch(leadership::transferTo);
                }
                callback.accept(isMatch);
            });
        });
    }

    /** See {@link UnconfirmedReplies#requestEarlyReports}. {@code commitNanos} is the duration of the recent commits. */
    public void requestEarlyReports(Leader leader, long commitNanos) {
        if (selector.areFollowersDistant()
                || (commitNanos < IDLE_COMMIT_NANOS && context.network().isPolling())) {
            unconfirmedReplies.requestEarlyReports(leader);
        }
    }

    /** Called by a serving leader. */
    public void tick() {
        selector.tick();
        unconfirmedQueries.tick();
    }

    /** Releases the confirmed replies, and sends the requests for votes and the reports of results that are due. */
    public void flush() {
        unconfirmedReplies.flush();
        unconfirmedQueries.flush();
        resultReporter.flush();
    }

    public void flushIfSaturated() {
        if (unconfirmedReplies.isSaturated()) {
            unconfirmedReplies.flush();
        }
    }

    /** Runs the checks of queries that are due, and reports their answers to the leader. */
    public void reportQueryAnswers() {
        if (!queryRunner.hasChecks()) {
            return;
        }
        applier.runQueryChecks();
        for (QueryRunner.Answer answer : queryRunner.takeAnswers()) {
            if (replica.isLeading()) {
                unconfirmedQueries.onOwnAnswer(answer);
            } else if (replica.getLeaderId() != NodeInfo.NO_NODE) {
                RaftMessage.QueryReport report = new RaftMessage.QueryReport(
                        replica.getShard(),
                        0,
                        answer.check().term(),
                        answer.check().checkId(),
                        answer.index(),
                        answer.hash(),
                        replica.isStateCopied(),
                        answer.getReportedValue());
                context.raft().peers().send(replica.getLeaderId(), report);
            }
        }
    }

    /** Returns whether a leader's replies wait for this replica to apply its log. */
    public boolean isAwaitedByLeader() {
        return resultReporter.hasOpenQuery() || queryRunner.hasChecks();
    }

    /** See {@link UnconfirmedReplies#permitsApply}. */
    public boolean permitsApply() {
        return unconfirmedReplies.permitsApply();
    }

    /** See {@link UnconfirmedReplies#isSaturated}. */
    public boolean isSaturated() {
        return unconfirmedReplies.isSaturated();
    }

    public boolean areQueriesSaturated() {
        return unconfirmedQueries.isSaturated();
    }

    /** See {@link UnconfirmedReplies#getBacklogDelayMillis}. */
    public long getBacklogDelayMillis() {
        return unconfirmedReplies.getBacklogDelayMillis();
    }

    public int countHeldReplies() {
        return unconfirmedReplies.getCount() + unconfirmedQueries.getCount();
    }

    /** Fails the held replies, whose results the applied state no longer has. */
    public void failReplies() {
        unconfirmedReplies.failAll();
    }

    /** Fails the held answers of queries, at the end of the leader's term. */
    public void failQueries(Reply.Failure failure) {
        unconfirmedReplies.forgetDelegation();
        unconfirmedQueries.failAll(failure);
    }
}
