package io.fencelog.harness.bench.report;

import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * How long the waits stayed high after the last fault had ended, or the rate had dropped for the last time.
 *
 * @param seconds from {@code fromSecond} to the first normal second; null if the run had none
 */
public record Recovery(int fromSecond, @Nullable Integer seconds) {
    /** A normal second has no refusal, and a p99 of at most this many times the lower quartile at the same offered rate. */
    private static final int MAX_P99_FACTOR = 2;

    /** Returns null unless the load continued after a fault or a drop of the rate. */
    static @Nullable Recovery find(
            List<BenchResult.Second> timeline, List<BenchResult.FaultSpan> faults, int timeoutMillis) {
        // The last second also has the commits that followed the load.
        List<BenchResult.Second> samples = timeline.subList(0, timeline.size() - 1);
        int fromSecond = IntStream.concat(
                        faults.stream().mapToInt(fault -> (int) fault.endSecond()),
                        IntStream.range(1, samples.size())
                                .filter(second -> samples.get(second).offered()
                                        < samples.get(second - 1).offered()))
                .filter(second -> second < samples.size())
                .max()
                .orElse(0);
        if (fromSecond == 0) {
            return null;
        }
        long offered = samples.get(samples.size() - 1).offered();
        double[] p99s = samples.stream()
                .filter(sample -> sample.offered() == offered && sample.committed() > 0)
                .mapToDouble(BenchResult.Second::p99Ms)
                .sorted()
                .toArray();
        double limitMs = p99s.length == 0 ? 0 : Math.min(timeoutMillis, MAX_P99_FACTOR * p99s[p99s.length / 4]);
        return new Recovery(
                fromSecond,
                samples.stream()
                        .skip(fromSecond)
                        .filter(sample -> sample.committed() > 0 && sample.refused() == 0 && sample.p99Ms() <= limitMs)
                        .map(sample -> sample.second() - fromSecond)
                        .findFirst()
                        .orElse(null));
    }
}
