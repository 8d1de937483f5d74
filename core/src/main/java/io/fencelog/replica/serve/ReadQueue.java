package io.fencelog.replica.serve;

import io.fencelog.api.ErrorCode;
import io.fencelog.protocol.MessageReplies;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.protocol.SessionId;
import io.fencelog.raft.Leader;
import io.fencelog.raft.RaftLog;
import io.fencelog.replica.core.AppliedState;
import io.fencelog.replica.core.QueryRunner;
import io.fencelog.replica.core.ReplicaContext;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A leader's reads. Each waits for its ReadIndex round or, as a query, for votes that replace it, and a subscriber's first waits for new records. */
public final class ReadQueue {
    private static final int MAX_READ_BYTES = 1 << 20;

    /** A subscriber replays all shards at once, and commits wait while the event loop encodes and sends their pages. */
    private static final int MAX_POLL_BYTES = 256 << 10;
    /** The least time between two rounds of replies to subscribers, so that under load a reply carries several records. */
    private static final long POLL_INTERVAL_NANOS = 4_000_000;

    /** A subscriber with this many records to read does not wait for that interval. */
    private static final int IMMEDIATE_RECORD_COUNT = 256;

    /** The last settled sequence of a session that is closed or fenced. */
    private static final long CLOSED_SESSION = Long.MAX_VALUE;

    /** No budget knows the size of a query's result in advance, so further queries wait for the next flush. */
    private static final int MAX_RESULT_BYTES_PER_FLUSH = 1 << 20;

    /** Below a caller's timeout, so that a backlog holds no query beside its retry. Like that timeout, it includes stalls of the loop. */
    private static final long QUERY_EXPIRY_MILLIS = 1000;

    private static final long NO_ROUND = 0;
    private static final long SLOW_QUERY_MILLIS = 2;
    private static final long MAX_QUERY_PAUSE_MILLIS = 2000;

    /** The part of a pause that is deferred, so that occasional slow queries wait for no tick. */
    private static final long QUERY_BURST_MILLIS = 100;

    /** A query of this duration may have met a stall of the process, so it causes a pause only if it has a recent predecessor. */
    private static final long LONG_QUERY_MILLIS = 50;

    private static final long LONG_QUERY_MEMORY_MILLIS = 10_000;
    private static final int MAX_SMALL_QUERY_BYTES = 1 << 10;

    private static final Reply QUERY_EXPIRY = new Reply.Failure(
            ErrorCode.UNAVAILABLE,
            "the query was not executed, because it waited behind large results, slow queries or unconfirmed answers for "
                    + QUERY_EXPIRY_MILLIS + " ms");

    private final ReplicaContext context;
    private final AppliedState applied;
    private final Leader leader;
    private final RaftLog log;
    private final boolean hasQueryVotes;
    private final PageReadQueue pageReads;
    private final Queue<PendingRead> pendingReads = new ArrayDeque<>();

    /** Separate, so that no other read waits for the voters' answers to queries. */
    private final Queue<PendingRead> smallQueries = new ArrayDeque<>();

    /** One of these can fill the shard's window for a round trip, so they do not hold up {@link #smallQueries}. */
    private final Queue<PendingRead> largeQueries = new ArrayDeque<>();

    private final Queue<Poll> polls = new ArrayDeque<>();

    /** The lowest {@code fromOffset} in {@link #polls}, which saves scanning them while there is no new record. */
    private long minPollOffset = Long.MAX_VALUE;

    private long nextPollNanos;
    private int flushResultBytes;
    private boolean wasWindowFull;
    private long queryResumeMillis = Long.MIN_VALUE;
    private long lastLongQueryMillis = Long.MIN_VALUE;
    private long lastLargeQueryMillis = Long.MIN_VALUE;

    private record PendingRead(
            long round, long readIndex, long startMillis, Request request, Consumer<Reply> callback) {}

    /** {@code nextIndex} is that of the first entry that the leader appends after the poll's arrival. */
    private record Poll(long deadlineMillis, long nextIndex, Request.Read read, Consumer<Reply> callback) {}

    /** With {@code hasQueryVotes}, the caller releases the outcome of a query only after a majority has confirmed this leader's term. */
    public ReadQueue(ReplicaContext context, AppliedState applied, Leader leader, RaftLog log, boolean hasQueryVotes) {
        this.hasQueryVotes = hasQueryVotes;
        this.context = context;
        this.applied = applied;
        this.leader = leader;
        this.log = log;
        pageReads = new PageReadQueue(applied.reader, context::getNowMillis);
    }

    public void add(Request request, Consumer<Reply> callback) {
        if (request instanceof Request.Read read
                && read.waitMillis() > 0
                && applied.state.getEndOffset() - read.fromOffset() < IMMEDIATE_RECORD_COUNT
                && findRefusal(read) == null) {
            addPoll(new Poll(context.getNowMillis() + read.waitMillis(), log.getLastIndex() + 1, read, callback));
        } else {
            addPendingRead(request, callback);
        }
    }

    /** Serves reads until {@code isPaused}, and queries until {@code isWindowFull}. Returns whether polls became due, which the next flush serves or confirms. */
    public boolean serveConfirmed(BooleanSupplier isPaused, BooleanSupplier isWindowFull) {
        while (isFirstDue(pendingReads) && !isPaused.getAsBoolean()) {
            PendingRead read = pendingReads.remove();
            serve(read.request(), read.callback());
        }
        serveQueries(isWindowFull);
        if (hasRecordsForPolls() && context.time().getMonotonicNanos() >= nextPollNanos) {
            servePolls();
            return true;
        }
        return false;
    }

    /** Returns whether {@link #serveConfirmed} stopped at {@link #MAX_RESULT_BYTES_PER_FLUSH} and left queries waiting. */
    public boolean hasBacklog() {
        return flushResultBytes >= MAX_RESULT_BYTES_PER_FLUSH && !(smallQueries.isEmpty() && largeQueries.isEmpty());
    }

    /**
     * Schedules the replies to the polls that have records or have expired. The commit of an entry that followed a poll's arrival is a ReadIndex round:
     * a majority has acknowledged it in this term since then. So a poll with records needs its own round only without such an entry.
     */
    public void servePolls() {
        pageReads.expireReads();
        if (hasRecordsForPolls()) {
            nextPollNanos = context.time().getMonotonicNanos() + POLL_INTERVAL_NANOS;
        }
        minPollOffset = Long.MAX_VALUE;
        for (int remainingCount = polls.size(); remainingCount > 0; remainingCount--) {
            Poll poll = polls.remove();
            boolean hasRecords = poll.read().fromOffset() < applied.state.getEndOffset();
            if (hasRecords && poll.nextIndex() <= log.getLastIndex()) {
                pendingReads.add(new PendingRead(
                        NO_ROUND, poll.nextIndex(), context.time().getMonotonicMillis(), poll.read(), poll.callback()));
            } else if (hasRecords || context.getNowMillis() >= poll.deadlineMillis()) {
                addPendingRead(poll.read(), poll.callback());
            } else {
                addPoll(poll);
            }
        }
    }

    public void failAll(Reply.Failure failure) {
        pendingReads.forEach(read -> read.callback().accept(failure));
        smallQueries.forEach(query -> query.callback().accept(failure));
        largeQueries.forEach(query -> query.callback().accept(failure));
        polls.forEach(poll -> poll.callback().accept(failure));
        pageReads.failAll(failure);
    }

    public int getWaitingCount() {
        return pendingReads.size() + smallQueries.size() + largeQueries.size();
    }

    private void serveQueries(BooleanSupplier isWindowFull) {
        boolean hadBacklog = hasBacklog() || wasWindowFull;
        flushResultBytes = 0;
        wasWindowFull = false;
        while (flushResultBytes < MAX_RESULT_BYTES_PER_FLUSH) {
            if (hadBacklog) {
                expireQueries(smallQueries);
                expireQueries(largeQueries);
            }
            boolean isLarge = isLargeQueryNext();
            if (!isLarge && !isFirstDue(smallQueries)) {
                return;
            }
            if (isWindowFull.getAsBoolean() || context.time().getMonotonicMillis() < queryResumeMillis) {
                wasWindowFull = true;
                return;
            }
            PendingRead query = (isLarge ? largeQueries : smallQueries).remove();
            long startMillis = context.time().getMonotonicMillis();
            if (isLarge) {
                lastLargeQueryMillis = startMillis;
            }
            serve(query.request(), query.callback());
            pauseAfterSlowQuery(startMillis);
        }
    }

    private void expireQueries(Queue<PendingRead> queries) {
        while (isFirstDue(queries)
                && context.time().getMonotonicMillis() - queries.element().startMillis() > QUERY_EXPIRY_MILLIS) {
            queries.remove().callback().accept(QUERY_EXPIRY);
        }
    }

    /** A large query follows the small ones that arrived before it, or before the previous large one ran. So neither kind starves. */
    private boolean isLargeQueryNext() {
        return isFirstDue(largeQueries)
                && (!isFirstDue(smallQueries)
                        || smallQueries.element().startMillis()
                                > Math.max(largeQueries.element().startMillis(), lastLargeQueryMillis));
    }

    /** A voter may run the queries of all its shards, so a slow query is followed by a multiple of its time for replication. */
    private void pauseAfterSlowQuery(long startMillis) {
        long durationMillis = context.time().getMonotonicMillis() - startMillis;
        if (durationMillis >= LONG_QUERY_MILLIS) {
            boolean isIsolated = lastLongQueryMillis < startMillis - LONG_QUERY_MEMORY_MILLIS;
            lastLongQueryMillis = startMillis + durationMillis;
            if (isIsolated) {
                return;
            }
        }
        if (durationMillis >= SLOW_QUERY_MILLIS) {
            int factor = 2 * Math.min(4, context.host().getMetadata().shardCount());
            queryResumeMillis = Math.max(queryResumeMillis, startMillis - QUERY_BURST_MILLIS)
                    + durationMillis
                    + Math.min(MAX_QUERY_PAUSE_MILLIS, (factor - 1) * durationMillis);
        }
    }

    private boolean isFirstDue(Queue<PendingRead> reads) {
        PendingRead first = reads.peek();
        return first != null
                && first.round() <= leader.getConfirmedReadRound()
                && first.readIndex() <= applied.getIndex();
    }

    private void addPendingRead(Request request, Consumer<Reply> callback) {
        Queue<PendingRead> reads = pendingReads;
        if (request instanceof Request.Query query) {
            reads = query.query().length <= MAX_SMALL_QUERY_BYTES ? smallQueries : largeQueries;
        }
        reads.add(new PendingRead(
                hasQueryVotes && request instanceof Request.Query ? NO_ROUND : leader.requestReadRound(),
                log.getCommitIndex(),
                context.time().getMonotonicMillis(),
                request,
                callback));
    }

    private Reply.@Nullable Failure findRefusal(Request request) {
        if (request instanceof Request.CheckSession check) {
            return applied.state.findFence(check.session());
        }
        SessionId reader = request instanceof Request.SessionRead read ? read.session() : null;
        if (reader != null && applied.state.getSettledThrough(reader) == CLOSED_SESSION) {
            return reader.createFencedFailure();
        }
        return request instanceof Request.Read read
                ? applied.state.findOffsetRefusal(read.generation(), read.fromOffset())
                : null;
    }

    private void addPoll(Poll poll) {
        polls.add(poll);
        minPollOffset = Math.min(minPollOffset, poll.read().fromOffset());
    }

    private boolean hasRecordsForPolls() {
        return minPollOffset < applied.state.getEndOffset();
    }

    private void serve(Request request, Consumer<Reply> callback) {
        Reply.Failure refusal = findRefusal(request);
        if (refusal != null) {
            callback.accept(refusal);
        } else if (request instanceof Request.Query query) {
            callback.accept(runQuery(query));
        } else if (request instanceof Request.Read read) {
            pageReads.readPage(
                    read.fromOffset(),
                    read.maxRecords(),
                    Math.min(read.maxBytes(), read.waitMillis() == 0 ? MAX_READ_BYTES : MAX_POLL_BYTES),
                    callback);
        } else if (request instanceof Request.ReadRecords read) {
            pageReads.readRecords(read, callback);
        } else if (request instanceof Request.CheckSession) {
            callback.accept(new Reply.Done());
        } else if (request instanceof Request.GetEpoch get) {
            callback.accept(new Reply.Epoch(false, applied.state.getGrantedEpoch(get.clientId())));
        } else if (request instanceof Request.DescribeMessages) {
            callback.accept(
                    MessageReplies.encodePairs(applied.state.getMessages().describePairs()));
        } else if (request instanceof Request.DescribePair pair) {
            callback.accept(applied.state.describePair(pair.otherShard()).encode());
        } else if (request instanceof Request.GetMembership) {
            callback.accept(new Reply.Value(
                    log.getMembershipAt(applied.getIndex()).withoutSwap().encode()));
        } else {
            callback.accept(applied.state.describe());
        }
    }

    private Reply runQuery(Request.Query query) {
        try {
            byte[] value = QueryRunner.runQuery(applied.state, query.query());
            flushResultBytes += value.length;
            return new Reply.Value(value);
        } catch (Throwable exception) {
            // A query changes no state. One that ended the process would be retried through every other node, and end
            // those too.
            return new Reply.Failure(
                    ErrorCode.INVALID_REQUEST,
                    "the query failed: " + Objects.requireNonNullElseGet(exception.getMessage(), exception::toString));
        }
    }
}
