package io.fencelog.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fencelog.api.ErrorCode;
import io.fencelog.api.FencelogException;
import io.fencelog.api.Outcome;
import io.fencelog.api.Unknown;
import io.fencelog.protocol.Reply;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A write that is refused until its deadline names the cause. */
class RefusalCauseTest {
    private static final byte[] KEY = {1};

    private final AcknowledgingNode node = new AcknowledgingNode(1);
    private final FencelogClient client = FencelogClient.builder()
            .servers(node.getAddress())
            .clientId("engine")
            .deadline(Duration.ofSeconds(3))
            .connect();

    @AfterEach
    void closeConnections() {
        client.abandon();
        node.close();
    }

    @Test
    void keyedAppendOnFullDisksFailsWithDiskFull() {
        refuseCalls(ErrorCode.DISK_FULL, ErrorCode.DISK_FULL);

        assertThatThrownBy(client.append(KEY, KEY, "payment")::join)
                .cause()
                .hasMessageContaining("same idempotency key")
                .isInstanceOfSatisfying(
                        FencelogException.class,
                        failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.DISK_FULL));
    }

    @Test
    void keyedAppendStaysUnknownIfAnEarlierAttemptMayCommit() {
        refuseCalls(ErrorCode.LEADER_CHANGED, ErrorCode.DISK_FULL);

        assertUnknownBecauseOfFullDisks(client.append(KEY, KEY, "payment").join());
    }

    @Test
    void sessionAppendStaysUnknownIfItsFenceIsRefusedToo() {
        refuseCalls(ErrorCode.DISK_FULL, ErrorCode.DISK_FULL);

        assertUnknownBecauseOfFullDisks(client.append(KEY, KEY).join());
    }

    private void refuseCalls(ErrorCode firstCode, ErrorCode laterCode) {
        AtomicInteger callCount = new AtomicInteger();
        node.responder =
                request -> new Reply.Failure(callCount.getAndIncrement() == 0 ? firstCode : laterCode, "scripted");
    }

    private static void assertUnknownBecauseOfFullDisks(Outcome outcome) {
        assertThat(outcome).isInstanceOf(Unknown.class).asString().contains("DISK_FULL: scripted");
    }
}
