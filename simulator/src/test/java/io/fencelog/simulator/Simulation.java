package io.fencelog.simulator;

import io.fencelog.api.RequestId;
import io.fencelog.client.core.ClientOptions;
import io.fencelog.node.NodeStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;

/** A running cluster whose safety is checked after every event, with the liveness checks that end a run. */
final class Simulation {
    /** The promised time from a connected majority to the first write. */
    static final long WRITE_RESUME_MILLIS = 5000;

    private static final long CONVERGENCE_MILLIS = 60_000;
    private static final long POLL_MILLIS = 20;

    final SimulationContext context;
    final SimulatedCluster cluster;

    /** The keys that a test has destroyed on every replica and given up. */
    final List<RequestId> abandonedKeyIds = new ArrayList<>();

    final Operator operator;
    private long maxResumeMillis;

    /** Founds the cluster and starts its nodes. */
    Simulation(Profile profile, SplittableRandom random) {
        this(profile, random, Release.CURRENT);
    }

    Simulation(Profile profile, SplittableRandom random, Release foundingRelease) {
        context = new SimulationContext(profile, new EventQueue(), random, new Coverage());
        Trace.LOG.info("{}", profile);
        cluster = new SimulatedCluster(context, foundingRelease);
        operator = new Operator(context, cluster);
        cluster.getNodes().forEach(SimulatedNode::start);
    }

    /** Removes all network faults and starts every stopped node. */
    void healAll() {
        Trace.LOG.info("healing all faults");
        cluster.network.removeAllRules();
        cluster.getNodes().forEach(SimulatedNode::start);
    }

    /** Requires that a new client with default options connects and commits on every shard within 5 seconds. */
    void checkWritesResume() {
        TransferEngine probe =
                new TransferEngine(context, cluster, "probe-" + context.events().getNowMicros(), ClientOptions.DEFAULT);
        for (int shard = 0; shard < context.profile().shardCount(); shard++) {
            probe.submitPayment(Payment.createDeposit(context, shard, 0));
        }
        long startMillis = context.events().getNowMillis();
        if (!context.events().runUntil(probe::isSettled, WRITE_RESUME_MILLIS)) {
            throw createTimeout("writes-resume", probe.toString());
        }
        long resumeMillis = context.events().getNowMillis() - startMillis;
        Trace.LOG.info("writes resumed after {} ms", resumeMillis);
        maxResumeMillis = Math.max(maxResumeMillis, resumeMillis);
    }

    /** Requires that {@code stallMillis}, for which {@code shard} has had a majority and no commit, is within 5 seconds. */
    void checkStall(int shard, long stallMillis) {
        if (stallMillis > WRITE_RESUME_MILLIS) {
            throw createTimeout("writes-resume", "shard=" + shard);
        }
        maxResumeMillis = Math.max(maxResumeMillis, stallMillis);
    }

    /** Returns the longest duration of {@link #checkWritesResume} or of a stall. */
    long getMaxResumeMillis() {
        return maxResumeMillis;
    }

    /** Stops {@code workload}, and requires that each of its payments commits. */
    void checkPaymentsSettle(Workload workload) {
        workload.stop();
        pollUntil("keyed-payments-settle", workload.getKeyedCaller()::isSettled);
        for (TransferEngine engine : workload.getEngines()) {
            if (!context.events().runUntil(engine::isSettled, CONVERGENCE_MILLIS)) {
                throw createTimeout("payments-settle", engine.toString());
            }
        }
    }

    void checkConvergence() {
        new ConvergenceChecker(this).checkConvergence();
    }

    /** Runs until {@code condition} holds, which is tested after every event, for at most 5 seconds. */
    void waitUntil(String property, BooleanSupplier condition) {
        if (!context.events().runUntil(condition, WRITE_RESUME_MILLIS)) {
            throw createTimeout(property, "");
        }
    }

    /** Runs until a {@code condition} that is too costly to test after every event holds, for at most a minute. */
    void pollUntil(String property, BooleanSupplier condition) {
        for (long waitedMillis = 0; !condition.getAsBoolean(); waitedMillis += POLL_MILLIS) {
            if (waitedMillis >= CONVERGENCE_MILLIS) {
                throw createTimeout(property, "");
            }
            context.events().runFor(POLL_MILLIS);
        }
    }

    private Violation createTimeout(String property, String details) {
        StringBuilder text = new StringBuilder("timed out at %d ms %s%n  metadataVersion=%d placement=%s"
                .formatted(
                        context.events().getNowMillis(),
                        details,
                        cluster.getMetadata().version(),
                        cluster.getMetadata().placement()));
        for (SimulatedNode node : cluster.getNodes()) {
            if (node.isRunning()) {
                NodeStatus status = node.getProcess().getNode().getStatus();
                text.append("%n  node=%d metadataVersion=%d unreachable=%s problems=%s"
                        .formatted(node.id, status.metadata().version(), status.unreachablePeers(), status.problems()));
                status.replicas().forEach(replica -> text.append("\n    ").append(replica));
            }
        }
        return new Violation(property, text.toString());
    }
}
