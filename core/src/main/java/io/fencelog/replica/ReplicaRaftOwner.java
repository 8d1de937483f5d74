package io.fencelog.replica;

import io.fencelog.protocol.LogEntry;
import io.fencelog.raft.RaftOwner;
import io.fencelog.replica.core.ReplicaContext;
import io.fencelog.replica.core.ReplicaMetrics;
import io.fencelog.storage.ShardStore;
import java.util.List;
import java.util.function.Consumer;

/** Connects the consensus of one replica to its storage, its catch-up and its node. */
record ReplicaRaftOwner(Replica replica, ReplicaContext context, ShardStore store) implements RaftOwner {

    @Override
    public long getDiskStallMillis() {
        return context.admission().getDiskStallMillis();
    }

    @Override
    public void fetchSnapshot(int donorId, boolean urgent) {
        replica.getCatchUp().fetchSnapshot(donorId, urgent);
    }

    @Override
    public boolean isReceivingSnapshot() {
        return replica.getCatchUp().isReceivingSnapshot();
    }

    @Override
    public long getTrimIndex() {
        return replica.getCatchUp().getTrimIndex();
    }

    @Override
    public boolean prepareSnapshot(long index) {
        return replica.getSnapshots().prepareSnapshot(index);
    }

    @Override
    public void readAppliedEntries(long previousIndex, int maxBytes, Consumer<List<LogEntry>> callback) {
        store.readLog(previousIndex, maxBytes, entries -> {
            callback.accept(entries);
            replica.requestFlush();
        });
    }

    /**
     * A snapshot counts twice, since its receiver writes and then loads it, and one chunk takes fewer round trips than any
     * snapshot. The receiver's share of memory bounds the entries.
     */
    @Override
    public boolean isLogCheaperThanSnapshot(long previousIndex) {
        long snapshotBytes = replica.getSnapshots().getLatest().fileBytes();
        long shareBytes = context.tuning().logCacheBytes()
                / Math.max(1, context.host().getMetadata().shardCount());
        long maxBytes = Math.max(context.tuning().chunkBytes(), Math.min(2 * snapshotBytes, shareBytes));
        long baseIndex = replica.getRaft().getLog().getBaseIndex();
        return previousIndex > 0 && store.estimateLogBytes(previousIndex, baseIndex) < maxBytes;
    }

    @Override
    public boolean isLogReplacingSnapshot(long previousIndex) {
        return previousIndex > 0
                && replica.getSnapshots()
                        .isUnableToCover(replica.getRaft().getLog().getBaseIndex());
    }

    @Override
    public long getAppliedIndex() {
        return replica.getAppliedIndex();
    }

    @Override
    public long findTermEndIndex(long term) {
        return replica.getState().getTerms().findEndIndex(term);
    }

    @Override
    public boolean verifyDonor(int donorId) {
        return replica.getCatchUp().verifyDonor(donorId);
    }

    @Override
    public boolean trySaveForkedEntries(long fromIndex) {
        return replica.getCatchUp().getTailSaver().trySaveForkedEntries(fromIndex);
    }

    @Override
    public boolean isStateDisputed() {
        return context.host().getStateVerifier().isDisputed(replica.getShard());
    }

    @Override
    public boolean isHistoryComplete() {
        return replica.isHistoryComplete();
    }

    @Override
    public long getElectionDelayMillis() {
        return context.host().getElectionDelayMillis(replica.getShard());
    }

    @Override
    public List<Integer> getPlacement() {
        return context.host().getMetadata().getPlacement(replica.getShard());
    }

    @Override
    public void onTruncated(long entryCount) {
        context.metrics().count(ReplicaMetrics.Event.TRUNCATED_ENTRIES, entryCount);
    }

    @Override
    public void onRecovered(boolean rejoined) {
        context.metrics().count(rejoined ? ReplicaMetrics.Event.REJOINS : ReplicaMetrics.Event.PEER_RECOVERIES, 1);
    }
}
