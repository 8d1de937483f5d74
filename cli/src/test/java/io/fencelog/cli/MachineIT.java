package io.fencelog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.cli.admin.ClusterWatcher;
import io.fencelog.cli.admin.RollingRestart;
import io.fencelog.client.FencelogClient;
import io.fencelog.client.FencelogTransport;
import io.fencelog.client.admin.ClusterAdmin;
import io.fencelog.harness.cluster.ClusterSpec;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.server.config.ConfigFile;
import io.fencelog.server.status.StatusClient;
import io.fencelog.testkit.Polling;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Three machines with two nodes each, every machine in one process. */
class MachineIT {
    private static final int NODE_COUNT = 6;
    private static final List<String> MACHINES = List.of("a", "b", "c");
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    private final Map<String, Process> processes = new ConcurrentHashMap<>();

    @AfterEach
    void killProcesses() {
        processes.values().forEach(process -> process.destroyForcibly().onExit().join());
    }

    @Test
    void runsRestartsAndChecksWholeMachines(@TempDir Path directory) throws Exception {
        Installation installation = new Installation(directory);
        int basePort = ClusterSpec.reserveBasePort(NODE_COUNT + 1);
        String servers = " --servers 127.0.0.1:" + (basePort + 10) + ",127.0.0.1:" + (basePort + 20) + " --timeout 60s";
        String config = "clusterId: machines\nshards: 4\nreplicas: 3\nstateMachine: log\nnodes:\n"
                + IntStream.rangeClosed(1, NODE_COUNT)
                        .mapToObj(nodeId -> formatNode(
                                basePort,
                                nodeId,
                                "machine: %1$s, zone: zone-%1$s"
                                        .formatted(MACHINES.get((nodeId - 1) % MACHINES.size()))))
                        .collect(Collectors.joining());
        Files.writeString(directory.resolve("cluster.yaml"), config);
        Files.writeString(directory.resolve("mixed.yaml"), config + formatNode(basePort, 7, "machine: d"));
        assertThat(installation
                        .runCommand(1, "fencelog init --config mixed.yaml")
                        .errorOutput())
                .contains("nodeId=7 has no zone");
        assertThat(installation
                        .runCommand(1, "fencelog server --config cluster.yaml --machine d")
                        .errorOutput())
                .contains("expected one of [a, b, c]");
        assertThat(installation
                        .runCommand("fencelog init --config cluster.yaml --machine a")
                        .output())
                .contains("[1, 4]");
        installation.runCommand(
                "fencelog init --config cluster.yaml --machine b && fencelog init --config cluster.yaml --machine c");
        MACHINES.forEach(machine -> startMachine(installation, machine));

        StatusClient statusClient = new StatusClient(null, Duration.ofSeconds(5));
        ClusterWatcher watcher = new ClusterWatcher(statusClient, TIMEOUT, line -> {});
        List<NodeInfo> nodes = ConfigFile.load(directory.resolve("cluster.yaml"))
                .createSeedMetadata()
                .nodes();
        Polling.waitUntil(
                TIMEOUT,
                () -> "all nodes",
                () -> statusClient.fetchReachable(nodes).stream()
                                .filter(report -> !report.lacksReplicas())
                                .count()
                        == NODE_COUNT);
        try (FencelogTransport transport = FencelogClient.builder()
                .servers("127.0.0.1:" + (basePort + 10))
                .deadline(TIMEOUT)
                .connectTransport()) {
            ClusterAdmin admin = new ClusterAdmin(transport);
            ClusterMetadata metadata = admin.readMetadata().join();
            assertThat(admin.addNode(
                            new NodeInfo(7, "127.0.0.1", basePort + 70, basePort + 71, basePort + 72, "", false)))
                    .failsWithin(TIMEOUT)
                    .withThrowableThat()
                    .withMessageContaining("nodeId=7 has no zone");

            List<Integer> restartedIds = new RollingRestart(watcher, node -> {
                        stopMachine(node.resolveMachine());
                        startMachine(installation, node.resolveMachine());
                    })
                    .restartMachines(metadata, 2);
            assertThat(restartedIds).containsExactly(2, 5, 3, 6);
        }
        stopMachine("c");
        installation.runCommand("fencelog append key value" + servers);
        assertThat(installation
                        .runCommand(1, "fencelog node safe-to-stop --machine a" + servers)
                        .output())
                .startsWith("Machine a is not safe to stop");
    }

    private void startMachine(Installation installation, String machine) {
        try {
            processes.put(
                    machine,
                    installation
                            .createProcessBuilder(
                                    "FENCELOG_JAVA_OPTS='-Xms256m -Xmx256m -XX:TieredStopAtLevel=1' exec fencelog server --config cluster.yaml --machine %1$s >>%1$s.log 2>&1"
                                            .formatted(machine))
                            .start());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void stopMachine(String machine) {
        Process process = Objects.requireNonNull(processes.get(machine));
        process.destroy();
        process.onExit().join();
    }

    private static String formatNode(int basePort, int nodeId, String labels) {
        int port = basePort + 10 * nodeId;
        return "  - {id: %d, clientPort: %d, httpPort: %d, peerPort: %d, dataDirectory: node-%d, %s}\n"
                .formatted(nodeId, port, port + 1, port + 2, nodeId, labels);
    }
}
