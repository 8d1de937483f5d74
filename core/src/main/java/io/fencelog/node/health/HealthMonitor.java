package io.fencelog.node.health;

import io.fencelog.node.core.Interval;
import io.fencelog.node.core.LoopClock;
import io.fencelog.node.core.MetadataStore;
import io.fencelog.node.core.NodeContext;
import io.fencelog.node.core.ReplicaSet;
import io.fencelog.node.divergence.DivergenceDetector;
import io.fencelog.node.enrollment.PeerAdmission;
import io.fencelog.node.peer.PeerTable;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.Health;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.replica.Replica;
import io.fencelog.replica.core.Tuning;
import io.fencelog.storage.ReserveLevel;
import io.fencelog.storage.Storage;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Computes this node's {@link Health}. No state outlasts its cause by more than {@code warmUpMillis}. */
public final class HealthMonitor {
    private final int localNodeId;
    private final Tuning tuning;
    private final MetadataStore metadataStore;
    private final ReplicaSet replicas;
    private final LoopClock clock;
    private final PeerTable peers;
    private final LoopMeter loop;
    private final SlownessDetector slowness;
    private final DivergenceDetector divergence;
    private final Storage storage;
    private final DiskMonitor disk;
    private final PeerAdmission admission;
    private final Interval replicaCheckInterval = new Interval(100);

    private Health health = Health.STARTING;
    private @Nullable String diskProblem;
    private boolean starting = true;
    private boolean stopping;
    private boolean catchingUp;
    private boolean leaderless;

    private long majorityMillis;
    private long servingMillis;
    private long unservedMillis;
    private long faultMillis;

    public HealthMonitor(
            NodeContext context,
            PeerTable peers,
            LoopMeter loop,
            SlownessDetector slowness,
            DivergenceDetector divergence,
            PeerAdmission admission) {
        localNodeId = context.nodeId();
        tuning = context.tuning();
        metadataStore = context.metadataStore();
        replicas = context.replicas();
        clock = context.clock();
        this.peers = peers;
        this.loop = loop;
        this.slowness = slowness;
        this.divergence = divergence;
        storage = context.storage();
        disk = new DiskMonitor(storage, tuning);
        this.admission = admission;
    }

    public Health getHealth() {
        return health;
    }

    /** Returns the causes that no replica reports. A full disk comes first, because it causes other problems. */
    public List<String> getProblems() {
        return Stream.of(
                        diskProblem,
                        stopping ? "the node is stopping" : null,
                        admission.isMovePending() ? "the node has been moved; restart it at its new address" : null,
                        getIsolationMillis() > 0 ? "the node reaches no majority of its peers" : null,
                        slowness.getProblem())
                .filter(Objects::nonNull)
                .toList();
    }

    /** Returns for how long this node has reached neither a majority of its peers nor that of any shard. */
    public long getIsolationMillis() {
        return clock.getNowMillis() - majorityMillis;
    }

    public boolean shouldMoveLeaders() {
        return !health.isReliable() && (stopping || diskProblem != null || !slowness.isAwaitingReports());
    }

    /** Returns whether a slow disk is the only reason for {@link #shouldMoveLeaders}. */
    public boolean hasOnlySlowDisk() {
        return health == Health.DEGRADED && !storage.isFull() && !isUnfitToLead();
    }

    public boolean isSlowerThanPeers() {
        return slowness.isConfirmed();
    }

    public boolean isStopping() {
        return stopping;
    }

    public void beginShutdown() {
        stopping = true;
    }

    /** Returns whether the health has changed. */
    public boolean updateHealth(Collection<Integer> peerIds) {
        long nowMillis = clock.getNowMillis();
        slowness.tick(peerIds, health);
        String slowDiskProblem = disk.findProblem(nowMillis, peers.getBaseRoundTripMillis());
        diskProblem = storage.isFull() ? ReserveLevel.APPENDS.describeShortage() : slowDiskProblem;
        if (reachesMajority(peerIds)) {
            majorityMillis = nowMillis;
        }
        if (starting || leaderless || replicaCheckInterval.tryRestart(nowMillis, replicas.getSweepFactor())) {
            checkReplicas(nowMillis);
        }

        Health previous = health;
        health = selectHealth(nowMillis);
        if (!health.isReliable()) {
            faultMillis = nowMillis;
        }
        return health != previous;
    }

    private Health selectHealth(long nowMillis) {
        if (starting) {
            return Health.STARTING;
        }
        if (stopping || leaderless || getIsolationMillis() > 0 || slowness.getProblem() != null) {
            return Health.UNREADY;
        }
        if (diskProblem != null || isUnfitToLead()) {
            return Health.DEGRADED;
        }
        // After a stall, the node has a backlog of entries to store and apply.
        if (loop.getLastDelayMicros() > 1000L * tuning.quorumTimeoutMillis()) {
            faultMillis = nowMillis;
        }
        return catchingUp || nowMillis - faultMillis < tuning.warmUpMillis() ? Health.WARMING_UP : Health.NORMAL;
    }

    private boolean isUnfitToLead() {
        return divergence.hasMinorityReplica() || admission.isMovePending();
    }

    /** The peers include placed nodes that do not vote, so a shard can have a majority without most of them. */
    private boolean reachesMajority(Collection<Integer> peerIds) {
        return 2 * (1 + peerIds.stream().filter(peers::isInContact).count()) > peerIds.size() + 1
                || replicas.getAll().stream()
                        .anyMatch(replica -> peers.isMajorityAlive(replica.getMembership(), localNodeId));
    }

    /** A halted or leaderless shard looks the same from every node, so a minority of such shards lowers no node's health. */
    private void checkReplicas(long nowMillis) {
        int dataCount = 0;
        int unservedCount = 0;
        boolean rejoining = false;
        catchingUp = false;
        for (Replica replica : replicas.getAll()) {
            if (replica.getShard() != ClusterMetadata.METADATA_SHARD && !replica.isAwaitingAdmission()) {
                boolean hasLeader = replica.getLeaderId() != NodeInfo.NO_NODE;
                boolean recovering = replica.isRecovering()
                        && !replica.getMembership().learners().contains(localNodeId);
                dataCount++;
                unservedCount += hasLeader && !recovering ? 0 : 1;
                rejoining |= hasLeader && recovering;
                catchingUp |= hasLeader && replica.isCatchingUp();
            }
        }
        if (unservedCount > dataCount / 2 || metadataStore.getMetadata().version() == 0) {
            unservedMillis = nowMillis;
        } else {
            servingMillis = nowMillis;
            starting &= rejoining || (unservedCount > 0 && nowMillis - unservedMillis < tuning.warmUpMillis());
        }
        leaderless = nowMillis - servingMillis > tuning.quorumTimeoutMillis();
    }
}
