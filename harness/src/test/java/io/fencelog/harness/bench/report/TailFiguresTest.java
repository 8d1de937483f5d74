package io.fencelog.harness.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.harness.bench.context.ShardWaits;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TailFiguresTest {
    private static final int TIMEOUT_MILLIS = 2000;

    @Test
    void selectsShardWithHighestP99() {
        ShardWaits outlier = createWaits(1000, 100, 0);
        outlier.histogram().recordValue(9_000_000);
        assertThat(WorstShard.select(List.of(outlier, createWaits(10, 200, 0), createWaits(1000, 150, 5)), 9000))
                .isEqualTo(new WorstShard(1, 10, 0, 0.2, 0.2, 0.2));
    }

    @Test
    void ranksRefusalsAboveWaits() {
        assertThat(WorstShard.select(List.of(createWaits(100, 5_000_000, 0), createWaits(100, 100, 2)), 5000)
                        .shard())
                .isEqualTo(1);
    }

    @Test
    void findsTheEndsOfTheMedianAndTheLastBacklog() {
        List<ShardWaits> shards = List.of(new ShardWaits(), new ShardWaits(), new ShardWaits());
        assertThat(Backlogs.find(shards)).isNull();

        shards.get(0).backlogEndSecond().accumulate(20);
        shards.get(0).backlogEndSecond().accumulate(11);
        shards.get(2).backlogEndSecond().accumulate(12.5);
        assertThat(Backlogs.find(shards)).isEqualTo(new Backlogs(12.5, 20));
    }

    @Test
    void measuresRecoveryFromDropOfRate() {
        List<BenchResult.Second> timeline = new ArrayList<>();
        addSecond(timeline, 100, 0, 5);
        addSecond(timeline, 900, 400, 800);
        addSecond(timeline, 100, 0, 700);
        addSecond(timeline, 100, 1, 5);
        addSecond(timeline, 100, 0, 9);
        assertThat(Recovery.find(timeline, List.of(), TIMEOUT_MILLIS)).isEqualTo(new Recovery(2, null));
        addSecond(timeline, 100, 0, 5);
        assertThat(Recovery.find(timeline, List.of(), TIMEOUT_MILLIS)).isEqualTo(new Recovery(2, 2));
    }

    @Test
    void measuresRecoveryFromEndOfFault() {
        List<BenchResult.Second> timeline = new ArrayList<>();
        IntStream.of(5, 900, 40, 5, 5).forEach(p99Ms -> addSecond(timeline, 100, 0, p99Ms));
        assertThat(Recovery.find(timeline, List.of(), TIMEOUT_MILLIS)).isNull();
        assertThat(Recovery.find(
                        timeline, List.of(new BenchResult.FaultSpan("kill", List.of(1), 1, 2.5)), TIMEOUT_MILLIS))
                .isEqualTo(new Recovery(2, 1));
    }

    private static ShardWaits createWaits(int committedCount, long waitMicros, int refusedCount) {
        ShardWaits waits = new ShardWaits();
        waits.histogram().recordValueWithCount(waitMicros, committedCount);
        waits.refusedCount().add(refusedCount);
        return waits;
    }

    private static void addSecond(List<BenchResult.Second> timeline, long offered, long refused, double p99Ms) {
        timeline.add(new BenchResult.Second(
                timeline.size(), offered, offered - refused, 0, refused, 0, 0, p99Ms, 0, 0, 0, 0, 0, 0, 0));
    }
}
