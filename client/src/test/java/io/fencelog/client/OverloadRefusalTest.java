package io.fencelog.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.fencelog.api.ErrorCode;
import io.fencelog.api.FencelogException;
import io.fencelog.protocol.CallClass;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Each way to append to a node that answers far fewer records than it is sent. */
class OverloadRefusalTest {
    private static final byte[] KEY = {1};
    private static final byte[] PAYLOAD = new byte[CallClass.SLOT_BYTES];

    enum AppendKind {
        KEYED,
        SINGLE,
        BATCH
    }

    @ParameterizedTest
    @EnumSource
    void refusesTheExcessBeforeItHasARequestId(AppendKind kind) {
        try (AcknowledgingNode node = new AcknowledgingNode(1)) {
            node.appendWindowBytes = CallClass.SLOT_BYTES;
            FencelogClient client = FencelogClient.builder()
                    .servers(node.getAddress())
                    .clientId("engine")
                    .requestTimeout(Duration.ofMillis(500))
                    .deadline(Duration.ofMillis(2500))
                    .connect();
            Function<Request, Reply> responder = node.responder;
            node.responder = request -> {
                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(20));
                return responder.apply(request);
            };
            List<CompletableFuture<?>> outcomes = new ArrayList<>();

            FencelogException refusal = catchThrowableOfType(FencelogException.class, () -> {
                while (true) {
                    outcomes.add(sendAppend(client, kind, outcomes.size()));
                    LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(2));
                }
            });

            assertThat(refusal.getCode()).isEqualTo(ErrorCode.OVERLOADED);
            assertThat(refusal).hasMessageContaining("shard=0 has stalled or commits appends more slowly");
            node.responder = responder;
            outcomes.forEach(CompletableFuture::join);
            assertThat(client.getBacklog().pendingCount()).isZero();
            assertThat(client.getBacklog().refusedCount()).isOne();
            while (!client.getBacklog().overloadedShards().isEmpty()) {
                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(5));
            }
            assertThat(client.prepare(KEY, KEY).id().sequence())
                    .isEqualTo(kind == AppendKind.KEYED ? 1 : outcomes.size() + 1);
            client.abandon();
        }
    }

    private static CompletableFuture<?> sendAppend(FencelogClient client, AppendKind kind, int index) {
        return switch (kind) {
            case KEYED -> client.append(KEY, PAYLOAD, "payment-" + index);
            case SINGLE -> client.append(KEY, PAYLOAD);
            case BATCH -> client.appendBatch(List.of(new BatchRecord(KEY, PAYLOAD)));
        };
    }
}
