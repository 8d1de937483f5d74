package io.fencelog.harness.chaos;

import io.fencelog.api.Committed;
import io.fencelog.api.ErrorCode;
import io.fencelog.api.FencelogException;
import io.fencelog.api.LogRecord;
import io.fencelog.api.Outcome;
import io.fencelog.api.RecordPage;
import io.fencelog.api.RequestId;
import io.fencelog.api.ShardDescription;
import io.fencelog.api.Sharding;
import io.fencelog.api.Unknown;
import io.fencelog.api.internal.Futures;
import io.fencelog.backup.BackupDirectory;
import io.fencelog.backup.BackupManifest;
import io.fencelog.backup.BackupOptions;
import io.fencelog.client.FencelogClient;
import io.fencelog.client.FencelogTransport;
import io.fencelog.client.LogOperations;
import io.fencelog.client.admin.ClusterAdmin;
import io.fencelog.harness.bench.fault.ActiveFault;
import io.fencelog.harness.bench.workload.Fault;
import io.fencelog.harness.bench.workload.Transfer;
import io.fencelog.harness.cluster.ClusterSpec;
import io.fencelog.harness.cluster.TemporaryCluster;
import io.fencelog.ledger.LedgerStateMachine;
import io.fencelog.ledger.client.AuditReport;
import io.fencelog.ledger.client.LedgerAudit;
import io.fencelog.protocol.BackupRequest;
import io.fencelog.protocol.ChunkRequest.FetchHistory;
import io.fencelog.protocol.ChunkRequest.FetchSnapshot;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.server.ClusterRestorer;
import io.fencelog.server.recovery.OnlineBackup;
import io.fencelog.storage.disk.LocalDisk;
import io.fencelog.testkit.Polling;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Takes backups while leaders are killed, and runs a cluster of three nodes from the last one beside the original. */
final class BackupAndRestore implements Scenario {
    private static final int RESTORED_NODE_COUNT = 3;
    private static final int TRANSFER_COUNT = 50;
    private static final int GRANT_COUNT = 1024;
    private static final int PAGE_RECORDS = 10_000;

    private record KeyedTransfer(Transfer transfer, Outcome outcome) {}

    @Override
    public void injectFaults(ScenarioContext context) throws IOException {
        Path directory = context.cluster.getDirectory().resolve("backup");
        RecordedClient client = new RecordedClient(context);
        List<KeyedTransfer> earlierKeys = sendKeyedTransfers(context);
        enlargeSnapshot(context);
        takeBackup(context, directory, request -> request instanceof FetchSnapshot fetch && fetch.position() > 0);
        takeBackup(context, directory, FetchHistory.class::isInstance);
        Futures.await(client.sendTransfers(TRANSFER_COUNT));
        List<BackupManifest.ShardCut> cuts = takeBackup(context, directory, BackupRequest.TakeCut.class::isInstance);
        Futures.await(client.sendTransfers(TRANSFER_COUNT));
        List<KeyedTransfer> laterKeys = sendKeyedTransfers(context);

        context.progress.accept("restoring the last backup on " + RESTORED_NODE_COUNT + " other nodes");
        ClusterSpec spec = new ClusterSpec(
                RESTORED_NODE_COUNT,
                cuts.size(),
                RESTORED_NODE_COUNT,
                LedgerStateMachine.NAME,
                null,
                ClusterSpec.reserveBasePort(RESTORED_NODE_COUNT),
                ScenarioRunner.selectHeapMebibytes(context.options),
                false,
                false);
        ClusterRestorer restorer = new ClusterRestorer(
                BackupDirectory.open(new LocalDisk(directory)).readLatestBackup());
        try (TemporaryCluster cluster = new TemporaryCluster(context.options.parentDirectory());
                FencelogTransport restored = cluster.start(spec, restorer)
                        .createClientBuilder()
                        .deadline(ClusterView.TIMEOUT)
                        .connectTransport()) {
            context.requireSize(
                    "restored records that equal the original's",
                    IntStream.range(0, cuts.size())
                            .mapToLong(shard -> countEqualRecords(
                                    context.transport,
                                    restored,
                                    shard,
                                    cuts.get(shard).endOffset()))
                            .sum(),
                    cuts.stream().mapToLong(BackupManifest.ShardCut::endOffset).sum());
            List<RequestId> ids = client.getRequestIds();
            context.requireSize(
                    "earlier requests that the restored cluster resolves as committed",
                    ids.stream()
                            .limit(TRANSFER_COUNT)
                            .filter(id -> Futures.await(restored.resolve(id)) instanceof Committed)
                            .count(),
                    TRANSFER_COUNT);
            context.requireSize(
                    "later requests that get HISTORY_LOST",
                    countLost(ids.stream().skip(TRANSFER_COUNT).map(restored::resolve)),
                    TRANSFER_COUNT);
            context.requireSize(
                    "earlier idempotency keys that return their first offset",
                    earlierKeys.stream()
                            .filter(keyed -> isDeduplicated(restored, keyed))
                            .count(),
                    TRANSFER_COUNT);
            context.requireSize(
                    "later idempotency keys that the closed shard refuses",
                    countRefused(restored.getMetadata().nodes().get(0), laterKeys),
                    TRANSFER_COUNT);
            replayAndOpenShards(context, restored, laterKeys);
            checkNewTransfersAndAudit(context, restored, client);
        }
    }

    /** Makes the snapshot of {@link #SHARD} exceed one chunk at any scale, so that a kill can interrupt its copy. */
    private static void enlargeSnapshot(ScenarioContext context) {
        String nonce = "n".repeat(Command.GrantEpoch.MAX_NONCE_LENGTH);
        int shardCount = context.transport.getShardCount();
        Stream.generate(context::allocateClientId)
                .filter(clientId -> Sharding.getHomeShard(clientId, shardCount) == SHARD)
                .limit(GRANT_COUNT)
                .map(clientId -> context.transport.call(SHARD, new Command.GrantEpoch(clientId, 0, nonce)))
                .toList()
                .forEach(Futures::await);
    }

    /** Kills the leader of {@link #SHARD} just before the backup sends it the first request that matches {@code trigger}. */
    private static List<BackupManifest.ShardCut> takeBackup(
            ScenarioContext context, Path directory, Predicate<Request> trigger) throws IOException {
        FencelogTransport transport = context.transport;
        List<ShardDescription> acknowledged =
                Futures.await(Futures.collectShards(transport.getShardCount(), transport::describe));
        CompletableFuture<Boolean> triggered = new CompletableFuture<>();
        CompletableFuture<ActiveFault> kill = new CompletableFuture<>();
        BiFunction<Integer, Request, CompletableFuture<Reply>> calls =
                (shard, request) -> shard == SHARD && trigger.test(request) && triggered.complete(true)
                        ? kill.thenCompose(fault -> transport.call(shard, request))
                        : transport.call(shard, request);
        List<BackupManifest.ShardCut> cuts;
        try (OnlineBackup backup = new OnlineBackup(transport.getMetadata(), calls, directory, BackupOptions.DEFAULT)) {
            ScenarioContext.awaitResult("the request that interrupts the backup", triggered);
            kill.complete(context.injectFault(Fault.Action.KILL, context.view.awaitLeader(SHARD)));
            cuts = backup.awaitManifest().cuts();
        }
        kill.join().heal();
        context.view.awaitHealthy();
        context.requireSize(
                "shards whose cut follows all that was acknowledged before the backup",
                acknowledged.stream()
                        .filter(shard -> cuts.get(shard.shard()).endOffset() >= shard.endOffset())
                        .count(),
                cuts.size());
        return cuts;
    }

    /** Has its own client, because a client repeats a call to a closed shard until its deadline. */
    private static long countRefused(NodeInfo node, List<KeyedTransfer> lostKeys) {
        try (FencelogTransport transport = FencelogClient.builder()
                .servers(node.host() + ":" + node.clientPort())
                .connectTransport()) {
            return Futures.await(Futures.collectResults(lostKeys.stream()
                            .map(keyed -> sendWithKey(transport, keyed.transfer()))
                            .toList()))
                    .stream()
                    .filter(outcome -> outcome instanceof Unknown unknown
                            && unknown.cause().contains("keys reconcile"))
                    .count();
        }
    }

    private static void replayAndOpenShards(
            ScenarioContext context, FencelogTransport restored, List<KeyedTransfer> lostKeys) {

        List<KeyedTransfer> replays = lostKeys.stream()
                .map(KeyedTransfer::transfer)
                .map(transfer ->
                        new KeyedTransfer(transfer, Futures.await(sendWithKey(restored.withReplays(), transfer))))
                .toList();
        Futures.await(Futures.collectShards(restored.getShardCount(), restored::describe))
                .forEach(shard -> new ClusterAdmin(restored)
                        .reconcileKeys(shard.shard(), shard.generation(), 0)
                        .join());
        context.requireSize(
                "later idempotency keys that only their replay applied",
                replays.stream()
                        .filter(replay -> replay.outcome() instanceof Committed first
                                && !first.duplicate()
                                && isDeduplicated(restored, replay))
                        .count(),
                TRANSFER_COUNT);
    }

    /** The original's checker reports any of these transfers that reaches the original, because none is recorded. */
    private static void checkNewTransfersAndAudit(
            ScenarioContext context, FencelogTransport restored, RecordedClient transfers) {
        FencelogClient client = Futures.await(restored.connectClient(context.allocateClientId()));
        context.requireSize(
                "new transfers on the restored cluster",
                Stream.generate(transfers::createTransfer)
                        .limit(TRANSFER_COUNT)
                        .filter(transfer ->
                                Futures.await(client.append(transfer.key(), transfer.payload())) instanceof Committed)
                        .count(),
                TRANSFER_COUNT);
        AuditReport audit = Polling.awaitValue(
                ClusterView.TIMEOUT,
                () -> "the restored cluster to credit every transfer",
                () -> Optional.of(Futures.await(LedgerAudit.run(restored)))
                        .filter(report -> report.uncreditedCount() == 0
                                || !report.violations().isEmpty()));
        audit.violations().forEach(context.progress);
        context.requireSize(
                "passed audits of the restored cluster", audit.violations().isEmpty() ? 1 : 0, 1);
    }

    private static List<KeyedTransfer> sendKeyedTransfers(ScenarioContext context) {
        List<KeyedTransfer> sent = new ArrayList<>();
        while (sent.size() < TRANSFER_COUNT) {
            Transfer transfer = context.run.createTransfer(SHARD, ScenarioContext.RECORD_BYTES);
            long invokeMicros = context.run.getMicros();
            Outcome outcome = Futures.await(sendWithKey(context.transport, transfer));
            context.run.getRecorder().recordWrite(transfer, outcome.requestId(), invokeMicros, outcome);
            sent.add(new KeyedTransfer(transfer, outcome));
        }
        return sent;
    }

    private static CompletableFuture<Outcome> sendWithKey(LogOperations transport, Transfer transfer) {
        return transport.append(transfer.key(), transfer.payload(), "backup-" + transfer.id());
    }

    private static boolean isDeduplicated(FencelogTransport restored, KeyedTransfer keyed) {
        return keyed.outcome() instanceof Committed first
                && Futures.await(sendWithKey(restored, keyed.transfer())) instanceof Committed second
                && second.duplicate()
                && second.offset() == first.offset();
    }

    private static long countLost(Stream<CompletableFuture<?>> calls) {
        return calls.filter(call -> call.handle((result, failure) -> failure != null
                                && Futures.unwrapFailure(failure) instanceof FencelogException refusal
                                && refusal.getCode() == ErrorCode.HISTORY_LOST)
                        .join())
                .count();
    }

    private static long countEqualRecords(
            FencelogTransport original, FencelogTransport restored, int shard, long endOffset) {
        long equalCount = 0;
        int pageSize = 1;
        for (long offset = 0; offset < endOffset && pageSize > 0; offset += pageSize) {
            int maxRecords = (int) Math.min(PAGE_RECORDS, endOffset - offset);
            CompletableFuture<RecordPage> restoredPage = restored.read(shard, offset, maxRecords);
            List<LogRecord> expected =
                    Futures.await(original.read(shard, offset, maxRecords)).records();
            List<LogRecord> actual = Futures.await(restoredPage).records();
            pageSize = Math.min(expected.size(), actual.size());
            equalCount += IntStream.range(0, pageSize)
                    .filter(index -> areEqual(expected.get(index), actual.get(index)))
                    .count();
        }
        return equalCount;
    }

    private static boolean areEqual(LogRecord expected, LogRecord actual) {
        return expected.requestId().equals(actual.requestId())
                && Arrays.equals(expected.payload(), actual.payload())
                && Arrays.equals(expected.result(), actual.result());
    }
}
