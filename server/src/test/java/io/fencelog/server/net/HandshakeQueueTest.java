package io.fencelog.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class HandshakeQueueTest {
    private final HandshakeQueue queue = new HandshakeQueue();

    @Test
    void startsAWaitingHandshakeWhenAnotherEndsOrIsSlow() {
        List<EmbeddedChannel> active = Stream.generate(this::startHandshake)
                .limit(HandshakeQueue.MAX_ACTIVE_HANDSHAKES)
                .toList();
        List<EmbeddedChannel> waiting =
                Stream.generate(this::startHandshake).limit(3).toList();
        assertThat(active).allMatch(HandshakeQueueTest::hasStarted);
        assertThat(waiting).noneMatch(HandshakeQueueTest::hasStarted);

        active.get(0).close();
        assertThat(waiting).map(HandshakeQueueTest::hasStarted).containsExactly(true, false, false);

        active.get(1).advanceTimeBy(HandshakeQueue.MAX_ACTIVE_MILLIS, TimeUnit.MILLISECONDS);
        active.get(1).runScheduledPendingTasks();
        assertThat(waiting).map(HandshakeQueueTest::hasStarted).containsExactly(true, true, false);
    }

    private EmbeddedChannel startHandshake() {
        EmbeddedChannel channel = new EmbeddedChannel();
        channel.freezeTime();
        channel.pipeline().addLast(queue.createGate(channel.closeFuture()));
        channel.writeInbound(Unpooled.wrappedBuffer(new byte[1]));
        return channel;
    }

    private static boolean hasStarted(EmbeddedChannel channel) {
        channel.runPendingTasks();
        return !channel.inboundMessages().isEmpty();
    }
}
