package io.fencelog.node.metadata;

import io.fencelog.protocol.NodeInfo;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** Counts planned leaders by node and by machine. A plan is even if the sum of the squared counts is low. */
final class LeaderCounts {
    private final Map<Integer, NodeCount> countsByNodeId = new HashMap<>();

    private static final class MachineCount {
        int nodeCount;
        int leaderCount;
    }

    private static final class NodeCount {
        final MachineCount machine;
        int leaderCount;

        NodeCount(MachineCount machine) {
            this.machine = machine;
            machine.nodeCount++;
        }
    }

    LeaderCounts(Collection<NodeInfo> nodes) {
        Map<String, MachineCount> machines = new HashMap<>();
        for (NodeInfo node : nodes) {
            countsByNodeId.put(
                    node.id(),
                    new NodeCount(machines.computeIfAbsent(node.resolveMachine(), unused -> new MachineCount())));
        }
    }

    void addLeaders(int nodeId, int leaderCount) {
        NodeCount count = getCount(nodeId);
        count.leaderCount += leaderCount;
        count.machine.leaderCount += leaderCount;
    }

    /** Returns by how much one more leader on {@code nodeId} raises the sum. A machine's square is divided by its nodes. */
    double getCostOfLeader(int nodeId) {
        NodeCount count = getCount(nodeId);
        return 2 * count.leaderCount + 1 + (2.0 * count.machine.leaderCount + 1) / count.machine.nodeCount;
    }

    private NodeCount getCount(int nodeId) {
        return Objects.requireNonNull(countsByNodeId.get(nodeId));
    }
}
