package io.fencelog.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fencelog.protocol.Command;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.Test;

class TrimTest {
    @Test
    void trimPastTheEndIsNeverSent() {
        Queue<Request> requests = new ConcurrentLinkedQueue<>();
        try (AcknowledgingNode node = new AcknowledgingNode(1);
                FencelogTransport transport =
                        FencelogClient.builder().servers(node.getAddress()).connectTransport()) {
            node.responder = request -> {
                requests.add(request);
                return new Reply.ShardInfo(0, 5, new TreeMap<>(), 1);
            };

            transport.trim(0, 5).join();
            assertThatThrownBy(() -> transport.trim(0, 6).join())
                    .hasMessageContainingAll("beforeOffset=6", "endOffset=5");

            assertThat(requests).containsOnly(new Request.Describe(), new Command.Trim(5));
        }
    }

    @Test
    void noAttemptNamesRecordsThatACheckpointProtects() {
        Queue<Request> requests = new ConcurrentLinkedQueue<>();
        try (AcknowledgingNode node = new AcknowledgingNode(1);
                FencelogTransport transport =
                        FencelogClient.builder().servers(node.getAddress()).connectTransport()) {
            node.responder = request -> {
                requests.add(request);
                return new Reply.ShardInfo(0, 5, new TreeMap<>(Map.of("audit", 2L)), 1);
            };
            transport.trim(0, 5).join();

            assertThat(requests).containsOnly(new Request.Describe(), new Command.Trim(2));
        }
    }
}
