package io.fencelog.simulator;

import io.fencelog.node.membership.MembershipChecks;
import io.fencelog.node.membership.NodeObservation;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Requires that writes continue after a node is stopped that {@link MembershipChecks} has declared safe to stop. */
final class StopChecker {
    private final Simulation simulation;
    private final SimulationContext context;
    private final SimulatedCluster cluster;

    StopChecker(Simulation simulation) {
        this.simulation = simulation;
        context = simulation.context;
        cluster = simulation.cluster;
    }

    /** Starts up to three lasting faults, tries to stop two nodes, and heals the cluster. */
    void checkUnderRandomFaults() {
        List<ActiveFault> faults = new ArrayList<>();
        for (int remaining = context.random().nextInt(4); remaining > 0; remaining--) {
            SimulatedNode node = context.drawElement(cluster.getNodes());
            faults.add(node.isRunning() ? startFault(node) : ActiveFault.NONE);
        }
        for (int remaining = 2; remaining > 0; remaining--) {
            stopIfSafe(context.drawElement(cluster.getNodes()).id);
        }
        faults.forEach(ActiveFault::heal);
        simulation.healAll();
    }

    /** Asks as {@code fencelog node safe-to-stop} does, and returns whether the node was stopped. */
    boolean stopIfSafe(int nodeId) {
        getProcesses().forEach(process -> process.submit(node -> NodeObservation.probeDisk(process.getStorage())));
        context.events().runFor(NodeObservation.PROBE_MILLIS);
        List<NodeObservation> observations = getProcesses()
                .map(process -> process.getNode().getStatus())
                .map(status -> new NodeObservation(
                        status.nodeId(),
                        status.health(),
                        status.diskLagMillis(),
                        status.unreachablePeers(),
                        status.replicas(),
                        status.capacity()))
                .toList();
        List<String> blockers =
                new MembershipChecks(context.profile().shardCount(), observations).findStopBlockers(nodeId);
        Trace.LOG.info("stopping node={} has blockers={}", nodeId, blockers);
        if (blockers.isEmpty()) {
            cluster.getNode(nodeId).crash(SimulatedNode.CrashMode.KILL);
            if (context.profile().replicaCount() == 1) {
                // The answer covers the links within each shard. All of these lie between shards, which a new session
                // needs.
                cluster.network.removeAllRules();
            }
            simulation.checkWritesResume();
        }
        return blockers.isEmpty();
    }

    private Stream<NodeProcess> getProcesses() {
        return cluster.getNodes().stream().filter(SimulatedNode::isRunning).map(SimulatedNode::getProcess);
    }

    private ActiveFault startFault(SimulatedNode node) {
        int peerId = context.drawElement(cluster.getNodes()).id;
        return switch (context.random().nextInt(4)) {
            case 0 -> node.getProcess().hangDisk();
            case 1 -> cluster.network.partitionNodes(List.of(node.id));
            case 2 ->
                cluster.network.dropPackets(packet -> packet.senderId() == node.id && packet.receiverId() == peerId);
            default -> {
                node.crash(SimulatedNode.CrashMode.POWER_LOSS);
                yield ActiveFault.NONE;
            }
        };
    }
}
