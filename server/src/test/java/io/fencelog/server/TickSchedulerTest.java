package io.fencelog.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.replica.core.Tuning;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class TickSchedulerTest implements TickScheduler.Target {
    private static final Tuning TUNING = Tuning.forHeap(1 << 30);

    private final EmbeddedChannel channel = new EmbeddedChannel();
    private final TickScheduler scheduler = new TickScheduler(channel.eventLoop(), TUNING, this);
    private final List<Integer> tickTimesMillis = new ArrayList<>();
    private int nowMillis;

    @BeforeEach
    void startScheduler() {
        channel.freezeTime();
        scheduler.start();
    }

    @Test
    void idleNodeTicksOnlyForHeartbeats() {
        advanceTo(80);

        assertThat(tickTimesMillis).containsExactly(5, 25, 50, 75);
    }

    @Test
    void workEndsTheIdleIntervalAndDelaysNoHeartbeat() {
        for (int workMillis : List.of(32, 33, 34)) {
            advanceTo(workMillis);
            scheduler.recordWork();
        }
        advanceTo(80);

        assertThat(tickTimesMillis).containsExactly(5, 25, 32, 37, 42, 50, 75);
    }

    @Override
    public long tick() {
        tickTimesMillis.add(nowMillis);
        return (long) TUNING.heartbeatMillis() - nowMillis % TUNING.heartbeatMillis();
    }

    @Override
    public void onTickScheduled(int delayMillis) {}

    private void advanceTo(int endMillis) {
        while (nowMillis < endMillis) {
            nowMillis++;
            channel.advanceTimeBy(1, TimeUnit.MILLISECONDS);
            channel.runScheduledPendingTasks();
        }
    }
}
