package io.fencelog.replica.transfer;

import io.fencelog.protocol.CatchUpMessage;
import io.fencelog.protocol.ChunkRequest;
import io.fencelog.protocol.KeyCursor;
import io.fencelog.protocol.TrafficClass;
import io.fencelog.replica.core.ReplicaContext;
import io.fencelog.replica.core.ReplicaCore;
import io.fencelog.replica.core.ReplicaMetrics;
import io.fencelog.replica.fork.ConflictResolver;
import io.fencelog.replica.fork.EntryDigests;
import io.fencelog.replica.fork.PrefixDonor;
import io.fencelog.replica.fork.TailSaver;
import io.fencelog.replica.history.LostRecords;
import io.fencelog.replica.state.CommittedTerms;
import io.fencelog.storage.ShardStore;
import io.fencelog.storage.segment.HistoryGap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The snapshot and history transfers of one replica, in both directions. */
public final class CatchUp {
    // After each rejected snapshot, the delay before the next one that is not urgent doubles within these limits.
    private static final long MIN_RETRY_DELAY_MILLIS = 500;
    private static final long MAX_RETRY_DELAY_MILLIS = 10_000;

    private final ReplicaCore replica;
    private final ReplicaContext context;
    private final ShardStore store;
    private final ChunkDonor donor;
    private final HistoryReceiver history;
    private final LostRecords lostRecords;
    private final KeyReceiver keys;
    private final LostKeyDonor lostKeyDonor;
    private final EntryDigests digests;
    private final TailSaver tailSaver;
    private final PrefixDonor prefixDonor;
    private final ConflictResolver conflicts;

    private @Nullable SnapshotReceiver receiver;
    private boolean isQueued;
    private long storedTrimOffset;
    private long keyHorizonMillis;
    private long trimIndex;
    private long retryDelayMillis = MIN_RETRY_DELAY_MILLIS;
    private long retryMillis = Long.MIN_VALUE;

    /** The connection of the chunks that a snapshot's receiver needs. */
    private TrafficClass snapshotClass = TrafficClass.BULK;

    public CatchUp(ReplicaCore replica, ReplicaContext context, ShardStore store) {
        this.replica = replica;
        this.context = context;
        this.store = store;
        lostRecords = new LostRecords(replica, context);
        history = new HistoryReceiver(replica, this, context, store, lostRecords);
        keys = new KeyReceiver(replica, this, context);
        lostKeyDonor = new LostKeyDonor(replica.getShard(), replica, context);
        digests = new EntryDigests(replica, context, store);
        tailSaver = new TailSaver(replica, context);
        prefixDonor = new PrefixDonor(replica, this::findPossibleKeyHolders, context);
        donor = new ChunkDonor(replica, prefixDonor, context, store);
        conflicts = new ConflictResolver(replica, context, digests, tailSaver, prefixDonor);
    }

    public void onMessage(int senderId, CatchUpMessage message) {
        if (message instanceof CatchUpMessage.ChunkFetch fetch
                && fetch.request() instanceof ChunkRequest.FetchLostKeys request) {
            lostKeyDonor.onFetch(senderId, fetch.nonce(), request);
        } else if (message instanceof CatchUpMessage.ChunkFetch fetch) {
            donor.onFetch(senderId, fetch);
        } else if (message instanceof CatchUpMessage.ChunkReply reply) {
            history.onReply(reply);
            keys.onReply(reply);
            prefixDonor.onReply(reply);
            if (receiver != null) {
                receiver.recordSender(senderId);
                receiver.onHistoryReply(reply);
                receiver.onReply(reply);
            }
        } else if (message instanceof CatchUpMessage.DigestFetch fetch) {
            digests.onFetch(senderId, fetch);
        } else if (message instanceof CatchUpMessage.DigestReply reply) {
            conflicts.onReply(reply);
            if (receiver != null) {
                receiver.onReply(reply);
            }
        }
    }

    public void fetchSnapshot(int donorId, boolean urgent) {
        replica.requestTick();
        if ((urgent || context.getNowMillis() >= retryMillis)
                && (receiver == null || receiver.isReplaceableBy(donorId))
                && conflicts.verifyDonor(donorId)) {
            cancelReceiver();
            receiver = new SnapshotReceiver(replica, this, context, store, donorId);
        }
        if (receiver != null) {
            receiver.setUrgent(urgent);
        }
    }

    public boolean verifyDonor(int donorId) {
        return conflicts.verifyDonor(donorId);
    }

    public void prepareRemoval(int leaderId, Runnable callback) {
        conflicts.prepareRemoval(leaderId, callback);
    }

    boolean canKeepKeys(CommittedTerms donorTerms) {
        return conflicts.canKeepKeys(donorTerms);
    }

    public void onSnapshotInstalled() {
        snapshotClass = TrafficClass.BULK;
        retryDelayMillis = MIN_RETRY_DELAY_MILLIS;
        trimIndex = replica.getAppliedIndex();
        conflicts.onSnapshotInstalled();
        storeTrimOffset();
    }

    public void tick() {
        if (receiver != null) {
            receiver.tick();
            if (receiver.hasConnectionFailed()) {
                snapshotClass = snapshotClass == TrafficClass.BULK ? TrafficClass.REPLICATION : TrafficClass.BULK;
            }
            if (receiver.isRejected()) {
                retryMillis = context.getNowMillis() + retryDelayMillis;
                retryDelayMillis = Math.min(MAX_RETRY_DELAY_MILLIS, 2 * retryDelayMillis);
            }
            receiver = receiver.isFinished() ? null : receiver;
        }
        long trimOffset = replica.getState().getTrimOffset();
        long horizonMillis = replica.getState().getKeys().getHorizonMillis();
        if (trimOffset > storedTrimOffset || horizonMillis != keyHorizonMillis) {
            keyHorizonMillis = horizonMillis;
            trimIndex = replica.getAppliedIndex();
        }
        if (trimOffset > storedTrimOffset) {
            context.metrics()
                    .count(
                            ReplicaMetrics.Event.CATCH_UP_COMPACTED_RECORDS,
                            countMissingRecords(storedTrimOffset, trimOffset));
            storeTrimOffset();
        }
        store.setAbandonedGaps(replica.getState().getAbandonedRecords().gaps());
        lostRecords.tick();
        donor.tick();
        keys.advanceTransfer();
        history.advanceTransfer();
        if (isQueued && !history.isTransferring() && !keys.isTransferring()) {
            isQueued = false;
            context.host().getCopyQueue().removeShard(replica.getShard());
        }
        conflicts.tick();
    }

    /** Returns whether no snapshot is being received or sent. */
    public boolean isIdle() {
        return receiver == null && donor.isIdle();
    }

    public void stopSnapshotTransfers() {
        cancelReceiver();
        context.host().getCopyQueue().removeShard(replica.getShard());
        donor.stop();
    }

    /** Returns the index after which the log should stay in memory. */
    public long getPinnedIndex() {
        return donor.getPinnedIndex();
    }

    public long getTrimIndex() {
        return trimIndex;
    }

    /** Enters the node's queue, or updates this replica's priority there. Returns whether it may fetch records and keys now. */
    boolean requestCopyTurn() {
        isQueued = true;
        context.host().getCopyQueue().putShard(replica.getShard(), replica.countLiveOtherVoters());
        return hasCopyTurn();
    }

    boolean hasCopyTurn() {
        return isQueued && context.host().getCopyQueue().isActive(replica.getShard());
    }

    /** Returns the connection for the next fetch of chunks. */
    TrafficClass getFetchClass() {
        return receiver == null ? TrafficClass.BULK : snapshotClass;
    }

    public LostKeyDonor getLostKeyDonor() {
        return lostKeyDonor;
    }

    /** Returns the nodes that have yet to deny having any key of {@code gap}. */
    public Set<Integer> findPossibleKeyHolders(KeyCursor gap) {
        return lostRecords.findPossibleHoldersExcept(keys.getLackingIds(gap));
    }

    public LostRecords getLostRecords() {
        return lostRecords;
    }

    public long countMissingRecords() {
        return countMissingRecords(replica.getState().getTrimOffset(), Long.MAX_VALUE);
    }

    public TailSaver getTailSaver() {
        return tailSaver;
    }

    public ChunkDonor getDonor() {
        return donor;
    }

    public boolean isReceivingSnapshot() {
        return receiver != null;
    }

    private void cancelReceiver() {
        if (receiver != null) {
            receiver.cancel();
            receiver = null;
        }
    }

    private long countMissingRecords(long fromOffset, long endOffset) {
        long missingCount = 0;
        for (HistoryGap gap : store.getGaps()) {
            missingCount += Math.max(0, Math.min(endOffset, gap.endOffset()) - Math.max(fromOffset, gap.fromOffset()));
        }
        return missingCount;
    }

    private void storeTrimOffset() {
        storedTrimOffset = replica.getState().getTrimOffset();
        store.setTrimOffset(storedTrimOffset);
    }
}
