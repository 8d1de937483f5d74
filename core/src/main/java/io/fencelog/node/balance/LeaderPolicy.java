package io.fencelog.node.balance;

import io.fencelog.node.core.LoopClock;
import io.fencelog.node.core.MetadataStore;
import io.fencelog.node.core.NodeContext;
import io.fencelog.node.core.ReplicaSet;
import io.fencelog.node.flow.CallScheduler;
import io.fencelog.node.health.HealthMonitor;
import io.fencelog.node.health.LoopMeter;
import io.fencelog.node.peer.PeerTable;
import io.fencelog.protocol.Health;
import io.fencelog.protocol.LoadReport;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.protocol.Setting;
import io.fencelog.raft.Leadership;
import io.fencelog.replica.Replica;
import io.fencelog.replica.core.Tuning;
import java.util.Collection;
import java.util.List;

/** Decides which replica of a shard should lead: who campaigns first, and when a leader transfers its role. */
public final class LeaderPolicy {
    private static final long ELECTION_STAGGER_MILLIS = 30;

    private final int localNodeId;
    private final Tuning tuning;
    private final MetadataStore metadataStore;
    private final ReplicaSet replicas;
    private final LoopClock clock;
    private final PeerTable peers;
    private final HealthMonitor health;
    private final LeaderOrder order;
    private final BacklogBalancer backlogBalancer;
    private long stopMillis = Long.MAX_VALUE;

    public LeaderPolicy(
            NodeContext context, PeerTable peers, HealthMonitor health, CallScheduler scheduler, LoopMeter loop) {
        localNodeId = context.nodeId();
        tuning = context.tuning();
        metadataStore = context.metadataStore();
        replicas = context.replicas();
        clock = context.clock();
        this.peers = peers;
        this.health = health;
        order = new LeaderOrder(metadataStore::getMetadata);
        backlogBalancer = new BacklogBalancer(context, scheduler, peers, loop, order);
    }

    /** Returns the part of this node's heartbeats that its peers' policies read. */
    public LoadReport getLoadReport() {
        return backlogBalancer.getReport();
    }

    /** Every tick visits a replica that lacks records or keys. */
    public void tickReplica(Replica replica) {
        if (replica.isServing() && !replica.isHistoryComplete()) {
            transferAway(replica, true);
        }
    }

    public void tick(Collection<Integer> peerIds) {
        if (health.isStopping()) {
            stopMillis = Math.min(stopMillis, clock.getNowMillis());
        }
        if (health.shouldMoveLeaders()) {
            // Peers that are impaired too, as on a shared slow disk, do not qualify, so leaders do not circulate.
            for (Replica replica : replicas.getAll()) {
                Leadership leader = replica.findLeadership();
                if (leader == null || (health.hasOnlySlowDisk() && needsOwnDisk(replica))) {
                    continue;
                }
                // A shard that arrives during the shutdown may come from a peer that is stopping too.
                transferAway(replica, health.isStopping() && leader.getStartMillis() < stopMillis);
                if (health.isSlowerThanPeers()) {
                    leader.stepDownIfTransferFails(
                            nodeId -> peers.getHealth(nodeId).isReliable());
                }
            }
        }
        backlogBalancer.tick(health.getHealth(), peerIds);
    }

    /** Returns whether the shard's commits would wait for a slow disk under any leader. */
    private boolean needsOwnDisk(Replica replica) {
        return !replica.getMembership()
                .isQuorum(nodeId ->
                        nodeId != localNodeId && peers.isAlive(nodeId) && peers.getHealth(nodeId) != Health.DEGRADED);
    }

    /** Ranks the live nodes by health, and then by their {@link LeaderOrder}. All of them compute the same ranks. */
    public long getElectionDelayMillis(int shard) {
        boolean preferredToThis = true;
        int rank = 0;
        for (int nodeId : order.getNodeIds(shard)) {
            if (nodeId == localNodeId) {
                preferredToThis = false;
            } else if (peers.isAlive(nodeId)) {
                int comparison = peers.getHealth(nodeId).compareTo(health.getHealth());
                rank += comparison > 0 || (comparison == 0 && preferredToThis) ? 1 : 0;
            }
        }
        return (rank + (lacksRecordsOrKeys(shard) ? metadataStore.getMetadata().replicaCount() : 0))
                * ELECTION_STAGGER_MILLIS;
    }

    /**
     * Returns whether {@code replica} follows, and is among the first live nodes of its placement that form a majority with the
     * leader. If those apply their backlogs first, a shard can answer before the other nodes have applied theirs.
     */
    public boolean isPreferredFollower(Replica replica) {
        int leaderId = replica.getLeaderId();
        int earlierCount = leaderId == NodeInfo.NO_NODE ? 0 : 1;
        for (int nodeId : metadataStore.getMetadata().getPlacement(replica.getShard())) {
            if (nodeId == localNodeId) {
                return !replica.isLeading()
                        && earlierCount < replica.getMembership().getMajority();
            }
            earlierCount += nodeId != leaderId && peers.isAlive(nodeId) ? 1 : 0;
        }
        return false;
    }

    /** Moves at most one shard, or half a percent of many, toward their preferred leaders, so that a returning node takes on load gradually. */
    public void balance() {
        if (metadataStore.getMetadata().getSetting(Setting.LEADER_BALANCING) == 0) {
            return;
        }
        int remainingCount = 1 + replicas.getAll().size() / 200;
        for (Replica replica : replicas.getAll()) {
            Leadership leader = replica.findLeadership();
            // A preferred node behind a slow link loses the election that a transfer starts. If each new leader
            // transferred at once, the shard would change leaders forever and commit nothing.
            if (leader == null || clock.getNowMillis() - leader.getStartMillis() < tuning.warmUpMillis()) {
                continue;
            }
            if (transferToPreferredNode(replica.getShard(), leader) && --remainingCount == 0) {
                return;
            }
        }
    }

    private boolean transferToPreferredNode(int shard, Leadership leader) {
        boolean requiresZone = false;
        for (int nodeId : order.getNodeIds(shard)) {
            if (nodeId == localNodeId || (requiresZone && !order.isInPreferredZone(nodeId))) {
                return false;
            }
            if (peers.getEligibleMillis(nodeId) < 0) {
                continue;
            }
            if (!hasHeadroom(peers.getLoad(nodeId), shard)) {
                // A move to the next node would only precede one to this node, unless it brings the shard into the
                // zone.
                if (!order.entersPreferredZone(localNodeId, nodeId)) {
                    return false;
                }
                requiresZone = true;
            } else if (!isTransferDue(shard, nodeId)) {
                return false;
            } else if (!hasLaggedRecently(nodeId) && leader.transferTo(nodeId)) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether the peer {@code nodeId} is unhealthy, or its event loop is much slower than this node's, as with cold code. */
    public boolean isLaggingPeer(int nodeId) {
        return nodeId != localNodeId
                && (!peers.getHealth(nodeId).isReliable()
                        || AppendDelay.of(peers.getLoad(nodeId))
                                .hasMuchSlowerLoopThan(AppendDelay.of(getLoadReport()), false));
    }

    /** A cold node, or a zone that cannot lead every shard, stops gaining leaders before it has to hand them over again. */
    private boolean hasHeadroom(LoadReport targetLoad, int shard) {
        return targetLoad.acceptsShard(shard)
                && !AppendDelay.of(targetLoad).isNoticeablyLongerThan(AppendDelay.of(getLoadReport()));
    }

    /**
     * Spaces the transfers of all leaders to one node, the first ones most widely: until a process has led a shard, it has
     * not compiled a leader's code. A node that has had a backlog requests each shard itself. See journal/slow-nodes.md.
     */
    private boolean isTransferDue(int shard, int targetId) {
        if (peers.getLoad(targetId).requestedShard() == shard) {
            return true;
        }
        double elapsedShare = (double) peers.getEligibleMillis(targetId) / Math.max(1, tuning.warmUpMillis());
        return elapsedShare * elapsedShare >= order.computeReturnShare(shard, targetId);
    }

    /**
     * A slow disk may impair its node only at times, and would gain and lose leaders in between. The comparison is with
     * the other replicas, so leaders are still balanced when all disks are slow.
     */
    private boolean hasLaggedRecently(int nodeId) {
        long sinceMillis = clock.getNowMillis() - tuning.warmUpMillis() / 2;
        return replicas.getAll().stream()
                .map(Replica::findLeadership)
                .anyMatch(leader -> leader != null && leader.getLastLagMillis(nodeId) > sinceMillis);
    }

    /** Starts a transfer to the most preferred peer. If {@code required}, one that is still warming up qualifies too. */
    public void transferAway(Replica replica, boolean required) {
        Leadership leader = replica.findLeadership();
        if (leader == null) {
            return;
        }
        List<Integer> placement = order.getNodeIds(replica.getShard());
        if (placement.stream()
                        .filter(nodeId -> peers.getHealth(nodeId) == Health.NORMAL)
                        .noneMatch(leader::transferTo)
                && required) {
            placement.forEach(leader::transferTo);
        }
    }

    private boolean lacksRecordsOrKeys(int shard) {
        Replica replica = replicas.find(shard);
        return replica != null && !replica.isHistoryComplete();
    }
}
