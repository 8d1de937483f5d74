package io.fencelog.replica.transfer;

import io.fencelog.protocol.AppliedEntry;
import io.fencelog.protocol.CatchUpMessage.LogExtent;
import io.fencelog.protocol.Chunk;
import io.fencelog.protocol.ChunkRequest;
import io.fencelog.protocol.ChunkRequest.FetchResults;
import io.fencelog.protocol.EntryDigest;
import io.fencelog.raft.RaftLog;
import io.fencelog.replica.core.ReplicaContext;
import io.fencelog.replica.core.ReplicaCore;
import io.fencelog.replica.state.ShardState;
import io.fencelog.storage.file.DamagedFileException;
import java.util.List;
import java.util.function.Consumer;

/**
 * Decides whether a replica's tail is what all other members lack. It need not be, because an install of release 0.4.0 could
 * lose a committed entry on every voter. A snapshot has verdicts only of sessions, so a tail with keys or messages must
 * lead to the snapshot's state hash when the donor's later entries follow it.
 */
final class GapCheck extends ComparisonReceiver {
    private static final long CHUNK_TIMEOUT_MILLIS = 4000;

    enum Outcome {
        PENDING,
        FILLS_GAP,
        REFUTED
    }

    /** The last entry to commit. */
    final long lastIndex;

    private final RaftLog log;
    private final EntryDigest lastDigest;
    private final TrialApplier trial;
    private final FetchResults range;
    private final boolean coversGap;
    private long nextIndex;
    private Outcome outcome = Outcome.PENDING;

    GapCheck(
            ReplicaCore replica,
            CatchUp catchUp,
            ReplicaContext context,
            int donorId,
            ShardState snapshotState,
            LogExtent gap,
            long lastIndex) {
        super(replica, catchUp, context, donorId, CHUNK_TIMEOUT_MILLIS);
        this.lastIndex = lastIndex;
        log = replica.getRaft().getLog();
        lastDigest = log.getDigest(lastIndex);
        coversGap = log.getLastIndex() >= gap.gapToIndex();
        nextIndex = gap.gapToIndex() + 1;
        range = new FetchResults(
                snapshotState.getLostGeneration(),
                nextIndex,
                snapshotState.getTerms().findEndIndex(Long.MAX_VALUE),
                gap.gapEndOffset());
        trial = new TrialApplier(replica, context.host(), snapshotState);
        for (long index = replica.getAppliedIndex() + 1;
                index <= Math.min(log.getLastIndex(), gap.gapToIndex());
                index++) {
            trial.applyEntry(log.getEntry(index));
            if (index == lastIndex && !trial.hasEndOffset(gap.gapEndOffset())) {
                outcome = Outcome.REFUTED;
            } else if (index == lastIndex && trial.hasOnlySessionRequests()) {
                outcome = Outcome.FILLS_GAP;
            }
        }
        compareIfComplete();
    }

    /** Returns whether a leader has replaced the tail since the check began. */
    boolean isObsolete() {
        return log.getCommitIndex() >= lastIndex || !lastDigest.equals(log.getDigest(lastIndex));
    }

    Outcome advanceCheck() {
        advanceTransfer();
        return outcome;
    }

    @Override
    boolean isDataMissing() {
        return outcome == Outcome.PENDING;
    }

    @Override
    ChunkRequest createRequest(int round) {
        return new FetchResults(range.generation(), nextIndex, range.toIndex(), range.fromOffset());
    }

    @Override
    void storeChunk(int senderId, ChunkRequest request, Chunk chunk, Consumer<Boolean> callback) {
        try {
            // The empty chunk of a timeout has no term.
            if (isDataMissing() && chunk.term() != 0) {
                applyEntries(decodeEntries(chunk.bytes()));
            }
        } catch (DamagedFileException e) {
            callback.accept(false);
            return;
        }
        callback.accept(isDataMissing() && !chunk.isEmpty());
    }

    private void applyEntries(List<AppliedEntry> entries) {
        long firstIndex = nextIndex;
        for (AppliedEntry applied : entries) {
            if (applied.entry().index() == nextIndex && nextIndex <= range.toIndex()) {
                trial.applyEntry(applied.entry());
                nextIndex++;
            }
        }
        if (nextIndex == firstIndex) {
            // The donor has another gap, so only the indexes and offsets can be compared.
            outcome = coversGap ? Outcome.FILLS_GAP : Outcome.REFUTED;
        }
        compareIfComplete();
    }

    private void compareIfComplete() {
        if (isDataMissing() && nextIndex > range.toIndex()) {
            outcome = trial.hasCommittedStateHash() ? Outcome.FILLS_GAP : Outcome.REFUTED;
        }
    }
}
