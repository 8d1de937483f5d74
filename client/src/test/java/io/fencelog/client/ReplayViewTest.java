package io.fencelog.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.Committed;
import io.fencelog.api.ErrorCode;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ReplayViewTest {
    @Test
    void viewWithoutSessionStillSendsReplays() {
        try (AcknowledgingNode node = new AcknowledgingNode(1);
                FencelogTransport transport =
                        FencelogClient.builder().servers(node.getAddress()).connectTransport()) {
            node.responder = request -> request instanceof Request.Replay
                    ? new Reply.Applied(0, new byte[Short.BYTES])
                    : new Reply.Failure(ErrorCode.INVALID_REQUEST, "expected a Replay");
            byte[] key = {1};
            assertThat(transport
                            .withReplays()
                            .withoutSession()
                            .append(key, key, "payment-1")
                            .join())
                    .isInstanceOf(Committed.class);
        }
    }
}
