package io.fencelog.node;

import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.codec.MetadataCodec;
import io.fencelog.replica.Tuning;
import io.fencelog.storage.Storage;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What the parts of one {@link Node} share. */
final class NodeState {
    private static final int METADATA_STORAGE_KEY = 1;

    /** The pairs of nodes that may connect when every node sweeps once; see {@link #getSweepSize}. */
    private static final int MAX_SWEEP_PAIRS = 144;

    final int nodeId;
    final Tuning tuning;
    final NodeEnvironment environment;
    final LoopClock clock;
    final DiskPositions positions;
    final PeerTable peers;
    final LoopMeter loop;
    final SlownessDetector slowness;
    final ReplicaSet replicas = new ReplicaSet();
    final StateLimit stateLimit;
    final ClusterClock clusterClock;
    final DivergenceDetector divergence;
    final DiskLimit diskLimit;
    final Enrollment enrollment;

    /** Volatile because state machines are created on storage threads too. */
    private volatile ClusterMetadata metadata;

    private boolean stopping;

    NodeState(int nodeId, ClusterMetadata seedMetadata, Tuning tuning, NodeEnvironment environment) {
        this.nodeId = nodeId;
        this.tuning = tuning;
        this.environment = environment;
        clock = new LoopClock(environment.time());
        positions = new DiskPositions(environment.storage(), environment.time());
        peers = new PeerTable(tuning, environment.network(), clock, positions);
        loop = new LoopMeter(environment.time());
        slowness = new SlownessDetector(environment.time(), loop, tuning.heartbeatMillis(), peers::getHeartbeat);
        diskLimit = new DiskLimit(nodeId, environment.storage(), peers);
        clusterClock = new ClusterClock(nodeId, environment.time(), clock);
        divergence = new DivergenceDetector(nodeId, replicas, environment.network(), environment.storage());
        stateLimit = new StateLimit(nodeId, tuning.maxStateBytes(), replicas, peers);
        metadata = loadMetadata(environment.storage(), seedMetadata);
        enrollment = new Enrollment(this);
    }

    static ClusterMetadata loadMetadata(Storage storage, ClusterMetadata seedMetadata) {
        return findStoredMetadata(storage).orElse(seedMetadata);
    }

    static Optional<ClusterMetadata> findStoredMetadata(Storage storage) {
        byte[] stored = storage.getNodeValue(METADATA_STORAGE_KEY);
        return stored.length == 0 ? Optional.empty() : Optional.of(MetadataCodec.decode(stored));
    }

    static void saveMetadata(Storage storage, ClusterMetadata metadata) {
        storage.putNodeValue(METADATA_STORAGE_KEY, MetadataCodec.encode(metadata));
    }

    ClusterMetadata getMetadata() {
        return metadata;
    }

    void setMetadata(ClusterMetadata newMetadata) {
        metadata = newMetadata;
        saveMetadata(environment.storage(), newMetadata);
    }

    /**
     * Returns how many arbitrary nodes to ask at once when the known peers do not suffice. All nodes may do so together,
     * so the number falls as the cluster grows.
     */
    int getSweepSize() {
        return Math.max(1, MAX_SWEEP_PAIRS / metadata.nodes().size());
    }

    long getNowMillis() {
        return clock.getAsLong();
    }

    boolean isStopping() {
        return stopping;
    }

    void beginShutdown() {
        stopping = true;
    }

    /** Returns why this node should pass its shards to other leaders, or null. */
    @Nullable
    String findImpairment() {
        if (stopping) {
            return "the node is stopping";
        }
        // Under overload every replica lags, so a transfer would only interrupt the shard.
        boolean busy = environment.storage().getBacklogBytes() > tuning.getBusyBacklogBytes();
        if (environment.storage().getLagMillis()
                > (busy ? tuning.quorumTimeoutMillis() : tuning.failureTimeoutMillis())) {
            return "the disk is stalled or slow";
        }
        // A disk can keep up with the WAL but not with segments. Its leaders move before their appends are refused.
        if (environment.storage().getBacklogBytes() > 2 * tuning.maxUncommittedBytes()) {
            return "the disk is too slow for the write rate";
        }
        return environment.storage().isFull() ? "free disk space is below the reserve" : null;
    }
}
