package io.fencelog.simulator;

import io.fencelog.api.ErrorCode;
import io.fencelog.api.LogRecord;
import io.fencelog.api.MessagePair;
import io.fencelog.api.MessageStream;
import io.fencelog.api.RequestId;
import io.fencelog.backup.Backup;
import io.fencelog.backup.BackupManifest;
import io.fencelog.backup.NodeRestorer;
import io.fencelog.client.core.ClientOptions;
import io.fencelog.ledger.LedgerStateMachine;
import io.fencelog.node.Node;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.IdempotencyKey;
import io.fencelog.protocol.KeyId;
import io.fencelog.protocol.KeyTimes;
import io.fencelog.protocol.RecordVerdict;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.protocol.SessionId;
import io.fencelog.protocol.Setting;
import io.fencelog.protocol.TimeSource;
import io.fencelog.replica.state.RecoveryStage;
import io.fencelog.replica.state.ShardState;
import io.fencelog.storage.InlineStorage;
import io.fencelog.storage.OfflineStorage;
import io.fencelog.storage.disk.MemoryDisk;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** A second simulation, whose nodes were restored from a backup of the first. */
final class RestoredCluster {
    final Simulation simulation;
    final RecoveryOperator operator;
    private final Simulation original;
    private final Backup backup;

    /** Advances at each reading, because no event runs during a restore. */
    private record RunningClock(SimulatedClock clock) implements TimeSource {
        @Override
        public long getMonotonicNanos() {
            clock.advanceMonotonicClock(1);
            return clock.getMonotonicNanos();
        }

        @Override
        public long getWallMillis() {
            return clock.getWallMillis();
        }
    }

    /** Restores and starts every node. */
    RestoredCluster(Simulation original, Backup backup, int nodeCount, int replicaCount) throws IOException {
        this.original = original;
        this.backup = backup;
        simulation = new Simulation(
                original.context.profile().withNodes(nodeCount, replicaCount),
                original.context.random().split());
        simulation.cluster.permitHistoryLoss();
        operator = new RecoveryOperator(simulation);
        for (SimulatedNode node : simulation.cluster.getNodes()) {
            restoreNode(node, backup);
        }
        simulation.healAll();
    }

    /** Leaves {@code node} stopped. A power loss follows the restore. */
    void restoreNode(SimulatedNode node, Backup source) throws IOException {
        MemoryDisk files = node.disk.getFiles().createEmptyDirectory();
        try (OfflineStorage storage = new InlineStorage(
                files,
                SimulatedCluster.CLUSTER_ID,
                node.id,
                simulation.context.profile().storageOptions(),
                new RunningClock(node.clock))) {
            NodeRestorer restorer = new NodeRestorer(source, simulation.cluster.getMetadata(), LedgerStateMachine::new);
            for (int shard : restorer.findShards(node.id)) {
                restorer.restoreShard(storage, shard, bytes -> {});
            }
            restorer.finishNode(storage, node.id);
            simulation.cluster.setInitialMetadata(
                    Node.findStoredMetadata(storage.getStorage()).orElseThrow());
        }
        files.crash(simulation.context.random());
        node.replaceDirectory(files);
    }

    /** Waits for the end of a leadership transfer, which balancing can start at any time. */
    ShardState getState(int shard) {
        simulation.pollUntil(
                "restored-shard-serves", () -> operator.findOpenLeader(shard).isPresent());
        return operator.findOpenLeader(shard).orElseThrow().getState();
    }

    /** Requires that the cluster serves the state at the cut, and completes exactly the messages that were in transit. */
    void checkRestore() throws IOException {
        List<ShardState> expected = new BackupChecker(original.cluster, backup).replayThroughCut();
        simulation.pollUntil(
                "restored-messages-acknowledged",
                () -> operator.areAllShardsOpen()
                        && IntStream.range(0, expected.size())
                                .allMatch(shard -> getState(shard).getMessages().describePairs().stream()
                                        .allMatch(pair -> pair.acknowledgedCount() == pair.sentCount())));
        operator.awaitConvergence();
        for (int shard = 0; shard < expected.size(); shard++) {
            for (MessagePair pair : getState(shard).getMessages().describePairs()) {
                MessagePair sent = expected.get(pair.otherShard())
                        .getMessages()
                        .describePairs()
                        .get(shard);
                BackupChecker.checkEqual(
                        "restored-credit-once",
                        List.of(pair.receivedCount(), pair.orphanedCount()),
                        List.of(sent.sentCount(), 0L));
                // An upgraded cluster skips the transfers that its previous release had trimmed.
                if (original.cluster.foundingRelease != Release.PREVIOUS) {
                    BackupChecker.checkEqual("restored-credit-once", pair.skippedCount(), 0L);
                }
            }
            BackupChecker.checkEqual(
                    "restored-shard-closed", getState(shard).getRecoveryStage() == RecoveryStage.OPEN, false);
            checkVerdicts(shard, expected.get(shard));
        }
        KeyScan.checkAllReplicas(simulation, original.cluster, this::findCommittedKeys);
        operator.reconcileKeys();
    }

    private List<RequestId> findCommittedKeys(int shard) {
        return LongStream.range(0, backup.getManifest().cuts().get(shard).endOffset())
                .mapToObj(offset ->
                        original.cluster.getHistory(shard).getRecord(offset).requestId())
                .filter(id -> KeyId.isKeyEpoch(id.epoch()))
                .toList();
    }

    /** Resolves the requests of the last record before the cut, and of the first after it with and without a key. */
    private void checkVerdicts(int shard, ShardState stateAtCut) {
        RecordHistory history = original.cluster.getHistory(shard);
        BackupManifest.ShardCut cut = backup.getManifest().cuts().get(shard);
        if (cut.endOffset() > 0) {
            checkCommitted(shard, history.getRecord(cut.endOffset() - 1));
        }
        for (boolean isKeyed : new boolean[] {false, true}) {
            LongStream.range(cut.endOffset(), history.getEndOffset())
                    .mapToObj(history::getRecord)
                    .filter(record -> MessageStream.of(record.requestId()).isEmpty()
                            && (record.idempotencyKey() != null) == isKeyed)
                    .findFirst()
                    .ifPresent(record -> checkLostRecord(record, stateAtCut));
        }
    }

    /** A key that needs a time must be refused for that, and its loss must then be reported to a call that has one. */
    private void checkLostRecord(LogRecord record, ShardState stateAtCut) {
        long createdAtMillis = record.createdAtMillis();
        if (needsKeyTime(record, stateAtCut)) {
            BackupChecker.checkEqual(
                    "restored-key-time-required",
                    ReplyChecker.isTimeRefusal(resolveRequest(record, createdAtMillis)),
                    true);
            createdAtMillis = record.timestampMillis();
        }
        Reply reply = resolveRequest(record, createdAtMillis);
        Object answer = reply instanceof Reply.Failure failure ? failure.code() : reply;
        if (answer != ErrorCode.KEY_EXPIRED || !hasExpiredTime(record.requestId(), createdAtMillis)) {
            BackupChecker.checkEqual(
                    "restored-loss-reported",
                    answer,
                    record.idempotencyKey() == null ? ErrorCode.HISTORY_LOST : ErrorCode.UNAVAILABLE);
        }
    }

    private boolean needsKeyTime(LogRecord record, ShardState stateAtCut) {
        RequestId id = record.requestId();
        return record.idempotencyKey() != null
                && record.createdAtMillis() == KeyTimes.NO_TIME
                && !KeyId.of(SessionId.of(id), id.sequence()).hasTime()
                && (backup.getManifest().metadata().getSetting(Setting.REQUIRE_KEY_TIME) != 0
                        || stateAtCut
                                .getKeys()
                                .getTimes()
                                .hasExpiredKeys(getState(id.shard()).getKeys().getHorizonMillis()));
    }

    private void checkCommitted(int shard, LogRecord record) {
        RequestId id = record.requestId();
        Reply reply = resolveRequest(record, record.createdAtMillis());
        if (reply instanceof Reply.Failure failure) {
            if (failure.code() != ErrorCode.KEY_EXPIRED || !isExpired(id)) {
                throw new Violation("verdict-true", "requestId=" + id + " was answered " + failure);
            }
            return;
        }
        RecordVerdict verdict = RecordVerdict.ofFirstRecord(reply);
        if (verdict.status() != RecordVerdict.Status.DETAILS_TRIMMED
                || record.offset() >= getState(shard).getTrimOffset()) {
            original.cluster.getHistory(shard).checkCommitted(id, verdict.offset(), verdict.result());
        }
    }

    private boolean hasExpiredTime(RequestId id, long createdAtMillis) {
        long horizonMillis = getState(id.shard()).getKeys().getHorizonMillis();
        return KeyId.isKeyEpoch(id.epoch())
                && (KeyId.of(SessionId.of(id), id.sequence()).isExpired(horizonMillis)
                        || KeyTimes.isExpired(createdAtMillis, horizonMillis));
    }

    private boolean isExpired(RequestId id) {
        return KeyId.isKeyEpoch(id.epoch())
                && original.cluster
                        .getLog(id.shard())
                        .getKeyExpiries()
                        .isExpired(
                                KeyId.of(SessionId.of(id), id.sequence()),
                                getState(id.shard()).getKeys().getHorizonMillis());
    }

    private Reply resolveRequest(LogRecord record, long createdAtMillis) {
        RequestId id = record.requestId();
        return callShard(
                id.shard(),
                record.idempotencyKey() == null
                        ? new Command.Resolve(SessionId.of(id), id.sequence(), 1)
                        : new IdempotencyKey(record.key(), record.idempotencyKey(), createdAtMillis).createResolve());
    }

    Reply callShard(int shard, Request request) {
        ClientProcess client = new ClientProcess(simulation.context, simulation.cluster, ClientOptions.DEFAULT);
        CompletableFuture<Reply> reply = new CompletableFuture<>();
        client.core.call(shard, request, reply::complete);
        simulation.pollUntil("call-answered", reply::isDone);
        client.kill();
        return reply.join();
    }
}
