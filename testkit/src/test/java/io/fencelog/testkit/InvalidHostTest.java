package io.fencelog.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fencelog.client.FencelogClient;
import io.fencelog.client.FencelogTransport;
import io.fencelog.client.admin.ClusterAdmin;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.server.status.StatusClient;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class InvalidHostTest {
    private static final NodeInfo NODE_WITH_PORT_IN_HOST = new NodeInfo(1, "127.0.0.1:7430", 1, 2, 3, "", false);

    @Test
    void refusesMove() throws IOException {
        try (EmbeddedCluster cluster =
                        EmbeddedCluster.builder().nodes(1).shards(1).start();
                FencelogTransport transport =
                        FencelogClient.builder().servers(cluster.getServers()).connectTransport()) {
            assertThatThrownBy(() -> new ClusterAdmin(transport)
                            .moveNode(NODE_WITH_PORT_IN_HOST)
                            .join())
                    .hasMessageContaining(NODE_WITH_PORT_IN_HOST.host());
        }
    }

    @Test
    void countsNodeAsUnreachable() {
        assertThat(new StatusClient(null, Duration.ofSeconds(1)).fetchReachable(List.of(NODE_WITH_PORT_IN_HOST)))
                .isEmpty();
    }
}
