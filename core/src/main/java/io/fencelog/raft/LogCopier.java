package io.fencelog.raft;

import io.fencelog.protocol.RaftMessage;
import io.fencelog.protocol.TrafficClass;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies entries into a recovering replica's log, from the peers whose answers to its probes are ahead of that log. */
final class LogCopier {
    private static final Logger LOG = LoggerFactory.getLogger(LogCopier.class);

    /** A chunk is overdue once its donor answers a probe that was sent this long after the fetch, plus {@link #queuedMillis}. */
    private static final long CHUNK_TIMEOUT_MILLIS = 1000;

    /** A donor is known to hold entries that this replica lacks, so it gets more time than another silent peer. */
    private static final long DONOR_TIMEOUT_MILLIS = 2000;

    /** A donor that has sent no snapshot within this time is replaced. The time doubles, because a large snapshot is slow to write. */
    private static final long INITIAL_SNAPSHOT_TIMEOUT_MILLIS = 4000;

    private static final long NO_DEADLINE = Long.MAX_VALUE;

    /** Round trips are compared in these units, so that jitter does not select the donor. */
    private static final long ROUND_TRIP_UNIT_MILLIS = 50;

    /** Each answered fetch multiplies the chunks of the next by this factor, so a long copy takes few round trips. */
    private static final int CHUNK_COUNT_FACTOR = 8;

    private static final int MAX_CHUNK_COUNT = 64;
    private static final int MAX_FETCH_COPY_COUNT = 16;

    private static final Comparator<RaftMessage.ProbeReply> LOG_END_ORDER = Comparator.comparingLong(
                    RaftMessage.ProbeReply::lastTerm)
            .thenComparingLong(RaftMessage.ProbeReply::lastIndex);

    private final ShardContext context;
    private final RaftLog log;
    private final PeerProbes probes;

    /** The connection for the chunks of each donor whose fetch has timed out. */
    private final Map<Integer, TrafficClass> answerClassesByDonor = new TreeMap<>();

    /** Its nonce tells its answers from those of any earlier fetch, also of an earlier boot. */
    private RaftMessage.@Nullable LogFetch pending;

    /** The {@code previousIndex} of the next chunk that answers {@code pending}. */
    private long expectedIndex;

    private int donorId;

    /** When the timeout of the pending fetch began. */
    private long fetchMillis;

    /** For how long since {@code fetchMillis} the donor's connection has delivered data, behind which the chunk may be queued. */
    private long queuedMillis;

    private long snapshotTimeoutMillis = INITIAL_SNAPSHOT_TIMEOUT_MILLIS;
    private long snapshotDeadlineMillis = NO_DEADLINE;
    private long checkMillis;
    private int abandonedCount;
    private int fetchCopyCount = 1;

    /** An answer that waits for {@link RaftOwner#verifyDonor}, {@link RaftOwner#trySaveForkedEntries} or {@link RaftOwner#getAppliedIndex}. */
    private RaftMessage.@Nullable LogChunk deferredChunk;

    LogCopier(ShardContext context, PeerProbes probes) {
        this.context = context;
        this.probes = probes;
        log = context.log();
    }

    /** Returns whether no answer is ahead of this replica's log. */
    boolean isComplete() {
        return pending == null && findDonor().isEmpty();
    }

    void cancelFetch() {
        pending = null;
    }

    /** Repeating the fetch itself would add copies of its chunk to a link that is already slow. */
    void probeDonor() {
        if (pending != null) {
            context.send(
                    donorId,
                    new RaftMessage.LogFetch(
                            context.shard(), context.getTerm(), pending.nonce(), RaftMessage.LogFetch.PROBE, 0, 0, 0));
        }
    }

    /** Returns whether a running donor has sent nothing for the pending fetch, although a round trip has passed. */
    boolean isFetchUnanswered() {
        return pending != null
                && context.getPeers().isAlive(donorId)
                && queuedMillis == 0
                && getWaitedMillis() >= PeerProbes.INTERVAL_MILLIS + probes.getRoundTripMillis(donorId);
    }

    /** Ends a fetch that a snapshot has made obsolete, or whose donor has failed, conflicts or is much slower than another. */
    void checkDonor() {
        RaftMessage.LogFetch fetch = pending;
        if (fetch == null) {
            return;
        }
        long answerAgeMillis = probes.getAnswerAgeMillis(donorId);
        if (context.getPeers().isConnectionReceiving(donorId, getAnswerClass())) {
            queuedMillis += context.getNowMillis() - checkMillis;
        }
        checkMillis = context.getNowMillis();
        if (getWaitedMillis() - queuedMillis - answerAgeMillis >= CHUNK_TIMEOUT_MILLIS) {
            switchAnswerClass();
            abandonDonor();
        } else if (getSilenceMillis(answerAgeMillis) >= DONOR_TIMEOUT_MILLIS
                || expectedIndex < log.getCommitIndex()
                || context.conflicts().contains(donorId, fetch.lastTerm())
                || isDonorSuperseded(fetch)) {
            pending = null;
        }
    }

    /** On the control connection, the donor's answers wait behind its chunk. */
    private long getSilenceMillis(long answerAgeMillis) {
        return getAnswerClass() == TrafficClass.CONTROL
                ? Math.min(answerAgeMillis, getWaitedMillis() - queuedMillis)
                : answerAgeMillis;
    }

    private TrafficClass getAnswerClass() {
        return answerClassesByDonor.getOrDefault(donorId, TrafficClass.BULK);
    }

    /**
     * A donor that answers probes never counts as a fault, so its chunks must be able to use the connection of those
     * answers. That one comes last, because a chunk delays its heartbeats.
     */
    private void switchAnswerClass() {
        TrafficClass nextClass = switch (getAnswerClass()) {
            case BULK -> TrafficClass.REPLICATION;
            case REPLICATION -> TrafficClass.CONTROL;
            case CONTROL -> TrafficClass.BULK;
        };
        answerClassesByDonor.put(donorId, nextClass);
        LOG.info(
                "shard={}: a log fetch from node {} timed out; the next uses the {} connection",
                context.shard(),
                donorId,
                nextClass);
    }

    /** Starts to fetch from the best donor, unless a fetch is pending or no peer is ahead. */
    void startFetch() {
        RaftMessage.LogChunk chunk = deferredChunk;
        deferredChunk = null;
        if (chunk != null) {
            onLogChunk(chunk);
        }
        if (pending == null) {
            findDonor().ifPresent(donor -> startFetch(donor.getKey(), donor.getValue()));
        }
    }

    private void startFetch(int peerId, RaftMessage.ProbeReply answer) {
        donorId = peerId;
        snapshotDeadlineMillis = NO_DEADLINE;
        if (probes.getAnswerAgeMillis(donorId) >= DONOR_TIMEOUT_MILLIS) {
            abandonDonor();
            return;
        }
        if (answer.lastIndex() <= log.getCommitIndex()) {
            context.conflicts().add(donorId, answer.lastTerm());
            return;
        }
        // After a crash, logs usually differ in their last few entries only.
        long guessIndex = Math.min(log.getLastIndex(), answer.lastIndex() - 1);
        fetchAfter(Math.max(log.getCommitIndex(), guessIndex), answer.lastIndex(), answer.lastTerm(), 1);
    }

    void onLogChunk(RaftMessage.LogChunk chunk) {
        RaftMessage.LogFetch fetch = pending;
        if (fetch == null
                || chunk.nonce() != fetch.nonce()
                || (chunk.previousIndex() != expectedIndex && chunk.previousIndex() != RaftMessage.LogFetch.PROBE)) {
            return;
        }
        if (chunk.previousIndex() == RaftMessage.LogFetch.PROBE) {
            if (deferredChunk == null) {
                repeatLostFetch(fetch);
            } else {
                restartTimeout(0);
            }
            return;
        }
        fetchCopyCount = 1;
        boolean needsSnapshot = chunk.snapshotRequired() && chunk.entries().isEmpty();
        if (needsSnapshot
                && context.getNowMillis() >= snapshotDeadlineMillis
                && !context.owner().isReceivingSnapshot()) {
            snapshotTimeoutMillis *= 2;
            abandonDonor();
        } else if (needsSnapshot) {
            snapshotDeadlineMillis = Math.min(snapshotDeadlineMillis, context.getNowMillis() + snapshotTimeoutMillis);
            context.owner().fetchSnapshot(donorId, true);
            // The fetch stays pending until the next probe repeats it, because another donor would restart the
            // transfer.
            restartTimeout(PeerProbes.INTERVAL_MILLIS);
        } else if (chunk.entries().isEmpty() || chunk.previousIndex() < log.getCommitIndex()) {
            abandonDonor();
        } else if (!log.canCompareChecksum(chunk.previousIndex(), chunk.previousChecksum())
                && !verifyEvictedPrefix(chunk)) {
            deferredChunk = chunk;
        } else if (log.contains(chunk.previousIndex(), chunk.previousTerm(), chunk.previousChecksum())) {
            mergeChunk(fetch, chunk);
        } else if (chunk.previousIndex() > log.getCommitIndex()) {
            fetchAfter(log.getCommitIndex(), fetch.lastIndex(), fetch.lastTerm(), 1);
        } else {
            // No entry of the donor after the conflict can commit, however up to date its log looks.
            context.conflicts().add(donorId, fetch.lastTerm());
            pending = null;
        }
    }

    /** Each consecutive loss doubles the copies. They share a nonce, so only the first answer counts. */
    private void repeatLostFetch(RaftMessage.LogFetch lost) {
        fetchAfter(expectedIndex, lost.lastIndex(), lost.lastTerm(), 1);
        for (int count = 1; count < fetchCopyCount; count++) {
            context.send(donorId, Objects.requireNonNull(pending));
        }
        fetchCopyCount = Math.min(MAX_FETCH_COPY_COUNT, 2 * fetchCopyCount);
    }

    /**
     * One of the two replicas has the entry before {@code chunk} in a snapshot, so that entry is committed. A donor gives
     * no digest of an entry that it has not committed, but the comparison also reads the checksum of this log's base.
     */
    private boolean verifyEvictedPrefix(RaftMessage.LogChunk chunk) {
        log.restoreCommitIndex(chunk.previousIndex(), chunk.previousTerm());
        return context.owner().verifyDonor(donorId);
    }

    /** Entries that replace a snapshot may exceed the heap, so each such chunk is committed, and waits until its predecessor can be evicted. */
    private void mergeChunk(RaftMessage.LogFetch fetch, RaftMessage.LogChunk chunk) {
        boolean isCommitted = chunk.snapshotRequired();
        if ((isCommitted && Math.min(log.getDurableIndex(), context.owner().getAppliedIndex()) < log.getCommitIndex())
                || !context.tryMergeEntries(chunk.entries(), fetch.lastTerm())) {
            deferredChunk = chunk;
            return;
        }
        long copiedIndex = chunk.previousIndex() + chunk.entries().size();
        if (isCommitted) {
            log.commitThrough(copiedIndex);
            snapshotDeadlineMillis = NO_DEADLINE;
        }
        if (chunk.continued()) {
            expectedIndex = copiedIndex;
            restartTimeout(0);
        } else if (copiedIndex < fetch.lastIndex()) {
            int chunkCount = getAnswerClass() == TrafficClass.CONTROL
                    ? 1
                    : Math.min(MAX_CHUNK_COUNT, CHUNK_COUNT_FACTOR * fetch.chunkCount());
            fetchAfter(copiedIndex, fetch.lastIndex(), fetch.lastTerm(), chunkCount);
        } else {
            pending = null;
        }
    }

    /**
     * Returns the fastest peer whose log is ahead of this one. The copy ends only when there is none, so a slow peer
     * supplies just the entries that no faster one holds. The shards of a node spread over equal donors.
     */
    private Optional<Map.Entry<Integer, RaftMessage.ProbeReply>> findDonor() {
        Comparator<Map.Entry<Integer, RaftMessage.ProbeReply>> bestFirst =
                Map.Entry.<Integer, RaftMessage.ProbeReply>comparingByKey(
                                Comparator.comparingLong(this::getLatencyRank))
                        .thenComparing(Map.Entry.comparingByValue(LOG_END_ORDER.reversed()));
        List<Map.Entry<Integer, RaftMessage.ProbeReply>> ahead = probes.getAnswers().entrySet().stream()
                .filter(answer -> log.compareEnd(
                                answer.getValue().lastIndex(), answer.getValue().lastTerm())
                        < 0)
                .filter(answer -> !context.conflicts()
                        .contains(answer.getKey(), answer.getValue().lastTerm()))
                .sorted(bestFirst)
                .toList();
        long bestCount = ahead.stream()
                .takeWhile(answer -> bestFirst.compare(answer, ahead.get(0)) == 0)
                .count();
        return ahead.isEmpty()
                ? Optional.empty()
                : Optional.of(ahead.get(Math.floorMod(context.shard() + abandonedCount, (int) bestCount)));
    }

    /** A loading peer ranks last, because it can supply only the entries in its WAL. */
    private long getLatencyRank(int peerId) {
        return probes.hasStoppedAnswering(peerId) || probes.isLoading(peerId)
                ? Long.MAX_VALUE
                : probes.getRoundTripMillis(peerId) / ROUND_TRIP_UNIT_MILLIS;
    }

    /**
     * An overdue chunk need not be awaited if a faster peer is ahead too. One with an earlier last term does not
     * qualify, because the two copies could truncate each other forever.
     */
    private boolean isDonorSuperseded(RaftMessage.LogFetch fetch) {
        return findDonor()
                .filter(best -> getLatencyRank(best.getKey()) < getLatencyRank(donorId)
                        && best.getValue().lastTerm() >= fetch.lastTerm()
                        && getWaitedMillis()
                                >= 2 * probes.getRoundTripMillis(best.getKey()) + PeerProbes.INTERVAL_MILLIS)
                .isPresent();
    }

    private void fetchAfter(long previousIndex, long lastIndex, long lastTerm, int chunkCount) {
        long nonce = RaftMessage.LogFetch.createNonce(context.node().random().nextLong(), getAnswerClass());
        pending = new RaftMessage.LogFetch(
                context.shard(), context.getTerm(), nonce, previousIndex, lastIndex, lastTerm, chunkCount);
        expectedIndex = previousIndex;
        restartTimeout(0);
        context.send(donorId, pending);
    }

    private void restartTimeout(long delayMillis) {
        checkMillis = context.getNowMillis();
        fetchMillis = checkMillis + delayMillis;
        queuedMillis = 0;
    }

    private long getWaitedMillis() {
        return context.getNowMillis() - fetchMillis;
    }

    /** Recovery then waits until the donor answers again or counts as a fault. */
    private void abandonDonor() {
        probes.discardAnswer(donorId);
        pending = null;
        abandonedCount++;
    }
}
