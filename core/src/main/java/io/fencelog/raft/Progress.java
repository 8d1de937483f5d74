package io.fencelog.raft;

import io.fencelog.protocol.EntryDigest;
import io.fencelog.protocol.LogEntry;
import io.fencelog.protocol.RaftMessage;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A leader's replication to one follower: what it has acknowledged, and what to send next. */
final class Progress {
    private static final long RETRY_MILLIS = 100;

    /** Repairing a lost entry takes two exchanges of empty messages, each of which a lossy link may lose too. */
    private static final long UNANSWERED_RETRY_MILLIS = 20;

    private static final long COMMIT_NOTICE_MILLIS = 20;
    private static final long IDLE_CHECK_MILLIS = 2000;
    /** After this much silence, a new snapshot replaces the backlog of evicted entries. */
    private static final long BACKLOG_EXPIRY_MILLIS = 3000;

    private static final long NOT_AWAITING = Long.MAX_VALUE;

    final int nodeId;

    private final ShardContext context;
    private final RaftLog log;
    /** The last reply, whose flags describe the follower's current boot. */
    private RaftMessage.@Nullable AppendReply lastReply;

    private long matchIndex;
    private long sentIndex;
    private State state = State.REPLICATE;
    /** Set from when the follower falls behind the entries in memory until it has been sent all of them. */
    private @Nullable DiskCatchUp diskCatchUp;

    /** Outlasts {@link #diskCatchUp} if the follower needs another snapshot. */
    private @Nullable CatchUpTrend trend;

    /** Set while the follower gets no entries, so that it keeps the disk space that a trim needs. */
    private @Nullable TrimOffer trimOffer;

    private long confirmedReadRound;
    private long sentReadRound;
    private long sentCommitIndex;
    private long rejoinIndex;
    private long sendMillis;
    private long lastLagMillis;
    private long exchangeMillis;
    private long awaitingSinceMillis = NOT_AWAITING;
    private boolean replyRequired = true;
    private boolean commitNoticeDue;
    private boolean majorityAwaitsSnapshot;

    /** The highest {@code sentIndex} whose successors were not in storage. */
    private long unreadableIndex = -1;

    private enum State {
        /** {@code sentIndex} is a guess at the follower's log end, and no entries are sent. */
        PROBE,
        /** Entries are sent without waiting for replies, up to a byte limit. */
        REPLICATE,
        /** The follower is told to fetch a snapshot, until it reports a log that reaches the stored entries. */
        SNAPSHOT
    }

    Progress(ShardContext context, int nodeId) {
        this.context = context;
        this.nodeId = nodeId;
        log = context.log();
        sentIndex = log.getLastIndex();
    }

    void onReply(RaftMessage.AppendReply reply) {
        if (lastReply != null && lastReply.bootId() != reply.bootId()) {
            // The follower may have restarted with an older disk.
            matchIndex = 0;
            confirmedReadRound = 0;
            rejoinIndex = 0;
        }
        lastReply = reply;
        exchangeMillis = context.getNowMillis();
        awaitingSinceMillis = NOT_AWAITING;
        confirmedReadRound = Math.max(confirmedReadRound, reply.readRound());
        if (reply.accepted()) {
            matchIndex = Math.max(matchIndex, reply.index());
            if (trimOffer != null) {
                trimOffer.onAcknowledged(reply.index());
            }
            if (matchIndex >= sentIndex) {
                sentIndex = matchIndex;
                state = State.REPLICATE;
            }
        } else if (reply.index() >= matchIndex) {
            long guessIndex = Math.max(matchIndex, guessMatchIndex(reply));
            if (guessIndex < sentIndex) {
                sentIndex = guessIndex;
                state = State.PROBE;
                replyRequired = true;
            }
        }
    }

    /** Skips all entries whose term exceeds the follower's, also evicted ones, which would otherwise cost a read each. */
    private long guessMatchIndex(RaftMessage.AppendReply rejection) {
        long index = log.findLastIndexWithTermAtMost(rejection.index(), rejection.indexTerm());
        return index >= log.getBaseIndex()
                ? index
                : Math.min(index, context.owner().findTermEndIndex(rejection.indexTerm()));
    }

    /** Appends a Rejoin entry for a follower that asks for one, and grants it once it is committed and stored there. */
    void advanceRejoin(Leader leader) {
        if (lastReply == null || !lastReply.rejoinRequested()) {
            return;
        }
        if (rejoinIndex == 0) {
            rejoinIndex = leader.appendBarrier();
        } else if (rejoinIndex <= Math.min(matchIndex, log.getCommitIndex())) {
            context.send(nodeId, new RaftMessage.RejoinGranted(context.shard(), context.getTerm(), lastReply.bootId()));
        }
    }

    void setPaused(boolean isPaused) {
        if (!isPaused) {
            trimOffer = null;
        } else if (trimOffer == null) {
            trimOffer = new TrimOffer(context);
            diskCatchUp = null;
            trend = null;
        }
    }

    void requestReply() {
        replyRequired = true;
    }

    /** Schedules an empty message that reveals lost entries or replies, or that carries the commit index. */
    void tick(boolean majorityAwaitsSnapshot) {
        this.majorityAwaitsSnapshot = majorityAwaitsSnapshot;
        long nowMillis = context.getNowMillis();
        replyRequired |= nowMillis - exchangeMillis >= getCheckIntervalMillis();
        commitNoticeDue = sentCommitIndex < log.getCommitIndex()
                && nowMillis - sendMillis >= COMMIT_NOTICE_MILLIS
                && matchIndex == log.getLastIndex();
        if (trend != null
                && ((matchIndex >= log.getBaseIndex() && sentIndex == log.getLastIndex())
                        || context.getPeers().getSilenceMillis(nodeId) >= BACKLOG_EXPIRY_MILLIS)) {
            diskCatchUp = null;
            trend = null;
        }
        if (trend != null) {
            trend.addSample(nowMillis, state != State.SNAPSHOT, matchIndex, log.getLastIndex());
            if (diskCatchUp != null) {
                diskCatchUp.setLagGrowing(trend.needsThrottle());
            }
        }
    }

    private long getCheckIntervalMillis() {
        if (awaitingSinceMillis != NOT_AWAITING) {
            return diskCatchUp == null && context.getPeers().isAlive(nodeId) ? UNANSWERED_RETRY_MILLIS : RETRY_MILLIS;
        }
        boolean idle = isActive() && matchIndex == log.getLastIndex() && confirmedReadRound == sentReadRound;
        return idle ? IDLE_CHECK_MILLIS : RETRY_MILLIS;
    }

    /** Sends up to about {@code budgetBytes} of entries, or an empty message if one is due. */
    void flush(long readRound, long budgetBytes) {
        boolean messageDue = replyRequired || commitNoticeDue || readRound > sentReadRound;
        Peers peers = context.getPeers();
        if ((!messageDue && sentIndex == log.getLastIndex()) || peers.isCongested(nodeId) || context.isDiskStalled()) {
            if (replyRequired) {
                startAwaiting();
            }
            return;
        }
        long baseIndex = log.getBaseIndex();
        RaftMessage offer = trimOffer != null && replyRequired ? trimOffer.createRequest() : null;
        if (offer != null) {
            send(offer);
            return;
        }
        if (sentIndex < baseIndex && trimOffer != null) {
            // Even an empty message would need a read of the evicted entry.
            exchangeMillis = replyRequired ? context.getNowMillis() : exchangeMillis;
            replyRequired = false;
            awaitingSinceMillis = NOT_AWAITING;
            return;
        }
        if (sentIndex < baseIndex) {
            flushEvicted(readRound);
            return;
        }
        long windowBytes =
                context.node().maxInFlightBytes() - log.getBytesBetween(Math.max(matchIndex, baseIndex), sentIndex);
        long remainingBytes = state != State.REPLICATE || trimOffer != null || !peers.isAlive(nodeId)
                ? 0
                : Math.min(budgetBytes, windowBytes);
        while (messageDue || (remainingBytes > 0 && sentIndex < log.getLastIndex())) {
            List<LogEntry> entries = log.getSlices(
                    sentIndex,
                    log.getLastIndex(),
                    Math.min(remainingBytes, context.node().chunkBytes()));
            remainingBytes -= log.getBytesBetween(sentIndex, sentIndex + entries.size());
            int checksum = isChecksumDue() ? log.getDigest(sentIndex).checksum() : EntryDigest.NO_CHECKSUM;
            sendEntries(log.getTerm(sentIndex), checksum, entries, readRound);
            messageDue = false;
        }
    }

    private void flushEvicted(long readRound) {
        DiskCatchUp evicted = diskCatchUp == null ? new DiskCatchUp(context) : diskCatchUp;
        diskCatchUp = evicted;
        trend = trend == null ? new CatchUpTrend() : trend;
        // A follower that applies the entries itself can decide a dispute. One that copies this leader's state cannot.
        boolean isDisputed = context.owner().isStateDisputed();
        if (sentIndex > unreadableIndex
                && (isDisputed
                        || context.owner().isLogCheaperThanSnapshot(sentIndex)
                        || context.owner().isLogReplacingSnapshot(sentIndex))) {
            state = state == State.SNAPSHOT ? State.PROBE : state;
        } else if (sentIndex < evicted.getBaseIndex()) {
            state = State.SNAPSHOT;
            // A recovering follower cannot complete a majority, so it does not compete with those that can.
            if (replyRequired && (!majorityAwaitsSnapshot || lastReply == null || isActive())) {
                send(evicted.createSnapshotRequest(majorityAwaitsSnapshot || isDisputed));
            }
            return;
        }
        if (!context.getPeers().isAlive(nodeId)) {
            // The backlog of a silent follower expires at each tick, so its first entries would be read again and
            // again.
            return;
        }
        boolean isSent;
        do {
            isSent = trySendEvicted(evicted, readRound);
        } while (isSent && sentIndex < log.getBaseIndex() && !context.getPeers().isCongested(nodeId));
    }

    /** Returns whether it sent entries. */
    private boolean trySendEvicted(DiskCatchUp evicted, long readRound) {
        boolean entriesDue = evicted.updateWindow(matchIndex, sentIndex) && state == State.REPLICATE;
        List<LogEntry> stored = entriesDue || replyRequired ? evicted.pollEntries(sentIndex) : null;
        if (stored == null) {
            return false;
        }
        if (stored.size() < 2) {
            // The entries were compacted or lie in a gap, so the follower needs a later snapshot.
            diskCatchUp = null;
            unreadableIndex = sentIndex;
            return false;
        }
        EntryDigest previous = EntryDigest.of(stored.get(0));
        List<LogEntry> entries = entriesDue ? stored.subList(1, stored.size()) : List.of();
        sendEntries(previous.term(), previous.checksum(), entries, readRound);
        if (entriesDue) {
            evicted.recordSent(sentIndex);
        }
        return entriesDue;
    }

    /** Keeps checksums off the commit path, where the follower has already matched an entry of this leader. */
    private boolean isChecksumDue() {
        return replyRequired || matchIndex == 0;
    }

    private void sendEntries(long previousTerm, int previousChecksum, List<LogEntry> entries, long readRound) {
        if (matchIndex == sentIndex && confirmedReadRound == sentReadRound) {
            exchangeMillis = context.getNowMillis();
        }
        sentCommitIndex = log.getCommitIndex();
        sentReadRound = readRound;
        send(new RaftMessage.AppendEntries(
                context.shard(),
                context.getTerm(),
                sentIndex,
                previousTerm,
                previousChecksum,
                sentCommitIndex,
                readRound,
                replyRequired,
                entries));
        sentIndex += entries.size();
    }

    /** Returns the acknowledged index that counts toward a commit: none while the follower recovers. */
    long getCountedIndex() {
        return isActive() ? matchIndex : 0;
    }

    long getCountedReadRound() {
        return isActive() ? confirmedReadRound : 0;
    }

    /** Returns whether the follower counts for CheckQuorum. One that has not replied yet gets the timeout to do so. */
    boolean isInContact() {
        long timeoutMillis = Math.max(
                context.node().quorumTimeoutMillis(), context.getPeers().getFailureTimeoutMillis(nodeId));
        // The first message may have to open the connection, which takes another round trip.
        long replyTimeoutMillis = timeoutMillis + 2 * context.getPeers().getRoundTripMillis(nodeId);
        return (lastReply == null || isActive())
                && context.getPeers().getSilenceMillis(nodeId) <= timeoutMillis
                && context.getNowMillis() - awaitingSinceMillis <= replyTimeoutMillis;
    }

    boolean needsThrottle() {
        return trend != null && trend.needsThrottle();
    }

    boolean isFallingBehind() {
        return trend != null && trend.isFailing();
    }

    boolean canStoreEntries() {
        return state != State.SNAPSHOT && isInContact();
    }

    /** Notes if this follower takes part in the shard but has not stored {@code caughtUpIndex}. */
    void sampleLag(long caughtUpIndex) {
        if (matchIndex < caughtUpIndex && isActive() && isInContact()) {
            lastLagMillis = context.getNowMillis();
        }
    }

    long getLastLagMillis() {
        return lastLagMillis;
    }

    /**
     * Returns the index through which the follower has every retained record and key, or 0. Both come from one reply,
     * because a delayed reply may predate the snapshot that raised {@code matchIndex} and left a gap.
     */
    long getCompleteIndex() {
        return lastReply != null && lastReply.historyComplete() ? Math.min(lastReply.index(), getCountedIndex()) : 0;
    }

    private boolean isActive() {
        return lastReply != null && !lastReply.recovering();
    }

    private void send(RaftMessage message) {
        sendMillis = context.getNowMillis();
        if (replyRequired) {
            exchangeMillis = sendMillis;
            startAwaiting();
        }
        replyRequired = false;
        commitNoticeDue = false;
        context.send(nodeId, message);
    }

    private void startAwaiting() {
        awaitingSinceMillis = Math.min(awaitingSinceMillis, context.getNowMillis());
    }
}
