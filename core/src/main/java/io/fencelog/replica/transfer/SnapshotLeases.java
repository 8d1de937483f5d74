package io.fencelog.replica.transfer;

import io.fencelog.protocol.Chunk;
import io.fencelog.protocol.ChunkRequest;
import io.fencelog.protocol.ChunkRequest.FetchSnapshot;
import io.fencelog.replica.core.ReplicaContext;
import io.fencelog.replica.core.ReplicaCore;
import io.fencelog.storage.snapshot.SnapshotInfo;
import io.fencelog.storage.snapshot.SnapshotPin;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Keeps each snapshot file that is being sent. All of its receivers share one lease, which their reads and probes renew. */
final class SnapshotLeases {
    /** Bounds the disk space of replaced snapshots. The receivers of an evicted one start again. */
    private static final int MAX_LEASES = 8;

    private final ReplicaCore replica;
    private final ReplicaContext context;

    /** The least recently read comes first. */
    private final List<Lease> leases = new ArrayList<>();

    private final class Lease {
        /** Random, because the files of two replicas, or of two boots, may differ at one index. */
        final long id = context.raft().random().nextLong();

        final SnapshotPin pin = replica.getStore().pinSnapshot();
        final SnapshotInfo info = pin.getInfo();
        long expiryMillis = Long.MIN_VALUE;

        /** A read elsewhere fails as that of a damaged file does, which closes the lease for all receivers. */
        boolean hasPosition(long position) {
            return position >= 0 && position < info.fileBytes();
        }
    }

    SnapshotLeases(ReplicaCore replica, ReplicaContext context) {
        this.replica = replica;
        this.context = context;
    }

    /** Position 0 reads the latest snapshot, which must exist. */
    void readChunk(FetchSnapshot fetch, int maxBytes, long leaseMillis, Consumer<Chunk> callback) {
        Lease lease = fetch.position() == 0
                ? leaseLatestSnapshot()
                : leases.stream()
                        .filter(candidate -> candidate.id == fetch.leaseId() && candidate.hasPosition(fetch.position()))
                        .findAny()
                        .orElse(null);
        if (lease == null) {
            callback.accept(Chunk.of(replica.getTerm(), 0, null, new byte[0]));
            return;
        }
        leases.remove(lease);
        leases.add(lease);
        renewLease(lease.id, leaseMillis);
        lease.pin.read(fetch.position(), maxBytes, bytes -> {
            long position = fetch.position() + bytes.length;
            ChunkRequest next = position < lease.info.fileBytes()
                    ? new FetchSnapshot(fetch.generation(), 0, lease.id, position)
                    : null;
            if (bytes.length == 0) {
                // The replacement of a damaged file may have the same index.
                closeLease(lease);
            }
            callback.accept(Chunk.of(replica.getTerm(), lease.info.index(), next, bytes));
        });
    }

    void renewLease(long leaseId, long leaseMillis) {
        for (Lease lease : leases) {
            if (lease.id == leaseId) {
                lease.expiryMillis = Math.max(lease.expiryMillis, context.getNowMillis() + leaseMillis);
            }
        }
    }

    /** Returns the index after which the log should stay in memory. Without room, the leader reads it from storage. */
    long getPinnedIndex() {
        long pinnedIndex = Long.MAX_VALUE;
        for (Lease lease : leases) {
            if (lease.info.index() >= replica.getRaft().getLog().getBaseIndex()) {
                pinnedIndex = Math.min(pinnedIndex, lease.info.index());
            }
        }
        return pinnedIndex;
    }

    boolean isEmpty() {
        return leases.isEmpty();
    }

    void closeExpiredLeases(long nowMillis) {
        leases.stream()
                .filter(lease -> lease.expiryMillis <= nowMillis)
                .toList()
                .forEach(this::closeLease);
    }

    private Lease leaseLatestSnapshot() {
        for (Lease lease : leases) {
            if (lease.info.equals(replica.getStore().getSnapshot())) {
                return lease;
            }
        }
        if (leases.size() == MAX_LEASES) {
            closeLease(leases.get(0));
        }
        return new Lease();
    }

    private void closeLease(Lease lease) {
        leases.remove(lease);
        lease.pin.close();
    }
}
