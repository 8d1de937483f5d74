package io.fencelog.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CallFailureTest {
    private static final byte[] KEY = {1};
    private static final int MAX_BUFFERED_BYTES = 10_000;
    private static final Duration TIMEOUT = Duration.ofSeconds(20);

    private final AcknowledgingNode node = new AcknowledgingNode(1);
    private final FencelogClient client = FencelogClient.builder()
            .servers(node.getAddress())
            .clientId("engine")
            .deadline(Duration.ofMinutes(1))
            .maxBufferedBytes(MAX_BUFFERED_BYTES)
            .connect();

    @AfterEach
    void closeNode() {
        client.abandon();
        node.close();
    }

    @Test
    void recordThatExceedsTheEmptyBufferIsInvalid() {
        byte[] payload = new byte[MAX_BUFFERED_BYTES];
        assertThatThrownBy(() -> client.append(KEY, payload)).isInstanceOf(IllegalArgumentException.class);
        assertThatThrownBy(() -> client.append(KEY, payload, "payment-1")).isInstanceOf(IllegalArgumentException.class);
    }

    @Test
    void keyedAppendsCountWithTheirOverhead() {
        node.ignoringCalls = true;
        assertThatThrownBy(() -> {
                    for (int index = 0; index <= MAX_BUFFERED_BYTES / AppendBudget.RECORD_OVERHEAD_BYTES; index++) {
                        client.append(KEY, KEY, "payment-" + index);
                    }
                })
                .hasMessageContaining("OVERLOADED");
    }

    @Test
    void errorInADecoderFailsTheFuture() {
        CompletableFuture<Object> future = PendingCall.start(
                client.loop,
                (core, call) -> call.completeWith(() -> {
                    throw new OutOfMemoryError("scripted");
                }));
        assertThat(future).failsWithin(TIMEOUT).withThrowableThat().withCauseInstanceOf(OutOfMemoryError.class);
    }
}
