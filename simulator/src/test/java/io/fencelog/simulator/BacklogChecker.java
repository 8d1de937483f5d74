package io.fencelog.simulator;

import java.util.List;
import java.util.stream.IntStream;

/**
 * Requires that no shard's backlog keeps growing while one of its replicas has headroom. It judges by the client's
 * pending calls and the simulated processors, not by what nodes report.
 */
final class BacklogChecker {
    private static final long SAMPLE_MILLIS = 1000;
    private static final int MAX_GROWING_SAMPLES = 3;

    /** A shard has a backlog if its pending calls are more than arrive in this time. */
    private static final long BACKLOG_MILLIS = 500;

    /** The use of its processor with which a node could still lead one more shard. */
    private static final double MAX_UTILIZATION = 0.9;

    private final SimulatedCluster cluster;
    private final OpenLoopLoad load;
    private final int[] pendingCountsByShard;
    private final int[] growingSampleCountsByShard;
    private final long[] cpuNanosByNodeId;
    private boolean running = true;

    BacklogChecker(Simulation simulation, OpenLoopLoad load) {
        cluster = simulation.cluster;
        this.load = load;
        pendingCountsByShard = new int[simulation.context.profile().shardCount()];
        growingSampleCountsByShard = new int[pendingCountsByShard.length];
        cpuNanosByNodeId = new long[simulation.context.profile().nodeCount() + 1];
        simulation.context.events().repeatWhile(() -> running, () -> SAMPLE_MILLIS, this::checkShards);
    }

    void stop() {
        running = false;
    }

    private void checkShards() {
        IntStream.range(0, pendingCountsByShard.length).forEach(this::checkShard);
        cluster.getNodes().forEach(node -> cpuNanosByNodeId[node.id] = node.clock.getThreadCpuNanos());
    }

    private void checkShard(int shard) {
        int pendingCount = load.getPendingCount(shard);
        boolean isGrowing = pendingCount > pendingCountsByShard[shard]
                && 1000L * pendingCount > BACKLOG_MILLIS * load.getRate(shard);
        pendingCountsByShard[shard] = pendingCount;
        List<Integer> nodeIds = cluster.getMetadata().getPlacement(shard).stream()
                .filter(nodeId -> hasHeadroom(cluster.getNode(nodeId), load.getRate(shard)))
                .toList();
        growingSampleCountsByShard[shard] = isGrowing && !nodeIds.isEmpty() ? growingSampleCountsByShard[shard] + 1 : 0;
        if (growingSampleCountsByShard[shard] > MAX_GROWING_SAMPLES) {
            throw new Violation(
                    "no-backlog-beside-headroom",
                    "the backlog of shard=%d has grown for %d s, to %d calls, while nodes %s had headroom"
                            .formatted(shard, growingSampleCountsByShard[shard], pendingCount, nodeIds));
        }
    }

    private boolean hasHeadroom(SimulatedNode node, int callsPerSecond) {
        double utilization = (node.clock.getThreadCpuNanos() - cpuNanosByNodeId[node.id]) / (SAMPLE_MILLIS * 1e6);
        double shardUtilization = callsPerSecond * cluster.replyMicros * node.slowdownFactor / 1e6;
        return node.isRunning() && utilization + shardUtilization <= MAX_UTILIZATION;
    }
}
