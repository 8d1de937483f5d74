package io.fencelog.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.protocol.Message;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class NodeLoopTest {
    /** More than the spurious wake-ups of a new loop. */
    private static final int WRITE_COUNT = 100;

    private final CountDownLatch remainingWrites = new CountDownLatch(WRITE_COUNT);
    /** Has no timer and no socket, so only its own tasks start an iteration. */
    private final NodeLoop loop = new NodeLoop("test-loop", Throwable::printStackTrace);

    @Test
    void writesTheOutputOfDeferredWorkWithoutFurtherInput() throws InterruptedException {
        try {
            loop.execute(() -> loop.setDeferredWork(() -> new CountingConnection().scheduleFlush()));

            assertThat(remainingWrites.await(TestNode.TIMEOUT_SECONDS, TimeUnit.SECONDS))
                    .isTrue();
        } finally {
            loop.stop();
        }
    }

    private final class CountingConnection extends Connection {
        CountingConnection() {
            super(NodeLoopTest.this.loop);
        }

        @Override
        void flush() {
            remainingWrites.countDown();
        }

        @Override
        public void onHello(Message.Hello hello) {}

        @Override
        public void onMessage(Message message) {}

        @Override
        public void onClosed(String reason) {}
    }
}
