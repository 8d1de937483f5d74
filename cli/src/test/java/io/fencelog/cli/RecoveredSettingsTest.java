package io.fencelog.cli;

import static io.fencelog.cli.BackupCommandsTest.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.testkit.EmbeddedCluster;
import io.fencelog.testkit.Polling;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(300)
class RecoveredSettingsTest {
    private static final long RETENTION_BYTES = 123_456_789;

    @Test
    void offlineRecoveryKeepsSettingThatOnlyANodeOutsideTheMetadataShardHolds() throws IOException {
        try (EmbeddedCluster cluster =
                EmbeddedCluster.builder().nodes(4).shards(2).replicas(3).start()) {
            assertThat(getMetadata(cluster, 1).getPlacement(ClusterMetadata.METADATA_SHARD))
                    .containsExactlyInAnyOrder(1, 2, 3);
            cluster.stopNode(1);
            runCommand(
                    0,
                    "config set retentionBytes " + RETENTION_BYTES + " --timeout 1m --servers " + cluster.getServers());
            Polling.waitUntil(
                    Duration.ofMinutes(1),
                    () -> "the setting on node 4",
                    () -> getMetadata(cluster, 4).settings().containsValue(RETENTION_BYTES));
            cluster.crashNode(2);
            cluster.crashNode(3);
            cluster.stopNode(4);

            runCommand(
                    0,
                    "unsafe-recover --all-shards --lost 2,3 --yes %s %s"
                            .formatted(
                                    cluster.getConfig().getNode(1).dataDirectory(),
                                    cluster.getConfig().getNode(4).dataDirectory()));
            cluster.startNode(1);

            assertThat(runCommand(0, "config get retentionBytes --timeout 1m --servers " + cluster.getServer(1)))
                    .contains("retentionBytes=" + RETENTION_BYTES);
        }
    }

    private static ClusterMetadata getMetadata(EmbeddedCluster cluster, int nodeId) {
        return cluster.getService(nodeId).getStatus().node().metadata();
    }
}
