package io.fencelog.harness.chaos;

import io.fencelog.harness.bench.BenchRun;
import io.fencelog.harness.bench.context.BenchOptions;
import io.fencelog.harness.bench.context.BenchTarget;
import io.fencelog.harness.bench.report.BenchResult;
import io.fencelog.harness.bench.workload.KeyMode;
import io.fencelog.harness.bench.workload.Workload;
import io.fencelog.harness.cluster.ClusterSpec;
import io.fencelog.harness.cluster.LocalCluster;
import io.fencelog.harness.cluster.TemporaryCluster;
import io.fencelog.ledger.LedgerStateMachine;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import tools.jackson.databind.json.JsonMapper;

/** Runs a named scenario under load on its own cluster, checks the history, and compares the replicas. */
public final class ScenarioRunner {
    private static final SortedMap<String, Supplier<Scenario>> SCENARIOS =
            new TreeMap<>(Map.<String, Supplier<Scenario>>ofEntries(
                    Map.entry("ghost-write", GhostWrite::new),
                    Map.entry("paused-leader", PausedLeader::new),
                    Map.entry("lock-stall", LockStall::new),
                    Map.entry("compaction-race", CompactionRace::new),
                    Map.entry("random", RandomFaults::new),
                    Map.entry("cards", RandomFaults::createForCards),
                    Map.entry("wiped-disk", () -> new LostDisk(false)),
                    Map.entry("old-disk", () -> new LostDisk(true)),
                    Map.entry("bit-flips", BitFlips::new),
                    Map.entry("silent-peer", SilentPeer::new),
                    Map.entry("slow-machine", SlowMachine::new),
                    Map.entry("hung-disk", HungDisk::new),
                    Map.entry("backup-restore", BackupAndRestore::new),
                    Map.entry("replayed-client", ReplayedClient::new),
                    Map.entry("trimmed-verdicts", TrimmedVerdicts::new)));
    private static final int WARM_UP_SECONDS = 10;
    private static final double MAX_SMALL_SCALE = 0.1;
    private static final int SMALL_HEAP_MEBIBYTES = 256;

    private ScenarioRunner() {}

    public static List<String> getScenarioNames() {
        return List.copyOf(SCENARIOS.keySet());
    }

    /** Throws {@link IllegalArgumentException} unless a scenario has this name and supports {@code options}. */
    public static void checkScenario(String name, ScenarioOptions options) {
        if (!SCENARIOS.containsKey(name)) {
            throw new IllegalArgumentException(
                    "scenario=\"" + name + "\" is unknown; expected one of " + getScenarioNames());
        }
        if (options.retentionBytes() > 0 && !name.equals("random")) {
            throw new IllegalArgumentException(
                    "scenario=\"" + name + "\" reads its old records; only random supports retentionBytes");
        }
    }

    /** Throws an unchecked exception if a step cannot complete, as when a node exits or replicas do not converge. */
    public static ScenarioResult runScenario(String name, ScenarioOptions options, Consumer<String> progress)
            throws IOException {
        checkScenario(name, options);
        progress.accept(
                "starting %d nodes with %d shards behind the fault proxy".formatted(options.nodes(), options.shards()));
        try (TemporaryCluster temporary = new TemporaryCluster(options.parentDirectory())) {
            LocalCluster cluster = temporary.start(createSpec(options));
            boolean passed = false;
            try {
                ScenarioResult result = runOnCluster(name, cluster, options, progress);
                passed = result.isPassed();
                return result;
            } finally {
                if (!passed) {
                    temporary
                            .saveLogs()
                            .ifPresent(directory -> progress.accept("the node logs are kept in " + directory));
                }
            }
        }
    }

    private static ScenarioResult runOnCluster(
            String name, LocalCluster cluster, ScenarioOptions options, Consumer<String> progress) throws IOException {
        Scenario scenario = Objects.requireNonNull(SCENARIOS.get(name)).get();
        Workload workload = scenario.adjustWorkload(
                        createWorkload(name, options, scenario.getWorkloadOverrides()), options)
                .withFaults(scenario.createSchedule(options));
        BenchOptions benchOptions =
                new BenchOptions(options.historyFile(), BenchOptions.DEFAULT_CLIENT_ID_PREFIX, progress);
        try (BenchRun run = BenchRun.prepare(workload, BenchTarget.of(cluster), benchOptions);
                ScenarioContext context = new ScenarioContext(cluster, run, options, progress)) {
            run.start();
            run.awaitSecond(scenario.getFaultSecond(workload));
            scenario.injectFaults(context);
            BenchResult result = run.finish();
            try {
                scenario.verifyResult(context, result);
                scenario.verifyAfterLoad(context);
                context.view.awaitConvergence();
            } catch (RuntimeException e) {
                progress.accept(result.formatSummary());
                throw e;
            }
            progress.accept("all replicas of each shard have the same offsets and state hash");
            return new ScenarioResult(name, options.scale(), context.getSizes(), context.getLimits(), result);
        }
    }

    private static ClusterSpec createSpec(ScenarioOptions options) throws IOException {
        return new ClusterSpec(
                options.nodes(),
                options.shards(),
                ScenarioOptions.REPLICA_COUNT,
                LedgerStateMachine.NAME,
                null,
                ClusterSpec.reserveBasePort(options.nodes() + RandomFaults.MAX_SPARE_NODES),
                selectHeapMebibytes(options),
                true,
                false);
    }

    /** Returns the scaled peak workload, which lasts until the scenario ends it. */
    private static Workload createWorkload(String name, ScenarioOptions options, Map<String, Object> overrides) {
        Workload peak = Workload.createPeak();
        Map<String, Object> keys = new HashMap<>(overrides);
        keys.put("name", name);
        if (options.idempotencyKeys() != KeyMode.NONE) {
            keys.put("idempotencyKeys", options.idempotencyKeys().name().toLowerCase(Locale.ROOT));
            keys.put("duplicatesPerWrite", 0.01);
            keys.putIfAbsent("resolvesPerWrite", 0.01);
        }
        keys.put("seed", options.seed());
        keys.put("retentionBytes", options.retentionBytes());
        keys.putIfAbsent("accounts", options.scaleSize(peak.data().accounts()));
        return Workload.parse(JsonMapper.shared().writeValueAsString(keys))
                .withRate(peak.rate().getMaxRate() * options.scale())
                .withTimes(Workload.MAX_SECONDS, options.scaleSize(WARM_UP_SECONDS));
    }

    static int selectHeapMebibytes(ScenarioOptions options) {
        return options.scale() <= MAX_SMALL_SCALE && options.nodes() == ScenarioOptions.REPLICA_COUNT
                ? SMALL_HEAP_MEBIBYTES
                : 0;
    }
}
