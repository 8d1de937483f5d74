package io.fencelog.node;

import io.fencelog.protocol.Setting;
import io.fencelog.raft.Leadership;
import io.fencelog.replica.Replica;
import java.util.List;
import java.util.Map;

/** Decides which replica of a shard should lead: who campaigns first, and when a leader transfers its role. */
final class LeaderPolicy {
    private static final long ELECTION_STAGGER_MILLIS = 30;
    private static final long IMPAIRED_ELECTION_DELAY_MILLIS = 1000;

    private final NodeState node;
    private long impairedMillis;
    private long stopMillis = Long.MAX_VALUE;

    LeaderPolicy(NodeState node) {
        this.node = node;
    }

    void tick() {
        for (Replica replica : node.replicas.getAll()) {
            if (replica.isServing() && !replica.hasAllKeys()) {
                transferAway(replica, true);
            }
        }
        if (node.isStopping()) {
            stopMillis = Math.min(stopMillis, node.getNowMillis());
        }
        if (shouldTransferLeaders()) {
            impairedMillis = node.getNowMillis();
            // Peers that are impaired too, as on a shared slow disk, do not qualify, so leaders do not circulate.
            for (Replica replica : node.replicas.getAll()) {
                // A shard that arrives during the shutdown may come from a peer that is stopping too.
                Leadership leader = replica.findLeadership();
                transferAway(replica, node.isStopping() && leader != null && leader.getStartMillis() < stopMillis);
            }
        }
    }

    /** Returns whether this node has been healthy for long enough to have compiled its hot paths and caught up. */
    boolean canLead() {
        return node.getNowMillis() - impairedMillis >= node.tuning.warmUpMillis() && !shouldTransferLeaders();
    }

    private boolean shouldTransferLeaders() {
        return node.findImpairment() != null || node.slowness.getProblem() != null;
    }

    /** Ranks the live nodes by placement order, those that can lead first. All of them compute the same ranks. */
    long getElectionDelayMillis(int shard) {
        boolean canLead = canLead();
        boolean preferredToThis = true;
        int rank = 0;
        for (int nodeId : node.getMetadata().getPlacement(shard)) {
            if (nodeId == node.nodeId) {
                preferredToThis = false;
            } else if (node.peers.isAlive(nodeId)
                    && (node.peers.canLead(nodeId) == canLead ? preferredToThis : !canLead)) {
                rank++;
            }
        }
        return (rank + (lacksKeys(shard) ? node.getMetadata().replicaCount() : 0)) * ELECTION_STAGGER_MILLIS
                + (node.findImpairment() == null ? 0 : IMPAIRED_ELECTION_DELAY_MILLIS);
    }

    /** Moves at most one shard toward its preferred leader, so that a returning node takes on load gradually. */
    void balance() {
        if (node.getMetadata().getSetting(Setting.LEADER_BALANCING) == 0) {
            return;
        }
        for (Replica replica : node.replicas.getAll()) {
            Leadership leader = replica.findLeadership();
            // A preferred node behind a slow link loses the election that a transfer starts. If each new leader
            // transferred at once, the shard would change leaders forever and commit nothing.
            if (leader == null || node.getNowMillis() - leader.getStartMillis() < node.tuning.warmUpMillis()) {
                continue;
            }
            for (int nodeId : node.getMetadata().getPlacement(replica.getShard())) {
                if (nodeId == node.nodeId) {
                    break;
                }
                // After a partition, TCP backoff restores a node's connections one by one. Until then, it would lead
                // without reaching some followers and clients.
                if (node.peers.canLead(nodeId)
                        && node.peers.getContactMillis(nodeId) >= node.tuning.warmUpMillis()
                        && isTransferDue(replica.getShard(), nodeId)
                        && !hasLaggedRecently(nodeId)
                        && leader.transferTo(nodeId)) {
                    return;
                }
            }
        }
    }

    /**
     * Spaces the transfers of all leaders to one node, the first ones most widely: until a process has led a shard, it has
     * not compiled a leader's code. See journal/slow-nodes.md.
     */
    private boolean isTransferDue(int shard, int targetId) {
        double elapsedShare = (double) node.peers.getEligibleMillis(targetId) / Math.max(1, node.tuning.warmUpMillis());
        int earlierCount = 0;
        int totalCount = 1;
        for (Map.Entry<Integer, List<Integer>> placement :
                node.getMetadata().placement().entrySet()) {
            if (placement.getValue().indexOf(targetId) == 0) {
                totalCount++;
                earlierCount += placement.getKey() > shard ? 1 : 0;
            }
        }
        return elapsedShare * elapsedShare * totalCount >= earlierCount;
    }

    /**
     * A slow disk may impair its node only at times, and would gain and lose leaders in between. The comparison is with
     * the other replicas, so leaders are still balanced when all disks are slow.
     */
    private boolean hasLaggedRecently(int nodeId) {
        long sinceMillis = node.getNowMillis() - node.tuning.warmUpMillis() / 2;
        return node.replicas.getAll().stream()
                .map(Replica::findLeadership)
                .anyMatch(leader -> leader != null && leader.getLastLagMillis(nodeId) > sinceMillis);
    }

    /** Starts a transfer to the most preferred peer. If {@code required}, one that is still warming up qualifies too. */
    void transferAway(Replica replica, boolean required) {
        Leadership leader = replica.findLeadership();
        if (leader == null) {
            return;
        }
        List<Integer> placement = node.getMetadata().getPlacement(replica.getShard());
        if (placement.stream().filter(node.peers::canLead).noneMatch(leader::transferTo) && required) {
            placement.forEach(leader::transferTo);
        }
    }

    private boolean lacksKeys(int shard) {
        Replica replica = node.replicas.find(shard);
        return replica != null && !replica.hasAllKeys();
    }
}
