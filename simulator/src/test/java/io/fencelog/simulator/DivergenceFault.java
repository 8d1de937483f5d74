package io.fencelog.simulator;

import io.fencelog.node.NodeStatus;
import io.fencelog.protocol.Health;
import io.fencelog.replica.Replica;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Makes one replica at a time diverge, requires that it halts or, in a tie, that its shard stops serving, and then restarts its node on an empty directory. */
final class DivergenceFault {
    private final Simulation simulation;
    private final DataLossFaults dataLoss;
    private @Nullable SimulatedNode divergedNode;

    DivergenceFault(Simulation simulation, DataLossFaults dataLoss) {
        this.dataLoss = dataLoss;
        this.simulation = simulation;
    }

    ActiveFault divergeReplica(SimulatedNode node) {
        Profile profile = simulation.context.profile();
        Optional<Replica> replica = node.findReplica(simulation.context.random().nextInt(profile.shardCount()));
        if (divergedNode == null && replica.isPresent() && dataLoss.tryMarkDiverged(node)) {
            divergedNode = node;
            DivergentMachine.injectError(replica.get(), 1);
        }
        return ActiveFault.NONE;
    }

    /** Requires that all other faults are healed, and that the workload runs. */
    void awaitHaltAndRestart() {
        if (findDivergedReplica().isPresent()) {
            simulation.pollUntil(
                    "diverged-replica-halts",
                    () -> findDivergedReplica()
                            .filter(replica -> !isContained(simulation.cluster, divergedNode, replica))
                            .isEmpty());
        }
        if (findDivergedReplica()
                .filter(replica -> replica.getHaltReason() == null)
                .isPresent()) {
            dataLoss.wipeDisk(divergedNode).heal();
        }
        if (findDivergedReplica().isPresent()) {
            simulation.context.coverage().count(RareState.DIVERGED_REPLICA_HALTED);
            simulation.checkWritesResume();
        }
        dataLoss.repairDivergedNodes();
        divergedNode = null;
        if (simulation.cluster.getNodes().stream()
                .flatMap(node -> node.getReplicas().stream())
                .anyMatch(Replica::isTied)) {
            // Only the vote of the wiped node ends a tie, so its repair must complete before it fails again.
            simulation.checkWritesResume();
        }
    }

    /**
     * Returns whether {@code replica} has halted. If at most one other voter has computed its state, no hash shows which is wrong.
     * The effects of a halt are then required: it does not lead or donate, and neither it nor any other voter would serve.
     */
    static boolean isContained(SimulatedCluster cluster, SimulatedNode node, Replica replica) {
        if (replica.getHaltReason() != null) {
            return true;
        }
        String copiedProblem = "shard=%d have different states, and no majority has confirmed this node's copied"
                .formatted(replica.getShard());
        long computedCount = replica.getMembership().voters().stream()
                .filter(nodeId -> nodeId != node.id)
                .map(cluster::getNode)
                .filter(peer -> !peer.isRunning()
                        || !getStatus(peer).problems().toString().contains(copiedProblem))
                .count();
        boolean isServiceRefused = replica.getMembership().voters().stream()
                .allMatch(nodeId -> cluster.getNode(nodeId)
                        .findReplica(replica.getShard())
                        .filter(Replica::isTied)
                        .isPresent());
        return computedCount <= 1
                && isServiceRefused
                && replica.hasDisputedResults()
                && getStatus(node).health() == Health.DEGRADED
                && !replica.isLeading();
    }

    private static NodeStatus getStatus(SimulatedNode node) {
        return node.getProcess().getNode().getStatus();
    }

    private Optional<Replica> findDivergedReplica() {
        return Optional.ofNullable(divergedNode).stream()
                .flatMap(node -> node.getReplicas().stream())
                .filter(DivergentMachine::hasDiverged)
                .findFirst();
    }
}
