package io.fencelog.harness.chaos;

import io.fencelog.api.Outcome;
import io.fencelog.api.RequestId;
import io.fencelog.api.Unknown;
import io.fencelog.api.internal.Futures;
import io.fencelog.checker.history.FaultEffect;
import io.fencelog.harness.bench.fault.ActiveFault;
import io.fencelog.harness.bench.workload.Fault;
import io.fencelog.testkit.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Commits writes on three of five nodes, and then loses the disk of one. It and the two nodes that never had the writes
 * are a majority, which must refuse to serve until a node with the writes returns.
 *
 * @param restoresCopy whether the node returns with an old copy of its directory, instead of an empty one
 */
record LostDisk(boolean restoresCopy) implements Scenario {
    private static final int WRITE_COUNT = 100;

    /** Longer than every timeout after which a recovering replica stops waiting for silent peers. */
    private static final int REFUSAL_SECONDS = 6;

    @Override
    public void injectFaults(ScenarioContext context) throws IOException {
        List<Integer> voters = context.getVoters();
        int lostId = voters.get(2);
        DataFiles lostFiles = DataFiles.of(context.cluster, lostId);
        Path copy = lostFiles.directory().resolveSibling("old-data");
        if (restoresCopy) {
            ActiveFault stop = context.injectFault(Fault.Action.STOP, lostId);
            lostFiles.copyFiles(copy);
            stop.heal();
            context.view.awaitHealthy();
        }
        RecordedClient client = new RecordedClient(context);
        Futures.await(client.sendTransfers(1)); // Opens the session while its home shard is certainly reachable.
        List<ActiveFault> isolations = context.injectFaults(Fault.Action.ISOLATE, voters.subList(3, 5));
        Futures.await(client.sendTransfers(WRITE_COUNT));
        List<RequestId> ids = client.getRequestIds().subList(1, 1 + WRITE_COUNT);

        List<ActiveFault> kills = context.injectFaults(Fault.Action.KILL, voters.subList(0, 3));
        ActiveFault dataLoss = context.run.declareFault("lost data", FaultEffect.IMPAIRED, List.of(lostId));
        context.cluster.wipeNode(lostId);
        if (restoresCopy) {
            Files.move(copy, lostFiles.directory());
        }
        kills.get(2).heal();
        isolations.forEach(ActiveFault::heal);
        requireRefusals(context, voters.subList(2, 5), ids.get(0));

        kills.get(0).heal();
        context.requireSize(
                "writes resolved as committed after one intact node returned",
                context.resolveRequests(ids),
                WRITE_COUNT);
        kills.get(1).heal();
        context.view.awaitHealthy();
        dataLoss.heal();
    }

    private static void requireRefusals(ScenarioContext context, List<Integer> nodeIds, RequestId id) {
        HttpCalls http = new HttpCalls(context.cluster);
        Polling.waitUntil(
                ClusterView.TIMEOUT,
                () -> "nodes " + nodeIds + " to run and reach each other",
                () -> nodeIds.stream()
                        .map(context.view::fetchReport)
                        .allMatch(report -> report.phase().equals("running")
                                && Collections.disjoint(report.unreachablePeers(), nodeIds)));
        List<Outcome> outcomes = new ArrayList<>();
        double endSecond = context.run.getSecond() + REFUSAL_SECONDS;
        while (context.run.getSecond() < endSecond) {
            nodeIds.forEach(nodeId -> outcomes.add(Futures.await(http.resolveRequest(nodeId, id))));
            context.continueLoad(Duration.ofMillis(100));
        }
        context.requireSize(
                "Resolves refused by the majority without the writes",
                outcomes.stream().filter(Unknown.class::isInstance).count(),
                outcomes.size());
    }
}
