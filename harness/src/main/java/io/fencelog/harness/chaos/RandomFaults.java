package io.fencelog.harness.chaos;

import io.fencelog.api.internal.Futures;
import io.fencelog.harness.bench.workload.Fault;
import io.fencelog.harness.bench.workload.FaultTarget;
import io.fencelog.ledger.client.AuditReport;
import io.fencelog.ledger.client.LedgerAudit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Injects seeded, overlapping faults of processes, links, disks and membership. */
final class RandomFaults implements Scenario {
    /** Each reconfigure fault starts a node with a new ID, and so with new ports. */
    static final int MAX_SPARE_NODES = 20;

    /** A further action would change the schedule of every seed. */
    private static final List<Fault.Action> ACTIONS = Stream.of(Fault.Action.values())
            .filter(action -> action != Fault.Action.SLOW_CPU)
            .toList();

    private static final double MEAN_GAP_SECONDS = 3;
    private static final double MAX_FAULT_SECONDS = 8;
    private static final double MIN_RECONFIGURE_GAP_SECONDS = 60;

    private final Map<String, Object> workloadOverrides = new HashMap<>(
            Map.of("onTimeout", "resolve", "clientRestartsPerSecond", 1, "resolvesPerWrite", 0.01, "subscribers", 1));

    /** Returns the same faults under a load of mostly card payments. */
    static RandomFaults createForCards() {
        RandomFaults scenario = new RandomFaults();
        scenario.workloadOverrides.putAll(
                Map.of("cardShare", 0.8, "idempotencyKeys", "random", "duplicatesPerWrite", 0.01));
        return scenario;
    }

    @Override
    public Map<String, Object> getWorkloadOverrides() {
        return workloadOverrides;
    }

    @Override
    public List<Fault> createSchedule(ScenarioOptions options) {
        RandomGenerator random = new SplittableRandom(options.seed());
        // Only one node is ever wiped, because a majority without data stays down by design.
        FaultTarget wipedNode = FaultTarget.parse("node:" + (1 + random.nextInt(options.nodes())));
        double reconfigureGapSeconds =
                Math.max(MIN_RECONFIGURE_GAP_SECONDS, (double) options.durationSeconds() / MAX_SPARE_NODES);
        double nextReconfigureSecond = 0;
        List<Fault> faults = new ArrayList<>();
        for (double second = 1; second < options.durationSeconds(); second += random.nextDouble(2 * MEAN_GAP_SECONDS)) {
            Fault.Action action = ACTIONS.get(random.nextInt(ACTIONS.size()));
            if (action == Fault.Action.RECONFIGURE) {
                if (second < nextReconfigureSecond) {
                    continue;
                }
                nextReconfigureSecond = second + reconfigureGapSeconds;
            }
            boolean delayed = action == Fault.Action.DELAY || action == Fault.Action.SLOW_DISK;
            faults.add(new Fault(
                    second,
                    action,
                    action == Fault.Action.WIPE ? wipedNode : drawTarget(random, action, options),
                    random.nextDouble(0.1, MAX_FAULT_SECONDS),
                    delayed ? 1 << random.nextInt(1, 10) : 0,
                    action == Fault.Action.DROP ? 1 << random.nextInt(6) : 0));
        }
        return faults;
    }

    @Override
    public void injectFaults(ScenarioContext context) {

        context.run.awaitSecond(context.options.durationSeconds());
    }

    @Override
    public void verifyAfterLoad(ScenarioContext context) {

        AuditReport audit = Futures.await(LedgerAudit.run(context.transport));
        if (!audit.violations().isEmpty() || audit.uncreditedCount() > 0) {
            throw new IllegalStateException("the ledger audit found uncreditedCount=%d and violations=%s"
                    .formatted(audit.uncreditedCount(), audit.violations()));
        }
        context.requireSize("accounts in the passed ledger audit", audit.accountCount(), 1);
    }

    private static FaultTarget drawTarget(RandomGenerator random, Fault.Action action, ScenarioOptions options) {
        int nodeId = 1 + random.nextInt(options.nodes());
        int otherNodeId = 1 + (nodeId + random.nextInt(options.nodes() - 1)) % options.nodes();
        return FaultTarget.parse(
                switch (random.nextInt(12)) {
                    case 0 -> "all";
                    case 1, 2, 3 -> "leader:" + random.nextInt(options.shards());
                    case 4, 5 -> "follower:" + random.nextInt(options.shards());
                    case 6, 7, 8 -> action.isNetworkFault() ? "link:" + nodeId + ">" + otherNodeId : "node:" + nodeId;
                    default -> "node:" + nodeId;
                });
    }
}
