package io.fencelog.raft;

import io.fencelog.protocol.RaftMessage;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import org.agrona.collections.Hashing;
import org.jspecify.annotations.Nullable;

/** Copies entries into a recovering replica's log, from the peers whose answers to its probes are ahead of that log. */
final class LogCopier {
    /** A chunk is overdue once its donor answers a probe that was sent this long after the fetch, however slow the link. */
    private static final long CHUNK_TIMEOUT_MILLIS = 1000;

    /** A donor is known to hold entries that this replica lacks, so it gets more time than another silent peer. */
    private static final long DONOR_TIMEOUT_MILLIS = 2000;

    /** Round trips are compared in these units, so that jitter does not select the donor. */
    private static final long ROUND_TRIP_UNIT_MILLIS = 50;

    private static final Comparator<RaftMessage.ProbeReply> LOG_END_ORDER = Comparator.comparingLong(
                    RaftMessage.ProbeReply::lastTerm)
            .thenComparingLong(RaftMessage.ProbeReply::lastIndex);

    private final ShardContext context;
    private final RaftLog log;
    private final PeerProbes probes;
    private @Nullable PendingFetch pending;

    private record PendingFetch(int donorId, RaftMessage.LogFetch fetch, long sendMillis) {}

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

    void resendFetch() {
        if (pending != null) {
            context.send(pending.donorId(), pending.fetch());
        }
    }

    /** Ends a fetch that a snapshot has made obsolete, or whose donor has failed, conflicts or is much slower than another. */
    void checkDonor() {
        if (pending == null) {
            return;
        }
        long waitedMillis = context.getNowMillis() - pending.sendMillis();
        long answerAgeMillis = probes.getAnswerAgeMillis(pending.donorId());
        if (waitedMillis - answerAgeMillis >= CHUNK_TIMEOUT_MILLIS) {
            abandonDonor(pending.donorId());
        } else if (answerAgeMillis >= DONOR_TIMEOUT_MILLIS
                || pending.fetch().previousIndex() < log.getCommitIndex()
                || context.conflicts()
                        .contains(pending.donorId(), pending.fetch().lastTerm())
                || isDonorSuperseded(pending, waitedMillis)) {
            pending = null;
        }
    }

    /** Starts to fetch from the best donor, unless a fetch is pending or no peer is ahead. */
    void startFetch() {
        if (pending == null) {
            findDonor().ifPresent(donor -> startFetch(donor.getKey(), donor.getValue()));
        }
    }

    private void startFetch(int donorId, RaftMessage.ProbeReply answer) {
        if (probes.getAnswerAgeMillis(donorId) >= DONOR_TIMEOUT_MILLIS) {
            abandonDonor(donorId);
            return;
        }
        if (answer.lastIndex() <= log.getCommitIndex()) {
            context.conflicts().add(donorId, answer.lastTerm());
            return;
        }
        // After a crash, logs usually differ in their last few entries only.
        long guessIndex = Math.min(log.getLastIndex(), answer.lastIndex() - 1);
        fetchAfter(donorId, Math.max(log.getCommitIndex(), guessIndex), answer.lastIndex(), answer.lastTerm());
    }

    void onLogChunk(RaftMessage.LogChunk chunk) {
        if (pending == null || chunk.nonce() != pending.fetch().nonce()) {
            return;
        }
        int donorId = pending.donorId();
        RaftMessage.LogFetch fetch = pending.fetch();
        pending = null;
        if (chunk.snapshotRequired()) {
            context.owner().fetchSnapshot(donorId, true);
            // The fetch stays pending and is repeated with the next probes, because another donor would restart the
            // transfer.
            pending = new PendingFetch(donorId, fetch, context.getNowMillis() + PeerProbes.INTERVAL_MILLIS);
        } else if (chunk.entries().isEmpty() || chunk.previousIndex() < log.getCommitIndex()) {
            abandonDonor(donorId);
        } else if (!log.canCompareChecksum(chunk.previousIndex(), chunk.previousChecksum())
                && !context.owner().verifyDonor(donorId)) {
            pending = new PendingFetch(donorId, fetch, context.getNowMillis());
        } else if (log.contains(chunk.previousIndex(), chunk.previousTerm(), chunk.previousChecksum())) {
            context.owner().onTruncated(log.merge(chunk.entries()));
            long copiedIndex = chunk.previousIndex() + chunk.entries().size();
            if (copiedIndex < fetch.lastIndex()) {
                fetchAfter(donorId, copiedIndex, fetch.lastIndex(), fetch.lastTerm());
            }
        } else if (chunk.previousIndex() > log.getCommitIndex()) {
            fetchAfter(donorId, log.getCommitIndex(), fetch.lastIndex(), fetch.lastTerm());
        } else {
            // No entry of the donor after the conflict can commit, however up to date its log looks.
            context.conflicts().add(donorId, fetch.lastTerm());
        }
    }

    /**
     * Returns the fastest peer whose log is ahead of this one. The copy ends only when there is none, so a slow peer
     * supplies just the entries that no faster one holds. The shards of a node spread over equal donors.
     */
    private Optional<Map.Entry<Integer, RaftMessage.ProbeReply>> findDonor() {
        return probes.getAnswers().entrySet().stream()
                .filter(answer -> log.compareEnd(
                                answer.getValue().lastIndex(), answer.getValue().lastTerm())
                        < 0)
                .filter(answer -> !context.conflicts()
                        .contains(answer.getKey(), answer.getValue().lastTerm()))
                .max(Map.Entry.<Integer, RaftMessage.ProbeReply>comparingByKey(
                                Comparator.comparingLong(this::getLatencyRank).reversed())
                        .thenComparing(Map.Entry.comparingByValue(LOG_END_ORDER))
                        .thenComparingInt(
                                answer -> Hashing.hash(Hashing.compoundKey(context.shard(), answer.getKey()))));
    }

    private long getLatencyRank(int peerId) {
        return probes.hasStoppedAnswering(peerId)
                ? Long.MAX_VALUE
                : probes.getRoundTripMillis(peerId) / ROUND_TRIP_UNIT_MILLIS;
    }

    /**
     * An overdue chunk need not be awaited if a faster peer is ahead too. One with an earlier last term does not
     * qualify, because the two copies could truncate each other forever.
     */
    private boolean isDonorSuperseded(PendingFetch current, long waitedMillis) {
        return findDonor()
                .filter(best -> getLatencyRank(best.getKey()) < getLatencyRank(current.donorId())
                        && best.getValue().lastTerm() >= current.fetch().lastTerm()
                        && waitedMillis >= 2 * probes.getRoundTripMillis(best.getKey()) + PeerProbes.INTERVAL_MILLIS)
                .isPresent();
    }

    private void fetchAfter(int donorId, long previousIndex, long lastIndex, long lastTerm) {
        RaftMessage.LogFetch fetch = new RaftMessage.LogFetch(
                context.shard(),
                context.getTerm(),
                context.node().random().nextLong(),
                previousIndex,
                lastIndex,
                lastTerm);
        pending = new PendingFetch(donorId, fetch, context.getNowMillis());
        context.send(donorId, fetch);
    }

    /** Recovery then waits until the donor answers again or counts as a fault. */
    private void abandonDonor(int donorId) {
        probes.discardAnswer(donorId);
        pending = null;
    }
}
