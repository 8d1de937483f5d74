package io.fencelog.harness.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class TimeBreakdownTest {
    @Test
    void derivesOnlyRemaindersWhosePartsWereAllMeasured() {
        Map<String, TimeBreakdown.Durations> stages = Map.of(
                "roundTrip", new TimeBreakdown.Durations(10, 9, 8, 20),
                "queue", new TimeBreakdown.Durations(12, 1, 0.5, 3),
                "execution", new TimeBreakdown.Durations(12, 5, 4, 9),
                "commit", new TimeBreakdown.Durations(0, 0, 0, 0));
        assertThat(TimeBreakdown.of(stages, List.of()).stages())
                .containsExactly(
                        new TimeBreakdown.Stage("roundTrip", null, 10, 9, 8.0, 20.0),
                        new TimeBreakdown.Stage("network", "roundTrip", 10, 3, null, null),
                        new TimeBreakdown.Stage("queue", "roundTrip", 12, 1, 0.5, 3.0),
                        new TimeBreakdown.Stage("execution", "roundTrip", 12, 5, 4.0, 9.0));
    }

    @Test
    void interpolatesQuantilesWithinBuckets() {
        NavigableMap<Double, Double> buckets =
                new TreeMap<>(Map.of(1.0, 0.0, 2.0, 40.0, 3.0, 40.0, 5.0, 80.0, Double.POSITIVE_INFINITY, 100.0));
        assertThat(NodeTimeSampler.interpolateQuantile(buckets, 0.1)).isEqualTo(1.25);
        assertThat(NodeTimeSampler.interpolateQuantile(buckets, 0.5)).isEqualTo(3.5);
        assertThat(NodeTimeSampler.interpolateQuantile(buckets, 0.99)).isEqualTo(5);
    }
}
