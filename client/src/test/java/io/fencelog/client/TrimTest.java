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
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class TrimTest {
    private final Queue<Request> requests = new ConcurrentLinkedQueue<>();
    private final AcknowledgingNode node = new AcknowledgingNode(1);
    private final FencelogTransport transport =
            FencelogClient.builder().servers(node.getAddress()).connectTransport();

    @AfterEach
    void closeConnections() {
        transport.close();
        node.close();
    }

    @Test
    void trimPastTheEndIsNeverSent() {
        respondWithCheckpoints(Map.of());
        transport.trim(0, 5).join();

        assertThatThrownBy(() -> transport.trim(0, 6).join()).hasMessageContainingAll("beforeOffset=6", "endOffset=5");
        assertThat(requests).containsOnly(new Request.Describe(), new Command.Trim(5, 0));
    }

    @Test
    void noAttemptNamesRecordsThatACheckpointProtects() {
        respondWithCheckpoints(Map.of("audit", 2L));
        transport.trim(0, 5).join();

        assertThat(requests).containsOnly(new Request.Describe(), new Command.Trim(2, 0));
    }

    private void respondWithCheckpoints(Map<String, Long> checkpoints) {
        node.responder = request -> {
            requests.add(request);
            return new Reply.ShardInfo(0, 5, new TreeMap<>(checkpoints), 1);
        };
    }
}
