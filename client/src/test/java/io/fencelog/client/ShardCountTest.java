package io.fencelog.client;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fencelog.api.internal.Futures;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.NodeInfo;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class ShardCountTest {
    @Test
    void transportStopsIfItsFirstNodeHadAnotherShardCount() {
        try (AcknowledgingNode member = new AcknowledgingNode(4);
                AcknowledgingNode unjoined = new AcknowledgingNode(2)) {
            unjoined.ignoringCalls = true;
            unjoined.nodeId = 2;
            NodeInfo memberInfo = new NodeInfo(1, "127.0.0.1", member.getPort(), 1, 1, "", false);
            unjoined.metadataEditor = metadata ->
                    new ClusterMetadata("mock", 0, 2, 1, "log", List.of(memberInfo), new TreeMap<>(), new TreeMap<>());

            try (FencelogTransport transport =
                    FencelogClient.builder().servers(unjoined.getAddress()).connectTransport()) {
                assertThatThrownBy(() -> transport.connectClient("engine").join())
                        .hasMessageContaining("shards=2")
                        .hasMessageContaining("shards=4");
                assertThatThrownBy(() -> transport.fenceClient("engine").join())
                        .matches(failure -> !Futures.isRetriable(failure), "is not retriable");
            }
        }
    }
}
