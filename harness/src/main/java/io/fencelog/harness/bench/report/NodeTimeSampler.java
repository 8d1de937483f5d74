package io.fencelog.harness.bench.report;

import io.fencelog.harness.bench.context.RunContext;
import io.fencelog.server.status.StatusClient;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.ToDoubleFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads the nodes' metrics when the warm-up ends and when the load does, for the {@link TimeBreakdown}. */
public final class NodeTimeSampler {
    private static final Duration TIMEOUT = Duration.ofSeconds(2);
    private static final String STAGE_METRIC = "fencelog_append_stage_duration_seconds";
    private static final Pattern STAGE_BUCKET =
            Pattern.compile(STAGE_METRIC + "_bucket\\{stage=\"(\\w+)\",le=\"(.+)\"}");
    private static final Pattern SERIES = Pattern.compile(
            "^((?:fencelog_(?:append_stage|loop_seconds|io_thread_seconds|fsync_duration)|process_)\\S+) (\\S+)$",
            Pattern.MULTILINE);
    private static final String IO_METRIC = "fencelog_io_thread_seconds_total";
    private static final String START_TIME = "process_start_time_seconds";

    /** The series under which a scrape has its own time. */
    private static final String ELAPSED = "elapsed_seconds";

    private final RunContext context;
    private final StatusClient client;

    /** By node and series, how much a counter grew. */
    private final SortedMap<Integer, Map<String, Double>> increases = new ConcurrentSkipListMap<>();

    public NodeTimeSampler(RunContext context) {
        this.context = context;
        client = new StatusClient(context.target.tls(), TIMEOUT);
    }

    /** Blocks until the load has ended. A node that misses one of the two readings, or restarts between them, is left out. */
    public void sampleNodes() {
        // A node's first scrape loads classes, which belongs in the warm-up.
        scrapeNodes();
        context.clock.awaitMicros(context.clock.toMicros(context.workload.warmupSeconds()));
        Map<Integer, Map<String, Double>> initial = scrapeNodes();
        context.clock.awaitMicros(Long.MAX_VALUE);
        scrapeNodes().forEach((nodeId, values) -> {
            Map<String, Double> initialValues = initial.get(nodeId);
            if (initialValues != null && Objects.equals(initialValues.get(START_TIME), values.get(START_TIME))) {
                values.replaceAll((series, value) -> value - initialValues.getOrDefault(series, 0.0));
                increases.put(nodeId, values);
            }
        });
    }

    /** Returns the stages inside the cluster, over all nodes. */
    Map<String, TimeBreakdown.Durations> getStages() {
        Map<String, Double> sums = new HashMap<>();
        increases.values().forEach(values -> values.forEach((series, value) -> sums.merge(series, value, Double::sum)));
        Map<String, NavigableMap<Double, Double>> bucketsByStage = new HashMap<>();
        sums.forEach((series, count) -> {
            Matcher bucket = STAGE_BUCKET.matcher(series);
            if (bucket.matches()) {
                bucketsByStage
                        .computeIfAbsent(bucket.group(1), unused -> new TreeMap<>())
                        .put(parseValue(bucket.group(2)), count);
            }
        });
        Map<String, TimeBreakdown.Durations> stages = new HashMap<>();
        bucketsByStage.forEach((stage, buckets) -> {
            double count = buckets.lastEntry().getValue();
            double totalSeconds = sums.getOrDefault(STAGE_METRIC + "_sum{stage=\"" + stage + "\"}", 0.0);
            stages.put(
                    stage,
                    new TimeBreakdown.Durations(
                            (long) count,
                            1e3 * totalSeconds / Math.max(1, count),
                            1e3 * interpolateQuantile(buckets, 0.5),
                            1e3 * interpolateQuantile(buckets, 0.99)));
        });
        return stages;
    }

    List<TimeBreakdown.NodeTime> getNodeTimes() {
        return increases.entrySet().stream()
                .filter(node -> node.getValue().containsKey(formatLoopSeries("running")))
                .map(node -> createNodeTime(node.getKey(), node.getValue()))
                .toList();
    }

    /** {@code buckets} maps upper bounds to cumulative counts. A quantile in the infinite bucket is reported as its lower bound. */
    static double interpolateQuantile(NavigableMap<Double, Double> buckets, double quantile) {
        double rank = quantile * buckets.lastEntry().getValue();
        double lowerBound = 0;
        double lowerCount = 0;
        for (Map.Entry<Double, Double> bucket :
                buckets.headMap(Double.POSITIVE_INFINITY).entrySet()) {
            if (bucket.getValue() > rank) {
                return lowerBound
                        + (bucket.getKey() - lowerBound) * (rank - lowerCount) / (bucket.getValue() - lowerCount);
            }
            lowerBound = bucket.getKey();
            lowerCount = bucket.getValue();
        }
        return lowerBound;
    }

    private static TimeBreakdown.NodeTime createNodeTime(int nodeId, Map<String, Double> values) {
        ToDoubleFunction<String> toShare =
                series -> values.getOrDefault(series, 0.0) / Objects.requireNonNull(values.get(ELAPSED));
        double working =
                toShare.applyAsDouble(formatLoopSeries("running")) - toShare.applyAsDouble(formatLoopSeries("polling"));
        double sending = toShare.applyAsDouble(formatLoopSeries("sending"));
        double runQueue = toShare.applyAsDouble(formatLoopSeries("run_queue"));
        return new TimeBreakdown.NodeTime(
                nodeId,
                TimeBreakdown.roundToThousandths(working - sending),
                TimeBreakdown.roundToThousandths(sending),
                TimeBreakdown.roundToThousandths(runQueue),
                TimeBreakdown.roundToThousandths(1 - working - runQueue),
                TimeBreakdown.roundToThousandths(toShare.applyAsDouble(IO_METRIC + "{activity=\"running\"}")
                        - toShare.applyAsDouble(IO_METRIC + "{activity=\"polling\"}")),
                TimeBreakdown.roundToThousandths(toShare.applyAsDouble("fencelog_fsync_duration_seconds_sum")),
                TimeBreakdown.roundToThousandths(toShare.applyAsDouble("process_cpu_seconds_total")));
    }

    private static String formatLoopSeries(String activity) {
        return "fencelog_loop_seconds_total{activity=\"" + activity + "\"}";
    }

    private Map<Integer, Map<String, Double>> scrapeNodes() {
        Map<Integer, Map<String, Double>> scrapes = new ConcurrentHashMap<>();
        RunContext.awaitAll(context.controlTransport.getMetadata().nodes().stream()
                .map(node -> client.fetchBody(node, "/metrics")
                        .handle((body, failure) -> failure == null ? scrapes.put(node.id(), parseScrape(body)) : null))
                .toList());
        return scrapes;
    }

    private Map<String, Double> parseScrape(byte[] body) {
        Map<String, Double> values = new HashMap<>(Map.of(ELAPSED, context.clock.getMicros() / 1e6));
        SERIES.matcher(new String(body, StandardCharsets.UTF_8))
                .results()
                .forEach(series -> values.put(series.group(1), parseValue(series.group(2))));
        return values;
    }

    private static double parseValue(String text) {
        return Double.parseDouble(text.replace("Inf", "Infinity"));
    }
}
