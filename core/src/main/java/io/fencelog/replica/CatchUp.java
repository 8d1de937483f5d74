package io.fencelog.replica;

import io.fencelog.protocol.CatchUpMessage;
import io.fencelog.protocol.ChunkRequest;
import io.fencelog.protocol.KeyCursor;
import io.fencelog.protocol.TrafficClass;
import io.fencelog.replica.state.CommittedTerms;
import io.fencelog.storage.ShardStore;
import io.fencelog.storage.segment.HistoryGap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The snapshot and history transfers of one replica, in both directions. */
final class CatchUp {
    // After each rejected snapshot, the delay before the next one that is not urgent doubles within these limits.
    private static final long MIN_RETRY_DELAY_MILLIS = 500;
    private static final long MAX_RETRY_DELAY_MILLIS = 10_000;

    private final Replica replica;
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
    private long storedTrimOffset;
    private long keyHorizonMillis;
    private long trimIndex;
    private long retryDelayMillis = MIN_RETRY_DELAY_MILLIS;
    private long retryMillis = Long.MIN_VALUE;

    /** The connection of the chunks that a snapshot's receiver needs. */
    private TrafficClass snapshotClass = TrafficClass.BULK;

    CatchUp(Replica replica, ReplicaContext context, ShardStore store) {
        this.replica = replica;
        this.context = context;
        this.store = store;
        donor = new ChunkDonor(replica, context, store);
        lostRecords = new LostRecords(replica, context);
        history = new HistoryReceiver(replica, context, store, lostRecords);
        keys = new KeyReceiver(replica, context);
        lostKeyDonor = new LostKeyDonor(replica.getShard(), replica, context);
        digests = new EntryDigests(replica, context, store);
        tailSaver = new TailSaver(replica, context);
        prefixDonor = new PrefixDonor(replica, context);
        conflicts = new ConflictResolver(replica, context, digests, tailSaver, prefixDonor);
    }

    void onMessage(int senderId, CatchUpMessage message) {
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

    void fetchSnapshot(int donorId, boolean urgent) {
        replica.requestTick();
        if ((urgent || context.getNowMillis() >= retryMillis)
                && (receiver == null || receiver.isReplaceableBy(donorId))
                && conflicts.verifyDonor(donorId)) {
            cancelReceiver();
            receiver = new SnapshotReceiver(replica, context, store, donorId);
        }
        if (receiver != null) {
            receiver.setUrgent(urgent);
        }
    }

    boolean verifyDonor(int donorId) {
        return conflicts.verifyDonor(donorId);
    }

    void prepareRemoval(int leaderId, Runnable callback) {
        conflicts.prepareRemoval(leaderId, callback);
    }

    boolean canKeepKeys(CommittedTerms donorTerms) {
        return conflicts.canKeepKeys(donorTerms);
    }

    void onSnapshotInstalled() {
        snapshotClass = TrafficClass.BULK;
        retryDelayMillis = MIN_RETRY_DELAY_MILLIS;
        trimIndex = replica.getAppliedIndex();
        conflicts.onSnapshotInstalled();
        storeTrimOffset();
    }

    void tick() {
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
        conflicts.tick();
    }

    /** Returns whether no snapshot is being received or sent. */
    boolean isIdle() {
        return receiver == null && donor.isIdle();
    }

    void stopSnapshotTransfers() {
        cancelReceiver();
        donor.stop();
    }

    /** Returns the index after which the log should stay in memory. */
    long getPinnedIndex() {
        return donor.getPinnedIndex();
    }

    long getTrimIndex() {
        return trimIndex;
    }

    /** Returns the connection for the next fetch of chunks. */
    TrafficClass getFetchClass() {
        return receiver == null ? TrafficClass.BULK : snapshotClass;
    }

    PrefixDonor getPrefixDonor() {
        return prefixDonor;
    }

    LostKeyDonor getLostKeyDonor() {
        return lostKeyDonor;
    }

    /** Returns the nodes that have yet to deny having any key of {@code gap}. */
    Set<Integer> findPossibleKeyHolders(KeyCursor gap) {
        return lostRecords.findPossibleHoldersExcept(keys.getLackingIds(gap));
    }

    LostRecords getLostRecords() {
        return lostRecords;
    }

    long countMissingRecords() {
        return countMissingRecords(replica.getState().getTrimOffset(), Long.MAX_VALUE);
    }

    TailSaver getTailSaver() {
        return tailSaver;
    }

    ChunkDonor getDonor() {
        return donor;
    }

    boolean isReceivingSnapshot() {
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
