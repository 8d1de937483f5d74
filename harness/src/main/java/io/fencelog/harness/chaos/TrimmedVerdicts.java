package io.fencelog.harness.chaos;

import io.fencelog.api.RequestId;
import io.fencelog.api.internal.Futures;
import io.fencelog.harness.bench.fault.ActiveFault;
import io.fencelog.harness.bench.workload.Fault;
import io.fencelog.harness.bench.workload.FaultTarget;
import io.fencelog.replica.core.ReplicaMetrics;
import java.util.List;

/** Resolves requests after a trim, a snapshot installation and a restart of all nodes, on the node that installed it. */
final class TrimmedVerdicts implements Scenario {
    private static final int REQUESTS_PER_VERDICT = 20;

    /** More than the log that a leader keeps in memory, at the default heap and at the smaller one. */
    private static final int FILLER_MEBIBYTES = 192;

    @Override
    public void injectFaults(ScenarioContext context) {
        int replicaId = context.getFollowers(context.view.awaitLeader(SHARD)).get(0);
        ActiveFault kill = context.injectFault(Fault.Action.KILL, replicaId);
        RecordedClient client = new RecordedClient(context);
        for (int index = 0; index < REQUESTS_PER_VERDICT; index++) {
            Futures.await(client.sendTransfers(1));
            client.sendFencedTransfer();
        }
        List<RequestId> ids = client.getRequestIds();
        context.writeLargeRecords((long) FILLER_MEBIBYTES << 20);
        long endOffset = Futures.await(context.transport.describe(SHARD)).endOffset();
        context.requireSize("records trimmed", context.trimLog(endOffset), endOffset);
        kill.heal();
        context.view.awaitHealthy();
        context.requireSize(
                "snapshots installed",
                context.view.fetchCounter(replicaId, ReplicaMetrics.Event.SNAPSHOTS_INSTALLED),
                1);

        context.run
                .injectFault(new Fault(0, Fault.Action.KILL, FaultTarget.parse("all"), 0, 0, 0))
                .heal();
        context.transferLeader(replicaId);
        // The checker compares each verdict with the outcome that the client received.
        long committedCount = context.resolveRequests(ids);
        context.requireSize("requests still committed", committedCount, REQUESTS_PER_VERDICT);
        context.requireSize("requests still never", ids.size() - committedCount, REQUESTS_PER_VERDICT);
    }
}
