package io.fencelog.harness.chaos;

import io.fencelog.api.ShardDescription;
import io.fencelog.api.internal.Futures;
import io.fencelog.checker.history.FaultEffect;
import io.fencelog.harness.bench.fault.ActiveFault;
import io.fencelog.harness.bench.report.BenchResult;
import io.fencelog.harness.bench.report.WorstShard;
import io.fencelog.harness.bench.workload.RateSchedule;
import io.fencelog.harness.bench.workload.Workload;
import io.fencelog.harness.proxy.Link;
import io.fencelog.harness.proxy.LinkRule;
import io.fencelog.harness.proxy.ProxyClient;
import io.fencelog.protocol.NodeInfo;
import java.io.IOException;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.random.RandomGenerator;

/**
 * Takes processor time from the leader of the busiest shard, as a busy host does from a virtual machine, while the nodes are 20 ms apart.
 * The node commits all the time, so the history checker finds no stall. Its shards starve unless it admits more calls or leads fewer.
 */
final class SlowMachine implements Scenario {
    private static final int RATE = 20_000;
    private static final int RECORD_BYTES = 1024;
    private static final int PAYER_COUNT = 2000;
    private static final double HOT_SHARE = 0.4;
    private static final int LINK_DELAY_MILLIS = 10;
    private static final double STOPPED_SHARE = 0.4;

    /** Far below the failure timeout, so that no peer considers the node silent. */
    private static final long MEAN_PERIOD_NANOS = 10_000_000;

    private static final int FIRST_STOP_SECOND = 20;
    private static final int FIRST_MEASURED_SECOND = 35;
    private static final int END_SECOND = 55;

    /** A small scale shortens the times no further than this. */
    private static final double MIN_TIME_SCALE = 0.2;

    private static final int MAX_P99_MILLIS = 1000;

    /** A refused transfer counts as an endless wait, so 1% of them exceed any limit on the p99. */
    private static final int MAX_REFUSED_PER_THOUSAND = 9;

    @Override
    public Map<String, Object> getWorkloadOverrides() {
        return Map.of(
                "idempotencyKeys",
                "random",
                "accounts",
                PAYER_COUNT,
                "hotAccounts",
                Map.of("count", 1, "share", HOT_SHARE),
                "recordBytes",
                List.of(Map.of("size", RECORD_BYTES)));
    }

    /** The warm-up includes the time in which the cluster adapts to the slow node. */
    @Override
    public Workload adjustWorkload(Workload workload, ScenarioOptions options) {
        return workload.withRate(new RateSchedule(List.of(
                                new RateSchedule.Step(0, RATE / 4.0),
                                new RateSchedule.Step(scaleSecond(FIRST_STOP_SECOND / 2, options), RATE)))
                        .scaleBy(options.scale()))
                .withTimes(scaleSecond(END_SECOND, options), scaleSecond(FIRST_MEASURED_SECOND, options));
    }

    @Override
    public double getFaultSecond(Workload workload) {
        return 0;
    }

    @Override
    public void injectFaults(ScenarioContext context) throws IOException {
        List<Integer> nodeIds =
                context.cluster.getNodes().stream().map(NodeInfo::id).toList();
        ProxyClient.RuleHandle delay = context.proxy.addRule(
                LinkRule.createImpairment(Link.createOneWay(nodeIds, nodeIds), LINK_DELAY_MILLIS, 0));
        context.run.awaitSecond(scaleSecond(FIRST_STOP_SECOND, context.options));
        int busiestShard = Collections.max(
                        Futures.await(
                                Futures.collectShards(context.transport.getShardCount(), context.transport::describe)),
                        Comparator.comparingLong(ShardDescription::endOffset))
                .shard();
        int nodeId = context.view.awaitLeader(busiestShard);
        ActiveFault fault = context.run.declareFault(
                "slow machine, leader of shard " + busiestShard, FaultEffect.NONE, List.of(nodeId));
        double stopSeconds = scaleSecond(END_SECOND, context.options) - context.run.getSecond();
        long stopCount = stopRepeatedly(
                context, context.cluster.getProcess(nodeId).findProcess().orElseThrow());
        fault.heal();
        delay.endRule();
        // A signal may be late, so this requires only a quarter of the nominal number.
        context.requireSize("stops of the slow node", stopCount, (long) (stopSeconds * 1e9 / MEAN_PERIOD_NANOS / 4));
    }

    @Override
    public void verifyResult(ScenarioContext context, BenchResult result) {
        WorstShard worst = result.worstShard();
        context.limitFigure(
                "milliseconds at p99 on the worst shard, " + worst.shard(), Math.round(worst.p99Ms()), MAX_P99_MILLIS);
        context.limitFigure(
                "refused transfers of that shard, per thousand",
                1000 * worst.refused() / Math.max(1, worst.committed() + worst.refused()),
                MAX_REFUSED_PER_THOUSAND);
    }

    private static double scaleSecond(int second, ScenarioOptions options) {
        return second * Math.max(MIN_TIME_SCALE, options.scale());
    }

    /** Starting {@code kill} for each signal would take much of a period. The shell also resumes the node if this process dies. */
    private static long stopRepeatedly(ScenarioContext context, ProcessHandle node) throws IOException {
        Process shell = new ProcessBuilder(
                        "sh",
                        "-c",
                        "trap '' INT; while read -r signal; do kill -s \"$signal\" \"$0\" || exit; done; kill -s CONT \"$0\"",
                        Long.toString(node.pid()))
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        RandomGenerator random = new SplittableRandom(context.options.seed());
        double endSecond = scaleSecond(END_SECOND, context.options);
        long stopCount = 0;
        try (Writer signals = shell.outputWriter(StandardCharsets.US_ASCII)) {
            for (; context.run.getSecond() < endSecond; stopCount++) {
                signals.append("STOP\n").flush();
                LockSupport.parkNanos((long) (MEAN_PERIOD_NANOS * STOPPED_SHARE * random.nextDouble(0.5, 1.5)));
                signals.append("CONT\n").flush();
                LockSupport.parkNanos((long) (MEAN_PERIOD_NANOS * (1 - STOPPED_SHARE) * random.nextDouble(0.5, 1.5)));
            }
        }
        Futures.await(shell.onExit());
        return stopCount;
    }
}
