package io.fencelog.replica.transfer;

import io.fencelog.protocol.CatchUpMessage;
import io.fencelog.protocol.Chunk;
import io.fencelog.protocol.ChunkRequest;
import io.fencelog.protocol.ChunkRequest.FetchSnapshot;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.Generation;
import io.fencelog.raft.LogBase;
import io.fencelog.replica.core.AppliedState;
import io.fencelog.replica.core.ReplicaContext;
import io.fencelog.replica.core.ReplicaCore;
import io.fencelog.replica.core.ReplicaMetrics;
import io.fencelog.replica.core.StateVerifier;
import io.fencelog.replica.core.StateVerifier.Confirmation;
import io.fencelog.replica.state.CommittedTerms;
import io.fencelog.replica.state.ShardState;
import io.fencelog.storage.ShardStore;
import io.fencelog.storage.file.DiskWork;
import io.fencelog.storage.file.PreservedFiles;
import io.fencelog.storage.keys.KeyIndex;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Downloads and installs one snapshot of a donor. It resumes at its position after lost messages, and ends if the donor fails.
 *
 * <p>Invariant: when the install discards the log of a trusted replica, the committed entries of that log are fsynced
 * in its segments and its key index. So every record and key stays on the majority that acknowledged it.
 *
 * <p>Invariant: a snapshot is installed only once a second replica has confirmed the donor's state hash, unless it is urgent.
 */
final class SnapshotReceiver extends ChunkReceiver {
    private static final long DONOR_TIMEOUT_MILLIS = 2000;

    private final ShardStore store;
    private final int donorId;
    /** The commit index at which the donor was found to continue this replica's history. */
    private final long verifiedIndex;

    private Step step = Step.FETCHING;
    private long stepMillis;
    private long renewalMillis;

    private long donorTerm;
    private boolean urgent;
    private boolean hasDonorReplied;
    private boolean awaitingConfirmation;
    private boolean isRejected;
    private @Nullable TailResolver tail;
    private @Nullable ResultComparison comparison;
    // Written by the loader's thread, and read on the event loop after the storage callback.
    private @Nullable AppliedState loadedState;
    private LogBase loadedBase = LogBase.EMPTY;

    private enum Step {
        FETCHING,
        STORING,
        APPLYING_TAIL,
        FINISHED
    }

    SnapshotReceiver(ReplicaCore replica, CatchUp catchUp, ReplicaContext context, ShardStore store, int donorId) {
        super(replica, catchUp, context, DiskWork.STATE_FETCH, DONOR_TIMEOUT_MILLIS);
        this.store = store;
        this.donorId = donorId;
        verifiedIndex = getCommitIndex();
        stepMillis = context.getNowMillis();
        renewalMillis = stepMillis;
    }

    /** While a majority needs this replica, there are no commits for the disk scheduler to protect. */
    void setUrgent(boolean urgent) {
        this.urgent = urgent;
    }

    boolean isFinished() {
        return step == Step.FINISHED;
    }

    /** Returns whether the received file was incomplete or damaged, as it is on a disk without space. */
    boolean isRejected() {
        return isRejected;
    }

    void recordSender(int senderId) {
        hasDonorReplied |= senderId == donorId;
    }

    /** Returns whether a majority waits for this transfer, and it ended without any reply of a running donor. */
    boolean hasConnectionFailed() {
        return isFinished()
                && urgent
                && !hasDonorReplied
                && context.raft().peers().isAlive(donorId);
    }

    /** Returns whether {@code otherDonorId} is likely to finish sooner, because a chunk or the confirmation of this donor is overdue. */
    boolean isReplaceableBy(int otherDonorId) {
        return otherDonorId != donorId
                && (awaitingConfirmation
                        || getDonorDelayMillis() >= context.tuning().quorumTimeoutMillis());
    }

    /** Keeps the chunks that have arrived out of the file of the next transfer. */
    void cancel() {
        enterStep(Step.FINISHED);
    }

    void tick() {
        if (step == Step.FETCHING) {
            advanceTransfer();
        } else if (getDonorDelayMillis() >= DONOR_TIMEOUT_MILLIS) {
            enterStep(Step.FINISHED);
        } else if (step == Step.APPLYING_TAIL) {
            prepareInstall();
        }
    }

    @Override
    boolean isDataMissing() {
        return step == Step.FETCHING;
    }

    @Override
    ChunkRequest createRequest(int round) {
        return new FetchSnapshot(Generation.UNSPECIFIED, 0, 0, 0);
    }

    @Override
    List<Integer> findDonorIds() {
        return List.of(donorId);
    }

    /** A paced transfer probes often enough to keep its lease. */
    @Override
    int acquireWindow() {
        int windowBytes = urgent ? computeWindowBytes(Long.MAX_VALUE) : super.acquireWindow();
        if (windowBytes > 0) {
            renewalMillis = context.getNowMillis();
        } else if (context.getNowMillis() - renewalMillis >= ChunkDonor.PEER_LEASE_MILLIS / 6) {
            renewalMillis = context.getNowMillis();
            probeDonor();
        }
        return windowBytes;
    }

    @Override
    void storeChunk(int senderId, ChunkRequest request, Chunk chunk, Consumer<Boolean> callback) {
        if (isFinished()) {
            callback.accept(false);
        } else if (chunk.isEmpty()) {
            // The empty chunk of a timeout has no term.
            context.metrics().count(ReplicaMetrics.Event.EXPIRED_PINS, chunk.term() == 0 ? 0 : 1);
            cancel();
            callback.accept(false);
        } else {
            donorTerm = chunk.term();
            store.receiveSnapshot(((FetchSnapshot) request).position(), chunk.bytes(), () -> {
                if (!isFinished() && chunk.findNextRequest() == null) {
                    enterStep(Step.STORING);
                    store.loadReceivedSnapshot(this::load, this::onLoaded);
                }
                callback.accept(!isFinished());
            });
        }
    }

    void onReply(CatchUpMessage.DigestReply reply) {
        if (tail != null) {
            tail.onReply(reply);
        }
    }

    void onHistoryReply(CatchUpMessage.ChunkReply reply) {
        if (tail != null) {
            tail.onHistoryReply(reply);
        }
        if (comparison != null) {
            comparison.dispatchReply(reply);
        }
    }

    private void load(LogBase base, InputStream input) throws IOException {
        loadedBase = base;
        loadedState = AppliedState.restore(
                replica.getShard(), context.host(), store, replica.getRaft().getLog(), base, input);
    }

    private void onLoaded(boolean valid) {
        replica.observeGeneration(Generation.of(donorTerm));
        if (!valid || loadedState == null) {
            isRejected = true;
            enterStep(Step.FINISHED);
            return;
        }
        tail = new TailResolver(replica, catchUp, context, loadedState.state, loadedBase.membership(), donorId);
        enterStep(Step.APPLYING_TAIL);
        prepareInstall();
    }

    private void prepareInstall() {
        if (isObsolete()) {
            enterStep(Step.FINISHED);
        } else if (isOfAnotherHistory()) {
            reportConflict();
        } else if (tryApplyTail()) {
            // After a loss of history, equal terms do not prove equal entries.
            if (getCommitIndex() == verifiedIndex || catchUp.verifyDonor(donorId)) {
                if (hasUnverifiedLostRecords()) {
                    reportConflict();
                } else {
                    verifyAndInstall();
                }
            } else if (context.getNowMillis() - stepMillis >= DONOR_TIMEOUT_MILLIS
                    || !context.raft().peers().isAlive(donorId)) {
                enterStep(Step.FINISHED);
            }
        }
    }

    /** The install would end the only evidence that the results in this replica's segments are wrong. */
    private void verifyAndInstall() {
        StateVerifier verifier = context.host().getStateVerifier();
        ResultComparison.Outcome outcome = compareResults(verifier);
        if (outcome == ResultComparison.Outcome.PENDING) {
            stepMillis = context.getNowMillis();
            return;
        }
        if (outcome == ResultComparison.Outcome.DONOR_FAILED) {
            enterStep(Step.FINISHED);
            return;
        }
        Confirmation confirmation = verifier.findConfirmation(replica.getShard(), donorId, loadedBase);
        boolean hasOtherResults = outcome == ResultComparison.Outcome.DIFFERENT;
        hasOtherResults |= !replica.isAwaitingGeneration()
                && replica.getState()
                        .getTerms()
                        .hasOtherResultsThan(
                                Objects.requireNonNull(loadedState).state.getTerms());
        awaitingConfirmation = hasOtherResults || (confirmation == Confirmation.NONE && !urgent);
        if (!awaitingConfirmation) {
            syncAndInstall();
        } else if (confirmation == Confirmation.INDEPENDENT) {
            verifier.markResultsAsWrong(replica.getShard());
        } else if (context.getNowMillis() - stepMillis >= DONOR_TIMEOUT_MILLIS) {
            enterStep(Step.FINISHED);
        }
    }

    private ResultComparison.Outcome compareResults(StateVerifier verifier) {
        ShardState donorState = Objects.requireNonNull(loadedState).state;
        long generation = replica.getState().getLostGeneration();
        if (replica.getShard() == ClusterMetadata.METADATA_SHARD
                || replica.isAwaitingGeneration()
                || generation != donorState.getLostGeneration()) {
            return ResultComparison.Outcome.EQUAL;
        }
        if (comparison == null || comparison.getLastIndex() != replica.getAppliedIndex()) {
            long checkedIndex = verifier.findCheckedIndex(replica.getShard())
                    .orElse(replica.getState().getHashCheck().getIndex());
            ChunkRequest.FetchResults range = new ChunkRequest.FetchResults(
                    generation, checkedIndex + 1, replica.getAppliedIndex(), donorState.getTrimOffset());
            comparison = new ResultComparison(replica, catchUp, context, donorId, range, DONOR_TIMEOUT_MILLIS);
        }
        return comparison.advanceComparison();
    }

    /** A donor that no longer stores this replica's last committed index passes the comparison of digests. */
    private boolean isOfAnotherHistory() {
        LogBase committed = replica.getCommittedPrefix();
        CommittedTerms donorTerms = Objects.requireNonNull(loadedState).state.getTerms();
        return donorTerms.excludesEntry(committed.index(), committed.term())
                || donorTerms.hasOtherLeaderThan(replica.getState().getTerms());
    }

    private boolean hasUnverifiedLostRecords() {
        ShardState own = replica.getState();
        return mayHoldLostHistory()
                && Objects.requireNonNull(loadedState)
                                .state
                                .findOffsetRefusal(own.getLostGeneration(), own.getEndOffset())
                        != null;
    }

    /**
     * Returns whether the shard has lost history, and neither a digest nor a term shows that this replica's committed entries
     * survived. Only entries that precede the donor's {@link CommittedTerms} can lack both.
     */
    private boolean mayHoldLostHistory() {
        ShardState donor = Objects.requireNonNull(loadedState).state;
        LogBase committed = replica.getCommittedPrefix();
        return hasUnverifiedKeys()
                && donor.getLostGeneration() > replica.getState().getLostGeneration()
                && !donor.getTerms().hasTermAfter(committed.index() - 1, committed.term());
    }

    private void reportConflict() {
        replica.getRaft().getConflicts().add(donorId, donorTerm);
        enterStep(Step.FINISHED);
    }

    private boolean isObsolete() {
        return replica.getHaltReason() != null
                || loadedBase.index() <= getCommitIndex()
                || Generation.of(donorTerm) < Generation.of(replica.getTerm());
    }

    /** An untrusted replica counts as a fault until it has fetched all records and keys, so it need not resolve its tail, unless a generation has started without a majority. */
    private boolean tryApplyTail() {
        TailResolver resolver = Objects.requireNonNull(tail);
        return ((isTrusted() || replica.isAwaitingGeneration())
                        ? resolver.tryResolveTail()
                        : resolver.trySaveForkedTail())
                && replica.getAppliedIndex() == getCommitIndex();
    }

    private void syncAndInstall() {
        enterStep(Step.STORING);
        long syncedIndex = replica.getAppliedIndex();
        KeyIndex keys = store.getKeyIndex();
        long keyCount = keys.startFlush();
        store.syncAppliedEntries(isSynced -> {
            if (!isSynced || isObsolete()) {
                enterStep(Step.FINISHED);
            } else if (hasUnverifiedKeys()) {
                keys.awaitFlush(keyCount, isFlushed -> setAsideKeys(isFlushed, syncedIndex));
            } else {
                keys.awaitFlush(keyCount, isFlushed -> installSnapshot(isFlushed, syncedIndex));
            }
        });
    }

    /** The keys may be those of the lost history. A trusted replica has rejoined since, and has the shard's. */
    private boolean hasUnverifiedKeys() {
        return !isTrusted() && replica.isAwaitingGeneration() && !canKeepKeys();
    }

    private boolean canKeepKeys() {
        return catchUp.canKeepKeys(Objects.requireNonNull(loadedState).state.getTerms());
    }

    private void setAsideKeys(boolean isFlushed, long syncedIndex) {
        if (isFlushed && !isTrusted() && !isObsolete()) {
            long generation = mayHoldLostHistory() ? PreservedFiles.NO_GENERATION : Generation.of(replica.getTerm());
            store.getKeyIndex().setAsideKeys(generation, isSetAside -> installSnapshot(isSetAside, syncedIndex));
        } else {
            enterStep(Step.APPLYING_TAIL);
        }
    }

    /** The log may have changed during the fsyncs, which are then repeated. */
    private void installSnapshot(boolean areKeysDurable, long syncedIndex) {
        if (areKeysDurable && !isObsolete() && tryApplyTail() && replica.getAppliedIndex() == syncedIndex) {
            enterStep(Step.FINISHED);
            replica.installSnapshot(loadedBase, donorTerm, Objects.requireNonNull(loadedState));
        } else {
            enterStep(Step.APPLYING_TAIL);
        }
    }

    /** Returns for how long a chunk or a digest has been outstanding. */
    private long getDonorDelayMillis() {
        if (isFetching()) {
            return getIdleMillis();
        }
        if (step != Step.APPLYING_TAIL) {
            return 0;
        }
        return Math.max(
                Objects.requireNonNull(tail).getWaitedMillis(), comparison == null ? 0 : comparison.getWaitedMillis());
    }

    private boolean isTrusted() {
        return replica.getRaft().getDiskTrust().isTrusted();
    }

    private long getCommitIndex() {
        return replica.getRaft().getLog().getCommitIndex();
    }

    private void enterStep(Step next) {
        step = next;
        stepMillis = context.getNowMillis();
    }
}
