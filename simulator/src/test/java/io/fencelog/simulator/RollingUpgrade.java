package io.fencelog.simulator;

import io.fencelog.protocol.ReplicatedFormat;
import java.util.List;

/** Upgrades a cluster that the previous {@link Release} founded. */
final class RollingUpgrade {
    private static final long MEAN_INSTALL_GAP_MILLIS = 500;
    private static final long CHECK_INTERVAL_MILLIS = 50;

    private final Simulation simulation;
    private final SimulationContext context;
    private final SimulatedCluster cluster;

    RollingUpgrade(Simulation simulation) {
        this.simulation = simulation;
        context = simulation.context;
        cluster = simulation.cluster;
        context.events().repeatWhile(() -> !findOldNodes().isEmpty(), () -> CHECK_INTERVAL_MILLIS, this::checkFormats);
    }

    /** Installs the current release on one machine after another. Each runs it from its next restart by any fault. */
    void installGradually() {
        context.events()
                .repeatWhile(
                        () -> !findOldNodes().isEmpty(),
                        () -> context.drawDelay(MEAN_INSTALL_GAP_MILLIS),
                        () -> context.drawElement(cluster.getNodes()).installedRelease = Release.CURRENT);
    }

    /** Upgrades the remaining nodes one at a time, and requires that every shard then raises its format. */
    void finishUpgrade() {
        findOldNodes().forEach(this::upgradeNode);
        simulation.pollUntil(
                "formats-rise",
                () -> cluster.getMetadata().placement().keySet().stream()
                        .allMatch(shard ->
                                cluster.getLog(shard).getState().getFormatVersion() == ReplicatedFormat.CURRENT));
    }

    void upgradeNode(SimulatedNode node) {
        node.installedRelease = Release.CURRENT;
        node.crash(SimulatedNode.CrashMode.KILL);
        node.start();
        simulation.pollUntil("upgraded-node-recovers", () -> node.isDecommissioned() || cluster.isCaughtUp(node));
    }

    private List<SimulatedNode> findOldNodes() {
        return cluster.getNodes().stream()
                .filter(node -> node.getRelease() == Release.PREVIOUS)
                .toList();
    }

    private void checkFormats() {
        for (int shard : cluster.getMetadata().placement().keySet()) {
            CommittedLog log = cluster.getLog(shard);
            if (log.getState().getFormatVersion() > ReplicatedFormat.V1
                    && findOldNodes().stream()
                            .anyMatch(node -> log.getMembership().voters().contains(node.id))) {
                throw new Violation(
                        "replicated-format", "shard=" + shard + " raised its format before its last upgrade");
            }
        }
    }
}
