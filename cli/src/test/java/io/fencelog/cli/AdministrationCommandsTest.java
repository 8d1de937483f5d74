package io.fencelog.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fencelog.client.FencelogClient;
import io.fencelog.client.FencelogTransport;
import io.fencelog.harness.cluster.ClusterSpec;
import io.fencelog.harness.cluster.LocalCluster;
import io.fencelog.ledger.client.LedgerClient;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.protocol.Setting;
import io.fencelog.server.config.ClusterConfig;
import io.fencelog.server.config.ConfigFile;
import io.fencelog.server.config.NodeConfig;
import io.fencelog.server.config.PortReservation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs the administrative commands against a local cluster of real processes, which starts with one node. */
@Timeout(300)
class AdministrationCommandsTest {
    @TempDir
    Path directory;

    private LocalCluster local;

    @BeforeEach
    void startCluster() throws IOException {
        assertThat(runCommand(
                        "cluster up --nodes 1 --replicas 1 --shards 2 --base-port " + ClusterSpec.reserveBasePort(3)))
                .isZero();
        local = LocalCluster.open(directory.resolve("cluster"));
    }

    @AfterEach
    void destroyCluster() throws IOException {
        local.destroy();
    }

    @Test
    void resumesAReplacementAndRestartsOnlyWhatIsSafe() throws IOException {
        assertThat(runCommand("ledger deposit 7 100")).isZero();
        assertThat(runCommand("config set retentionBytes 1000000")).isZero();
        assertThat(runCommand("node remove 1")).isEqualTo(ExitCodes.FAILURE);
        local.configureNode(2); // The first step of an interrupted replacement.

        assertThat(runCommand("node replace 1")).isZero();

        assertThat(local.getNodes()).extracting(NodeInfo::id).containsExactly(2);
        assertThat(local.getProcess(1).findProcess()).isEmpty();
        assertThat(runCommand("node add")).isZero();
        assertThat(runCommand("node drain 2")).isZero();
        ProcessHandle drained = local.getProcess(2).findProcess().orElseThrow();
        ProcessHandle onlyVoter = local.getProcess(3).findProcess().orElseThrow();
        assertThat(runCommand("node safe-to-stop 2")).isZero();
        assertThat(runCommand("node safe-to-stop 3")).isEqualTo(ExitCodes.FAILURE);

        assertThat(runCommand("cluster restart --wait 2s")).isEqualTo(ExitCodes.FAILURE);

        assertThat(local.getProcess(2).findProcess().orElseThrow().pid()).isNotEqualTo(drained.pid());
        assertThat(local.getProcess(3).findProcess()).contains(onlyVoter);
        try (FencelogTransport transport =
                FencelogClient.builder().servers(local.getServers()).connectTransport()) {
            assertThat(LedgerClient.getBalance(transport, 7).join()).isEqualTo(100);
            assertThat(transport.getMetadata().getSetting(Setting.RETENTION_BYTES))
                    .isEqualTo(1_000_000);
        }
    }

    @Test
    void movesANodeAndRefusesToStartItElsewhereBefore() throws IOException {
        assertThat(runCommand("node add")).isZero();
        local.getProcess(2).stop();
        ClusterConfig config = local.readConfig();
        Path configFile = local.getDirectory().resolve(LocalCluster.CONFIG_FILE);
        try (PortReservation ports = PortReservation.reserveBlocks(1)) {
            ClusterConfig moved = config.withNodes(List.of(
                    config.getNode(1),
                    NodeConfig.of(2, ports.getEndpoints(), config.getNode(2).dataDirectory())));
            ConfigFile.save(moved, configFile);
            assertThatThrownBy(local::startAll).hasMessageContaining("cannot run at another address");
            ConfigFile.save(config, configFile);
            local.startAll();

            ConfigFile.save(moved, configFile);
            assertThat(runCommand("node move 2 --config " + configFile)).isZero();
            local.getProcess(2).stop();
            local.startAll();

            assertThat(runCommand("ledger audit")).isZero();
        }
    }

    @Test
    void choosesNoLostNodeAsTheNewNode() throws IOException, InterruptedException {
        local.destroy();
        assertThat(runCommand(
                        "cluster up --nodes 2 --replicas 2 --shards 1 --base-port " + ClusterSpec.reserveBasePort(3)))
                .isZero();
        local = LocalCluster.open(directory.resolve("cluster"));
        local.getProcess(2).kill();
        // Node 1 refuses the recovery until it has noticed that it has no leader.
        while (runCommand("unsafe-recover --shard 0 --lost 2 --yes") != 0) {
            Thread.sleep(100);
        }

        assertThat(runCommand("node add")).isNotZero();
        assertThat(local.getProcess(2).findProcess()).isEmpty();
        assertThat(runCommand("node replace 2")).isZero();
        assertThat(local.getNodes()).extracting(NodeInfo::id).containsExactly(1, 3);
    }

    private int runCommand(String command) {
        return Main.execute(Stream.concat(
                        Stream.of(command.split(" ", -1)),
                        Stream.of("--dir", directory.resolve("cluster").toString()))
                .toArray(String[]::new));
    }
}
