package io.fencelog.storage.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.fencelog.protocol.TimeSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;
import org.junit.jupiter.api.Test;

class DiskSchedulerTest {
    private static final int IO_BYTES = 256 << 10;

    private final ManualTime time = new ManualTime();
    private DiskScheduler scheduler = new DiskScheduler(time, IO_BYTES, 1);
    private int logBytesPerMilli = 5000;
    private int snapshotBytesPerMilli;
    private int slowSyncMillis;

    /** Starts below zero, as {@link System#nanoTime} may. */
    static final class ManualTime implements TimeSource {
        long nowMillis = -5000;

        @Override
        public long getMonotonicNanos() {
            return nowMillis * 1_000_000;
        }

        @Override
        public long getWallMillis() {
            return 0;
        }
    }

    @Test
    void dividesTheDiskByWeightAmongCommitsAndActiveKinds() {
        List<Double> rates = measureMebibytesPerSecond(DiskWork.SCAN, DiskWork.KEY_MERGE);

        assertThat(rates.get(0)).isCloseTo(1024.0 * 256 / 336, withinPercentage(5));
        assertThat(rates.get(1)).isCloseTo(1024.0 * 16 / 336, withinPercentage(5));
    }

    @Test
    void nodesOfOneDiskDivideItsBandwidthAndTheTransferLimit() {
        scheduler = new DiskScheduler(time, IO_BYTES, 4);
        logBytesPerMilli = 0;

        assertThat(measureMebibytesPerSecond(DiskWork.BACKUP).get(0)).isCloseTo(256, withinPercentage(5));
        scheduler.setTransferLimit(200 << 20);
        assertThat(measureMebibytesPerSecond(DiskWork.BACKUP).get(0)).isCloseTo(50, withinPercentage(5));
    }

    @Test
    void backupYieldsToCommitsButOutrunsTheLog() {
        assertThat(measureMebibytesPerSecond(DiskWork.BACKUP).get(0)).isBetween(25.0, 35.0);
        logBytesPerMilli = 100 << 10;
        assertThat(measureMebibytesPerSecond(DiskWork.BACKUP).get(0)).isBetween(180.0, 210.0);
    }

    @Test
    void deletionOutrunsAllWritesBesideSlowFsyncsAndAFetch() {
        slowSyncMillis = 40;
        logBytesPerMilli = 18 << 10;
        snapshotBytesPerMilli = 66 << 10;

        assertThat(measureMebibytesPerSecond(DiskWork.DELETION, DiskWork.STATE_FETCH)
                        .get(0))
                .isCloseTo(2 * (18 + 66) * 1000 / 1024.0, withinPercentage(5));
    }

    @Test
    void backupOfAnIdleNodeGetsTheWholeDisk() {
        logBytesPerMilli = 0;

        assertThat(measureMebibytesPerSecond(DiskWork.BACKUP).get(0)).isCloseTo(1024, withinPercentage(5));
    }

    @Test
    void slowFsyncsDelayTwoGibibytesToAtMostThirteenSecondsUntilTheyEnd() {
        double healthyRate = measureMebibytesPerSecond(DiskWork.HISTORY_FETCH).get(0);
        slowSyncMillis = 40;
        assertThat(measureMebibytesPerSecond(DiskWork.HISTORY_FETCH).get(0)).isBetween(2048.0 / 13, 0.6 * healthyRate);
        slowSyncMillis = 0;
        assertThat(measureMebibytesPerSecond(DiskWork.HISTORY_FETCH).get(0))
                .isCloseTo(healthyRate, withinPercentage(1));
    }

    @Test
    void lastingWaitsOfCommitsDeferSnapshotsToAQuarterOfTheLogsRateUntilTheyEnd() {
        logBytesPerMilli = 40 << 10;
        double logRate = 40 * 1000 / 1024.0;
        double healthyRate = measureMebibytesPerSecond(DiskWork.SNAPSHOT).get(0);
        assertThat(healthyRate).isCloseTo(1024.0 * 16 / 80, withinPercentage(5));

        slowSyncMillis = 40;
        assertThat(measureMebibytesPerSecond(DiskWork.SNAPSHOT).get(0)).isCloseTo(logRate / 4, withinPercentage(10));

        slowSyncMillis = 0;
        measureMebibytesPerSecond(DiskWork.SNAPSHOT);
        assertThat(measureMebibytesPerSecond(DiskWork.SNAPSHOT).get(0)).isCloseTo(healthyRate, withinPercentage(1));
    }

    @Test
    void singleSlowFsyncsAreNoCongestion() {
        for (int frame = 1; frame <= 5000; frame++) {
            long durationMillis = frame % 1000 == 0 ? 150 : 1;
            time.nowMillis += durationMillis;
            scheduler.commits.onFrameSynced(durationMillis * 1_000_000, 4 << 10);
            assertThat(scheduler.getCongestionFactor()).isEqualTo(1);
        }
    }

    @Test
    void evenlySlowDiskDoesNotRaiseTheWeightOfCommits() {
        for (int frame = 0; frame < 1000; frame++) {
            time.nowMillis += 10;
            scheduler.commits.onFrameSynced(10_000_000, 64 << 10);
            scheduler.tick();
        }

        assertThat(scheduler.commits.getWeight()).isEqualTo(64);
        assertThat(scheduler.getCongestionFactor()).isEqualTo(1);
    }

    @Test
    void transfersShareTheirLimitWhichSparesOtherWork() {
        scheduler.setTransferLimit(10 << 20);

        List<Double> rates = measureMebibytesPerSecond(DiskWork.STATE_FETCH, DiskWork.HISTORY_FETCH, DiskWork.SCAN);

        assertThat(rates.get(0)).isCloseTo(8, withinPercentage(5));
        assertThat(rates.get(1)).isCloseTo(2, withinPercentage(5));
        assertThat(rates.get(2)).isGreaterThan(100);
    }

    @Test
    void raisedTransferLimitEndsTheWait() {
        scheduler.setTransferLimit(1024);
        assertThat(scheduler.tryAcquire(DiskWork.STATE_FETCH, IO_BYTES)).isTrue();
        assertThat(scheduler.tryAcquire(DiskWork.STATE_FETCH, IO_BYTES)).isFalse();

        scheduler.setTransferLimit(1 << 20);
        assertThat(scheduler.tryAcquire(DiskWork.STATE_FETCH, IO_BYTES)).isTrue();
    }

    @Test
    void waitShrinksWhenCompetingWorkEnds() {
        scheduler.tryAcquire(DiskWork.STATE_FETCH, IO_BYTES);
        scheduler.tryAcquire(DiskWork.BACKUP, 32 << 20);
        time.nowMillis += 20;
        scheduler.tick();
        assertThat(scheduler.isDue(DiskWork.BACKUP)).isFalse();

        time.nowMillis += 32;
        assertThat(scheduler.isDue(DiskWork.BACKUP)).isTrue();
    }

    @Test
    void fetchesDoNotUseUpTheTransferLimitOfBackups() {
        scheduler.setTransferLimit(1 << 20);
        List<Double> rates = measureMebibytesPerSecond(DiskWork.STATE_FETCH, DiskWork.BACKUP);

        assertThat(rates).allSatisfy(rate -> assertThat(rate).isCloseTo(1, withinPercentage(6)));
    }

    @Test
    void stepWaitsForThePreviousOneAndForItsCost() {
        List<LongConsumer> completions = new ArrayList<>();
        scheduler.submitStep(DiskWork.SCAN, completions::add);
        scheduler.submitStep(DiskWork.SCAN, completions::add);
        assertThat(completions).hasSize(1);

        completions.get(0).accept(1 << 30);
        time.nowMillis += 900;
        scheduler.tick();
        assertThat(completions).hasSize(1);

        time.nowMillis += 100;
        scheduler.tick();
        assertThat(completions).hasSize(2);
    }

    @Test
    void stepsThatCompleteAtOnceDoNotOverflowTheStack() {
        List<LongConsumer> completions = new ArrayList<>();
        scheduler.submitStep(DiskWork.BACKUP, completions::add);
        for (int count = 0; count < 100_000; count++) {
            scheduler.submitStep(DiskWork.BACKUP, completion -> completion.accept(0));
        }
        scheduler.submitStep(DiskWork.BACKUP, completions::add);

        completions.get(0).accept(0);

        assertThat(completions).hasSize(2);
    }

    /** Lets each of {@code kinds} take all that it gets for 10 s, and returns the rates of the second half. */
    private List<Double> measureMebibytesPerSecond(DiskWork... kinds) {
        long[] byteCounts = new long[kinds.length];
        for (int millis = 0; millis < 10_000; millis++) {
            time.nowMillis++;
            scheduler.commits.onFrameSynced(
                    400_000 + (millis % 25 == 0 ? slowSyncMillis * 1_000_000L : 0), logBytesPerMilli);
            scheduler.onBytesWritten(logBytesPerMilli + snapshotBytesPerMilli);
            scheduler.tick();
            for (int index = 0; index < kinds.length; index++) {
                while (scheduler.tryAcquire(kinds[index], IO_BYTES)) {
                    byteCounts[index] += millis < 5000 ? 0 : IO_BYTES;
                }
            }
        }
        return Arrays.stream(byteCounts)
                .mapToObj(bytes -> bytes / 5.0 / (1 << 20))
                .toList();
    }
}
