package io.fencelog.replica;

import io.fencelog.protocol.CatchUpMessage;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.TrafficClass;
import io.fencelog.storage.ShardStore;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Serves this replica's snapshot to peers. Each receiver has a lease, renewed by its fetches, that keeps its snapshot
 * file. The log after that snapshot also stays in memory if there is room; otherwise the leader reads it from storage.
 */
final class SnapshotDonor {
    private static final long LEASE_MILLIS = 3000;

    /** Receivers repeat their fetches, which would queue without limit behind a hung disk. */
    private static final int MAX_PENDING_READS = 16;

    private final Replica replica;
    private final ReplicaContext context;
    private final ShardStore store;
    private final SortedMap<Integer, Lease> leasesByReceiver = new TreeMap<>();

    private int pendingReadCount;

    /** One transfer. */
    private static final class Lease {
        final CatchUpMessage.SnapshotFetch firstFetch;
        /** The log's base when the transfer began, which the snapshot must cover. */
        final long minIndex;

        ShardStore.@Nullable SnapshotPin pin;
        boolean awaitingSnapshot;
        long expiryMillis;

        Lease(CatchUpMessage.SnapshotFetch firstFetch, long minIndex) {
            this.firstFetch = firstFetch;
            this.minIndex = minIndex;
        }

        void closePin() {
            if (pin != null) {
                pin.close();
                pin = null;
            }
        }
    }

    SnapshotDonor(Replica replica, ReplicaContext context, ShardStore store) {
        this.replica = replica;
        this.context = context;
        this.store = store;
    }

    void onFetch(int receiverId, CatchUpMessage.SnapshotFetch fetch) {
        Lease lease = fetch.snapshotIndex() == 0 ? openLease(receiverId, fetch) : leasesByReceiver.get(receiverId);
        if (lease != null && lease.awaitingSnapshot) {
            return;
        }
        ShardStore.SnapshotPin pin = lease == null ? null : lease.pin;
        if (lease == null
                || pin == null
                || (fetch.snapshotIndex() != 0
                        && fetch.snapshotIndex() != pin.getInfo().index())) {
            sendChunk(receiverId, fetch, new ShardStore.SnapshotInfo(0, 0), new byte[0]);
            return;
        }
        lease.expiryMillis = context.getNowMillis() + LEASE_MILLIS;
        if (pendingReadCount == MAX_PENDING_READS) {
            return;
        }
        pendingReadCount++;
        pin.read(fetch.position(), context.tuning().chunkBytes(), bytes -> {
            pendingReadCount--;
            sendChunk(receiverId, fetch, pin.getInfo(), bytes);
            if (bytes.length == 0) {
                lease.closePin();
            }
        });
    }

    /** Returns the index after which the log should stay in memory. */
    long getPinnedIndex() {
        long pinnedIndex = Long.MAX_VALUE;
        for (Lease lease : leasesByReceiver.values()) {
            if (lease.pin != null && lease.pin.getInfo().index() >= getBaseIndex()) {
                pinnedIndex = Math.min(pinnedIndex, lease.pin.getInfo().index());
            }
        }
        return pinnedIndex;
    }

    boolean hasLeases() {
        return !leasesByReceiver.isEmpty();
    }

    void tick() {
        if (leasesByReceiver.isEmpty()) {
            return;
        }
        new TreeMap<>(leasesByReceiver).forEach((receiverId, lease) -> {
            if (context.getNowMillis() >= lease.expiryMillis) {
                lease.closePin();
                leasesByReceiver.remove(receiverId);
            } else if (lease.awaitingSnapshot && !replica.getSnapshots().isSaving()) {
                onFetch(receiverId, lease.firstFetch);
                // A snapshot that failed for lack of space is attempted again at the receiver's pace.
                lease.awaitingSnapshot = false;
            }
        });
    }

    void release() {
        leasesByReceiver.values().forEach(Lease::closePin);
        leasesByReceiver.clear();
    }

    /** Pins a recent snapshot, or starts to write one. A receiver that still waits for one keeps its {@code minIndex}. */
    private Lease openLease(int receiverId, CatchUpMessage.SnapshotFetch fetch) {
        Lease lease = leasesByReceiver.get(receiverId);
        if (lease == null || lease.firstFetch.nonce() != fetch.nonce()) {
            Lease previous = lease;
            lease = new Lease(fetch, previous != null && previous.pin == null ? previous.minIndex : getBaseIndex());
            leasesByReceiver.put(receiverId, lease);
            if (previous != null) {
                previous.closePin();
            }
        }
        lease.expiryMillis = context.getNowMillis() + LEASE_MILLIS;
        if (lease.pin == null) {
            ShardStore.SnapshotInfo latest = store.getSnapshot();
            lease.awaitingSnapshot = latest == null || latest.index() < lease.minIndex;
            if (lease.awaitingSnapshot) {
                replica.saveSnapshot();
            } else {
                lease.pin = store.pinSnapshot();
                // The receiver waits for the hashes of a check that covers the snapshot.
                if (replica.isServing()
                        && replica.getState().getHashCheck().getIndex()
                                < replica.getSnapshots().getLatest().index()) {
                    replica.propose(Command.CheckHash.WITHOUT_HASH);
                }
            }
        }
        return lease;
    }

    private long getBaseIndex() {
        return replica.getRaft().getLog().getBaseIndex();
    }

    private void sendChunk(
            int receiverId, CatchUpMessage.SnapshotFetch fetch, ShardStore.SnapshotInfo info, byte[] bytes) {
        context.network()
                .send(
                        receiverId,
                        TrafficClass.BULK,
                        new CatchUpMessage.SnapshotChunk(
                                fetch.shard(),
                                fetch.nonce(),
                                replica.getTerm(),
                                info.index(),
                                info.fileBytes(),
                                bytes));
    }
}
