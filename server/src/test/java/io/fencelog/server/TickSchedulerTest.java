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
    private boolean hasBacklog;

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

    @Test
    void loadedNodeTicksHalfAsOften() {
        receiveInputsUntil(25, 10);
        receiveInputsUntil(50, 9);

        assertThat(tickTimesMillis).containsExactly(5, 15, 25, 35, 40, 45, 50);
        assertThat(scheduler.isLoaded()).isFalse();
    }

    @Test
    void nodeWithABacklogGetsEveryTick() {
        hasBacklog = true;
        receiveInputsUntil(20, 10);

        assertThat(tickTimesMillis).containsExactly(5, 10, 15, 20);
        assertThat(scheduler.isLoaded()).isTrue();
    }

    @Override
    public boolean hasBacklog() {
        return hasBacklog;
    }

    @Override
    public long tick() {
        tickTimesMillis.add(nowMillis);
        return (long) TUNING.heartbeatMillis() - nowMillis % TUNING.heartbeatMillis();
    }

    @Override
    public void onTickScheduled(int delayMillis) {}

    private void receiveInputsUntil(int endMillis, int inputsPerMilli) {
        while (nowMillis < endMillis) {
            for (int count = 0; count < inputsPerMilli; count++) {
                scheduler.recordWork();
            }
            advanceTo(nowMillis + 1);
        }
    }

    private void advanceTo(int endMillis) {
        while (nowMillis < endMillis) {
            nowMillis++;
            channel.advanceTimeBy(1, TimeUnit.MILLISECONDS);
            channel.runScheduledPendingTasks();
        }
    }
}
