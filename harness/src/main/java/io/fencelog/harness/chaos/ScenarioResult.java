package io.fencelog.harness.chaos;

import io.fencelog.harness.bench.report.BenchResult;
import java.util.List;
import java.util.Locale;

/** The sizes that a scenario reached, and the measured and checked run. */
public record ScenarioResult(String scenario, double scale, List<Size> sizes, List<Limit> limits, BenchResult run) {
    /** Returns whether every size was reached, no limit was exceeded and the checker found nothing. */
    public boolean isPassed() {
        return run.isPassed()
                && sizes.stream().allMatch(size -> size.reached() >= size.required())
                && limits.stream().allMatch(limit -> limit.measured() <= limit.allowed());
    }

    public String formatSummary() {
        StringBuilder text = new StringBuilder(run.formatSummary());
        text.append("%n%n%15s %15s%n".formatted("reached", "required"));
        for (Size size : sizes) {
            text.append(String.format(
                    Locale.ROOT,
                    "%,15d %,15d  %s%s%n",
                    size.reached(),
                    size.required(),
                    size.name(),
                    size.reached() < size.required() ? "  NOT REACHED" : ""));
        }
        for (Limit limit : limits) {
            text.append(String.format(
                    Locale.ROOT,
                    "%,15d %15s  %s%s%n",
                    limit.measured(),
                    "at most " + limit.allowed(),
                    limit.name(),
                    limit.measured() > limit.allowed() ? "  EXCEEDED" : ""));
        }
        return text + "%n%s at scale %s: %s".formatted(scenario, scale, isPassed() ? "PASSED" : "FAILED");
    }

    /** An observation which shows that the scenario produced the intended state. */
    public record Size(String name, long reached, long required) {}

    /** A measurement that the system must keep low. */
    public record Limit(String name, long measured, long allowed) {}
}
