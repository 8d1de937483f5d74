package io.fencelog.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.protocol.TimeSource;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FlushPacerTest implements TimeSource {
    private static final long INTERVAL_NANOS = 2_000_000;

    private final EmbeddedChannel channel = new EmbeddedChannel();
    private long nowNanos;
    private int requestCount;
    private final FlushPacer pacer = new FlushPacer(channel.eventLoop(), this, () -> requestCount++);

    @ParameterizedTest
    @CsvSource({"0, 0", "1.9, 0", "2, 250000", "300, 250000"})
    void onlyDistantPeersHaveAnInterval(double roundTripMillis, long expectedNanos) {
        assertThat(FlushPacer.selectIntervalNanos(roundTripMillis)).isEqualTo(expectedNanos);
    }

    @Test
    void requestsOneFlushForTheOutputOfAnInterval() {
        channel.freezeTime();
        assertThat(pacer.tryStartFlush(INTERVAL_NANOS, 1)).isTrue();
        assertThat(pacer.tryStartFlush(INTERVAL_NANOS, 1)).isFalse();
        advanceTime(INTERVAL_NANOS - 1);
        assertThat(pacer.tryStartFlush(INTERVAL_NANOS, 2)).isFalse();
        assertThat(requestCount).isZero();

        advanceTime(1);

        assertThat(requestCount).isOne();
        assertThat(pacer.tryStartFlush(INTERVAL_NANOS, 2)).isTrue();
    }

    @Test
    void largeOutputDoesNotWait() {
        assertThat(pacer.tryStartFlush(INTERVAL_NANOS, 1)).isTrue();
        assertThat(pacer.tryStartFlush(INTERVAL_NANOS, FlushPacer.MAX_DELAYED_BYTES))
                .isTrue();
    }

    @Override
    public long getMonotonicNanos() {
        return nowNanos;
    }

    @Override
    public long getWallMillis() {
        return 0;
    }

    private void advanceTime(long nanos) {
        nowNanos += nanos;
        channel.advanceTimeBy(nanos, TimeUnit.NANOSECONDS);
        channel.runScheduledPendingTasks();
    }
}
