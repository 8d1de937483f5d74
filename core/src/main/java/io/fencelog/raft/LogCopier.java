package io.fencelog.raft;

import io.fencelog.protocol.EntrySlice;
import io.fencelog.protocol.RaftMessage;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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
    private final Fetcher<RaftMessage.LogFetch> fetcher;

    /** An answer that waits for {@link RaftOwner#verifyDonor} or {@link RaftOwner#trySaveForkedEntries}. */
    private RaftMessage.@Nullable LogChunk deferredChunk;

    LogCopier(ShardContext context, PeerProbes probes) {
        this.context = context;
        this.probes = probes;
        log = context.log();
        fetcher = new Fetcher<>(context.node(), context.shard(), CHUNK_TIMEOUT_MILLIS, context::send);
    }

    /** Returns whether no answer is ahead of this replica's log. */
    boolean isComplete() {
        return fetcher.getPending() == null && findDonor().isEmpty();
    }

    void cancelFetch() {
        fetcher.finishFetch();
    }

    void resendFetch() {
        fetcher.resendFetch(0);
    }

    /** Ends a fetch that a snapshot has made obsolete, or whose donor has failed, conflicts or is much slower than another. */
    void checkDonor() {
        RaftMessage.LogFetch fetch = fetcher.getPending();
        if (fetch == null) {
            return;
        }
        int donorId = fetcher.getDonorId();
        long answerAgeMillis = probes.getAnswerAgeMillis(donorId);
        if (fetcher.wasOverdue(answerAgeMillis)) {
            abandonDonor(donorId);
        } else if (answerAgeMillis >= DONOR_TIMEOUT_MILLIS
                || fetch.previousIndex() < log.getCommitIndex()
                || context.conflicts().contains(donorId, fetch.lastTerm())
                || isDonorSuperseded(fetch)) {
            fetcher.finishFetch();
        }
    }

    /** Starts to fetch from the best donor, unless a fetch is pending or no peer is ahead. */
    void startFetch() {
        RaftMessage.LogChunk chunk = deferredChunk;
        deferredChunk = null;
        if (chunk != null) {
            onLogChunk(chunk);
        }
        if (fetcher.getPending() == null) {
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
        RaftMessage.LogFetch fetch = fetcher.getPending();
        if (fetch == null || !fetcher.isAnsweredBy(chunk.nonce())) {
            return;
        }
        int donorId = fetcher.getDonorId();
        if (chunk.previousIndex() == RaftMessage.LogChunk.ALREADY_SENT) {
            if (deferredChunk == null) {
                fetchAfter(donorId, fetch.previousIndex(), fetch.lastIndex(), fetch.lastTerm());
            } else {
                fetcher.restartTimeout(0);
            }
        } else if (chunk.snapshotRequired()) {
            context.owner().fetchSnapshot(donorId, true);
            // The fetch stays pending and is repeated with the next probes, because another donor would restart the
            // transfer.
            fetcher.restartTimeout(PeerProbes.INTERVAL_MILLIS);
        } else if (chunk.entries().isEmpty() || chunk.previousIndex() < log.getCommitIndex()) {
            abandonDonor(donorId);
        } else if (!log.canCompareChecksum(chunk.previousIndex(), chunk.previousChecksum())
                && !verifyEvictedPrefix(donorId, chunk)) {
            deferredChunk = chunk;
        } else if (log.contains(chunk.previousIndex(), chunk.previousTerm(), chunk.previousChecksum())) {
            mergeChunk(donorId, fetch, chunk);
        } else if (chunk.previousIndex() > log.getCommitIndex()) {
            fetchAfter(donorId, log.getCommitIndex(), fetch.lastIndex(), fetch.lastTerm());
        } else {
            // No entry of the donor after the conflict can commit, however up to date its log looks.
            context.conflicts().add(donorId, fetch.lastTerm());
            fetcher.finishFetch();
        }
    }

    /**
     * One of the two replicas has the entry before {@code chunk} in a snapshot, so that entry is committed. A donor gives
     * no digest of an entry that it has not committed, but the comparison also reads the checksum of this log's base.
     */
    private boolean verifyEvictedPrefix(int donorId, RaftMessage.LogChunk chunk) {
        log.restoreCommitIndex(chunk.previousIndex(), chunk.previousTerm());
        return context.owner().verifyDonor(donorId);
    }

    private void mergeChunk(int donorId, RaftMessage.LogFetch fetch, RaftMessage.LogChunk chunk) {
        if (!context.tryMergeEntries(
                chunk.entries().stream().map(EntrySlice::of).toList(), fetch.lastTerm())) {
            deferredChunk = chunk;
            return;
        }
        fetcher.finishFetch();
        long copiedIndex = chunk.previousIndex() + chunk.entries().size();
        if (copiedIndex < fetch.lastIndex()) {
            fetchAfter(donorId, copiedIndex, fetch.lastIndex(), fetch.lastTerm());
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
        List<Integer> bestIds = ahead.stream()
                .takeWhile(answer -> bestFirst.compare(answer, ahead.get(0)) == 0)
                .map(Map.Entry::getKey)
                .toList();
        return ahead.isEmpty()
                ? Optional.empty()
                : Optional.of(ahead.get(bestIds.indexOf(fetcher.selectDonor(bestIds))));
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
    private boolean isDonorSuperseded(RaftMessage.LogFetch fetch) {
        return findDonor()
                .filter(best -> getLatencyRank(best.getKey()) < getLatencyRank(fetcher.getDonorId())
                        && best.getValue().lastTerm() >= fetch.lastTerm()
                        && fetcher.getWaitedMillis()
                                >= 2 * probes.getRoundTripMillis(best.getKey()) + PeerProbes.INTERVAL_MILLIS)
                .isPresent();
    }

    private void fetchAfter(int donorId, long previousIndex, long lastIndex, long lastTerm) {
        fetcher.startFetch(
                List.of(donorId),
                nonce -> new RaftMessage.LogFetch(
                        context.shard(), context.getTerm(), nonce, previousIndex, lastIndex, lastTerm));
    }

    /** Recovery then waits until the donor answers again or counts as a fault. */
    private void abandonDonor(int donorId) {
        probes.discardAnswer(donorId);
        fetcher.abandonDonor();
    }
}
