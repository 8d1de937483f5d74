package io.fencelog.simulator;

import io.fencelog.protocol.ReplicatedFormat;
import java.util.List;

/** Upgrades a cluster that an earlier {@link Release} founded. */
final class Upgrade {
    private final Simulation simulation;
    private final SimulatedCluster cluster;

    Upgrade(Simulation simulation) {
        this.simulation = simulation;
        cluster = simulation.cluster;
    }

    /** Stops all nodes, and starts those that ran on the current release, unless they run it already. */
    void restartNodes() {
        if (cluster.installedRelease != Release.CURRENT) {
            List<SimulatedNode> nodes =
                    cluster.getNodes().stream().filter(SimulatedNode::isRunning).toList();
            nodes.forEach(node -> node.crash(SimulatedNode.CrashMode.KILL));
            cluster.installedRelease = Release.CURRENT;
            nodes.forEach(SimulatedNode::start);
        }
    }

    /** Upgrades the nodes, and requires that each recovers and that every shard raises its format. */
    void finishUpgrade() {
        restartNodes();
        for (SimulatedNode node : cluster.getNodes()) {
            simulation.pollUntil("upgraded-node-recovers", () -> node.isDecommissioned() || cluster.isCaughtUp(node));
        }
        simulation.pollUntil(
                "formats-rise",
                () -> cluster.getMetadata().placement().keySet().stream()
                        .allMatch(shard ->
                                cluster.getLog(shard).getState().getFormatVersion() == ReplicatedFormat.CURRENT));
    }
}
