package io.fencelog.harness.bench.report;

import io.fencelog.harness.bench.context.LatencyKind;
import io.fencelog.harness.bench.context.LatencyRecorder;
import io.fencelog.harness.bench.workload.JsonSection;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** Where the transfers' and the nodes' time went after the warm-up; docs/bench.md defines the stages. */
public record TimeBreakdown(List<Stage> stages, List<NodeTime> nodes) {
    /**
     * One stage of the sampled transfers.
     *
     * @param within the stage that includes this one, or null
     * @param p50Ms null for a remainder, whose mean is that of the enclosing stage minus those of its other parts
     */
    public record Stage(
            String name,
            @Nullable String within,
            long samples,
            double meanMs,
            @Nullable Double p50Ms,
            @Nullable Double p99Ms) {}

    /**
     * Shares of the elapsed time. The first four are the event loop's, and add up to 1.
     *
     * @param ioCores the processor time of the I/O threads, without their polling
     * @param onDisk the share in which a durable write of the log was in progress, on another thread
     * @param cores the processor time of all threads
     */
    public record NodeTime(
            int node,
            double computing,
            double sending,
            double waitingForProcessor,
            double waitingForInput,
            double ioCores,
            double onDisk,
            double cores) {}

    /** The durations of one stage. Without samples, all are 0. */
    record Durations(long samples, double meanMs, double p50Ms, double p99Ms) {
        static Durations of(Histogram micros) {
            return new Durations(
                    micros.getTotalCount(),
                    micros.getMean() / 1e3,
                    LatencyRecorder.getMillis(micros, 50),
                    LatencyRecorder.getMillis(micros, 99));
        }
    }

    /** The stages in the order of a transfer's path, each with the one that includes it. */
    private enum Layout {
        GENERATOR(null, false),
        CLIENT(null, false),
        ROUND_TRIP(null, false),
        NETWORK(ROUND_TRIP, true),
        QUEUE(ROUND_TRIP, false),
        EXECUTION(ROUND_TRIP, false),
        FORWARDING(EXECUTION, true),
        COMMIT(EXECUTION, false),
        LOOKUP(COMMIT, true),
        PROPOSAL(COMMIT, false),
        REPLICATION(COMMIT, false),
        CONFIRMATION(EXECUTION, false);

        final @Nullable Layout parent;
        final boolean isRemainder;

        Layout(@Nullable Layout parent, boolean isRemainder) {
            this.parent = parent;
            this.isRemainder = isRemainder;
        }

        String getName() {
            return JsonSection.formatConstant(this);
        }
    }

    /** Adds the stages that the generators measure to those of the nodes. */
    static TimeBreakdown of(
            Map<String, Durations> nodeStages, Function<LatencyKind, Histogram> histograms, List<NodeTime> nodes) {
        Map<String, Durations> stages = new HashMap<>(nodeStages);
        stages.put(Layout.GENERATOR.getName(), Durations.of(histograms.apply(LatencyKind.SEND_LAG)));
        stages.put(Layout.CLIENT.getName(), Durations.of(histograms.apply(LatencyKind.CLIENT_WAIT)));
        stages.put(Layout.ROUND_TRIP.getName(), Durations.of(histograms.apply(LatencyKind.ROUND_TRIP)));
        return of(stages, nodes);
    }

    /** Returns this breakdown with the stages of other generators. The nodes' stages cover those already. */
    TimeBreakdown withGenerators(Function<LatencyKind, Histogram> histograms) {
        Map<String, Durations> measured = new HashMap<>();
        for (Stage stage : stages) {
            if (stage.p50Ms != null && stage.p99Ms != null) {
                measured.put(stage.name, new Durations(stage.samples, stage.meanMs, stage.p50Ms, stage.p99Ms));
            }
        }
        return of(measured, histograms, nodes);
    }

    /** Omits the stages without samples, as those of nodes that do not export them, and the remainders that depend on these. */
    static TimeBreakdown of(Map<String, Durations> durationsByStage, List<NodeTime> nodes) {
        Map<Layout, Durations> measured = new EnumMap<>(Layout.class);
        for (Layout layout : Layout.values()) {
            Durations durations = durationsByStage.get(layout.getName());
            if (!layout.isRemainder && durations != null && durations.samples > 0) {
                measured.put(layout, durations);
            }
        }
        return new TimeBreakdown(
                Stream.of(Layout.values())
                        .flatMap(layout -> findStage(layout, measured).stream())
                        .toList(),
                nodes);
    }

    private static Optional<Stage> findStage(Layout layout, Map<Layout, Durations> measured) {
        String within = layout.parent == null ? null : layout.parent.getName();
        if (!layout.isRemainder) {
            return Optional.ofNullable(measured.get(layout))
                    .map(durations -> new Stage(
                            layout.getName(),
                            within,
                            durations.samples,
                            roundToThousandths(durations.meanMs),
                            roundToThousandths(durations.p50Ms),
                            roundToThousandths(durations.p99Ms)));
        }
        List<Layout> parts = Stream.of(Layout.values())
                .filter(other -> other.parent == layout.parent && other != layout)
                .toList();
        Durations whole = measured.get(layout.parent);
        if (whole == null || !measured.keySet().containsAll(parts)) {
            return Optional.empty();
        }
        double partsMs = parts.stream()
                .mapToDouble(part -> Objects.requireNonNull(measured.get(part)).meanMs)
                .sum();
        return Optional.of(new Stage(
                layout.getName(), within, whole.samples, roundToThousandths(whole.meanMs - partsMs), null, null));
    }

    static double roundToThousandths(double value) {
        return Math.round(value * 1000) / 1000.0;
    }
}
