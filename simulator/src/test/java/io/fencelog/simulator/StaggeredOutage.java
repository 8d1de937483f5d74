package io.fencelog.simulator;

import io.fencelog.protocol.ChunkRequest.FetchHistory;
import io.fencelog.protocol.ChunkRequest.FetchKeys;
import io.fencelog.simulator.SimulatedNode.CrashMode;
import java.util.List;

/** The followers of a shard are down in turns and all get gaps. The leader, which alone is complete, then loses its disk. */
record StaggeredOutage(SimulationContext context, SimulatedCluster cluster, DataLossFaults dataLoss) {
    private static final long MAX_PHASE_MILLIS = 1200;

    /** All nodes run again on return. */
    void injectFaults() {
        int shard = context.random().nextInt(context.profile().shardCount());
        List<SimulatedNode> members = cluster.getMetadata().getPlacement(shard).stream()
                .map(cluster::getNode)
                .toList();
        SimulatedNode leader = cluster.findLeader(shard).orElse(members.get(0));
        List<SimulatedNode> followers =
                members.stream().filter(node -> node != leader).toList();
        List<SimulatedNode> firstHalf = followers.subList(0, followers.size() / 2);
        List<SimulatedNode> secondHalf = followers.subList(followers.size() / 2, followers.size());
        Trace.LOG.info("stopping the followers of shard={} in turns", shard);
        ActiveFault heldRepairs =
                cluster.network.dropPackets(packet -> ChunkMessages.isReply(packet.message(), FetchHistory.class)
                        || ChunkMessages.isReply(packet.message(), FetchKeys.class));

        crashNodes(firstHalf);
        runAndEvictLogs();
        crashNodes(secondHalf);
        firstHalf.forEach(SimulatedNode::start);
        runAndEvictLogs();
        secondHalf.forEach(SimulatedNode::start);
        context.events().runUntil(() -> countIncompleteReplicas(secondHalf, shard) > 0, MAX_PHASE_MILLIS);
        context.events().runFor(context.drawDelay(50));

        long incompleteCount = countIncompleteReplicas(followers, shard);
        crashNodes(followers.stream().filter(node -> context.drawChance(0.5)).toList());
        if (dataLoss.wipeDisk(leader) != ActiveFault.NONE && incompleteCount > 1) {
            context.coverage().count(RareState.DISK_LOST_WHILE_PEERS_HAVE_GAPS);
        }
        heldRepairs.heal();
        cluster.getNodes().forEach(SimulatedNode::start);
    }

    private static long countIncompleteReplicas(List<SimulatedNode> nodes, int shard) {
        return nodes.stream()
                .flatMap(node -> node.findReplica(shard).stream())
                .filter(replica -> !replica.isHistoryComplete())
                .count();
    }

    private void crashNodes(List<SimulatedNode> nodes) {
        nodes.forEach(node -> node.crash(context.drawElement(List.of(CrashMode.values()))));
    }

    /** Stands for the load of other shards, since most seeds write less than their log cache in this time. */
    private void runAndEvictLogs() {
        context.events().runFor(context.random().nextLong(100, MAX_PHASE_MILLIS));
        cluster.getNodes().stream()
                .filter(SimulatedNode::isRunning)
                .forEach(machine -> machine.getProcess()
                        .submit(node -> node.getReplicas()
                                .forEach(replica -> replica.evictLog(replica.getCachedBytes(), true))));
    }
}
