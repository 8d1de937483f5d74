package io.fencelog.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Two shards that each answer {@link #CAPACITY} appends per tick. Rates are per tick. */
class BacklogsTest {
    private static final int CAPACITY = 100;
    private static final int TICKS_PER_SECOND = 1000 / ClientCore.TICK_MILLIS;

    private final Backlogs backlogs = new Backlogs(ClientOptions.DEFAULT, 0);
    private final int[] refusedCounts = new int[2];
    private final int[] maxPendingCounts = new int[2];
    private long nowMillis;
    private int capacity = CAPACITY;

    @Test
    void slightOverloadBesideAHeavyOneIsRefusedBeforeItsAppendsAreLate() {
        runLoad(30, 2 * CAPACITY, CAPACITY * 11 / 10);
        assertThat(backlogs.listOverloadedShards()).containsExactly(0, 1);
        assertThat(maxPendingCounts[1]).isLessThan(CAPACITY * TICKS_PER_SECOND);
    }

    @Test
    void shortBurstBesideAnOverloadIsNotRefused() {
        runLoad(5, 2 * CAPACITY, CAPACITY / 2);
        runLoad(1, 2 * CAPACITY, CAPACITY * 5 / 2);
        runLoad(5, 2 * CAPACITY, CAPACITY / 2);
        assertThat(refusedCounts[0]).isPositive();
        assertThat(refusedCounts[1]).isZero();
    }

    @Test
    void recurringOverloadBesideAnotherIsRefusedWithinASecond() {
        runLoad(10, 2 * CAPACITY, 3 * CAPACITY);
        runLoad(3, 2 * CAPACITY, CAPACITY / 2);
        assertThat(backlogs.listOverloadedShards()).containsExactly(0);

        runLoad(1, 2 * CAPACITY, 3 * CAPACITY);

        assertThat(backlogs.listOverloadedShards()).containsExactly(0, 1);
    }

    @Test
    void stalledShardAdmitsAFewAppendsWhenItsBacklogIsTooOldToBeSent() {
        runLoad(10, 2 * CAPACITY);
        capacity = 0;
        runLoad(9, 2 * CAPACITY);
        int stalledCount = backlogs.getBacklog(0).getPendingCount();
        assertThat(stalledCount).isGreaterThan(1000);

        runLoad(1, 2 * CAPACITY);
        assertThat(backlogs.getBacklog(0).getPendingCount()).isEqualTo(stalledCount + 64);

        runLoad(8, 2 * CAPACITY);
        assertThat(backlogs.getBacklog(0).getPendingCount()).isEqualTo(stalledCount + 64);
    }

    private void runLoad(int durationSeconds, int... rates) {
        for (int tick = 0; tick < durationSeconds * TICKS_PER_SECOND; tick++) {
            for (int shard = 0; shard < rates.length; shard++) {
                runTick(shard, rates[shard]);
            }
            nowMillis += ClientCore.TICK_MILLIS;
            backlogs.tick(nowMillis);
        }
    }

    private void runTick(int shard, int rate) {
        ShardBacklog backlog = backlogs.getBacklog(shard);
        for (int index = 0; index < rate; index++) {
            if (backlog.isFull()) {
                backlog.addRefusal();
                refusedCounts[shard]++;
            } else {
                backlog.addAppend();
            }
        }
        maxPendingCounts[shard] = Math.max(maxPendingCounts[shard], backlog.getPendingCount());
        for (int index = Math.min(capacity, backlog.getPendingCount()); index > 0; index--) {
            backlog.removeAppend();
            backlog.addAnsweredRecords(1);
        }
    }
}
