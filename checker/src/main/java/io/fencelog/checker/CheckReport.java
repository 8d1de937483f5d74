package io.fencelog.checker;

import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The outcome of checking one history.
 *
 * @param operations the recorded writes, Resolves, reads and deliveries
 * @param credits the cross-shard transfers that were credited during the history
 * @param balances the final balances that were compared with the model
 * @param uncheckedBalances the final balances that the model cannot compute, because a record that could change them
 *     was trimmed unobserved, or was applied while balances were being read
 * @param unsettled the writes for which no client received a verdict
 * @param maxStatusMs the longest time for which a running node left status unanswered
 * @param maxWriteStallMs the longest time for which a shard had a majority and pending writes, but acknowledged none
 */
public record CheckReport(
        long operations,
        long logRecords,
        long credits,
        long balances,
        long uncheckedBalances,
        long unsettled,
        double maxStatusMs,
        long maxWriteStallMs,
        long violations,
        Map<Promise, Long> violationCounts,
        List<Violation> examples) {
    /** Returns whether there is no violation and no unsettled write. */
    public boolean isPassed() {
        return violations == 0 && unsettled == 0;
    }

    /** Combines this with a check of other requests on the same cluster, which saw the same logs and balances. */
    public CheckReport add(CheckReport other) {
        Map<Promise, Long> counts = new EnumMap<>(Promise.class);
        Stream.of(this, other)
                .forEach(report ->
                        report.violationCounts.forEach((promise, count) -> counts.merge(promise, count, Long::sum)));
        return new CheckReport(
                operations + other.operations,
                Math.max(logRecords, other.logRecords),
                Math.max(credits, other.credits),
                Math.max(balances, other.balances),
                (balances > other.balances ? this : other).uncheckedBalances,
                unsettled + other.unsettled,
                Math.max(maxStatusMs, other.maxStatusMs),
                Math.max(maxWriteStallMs, other.maxWriteStallMs),
                violations + other.violations,
                counts,
                Stream.concat(examples.stream(), other.examples.stream()).toList());
    }

    /** Returns the counts and the examples as lines of text. */
    public String formatSummary() {
        StringBuilder text = new StringBuilder(String.format(
                Locale.ROOT,
                "checked %,d operations against %,d log records, %,d credits and %,d balances: %,d violations, %,d unsettled",
                operations,
                logRecords,
                credits,
                balances,
                violations,
                unsettled));
        text.append(String.format(Locale.ROOT, "%nlongest write stall with a majority: %,d ms", maxWriteStallMs));
        if (uncheckedBalances > 0) {
            text.append(String.format(
                    Locale.ROOT,
                    "%n%,d balances were not checked: records that affect them were trimmed, unsettled or another writer's",
                    uncheckedBalances));
        }
        for (Violation example : examples) {
            text.append(String.format(
                    Locale.ROOT,
                    "%n%s (%,d in total): %s",
                    example.promise(),
                    violationCounts.get(example.promise()),
                    example.message()));
            example.operations().forEach(operation -> text.append("\n    ").append(operation));
        }
        return text.toString();
    }
}
