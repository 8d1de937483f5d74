package io.fencelog.replica.transfer;

import io.fencelog.protocol.Chunk;
import io.fencelog.protocol.ChunkRequest;
import io.fencelog.protocol.ChunkRequest.FetchHistory;
import io.fencelog.replica.core.ReplicaContext;
import io.fencelog.replica.core.ReplicaCore;
import io.fencelog.replica.history.LostRecords;
import io.fencelog.storage.ShardStore;
import io.fencelog.storage.file.DiskWork;
import io.fencelog.storage.segment.HistoryGap;
import java.util.List;
import java.util.function.Consumer;

/** Fills the gaps in this replica's history from its peers. */
final class HistoryReceiver extends ChunkReceiver {

    private final ShardStore store;
    private final LostRecords lostRecords;

    HistoryReceiver(
            ReplicaCore replica, CatchUp catchUp, ReplicaContext context, ShardStore store, LostRecords lostRecords) {
        super(
                replica,
                catchUp,
                context,
                DiskWork.HISTORY_FETCH,
                2L * context.tuning().quorumTimeoutMillis());
        this.store = store;
        this.lostRecords = lostRecords;
    }

    @Override
    boolean isDataMissing() {
        return !store.getGaps().isEmpty();
    }

    /** Each round selects the next gap, so that one which no donor can fill does not block the others. */
    @Override
    ChunkRequest createRequest(int round) {
        return createGapRequest(
                store.getGaps().get(Math.floorMod(round, store.getGaps().size())));
    }

    @Override
    int acquireWindow() {
        return acquireQueuedWindow();
    }

    @Override
    void storeChunk(int senderId, ChunkRequest request, Chunk chunk, Consumer<Boolean> callback) {
        List<HistoryGap> gaps = store.getGaps();
        for (HistoryGap gap : gaps) {
            if (request.equals(createGapRequest(gap))) {
                // An export omits unapplied entries, so only an applied range counts as absent.
                lostRecords.recordAnswer(gap, senderId, chunk.isEmpty() && chunk.index() >= gap.toIndex());
            }
        }
        if (chunk.isEmpty() || request.generation() != replica.getState().getLostGeneration()) {
            callback.accept(false);
        } else {
            store.importHistory(
                    chunk.bytes(), () -> callback.accept(!store.getGaps().equals(gaps)));
        }
    }

    private ChunkRequest createGapRequest(HistoryGap gap) {
        return new FetchHistory(
                replica.getState().getLostGeneration(), gap.fromIndex(), gap.toIndex(), gap.fromOffset());
    }
}
