package io.fencelog.replica.transfer;

import io.fencelog.protocol.Chunk;
import io.fencelog.protocol.ChunkRequest;
import io.fencelog.protocol.ChunkRequest.FetchKeys;
import io.fencelog.protocol.Generation;
import io.fencelog.protocol.KeyCursor;
import io.fencelog.protocol.KeyId;
import io.fencelog.replica.core.ReplicaContext;
import io.fencelog.replica.core.ReplicaCore;
import io.fencelog.replica.fork.DigestSurvey;
import io.fencelog.replica.state.KeyState;
import io.fencelog.storage.file.DamagedFileException;
import io.fencelog.storage.file.DiskWork;
import io.fencelog.storage.keys.KeyChunk;
import io.fencelog.storage.keys.KeyCollector;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores the ordinals that an undecided tail may have added, before an install discards that tail. The replica may be one of
 * the majority that acknowledged those keys, which outlive their trimmed records.
 *
 * <p>Invariant: every verdict comes from a peer's key index, and none from the tail. A later leader may have replaced the tail,
 * and settled the same keys at the same ordinals in another way. If no peer has an ordinal, the snapshot's hash of all IDs can
 * only prove that the tail names its key, which is then stored as lost. Without that proof the ordinal becomes a gap.
 * See journal/bugs/two-failing-seeds.md.
 */
final class TailKeyReceiver extends ChunkReceiver {
    private static final Logger LOG = LoggerFactory.getLogger(TailKeyReceiver.class);

    /** The proof holds 8 bytes for each of these ordinals at a time. */
    private static final int MAX_PROOF_ORDINALS = 1 << 18;

    /** A donor first writes the keys in its memory to a run, so each is asked several times. */
    private static final int MAX_FAILURES_PER_PEER = 3;

    enum Outcome {
        PENDING,
        /** The tail may be discarded. */
        FINISHED,
        /** A possible holder is unavailable, or decides first. The survey must be repeated. */
        INCONCLUSIVE
    }

    private final DigestSurvey survey;
    private final KeyState snapshotKeys;
    private final List<KeyId> tailIds;
    private final KeyCollector tailKeys;

    /** The peers that have denied having any key of the open range of {@link #collector}. */
    private final Set<Integer> denyingIds = new HashSet<>();

    /** {@link #tailKeys} at first, and then the later ordinals that the proof needs. */
    private KeyCollector collector;

    /** The hash of the IDs before the range of {@link #collector}. */
    private long idHash;

    private int failureCount;
    private boolean isStoring;
    private Outcome outcome = Outcome.PENDING;

    /** {@code tailIds} has the key of each command that follows the applied state, in order. */
    TailKeyReceiver(
            ReplicaCore replica,
            CatchUp catchUp,
            ReplicaContext context,
            DigestSurvey survey,
            KeyState snapshotKeys,
            List<KeyId> tailIds) {
        super(
                replica,
                catchUp,
                context,
                DiskWork.STATE_FETCH,
                2L * context.tuning().quorumTimeoutMillis());
        this.survey = survey;
        this.snapshotKeys = snapshotKeys;
        this.tailIds = tailIds;
        KeyState appliedKeys = replica.getState().getKeys();
        idHash = appliedKeys.getIdHash();
        int ordinalCount =
                (int) Math.max(0, Math.min(tailIds.size(), snapshotKeys.getCount() - appliedKeys.getCount()));
        tailKeys = new KeyCollector(appliedKeys.getCount(), ordinalCount, true);
        collector = tailKeys;
        if (replica.getKeyIndex().findEndOrdinal() >= tailKeys.getEndOrdinal()) {
            outcome = Outcome.FINISHED;
        }
    }

    /** Starts the next fetch or write. The caller has checked that the applied state and the tail are unchanged. */
    Outcome advanceFetch() {
        if (outcome == Outcome.PENDING && !isStoring && collector.findOpenRange() == null) {
            finishRange();
        }
        advanceTransfer();
        return outcome;
    }

    @Override
    boolean isDataMissing() {
        return outcome == Outcome.PENDING && collector.findOpenRange() != null;
    }

    /** Without the generation, a donor answers although it has no leader, which may need this replica's vote. */
    @Override
    ChunkRequest createRequest(int round) {
        return new FetchKeys(Generation.UNSPECIFIED, Objects.requireNonNull(collector.findOpenRange()));
    }

    /** This replica's own log may lack the current members. */
    @Override
    List<Integer> findDonorIds() {
        return survey.getPeerIds().stream()
                .filter(context.raft().peers()::isAlive)
                .toList();
    }

    /** The install waits for these keys, so the disk scheduler does not pace them. */
    @Override
    int acquireWindow() {
        return context.tuning().chunkBytes();
    }

    @Override
    void storeChunk(int senderId, ChunkRequest request, Chunk chunk, Consumer<Boolean> callback) {
        boolean isAnswer = isDataMissing()
                && chunk.term() != Chunk.UNAVAILABLE.term()
                && Generation.of(chunk.term()) == Generation.of(replica.getTerm());
        boolean isProgress = isAnswer && (chunk.isEmpty() ? tryDenyRange(senderId) : tryAddChunk(chunk));
        if (isProgress) {
            failureCount = 0;
            denyingIds.clear();
        } else if (isDataMissing()
                && ++failureCount > MAX_FAILURES_PER_PEER * survey.getPeerIds().size()) {
            outcome = Outcome.INCONCLUSIVE;
        }
        callback.accept(isProgress);
    }

    private boolean tryAddChunk(Chunk chunk) {
        try {
            collector.addChunk(KeyChunk.decode(chunk.bytes()));
            return true;
        } catch (DamagedFileException e) {
            return false;
        }
    }

    /** A member with a later tail may learn that it committed, and then has the verdicts. */
    private boolean tryDenyRange(int peerId) {
        denyingIds.add(peerId);
        KeyCursor range = Objects.requireNonNull(collector.findOpenRange());
        boolean isDenied =
                denyingIds.containsAll(survey.getPeerIds()) && survey.hasAllAnswers() && !survey.hasLaterTail();
        if (isDenied) {
            collector.denyRange(range);
        }
        return isDenied;
    }

    private void finishRange() {
        if (!tailKeys.hasDeniedRange()) {
            storeKeys();
            return;
        }
        tailKeys.markDeniedKeysAsLost(tailIds);
        OptionalLong extendedHash = collector.extendIdHash(idHash);
        long remainingCount = snapshotKeys.getCount() - collector.getEndOrdinal();
        if (extendedHash.isPresent() && remainingCount > 0) {
            idHash = extendedHash.getAsLong();
            collector = new KeyCollector(
                    collector.getEndOrdinal(), (int) Math.min(MAX_PROOF_ORDINALS, remainingCount), false);
        } else if (extendedHash.equals(OptionalLong.of(snapshotKeys.getIdHash()))) {
            LOG.error(
                    "shard={}: no replica has the verdicts of some idempotency keys below ordinal={}; they will get HISTORY_LOST, and a lost-history file lists their requests",
                    replica.getShard(),
                    tailKeys.getEndOrdinal());
            storeKeys();
        } else {
            outcome = Outcome.FINISHED;
        }
    }

    private void storeKeys() {
        isStoring = true;
        replica.getKeyIndex()
                .storeKeysAhead(
                        tailKeys.toChunk(), isStored -> outcome = isStored ? Outcome.FINISHED : Outcome.INCONCLUSIVE);
    }
}
