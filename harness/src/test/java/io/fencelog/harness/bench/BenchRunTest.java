package io.fencelog.harness.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fencelog.api.Outcome;
import io.fencelog.api.ShardDescription;
import io.fencelog.api.internal.Futures;
import io.fencelog.checker.HistoryChecker;
import io.fencelog.checker.Promise;
import io.fencelog.client.FencelogClient;
import io.fencelog.harness.bench.context.BenchOptions;
import io.fencelog.harness.bench.context.BenchTarget;
import io.fencelog.harness.bench.fault.ActiveFault;
import io.fencelog.harness.bench.fault.OutageTracker;
import io.fencelog.harness.bench.load.BurstResult;
import io.fencelog.harness.bench.report.BenchResult;
import io.fencelog.harness.bench.report.HtmlReport;
import io.fencelog.harness.bench.report.ResultMerger;
import io.fencelog.harness.bench.report.TimeBreakdown;
import io.fencelog.harness.bench.workload.CardPayments;
import io.fencelog.harness.bench.workload.Fault;
import io.fencelog.harness.bench.workload.FaultTarget;
import io.fencelog.harness.bench.workload.GeneratorShare;
import io.fencelog.harness.bench.workload.Transfer;
import io.fencelog.harness.bench.workload.Workload;
import io.fencelog.harness.cluster.ClusterSpec;
import io.fencelog.harness.cluster.LocalCluster;
import io.fencelog.ledger.client.LedgerClient;
import io.fencelog.server.http.JsonIntegers;
import io.fencelog.testkit.Polling;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs small workloads on real server processes. */
@Timeout(300)
class BenchRunTest {
    private static final int NODE_COUNT = 3;
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    private final List<String> progress = Collections.synchronizedList(new ArrayList<>());
    private final Path directory;
    private final LocalCluster cluster;

    BenchRunTest(@TempDir Path directory) throws IOException {
        this.directory = directory;
        cluster = LocalCluster.create(
                directory.resolve("cluster"),
                ClusterSpec.ofLedger(NODE_COUNT, 4, ClusterSpec.reserveBasePort(NODE_COUNT + 1)));
        cluster.startAll();
    }

    @AfterEach
    void destroyCluster() throws IOException {
        cluster.destroy();
    }

    @Test
    void checksCardPaymentsAcrossTheLossOfALeader() throws IOException {
        Workload workload = Workload.parse("""
                {"name": "cards", "durationSeconds": 300, "warmupSeconds": 1, "rate": [{"writesPerSecond": 200}],
                 "accounts": 100, "clients": 4, "idempotencyKeys": "random", "duplicatesPerWrite": 0.1, "cardShare": 1}
                """);
        BenchResult result;
        try (BenchRun run = BenchRun.prepare(
                workload,
                BenchTarget.of(cluster),
                new BenchOptions(directory.resolve("history"), "bench", progress::add))) {
            run.start();
            run.awaitSecond(3);
            commitDuringFault(run, Fault.Action.KILL, "leader:0");
            result = run.finish();
        }

        assertThat(result.isPassed()).as(result.formatSummary()).isTrue();
        assertThat(result.check().balances()).isEqualTo(100 + CardPayments.CURRENCY_ACCOUNT_COUNT);
        assertThat(result.check().credits()).isPositive();
        assertThat(progress)
                .anyMatch(line -> line.matches("checked the feed, and the statements and holds of [1-9]\\d+ balances"));
    }

    @Test
    void checksEveryOperationAcrossFaultsAndReusesFunding() throws IOException {
        Path historyFile = directory.resolve("history");
        Workload workload = Workload.parse("""
                {"name": "<b>faults</b>", "durationSeconds": 300, "warmupSeconds": 1, "rate": [{"writesPerSecond": 200}],
                 "accounts": 1000, "clients": 4, "clientRestartsPerSecond": 4, "readsPerWrite": 0.5,
                 "resolvesPerWrite": 0.5, "subscribers": 2, "onTimeout": "resolve", "routing": "random",
                 "faults": [{"action": "slowDisk", "target": "all", "delayMillis": 5}]}
                """);
        BenchResult result;
        try (BenchRun run = BenchRun.prepare(
                workload, BenchTarget.of(cluster), new BenchOptions(historyFile, "bench", progress::add))) {
            run.start();
            commitDuringFault(run, Fault.Action.SLOW_CPU, "node:1");
            commitDuringFault(run, Fault.Action.PAUSE, "leader:0");
            commitDuringFault(run, Fault.Action.KILL, "follower:1");
            result = run.finish();
        }

        assertThat(result.isPassed()).as(result.formatSummary()).isTrue();
        long scheduledCount = result.committed() - 3;
        double expectedCount = 200 * result.durationSeconds();
        assertThat((double) scheduledCount + result.unsent()).isBetween(expectedCount * 5 / 6, expectedCount * 7 / 6);
        assertThat(result.timeline().stream()
                        .mapToLong(BenchResult.Second::committed)
                        .sum())
                .isEqualTo(scheduledCount);
        assertThat(result.check().credits())
                .isGreaterThan(result.committed() / 2)
                .isEqualTo(result.check().logRecords() - result.committed());
        assertThat(result.check().operations()).isGreaterThan(3 * result.committed());
        assertThat(result.check().balances()).isEqualTo(1000);
        assertThat(result.worstShard().committed()).isBetween(1L, scheduledCount);
        assertThat(result.worstShard().p99Ms()).isBetween(result.p99Ms() * 0.99, result.maxMs());
        assertThat(result.callsPerCommit()).isGreaterThanOrEqualTo(1);
        assertThat(result.maxClientIterationMs()).isPositive();
        assertThat(List.of(
                        result.reads().rate(),
                        result.resolves().rate(),
                        result.subscriberLag().rate(),
                        result.creditLag().rate(),
                        result.elections(),
                        result.clientRestarts()))
                .allMatch(count -> count > 0);
        assertThat(HistoryChecker.checkFile(historyFile)).isEqualTo(result.check());
        Path reportFile = directory.resolve("report.html");
        HtmlReport.write(result, reportFile);
        assertThat(reportFile)
                .content()
                .contains("slowCpu node:1", "pause leader:0", "slowDisk all", "kill follower:1", "&#60;b&#62;faults")
                .doesNotContain("<b>", "NaN");

        BenchResult second = BenchRun.execute(
                createQuietWorkload(1200).withTimes(1, 0), BenchTarget.of(cluster), BenchOptions.of(progress::add));
        assertThat(second.isPassed()).as(second.formatSummary()).isTrue();
        assertThat(progress)
                .anyMatch(line -> line.startsWith("funded 1,000 accounts"))
                .anyMatch(line -> line.startsWith("funded 200 accounts"));
    }

    @Test
    void attributesDiskDelayToReplication() throws IOException {
        for (int nodeId = 1; nodeId <= NODE_COUNT; nodeId++) {
            cluster.setDiskDelay(nodeId, 20);
        }
        Workload workload = Workload.parse("""
                {"name": "stages", "warmupSeconds": 0, "rate": [{"writesPerSecond": 400}], "accounts": 100, "clients": 2,
                 "idempotencyKeys": "random"}
                """);
        try (BenchRun run = BenchRun.prepare(workload, BenchTarget.of(cluster), BenchOptions.of(progress::add))) {
            run.start();
            Polling.waitUntil(TIMEOUT, () -> "1,500 commits", () -> run.getCommittedCount() >= 1500);
            TimeBreakdown breakdown = run.finish().timeBreakdown();

            assertThat(breakdown.stages())
                    .extracting(TimeBreakdown.Stage::name)
                    .containsExactly(
                            "generator",
                            "client",
                            "roundTrip",
                            "network",
                            "queue",
                            "execution",
                            "forwarding",
                            "commit",
                            "lookup",
                            "proposal",
                            "replication",
                            "confirmation");
            assertThat(breakdown.stages())
                    .filteredOn(stage -> List.of("roundTrip", "execution", "commit", "replication")
                            .contains(stage.name()))
                    .allSatisfy(stage -> assertThat(stage.p50Ms()).isGreaterThanOrEqualTo(20));
            assertThat(breakdown.nodes()).isNotEmpty().allSatisfy(node -> {
                assertThat(node.computing()).isPositive().isLessThan(node.cores());
                assertThat(node.sending()).isPositive();
                assertThat(node.onDisk()).isPositive();
            });
        }
    }

    @Test
    void mergesGeneratorsAndFindsATransferThatNoneSent() throws IOException {
        List<BenchResult> parts = runGenerators(run -> {});
        BenchResult merged = ResultMerger.mergeResults(parts);

        assertThat(merged.isPassed()).as(merged.formatSummary()).isTrue();
        assertThat(parts).allSatisfy(part -> assertThat(part.check().balances()).isZero());
        assertThat(merged.check().balances()).isEqualTo(1001);
        assertThat(merged.check().uncheckedBalances()).isZero();
        assertThat(merged.offeredRate()).isEqualTo(400);
        assertThat(merged.committed())
                .isEqualTo(parts.get(0).committed() + parts.get(1).committed())
                .isEqualTo(merged.timeline().stream()
                        .mapToLong(BenchResult.Second::committed)
                        .sum());
        assertThat(merged.maxMs())
                .isEqualTo(Math.max(parts.get(0).maxMs(), parts.get(1).maxMs()));
        assertThat(progress)
                .anyMatch(line -> line.startsWith("funded 500 "))
                .anyMatch(line -> line.startsWith("funded 501 "));
        assertThatThrownBy(() -> ResultMerger.mergeResults(List.of(parts.get(0), parts.get(0))))
                .hasMessage("expected each of 2 generators once, found [1/2, 1/2]");

        BenchResult disturbed = ResultMerger.mergeResults(runGenerators(run -> {
            try (FencelogClient client = connectClient("bench.unrecorded")) {
                Transfer transfer = run.createTransfer(0, 64);
                client.append(transfer.key(), transfer.payload()).join();
            }
        }));
        assertThat(disturbed.check().violationCounts()).containsKey(Promise.AT_MOST_ONCE);
    }

    @Test
    void reportsOnlyDoublePaymentBesideBurst() {
        try (BenchRun run = BenchRun.prepare(
                        createQuietWorkload(100), BenchTarget.of(cluster), BenchOptions.of(progress::add));
                FencelogClient control = connectClient("control")) {
            run.start();
            assertThat(run.sendBurst(0, 500, 256).join()).isEqualTo(new BurstResult(500, 0, 0));
            Transfer transfer = run.createTransfer(1, 64);
            for (int attempt = 0; attempt < 2; attempt++) {
                long invokeMicros = run.getMicros();
                Outcome outcome =
                        control.append(transfer.key(), transfer.payload()).join();
                run.getRecorder().recordWrite(transfer, outcome.requestId(), invokeMicros, outcome);
            }

            BenchResult result = run.finish();
            assertThat(result.check().violationCounts())
                    .as(result.formatSummary())
                    .isEqualTo(Map.of(Promise.AT_MOST_ONCE, 1L));
            assertThat(result.isPassed()).isFalse();
            assertThat(result.check().logRecords()).isGreaterThan(result.committed() + 250);
        }
    }

    @Test
    void checksTrimmedCreditsAndWriteAvailabilityOfARemoteCluster() throws IOException {
        for (int nodeId = 1; nodeId <= NODE_COUNT; nodeId++) {
            cluster.setDiskDelay(nodeId, 5);
        }
        try (BenchRun run = BenchRun.prepare(
                        createQuietWorkload(100).withRate(1),
                        new BenchTarget(cluster.getServers(), null, null),
                        BenchOptions.of(progress::add));
                FencelogClient control = connectClient("control")) {
            run.start();
            run.sendBurst(0, 500, 64).join();
            Polling.waitUntil(
                    TIMEOUT,
                    () -> "credits on shard 1",
                    () -> control.describe(1).join().endOffset() > 60);
            Polling.waitUntil(
                    TIMEOUT, () -> "the trim", () -> control.trim(1, 60).join().trimOffset() == 60);
            BenchResult result = run.finish();

            assertThat(result.isPassed()).as(result.formatSummary()).isTrue();
            assertThat(result.check().balances()).isEqualTo(100);
            assertThat(result.check().logRecords())
                    .isLessThan(result.committed() + result.check().credits());
            assertThat(result.check().maxWriteStallMs()).isPositive();
        }
    }

    @Test
    void reportsNoLostCreditWhenKeyedTransfersAreStillPendingAtTheEnd() throws IOException {
        Workload workload = Workload.parse("""
                {"name": "backlog", "warmupSeconds": 0, "rate": [{"writesPerSecond": 5000}], "accounts": 100, "clients": 2,
                 "readsPerWrite": 0, "idempotencyKeys": "random", "recordBytes": [{"size": 4096}]}
                """);
        try (BenchRun run = BenchRun.prepare(workload, BenchTarget.of(cluster), BenchOptions.of(progress::add))) {
            for (int nodeId = 1; nodeId <= NODE_COUNT; nodeId++) {
                cluster.setDiskDelay(nodeId, 100);
            }
            run.start();
            run.awaitSecond(2);
            BenchResult result = run.finish(Duration.ZERO);

            assertThat(result.unsettled()).isPositive();
            assertThat(result.check().credits()).isPositive();
            assertThat(result.check().violationCounts())
                    .as(result.formatSummary())
                    .doesNotContainKey(Promise.LEDGER);
        }
    }

    @Test
    void treatsUnexplainedExitAsViolationOnlyWhenRunInjectsFaults() {
        BenchResult withoutFaults = runWithOutsideKill(run -> {});
        assertThat(withoutFaults.isPassed()).as(withoutFaults.formatSummary()).isTrue();
        assertThat(withoutFaults.formatSummary()).contains(OutageTracker.LABEL + " on nodes [3]");

        cluster.startAll();
        BenchResult withFaults = runWithOutsideKill(
                run -> run.injectFault(new Fault(0, Fault.Action.SLOW_DISK, FaultTarget.parse("node:1"), 0, 1, 0)));
        assertThat(withFaults.check().violationCounts()).containsOnlyKeys(Promise.STATUS_AVAILABILITY);
    }

    @Test
    void treatsCrashAsViolationInRunWithoutFaults() {
        BenchResult result = runWithOutsideKill(run -> {
            try {
                Files.writeString(
                        directory.resolve("cluster/node-3/server.log"),
                        "Terminating due to java.lang.OutOfMemoryError: Java heap space\n",
                        StandardOpenOption.APPEND);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });

        assertThat(result.check().violationCounts()).containsOnlyKeys(Promise.STATUS_AVAILABILITY);
    }

    @Test
    void refusesForeignRecordsAndImpossibleFaultsBeforeWriting() {
        try (FencelogClient client = connectClient("benchmark-engine")) {
            assertRefused(createFaultWorkload(Fault.Action.KILL, "node:9"), "target=\"node:9\" does not exist");
            assertRefused(createFaultWorkload(Fault.Action.ISOLATE, "node:1"), "--proxy");
            new LedgerClient(client).deposit(1, 10).join();
            assertRefused(createQuietWorkload(100), "requestId=benchmark-engine:");
            assertThat(Futures.collectShards(client.getShardCount(), client::describe).join().stream()
                            .mapToLong(ShardDescription::endOffset)
                            .sum())
                    .isEqualTo(1);
        }
    }

    /** Returns the results of two generators, as {@code bench merge} reads them. */
    private List<BenchResult> runGenerators(Consumer<BenchRun> afterStart) throws IOException {
        Workload workload = Workload.parse("""
                {"name": "joint", "warmupSeconds": 0, "durationSeconds": 2, "rate": [{"writesPerSecond": 400}], "accounts": 1001,
                 "clients": 4, "idempotencyKeys": "random", "duplicatesPerWrite": 0.2, "resolvesPerWrite": 0.2, "subscribers": 2}
                """);
        IntFunction<BenchRun> prepareRun = index -> BenchRun.prepare(
                workload,
                BenchTarget.of(cluster),
                new BenchOptions(null, "bench", progress::add, new GeneratorShare(index, 2), null, true));
        List<BenchResult> results = new ArrayList<>();
        try (BenchRun first = prepareRun.apply(0);
                BenchRun second = prepareRun.apply(1)) {
            first.start();
            second.start();
            afterStart.accept(first);
            for (BenchRun run : List.of(first, second)) {
                run.awaitEnd();
                Path file = directory.resolve("result.json");
                JsonIntegers.MAPPER.writeValue(file, run.finish());
                results.add(ResultMerger.readResult(file));
            }
        }
        return results;
    }

    /** Keeps a fault until shard 0 has committed one extra transfer, and the load 400 more. */
    private static void commitDuringFault(BenchRun run, Fault.Action action, String target) {
        ActiveFault fault = run.injectFault(new Fault(0, action, FaultTarget.parse(target), 0, 20, 0));
        run.sendBurst(0, 1, 64).join();
        long requiredCount = run.getCommittedCount() + 400;
        Polling.waitUntil(TIMEOUT, () -> requiredCount + " commits", () -> run.getCommittedCount() >= requiredCount);
        fault.heal();
    }

    private BenchResult runWithOutsideKill(Consumer<BenchRun> afterStart) {
        try (BenchRun run =
                BenchRun.prepare(createQuietWorkload(100), BenchTarget.of(cluster), BenchOptions.of(progress::add))) {
            long startMicros = run.getMicros();
            run.start();
            afterStart.accept(run);
            cluster.getProcess(3).kill();
            run.awaitSecond((run.getMicros() - startMicros) / 1e6 + 2);
            return run.finish();
        }
    }

    private void assertRefused(Workload workload, String expectedMessage) {
        assertThatThrownBy(() -> BenchRun.prepare(workload, BenchTarget.of(cluster), BenchOptions.of(progress::add)))
                .hasMessageContaining(expectedMessage);
    }

    private static Workload createFaultWorkload(Fault.Action action, String target) {
        return createQuietWorkload(100).withFaults(List.of(new Fault(1, action, FaultTarget.parse(target), 1, 0, 0)));
    }

    private static Workload createQuietWorkload(int accountCount) {
        return Workload.parse("{\"name\": \"quiet\", \"warmupSeconds\": 0, \"clients\": 2, \"accounts\": "
                        + accountCount + "}")
                .withRate(50);
    }

    private FencelogClient connectClient(String clientId) {
        return FencelogClient.builder()
                .servers(cluster.getServers())
                .clientId(clientId)
                .connect();
    }
}
