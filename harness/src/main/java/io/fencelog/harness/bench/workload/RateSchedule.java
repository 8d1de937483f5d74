package io.fencelog.harness.bench.workload;

import java.util.List;
import java.util.stream.IntStream;

/** A step function of writes per second. The rate is 0 before the first step, and steps are in ascending order. */
public record RateSchedule(List<Step> steps) {
    /** The highest {@code writesPerSecond}. */
    public static final int MAX_RATE = 100_000_000;

    /** The rate from {@code atSecond} until the next step. */
    public record Step(double atSecond, double writesPerSecond) {}

    public static RateSchedule of(double rate) {
        return new RateSchedule(List.of(new Step(0, rate)));
    }

    public RateSchedule scaleBy(double factor) {
        return new RateSchedule(steps.stream()
                .map(step -> new Step(step.atSecond, step.writesPerSecond * factor))
                .toList());
    }

    public double getMaxRate() {
        return steps.stream().mapToDouble(Step::writesPerSecond).max().orElse(0);
    }

    /** Returns when the step at {@code index} ends. */
    double getEndSecond(int index) {
        return index + 1 < steps.size() ? steps.get(index + 1).atSecond : Double.POSITIVE_INFINITY;
    }

    /** Returns the expected number of arrivals in an interval. */
    public double integrateRate(double fromSecond, double toSecond) {
        return IntStream.range(0, steps.size())
                .mapToDouble(index -> steps.get(index).writesPerSecond
                        * Math.max(
                                0,
                                Math.min(toSecond, getEndSecond(index))
                                        - Math.max(fromSecond, steps.get(index).atSecond)))
                .sum();
    }
}
