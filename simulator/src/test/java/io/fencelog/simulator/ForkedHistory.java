package io.fencelog.simulator;

import io.fencelog.api.LogRecord;
import io.fencelog.api.RequestId;
import io.fencelog.client.core.ClientOptions;
import io.fencelog.node.Node;
import io.fencelog.protocol.AppliedEntry;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.CommandCursor;
import io.fencelog.protocol.LogEntry;
import io.fencelog.protocol.RecordBatch;
import io.fencelog.protocol.RecordPages;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.protocol.SessionId;
import io.fencelog.replica.Replica;
import io.fencelog.simulator.SimulatedNode.CrashMode;
import io.fencelog.storage.LostHistoryFile;
import io.fencelog.storage.disk.MemoryDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Exceeds the tolerated faults on five nodes with one data shard. Three nodes commit records; two of them fail and the
 * third is rolled back without evidence, so the shard continues without those records. When the two return, every
 * acknowledged record must be in the log, or in a file that status reports.
 */
final class ForkedHistory {
    private static final int SHARD = 0;

    /** Exceeds the time after which a node has stored its commit index. */
    private static final long COMMIT_MARK_MILLIS = 300;

    private static final long COMMIT_NOTICE_MILLIS = 30;

    private final Simulation simulation;
    private final SimulatedCluster cluster;
    private final ClientProcess client;
    private final List<RequestId> acknowledgedIds = new ArrayList<>();

    /** How nodes become unavailable. */
    enum Outage {
        POWER_LOSS,
        /** Follows as soon as the followers have learned of the last commit. */
        CLEAN_STOP,
        PARTITION,
        PAUSE
    }

    /**
     * @param nodeIds the two nodes that keep the first history, the rolled-back node, and the two that miss that history
     * @param restartCounts per history, the restarts of its three nodes before it is written, each of which raises its term
     * @param recordCounts per history, its number of entries with a record
     * @param restartsAll whether all nodes restart when the outage ends
     * @param evictsLogs whether the first history ends with a snapshot, and with no entry in memory
     */
    record Plan(
            List<Integer> nodeIds,
            Outage outage,
            List<Integer> restartCounts,
            List<Integer> recordCounts,
            boolean restartsAll,
            boolean evictsLogs) {
        static Plan draw(SimulationContext context) {
            List<Integer> nodeIds = new ArrayList<>();
            for (int nodeId = 1; nodeId <= 5; nodeId++) {
                nodeIds.add(context.random().nextInt(nodeId), nodeId);
            }
            List<Integer> recordCounts = List.of(0, 1, 2, 3, 20, 200);
            return new Plan(
                    nodeIds,
                    context.drawElement(List.of(Outage.values())),
                    List.of(context.random().nextInt(3), context.random().nextInt(2)),
                    List.of(1 + context.drawElement(recordCounts), context.drawElement(recordCounts)),
                    context.drawChance(0.3),
                    context.drawChance(0.3));
        }
    }

    ForkedHistory(Simulation simulation) {
        this.simulation = simulation;
        cluster = simulation.cluster;
        client = new ClientProcess(simulation.context, cluster, ClientOptions.DEFAULT);
    }

    /** Runs {@code plan}, and returns the requests that only the first history holds. All faults are healed on return. */
    List<RequestId> injectFaults(Plan plan) {
        return injectFaults(
                plan, () -> commitRecords("first", plan.recordCounts().get(0)));
    }

    /** Like {@link #injectFaults(Plan)}, but {@code firstHistory} commits the first history and returns its requests. */
    List<RequestId> injectFaults(Plan plan, Supplier<List<RequestId>> firstHistory) {
        commitRecords("shared", 3);
        simulation.checkConvergence();
        simulation.context.events().runFor(COMMIT_MARK_MILLIS);
        cluster.permitHistoryLoss();
        ActiveFault firstOutage = startOutage(plan.nodeIds().subList(3, 5), Outage.POWER_LOSS);
        SimulatedNode rolledBack = cluster.getNode(plan.nodeIds().get(2));
        MemoryDisk oldDisk = rolledBack.disk.getFiles().copy(true);
        restartNodes(plan.nodeIds().subList(0, 3), plan.restartCounts().get(0));
        List<RequestId> firstIds = firstHistory.get();
        evictLogs(plan, plan.nodeIds().subList(0, 3));

        ActiveFault secondOutage = startOutage(plan.nodeIds().subList(0, 2), plan.outage());
        rolledBack.replaceDirectory(oldDisk);
        rolledBack.start();
        firstOutage.heal();
        sendCall(new Request.Describe());
        restartNodes(plan.nodeIds().subList(2, 5), plan.restartCounts().get(1));
        commitRecords("second", plan.recordCounts().get(1));

        ActiveFault restart = plan.restartsAll() ? startOutage(plan.nodeIds(), Outage.POWER_LOSS) : ActiveFault.NONE;
        secondOutage.heal();
        restart.heal();
        return firstIds;
    }

    /** Requires that all replicas reach one history, and that status reports each acknowledged record outside of it. */
    void checkLossReported() {
        simulation.pollUntil("replicas-converge", this::haveReplicasConverged);
        commitRecords("final", 1);
        simulation.pollUntil("replicas-converge", this::haveReplicasConverged);
        List<RequestId> survivingIds = readStoredIds(cluster.getNode(1));
        Set<RequestId> missingIds = new HashSet<>(acknowledgedIds);
        survivingIds.forEach(missingIds::remove);
        for (SimulatedNode node : cluster.getNodes()) {
            if (!readStoredIds(node).equals(survivingIds)) {
                throw new Violation("records-agreement", "nodes 1 and " + node.id + " store different records");
            }
            if (reportsLoss(node)) {
                readLostIds(node).forEach(missingIds::remove);
            }
        }
        if (!missingIds.isEmpty()) {
            throw new Violation("loss-reported", missingIds.size() + " acknowledged records are lost without a report");
        }
    }

    static boolean reportsLoss(SimulatedNode node) {
        return node.getProcess().getNode().getStatus().problems().stream()
                .anyMatch(problem -> problem.contains("lost committed history"));
    }

    static List<RequestId> readLostIds(SimulatedNode node) {
        List<RequestId> ids = new ArrayList<>();
        try {
            for (LostHistoryFile file : LostHistoryFile.listFiles(node.disk.getFiles())) {
                file.readEntries(node.disk.getFiles(), entry -> addBatchIds(entry.entry(), ids));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return ids;
    }

    /** Includes the records that were not applied, as {@code inspect} does. */
    private static void addBatchIds(LogEntry entry, List<RequestId> ids) {
        for (CommandCursor commands = new CommandCursor(entry); commands.next(); ) {
            if (commands.getType() == CommandCursor.BATCH_TYPE) {
                RecordBatch batch = new RecordBatch().wrap(commands.getData(), commands.getBodyIndex());
                while (batch.next()) {
                    SessionId session = batch.decodeSession();
                    ids.add(new RequestId(session.clientId(), SHARD, session.epoch(), batch.getSequence()));
                }
            }
        }
    }

    private static void addIds(AppliedEntry entry, List<RequestId> ids) {
        RecordPages.decodeRecords(SHARD, entry).stream()
                .map(LogRecord::requestId)
                .forEach(ids::add);
    }

    private List<RequestId> readStoredIds(SimulatedNode node) {
        CompletableFuture<List<AppliedEntry>> entries = new CompletableFuture<>();
        node.getProcess().getStorage().getShards().get(SHARD).readByOffset(0, 10_000, 1 << 24, entries::complete);
        simulation.waitUntil("records-read", entries::isDone);
        List<RequestId> ids = new ArrayList<>();
        entries.join().forEach(entry -> addIds(entry, ids));
        return ids;
    }

    private boolean haveReplicasConverged() {
        List<Replica> replicas = cluster.getNodes().stream()
                .flatMap(node -> node.getReplicas().stream())
                .toList();
        long stateCount = replicas.stream()
                .map(replica -> List.of(
                        replica.getShard(),
                        replica.getAppliedIndex(),
                        replica.getState().getStateHash()))
                .distinct()
                .count();
        return stateCount == cluster.getMetadata().placement().size()
                && replicas.stream().allMatch(replica -> replica.getStatus().problem() == null);
    }

    private ActiveFault startOutage(List<Integer> nodeIds, Outage outage) {
        List<SimulatedNode> nodes = nodeIds.stream().map(cluster::getNode).toList();
        if (outage == Outage.CLEAN_STOP) {
            simulation.context.events().runFor(COMMIT_NOTICE_MILLIS);
            nodes.forEach(node -> node.getProcess().submit(Node::beginShutdown));
            simulation.context.events().runFor(1);
            simulation.waitUntil(
                    "writes-durable",
                    () -> nodes.stream().allMatch(node -> node.getProcess().isStorageIdle()));
        } else {
            simulation.context.events().runFor(COMMIT_MARK_MILLIS);
        }
        List<ActiveFault> faults = nodes.stream()
                .<ActiveFault>map(node -> switch (outage) {
                    case PARTITION -> cluster.network.dropPackets(packet -> packet.hasEndpoint(node.id));
                    case PAUSE -> node.getProcess().pause();
                    case POWER_LOSS, CLEAN_STOP -> {
                        node.crash(outage == Outage.POWER_LOSS ? CrashMode.POWER_LOSS : CrashMode.KILL);
                        yield node::start;
                    }
                })
                .toList();
        return () -> faults.forEach(ActiveFault::heal);
    }

    private void evictLogs(Plan plan, List<Integer> nodeIds) {
        if (plan.evictsLogs()) {
            simulation.context.events().runFor(COMMIT_NOTICE_MILLIS);
            for (int nodeId : nodeIds) {
                Replica replica = cluster.getNode(nodeId).findReplica(SHARD).orElseThrow();
                replica.saveSnapshot();
                replica.evictLog(Long.MAX_VALUE, true);
            }
        }
    }

    void restartNodes(List<Integer> nodeIds, int restartCount) {
        for (int restart = 0; restart < restartCount; restart++) {
            startOutage(nodeIds, Outage.POWER_LOSS).heal();
            sendCall(new Request.Describe());
        }
    }

    List<RequestId> commitRecords(String clientId, int recordCount) {
        SessionId session = new SessionId(clientId, 1);
        List<RequestId> ids = new ArrayList<>();
        for (int sequence = 1; sequence <= recordCount; sequence++) {
            if (sequence == 1) {
                sendCall(new Command.GrantEpoch(clientId, 0, "nonce"));
                sendCall(new Command.Open(session));
            }
            Payment deposit = Payment.createDeposit(simulation.context, SHARD, 200);
            sendCall(new Command.Append(RecordBatch.encode(session, sequence, List.of(deposit))));
            ids.add(new RequestId(clientId, SHARD, session.epoch(), sequence));
        }
        acknowledgedIds.addAll(ids);
        return ids;
    }

    void sendCall(Request request) {
        CompletableFuture<Reply> reply = new CompletableFuture<>();
        client.core.call(SHARD, request, reply::complete);
        simulation.waitUntil("call-answered", reply::isDone);
        if (reply.join() instanceof Reply.Failure failure) {
            throw new Violation("valid-request-accepted", request + " got " + failure);
        }
    }
}
