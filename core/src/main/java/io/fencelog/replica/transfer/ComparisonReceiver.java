package io.fencelog.replica.transfer;

import io.fencelog.protocol.AppliedEntry;
import io.fencelog.protocol.LittleEndian;
import io.fencelog.replica.core.ReplicaContext;
import io.fencelog.replica.core.ReplicaCore;
import io.fencelog.storage.file.DamagedFileException;
import io.fencelog.storage.file.DiskWork;
import io.fencelog.storage.file.FileHeader;
import io.fencelog.storage.segment.HistoryChunk;
import java.util.List;

/** Fetches from the donor of a snapshot what a replica compares with its own log, and stores none of it. */
abstract class ComparisonReceiver extends ChunkReceiver {
    final int donorId;

    ComparisonReceiver(ReplicaCore replica, CatchUp catchUp, ReplicaContext context, int donorId, long timeoutMillis) {
        super(replica, catchUp, context, DiskWork.STATE_FETCH, timeoutMillis);
        this.donorId = donorId;
    }

    @Override
    final List<Integer> findDonorIds() {
        return List.of(donorId);
    }

    /** Nothing is written, so the disk scheduler does not pace the requests. The event loop handles one chunk at a time. */
    @Override
    int acquireWindow() {
        return context.tuning().chunkBytes();
    }

    /** Returns the entries of a chunk of this shard's history, or none if it is empty. */
    final List<AppliedEntry> decodeEntries(byte[] chunk) throws DamagedFileException {
        return chunk.length == 0
                ? List.of()
                : HistoryChunk.decode(FileHeader.readCluster(LittleEndian.wrap(chunk)), replica.getShard(), chunk);
    }
}
