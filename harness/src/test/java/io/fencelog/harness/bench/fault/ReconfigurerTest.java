package io.fencelog.harness.bench.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fencelog.api.ErrorCode;
import io.fencelog.api.FencelogException;
import io.fencelog.client.FencelogClient;
import io.fencelog.client.FencelogTransport;
import io.fencelog.client.admin.ClusterAdmin;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.testkit.EmbeddedCluster;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ReconfigurerTest {
    @Test
    void acceptsAFailedChangeOnlyIfItWasCommitted() throws IOException {
        try (EmbeddedCluster cluster = EmbeddedCluster.builder().shards(1).start();
                FencelogTransport transport =
                        FencelogClient.builder().servers(cluster.getServers()).connectTransport()) {
            ClusterAdmin admin = new ClusterAdmin(transport);
            NodeInfo spare = cluster.startNewNode().toNodeInfo();
            CompletableFuture<Long> timeout =
                    CompletableFuture.failedFuture(new FencelogException(ErrorCode.NO_QUORUM, "the reply was lost"));

            Reconfigurer.applyOnce(
                    admin,
                    () -> admin.addNode(spare).thenCompose(version -> timeout),
                    metadata -> metadata.nodes().contains(spare));

            assertThat(admin.readMetadata().join().nodes()).contains(spare);
            assertThatThrownBy(() -> Reconfigurer.applyOnce(admin, () -> admin.addNode(spare), metadata -> false))
                    .hasMessageContaining("is in use");
        }
    }
}
