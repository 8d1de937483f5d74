package io.fencelog.harness.bench.report;

import io.fencelog.harness.bench.report.BenchResult.FaultSpan;
import io.fencelog.harness.bench.report.BenchResult.Latencies;
import io.fencelog.harness.bench.workload.JsonSection;
import java.util.Comparator;
import java.util.Formatter;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;

/** Renders the result of a run for a terminal. */
final class TextReport {
    private TextReport() {}

    static String formatResult(BenchResult result) {
        Formatter text = new Formatter(Locale.ROOT);
        text.format(
                "workload %s, seed %d: %.0f s with %.0f s of warm-up, %,d transfers/s offered%n",
                JsonSection.quoteText(result.name()),
                result.seed(),
                result.durationSeconds(),
                result.warmupSeconds(),
                result.offeredRate());
        appendLatencies(text, result);
        appendBreakdown(text, result.timeBreakdown());
        appendTail(text, result);
        appendTotals(text, result);
        for (int index = 0; index < result.faults().size(); index++) {
            FaultSpan fault = result.faults().get(index);
            text.format(
                    "%nfault %d: %s on nodes %s, from %.1f s to %.1f s",
                    index + 1, fault.label(), fault.nodes(), fault.startSecond(), fault.endSecond());
        }
        if (result.firstError() != null) {
            text.format("%nfirst error: %s", result.firstError());
        }
        return text.format("%n%s", result.check().formatSummary()).toString();
    }

    private static void appendLatencies(Formatter text, BenchResult result) {
        text.format(
                "%-15s %10s %9s %9s %9s %9s %10s%n",
                "", "per second", "p50 ms", "p99 ms", "p99.9 ms", "max ms", "failed");
        Latencies transfers = new Latencies(
                result.achievedRate(),
                result.p50Ms(),
                result.p99Ms(),
                result.p999Ms(),
                result.maxMs(),
                result.refused());
        appendRow(text, "transfers", transfers);
        appendRow(text, "credit lag", result.creditLag());
        appendRow(text, "reads", result.reads());
        appendRow(text, "resolves", result.resolves());
        appendRow(text, "subscriber lag", result.subscriberLag());
        appendRow(text, "send lag", result.sendLag());
    }

    /** Omits a kind of operation that the run did not use. */
    private static void appendRow(Formatter text, String label, Latencies row) {
        if (row.rate() != 0 || row.maxMs() != 0 || row.failed() != 0) {
            text.format(
                    "%-15s %,10d %9.2f %9.2f %9.2f %9.2f %,10d%n",
                    label, row.rate(), row.p50Ms(), row.p99Ms(), row.p999Ms(), row.maxMs(), row.failed());
        }
    }

    private static void appendBreakdown(Formatter text, TimeBreakdown breakdown) {
        text.format("%-15s %10s %9s %9s%n", "stage", "mean ms", "p50 ms", "p99 ms");
        Map<String, String> indents = new HashMap<>();
        for (TimeBreakdown.Stage stage : breakdown.stages()) {
            String indent = stage.within() == null ? "" : indents.getOrDefault(stage.within(), "") + " ";
            indents.put(stage.name(), indent);
            text.format("%-15s %10.2f", indent + stage.name(), stage.meanMs());
            if (stage.p50Ms() != null) {
                text.format(" %9.2f %9.2f", stage.p50Ms(), stage.p99Ms());
            }
            text.format("%n");
        }
        breakdown.nodes().stream()
                .min(Comparator.comparingDouble(TimeBreakdown.NodeTime::waitingForInput))
                .ifPresent(node -> text.format(
                        "busiest node: %d, whose loop computed %.0f%%, sent %.0f%% and waited for a processor %.0f%% of the time; on disk %.0f%%%n",
                        node.node(),
                        100 * node.computing(),
                        100 * node.sending(),
                        100 * node.waitingForProcessor(),
                        100 * node.onDisk()));
    }

    private static void appendTail(Formatter text, BenchResult result) {
        WorstShard worst = result.worstShard();
        text.format(
                "worst shard: %d, with p99 %.2f ms, max %.2f ms and %,d refused; goodput %,d/s%n",
                worst.shard(), worst.p99Ms(), worst.maxMs(), worst.refused(), result.goodput());
        Recovery recovery = result.recovery();
        if (recovery != null) {
            text.format(
                    "recovery from second %d: %s%n",
                    recovery.fromSecond(),
                    recovery.seconds() == null ? "not before the end" : recovery.seconds() + " s");
        }
    }

    private static void appendTotals(Formatter text, BenchResult result) {
        text.format(
                "%,d committed, %,d never, %,d unsettled, %,d over 2 s, %,d refused by the client, %,d unsent%n",
                result.committed(),
                result.never(),
                result.unsettled(),
                result.over2s(),
                result.refused(),
                result.unsent());
        text.format(
                "%.2f calls per commit, longest iteration %.0f ms in a client and %,d ms in a node%n",
                result.callsPerCommit(), result.maxClientIterationMs(), result.maxNodeIterationMs());
        text.format(
                "at most %,d uncredited, %,d elections, slowest status %.1f ms, bench %.1f cores",
                result.maxUncredited(), result.elections(), result.maxStatusMs(), result.benchCpuCores());
        if (result.serverCpuCores() != null) {
            text.format(
                    ", servers %.1f cores, largest node %,d MiB resident",
                    result.serverCpuCores(), result.maxNodeResidentMiB());
        }
    }
}
