package io.fencelog.harness.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.harness.bench.context.BenchOptions;
import io.fencelog.harness.bench.context.BenchTarget;
import io.fencelog.harness.bench.report.BenchResult;
import io.fencelog.harness.bench.workload.Fault;
import io.fencelog.harness.bench.workload.FaultTarget;
import io.fencelog.harness.bench.workload.Workload;
import io.fencelog.harness.cluster.ClusterSpec;
import io.fencelog.harness.cluster.LocalCluster;
import io.fencelog.harness.cluster.NodeLayout;
import io.fencelog.ledger.LedgerStateMachine;
import io.fencelog.testkit.Polling;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class ZonesTest {
    private static final int NODE_COUNT = 3;
    private static final int DELAY_MILLIS = 15;

    @Test
    void delaysAndIsolatesZonesWithTls(@TempDir Path directory) throws IOException {
        LocalCluster cluster = LocalCluster.create(
                directory.resolve("cluster"),
                new ClusterSpec(
                        NODE_COUNT,
                        3,
                        NODE_COUNT,
                        LedgerStateMachine.NAME,
                        null,
                        ClusterSpec.reserveBasePort(NODE_COUNT),
                        256,
                        true,
                        true,
                        new NodeLayout(0, NODE_COUNT, DELAY_MILLIS)));
        try {
            cluster.startAll();
            Workload workload = Workload.parse("""
                    {"name": "zones", "warmupSeconds": 0, "rate": [{"writesPerSecond": 100}], "accounts": 100, "clients": 2,
                     "idempotencyKeys": "random"}
                    """);
            try (BenchRun run = BenchRun.prepare(
                    workload,
                    new BenchTarget(cluster.getServers(), cluster.findAdminTls(), cluster),
                    BenchOptions.of(line -> {}))) {
                run.start();
                run.injectFault(new Fault(0, Fault.Action.ISOLATE, FaultTarget.parse("zone:3"), 0, 0, 0));
                IntStream.range(0, 3)
                        .forEach(shard -> run.sendBurst(shard, 1, 64).join());
                long requiredCount = run.getCommittedCount() + 200;
                Polling.waitUntil(
                        Duration.ofMinutes(1), () -> "commits", () -> run.getCommittedCount() >= requiredCount);
                BenchResult result = run.finish();

                assertThat(result.isPassed()).as(result.formatSummary()).isTrue();
                assertThat(result.faults())
                        .extracting(BenchResult.FaultSpan::nodes)
                        .containsExactly(List.of(3));
                assertThat(result.p50Ms()).isGreaterThan(2 * DELAY_MILLIS);
            }
        } finally {
            cluster.destroy();
        }
    }
}
