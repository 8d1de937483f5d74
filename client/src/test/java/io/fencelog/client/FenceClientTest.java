package io.fencelog.client;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fencelog.api.ErrorCode;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import java.time.Duration;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class FenceClientTest {
    @Test
    void failureNamesEveryPendingShard() {
        try (AcknowledgingNode node = new AcknowledgingNode(2)) {
            Function<Request, Reply> responder = node.responder;
            node.responder = request -> request instanceof Command.Open
                    ? new Reply.Failure(ErrorCode.NO_QUORUM, "no majority")
                    : responder.apply(request);

            try (FencelogTransport transport = FencelogClient.builder()
                    .servers(node.getAddress())
                    .deadline(Duration.ofSeconds(2))
                    .connectTransport()) {
                assertThatThrownBy(() -> transport.fenceClient("engine").join())
                        .hasMessageContaining("pendingShards=[0, 1]");
            }
        }
    }
}
