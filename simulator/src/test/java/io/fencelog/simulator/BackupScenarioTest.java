package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fencelog.api.HistoryLostException;
import io.fencelog.api.LogRecord;
import io.fencelog.api.Sharding;
import io.fencelog.api.StateMachine;
import io.fencelog.backup.Backup;
import io.fencelog.backup.BackupDirectory;
import io.fencelog.backup.BackupInventory;
import io.fencelog.backup.BackupManifest;
import io.fencelog.backup.BackupOptions;
import io.fencelog.backup.BackupVerifier;
import io.fencelog.ledger.LedgerOperation;
import io.fencelog.ledger.LedgerStateMachine;
import io.fencelog.protocol.BackupLayouts;
import io.fencelog.protocol.BackupRequest;
import io.fencelog.protocol.Chunk;
import io.fencelog.protocol.ChunkRequest;
import io.fencelog.protocol.ChunkRequest.FetchHistory;
import io.fencelog.protocol.ChunkRequest.FetchSnapshot;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.Generation;
import io.fencelog.protocol.PeerMessage;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.protocol.Setting;
import io.fencelog.storage.disk.MemoryDisk;
import io.fencelog.storage.file.DiskScheduler;
import io.fencelog.storage.file.DiskWork;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BackupScenarioTest extends MessageScenario {
    private static final int FILE_BYTES = 4096;

    private final MemoryDisk directory = new MemoryDisk();

    @BeforeEach
    void fundPayer() {
        startFundedCluster(Release.CURRENT);
    }

    @Test
    void excludesCreditOfTransferAfterTheSourcesCut() throws IOException {
        assertThat(takeCutAroundTransfer(1, 50).get(1).endOffset())
                .isLessThan(cluster.getHistory(1).getEndOffset());
    }

    @Test
    void excludesAcknowledgementOfCreditAfterTheDestinationsCut() throws IOException {
        // Failed rounds lengthen the holds beyond the interval between logged acknowledgements.
        takeCutAroundTransfer(SHARD, 1200);
        assertThat(countCredits(1)).isGreaterThan(1);
    }

    @Test
    void repeatsCutWhoseHoldHasExpired() throws IOException {
        takeCutAroundTransfer(1, 400);
        assertThat(countCredits(1)).as("rounds").isGreaterThan(1);
    }

    @Test
    void deliversCreditsAfterBackupDiesDuringItsCut() throws IOException {
        List<Integer> readShards = new ArrayList<>();
        BackupProcess process = startBackup(false, Generation.UNSPECIFIED);
        process.setCallDelays(
                (shard, request) -> request instanceof BackupRequest.TakeCut && readShards.add(shard) ? 1000 : 0);
        simulation.waitUntil("messages-held", () -> !readShards.isEmpty());
        process.kill();
        commitTransfers(1, 1);
        events.runFor(20);
        assertThat(countCredits(1)).isZero();
        awaitCredits(1, 1, 300);
    }

    @Test
    void deliversCreditsDespiteOverlappingHolds() {
        Request hold = new BackupRequest.HoldMessages(BackupRequest.HoldMessages.MAX_HOLD_MILLIS);
        assertThat(callWithRetries(hold, 1)).isInstanceOf(Reply.Value.class);
        commitTransfers(1, 1);

        for (int count = 0; count < 45; count++) {
            assertThat(callWithRetries(hold, 1)).isInstanceOf(Reply.Value.class);
            events.runFor(100);
        }

        assertThat(countCredits(1)).isEqualTo(1);
    }

    @Test
    void evictsTheLeastRecentlyReadOfNineSnapshots() {
        startCluster(Profile.createFixed(1));
        for (int client = 0; client < 200; client++) {
            callWithRetries(new Command.GrantEpoch("c".repeat(50) + client, 0, "nonce"), SHARD);
        }
        List<Request> nextFetches = new ArrayList<>();
        while (nextFetches.size() < 9) {
            commitPayments(1);
            long minIndex =
                    getReplica(cluster.findLeader(SHARD).orElseThrow().id).getAppliedIndex();
            nextFetches.add(fetchChunk(new FetchSnapshot(0, minIndex, 0, 0)).findNextRequest());
            assertThat(fetchChunk(nextFetches.get(0)).isEmpty()).isFalse();
        }

        assertThat(fetchChunk(nextFetches.get(1)).isEmpty()).isTrue();
        assertThat(fetchChunk(nextFetches.get(2)).isEmpty()).isFalse();
    }

    @Test
    void restoresSpilledMessagesOnOtherNodeCount() throws IOException {
        ActiveFault fault = network.dropPackets(packet -> packet.message() instanceof PeerMessage.Deliveries);
        for (int burst = 0; burst < 8; burst++) {
            commitTransfers(1, 30);
            events.runFor(500);
        }
        assertThat(getSourceState().getMessages().getOutbox().getPair(1).findChunk(1))
                .isNotNull();
        Backup backup = takeBackup(false);
        assertThat(countCredits(1)).isZero();
        fault.heal();
        commitPayments(1);
        new RestoredCluster(simulation, backup, 4, 3).checkRestore();
    }

    @Test
    void survivesFailoversDuringHistoryAndSnapshot() throws IOException {
        commitPayments(40);
        // These grants make the snapshot longer than one chunk.
        IntStream.range(0, 200)
                .mapToObj(index -> "client-" + index)
                .filter(clientId ->
                        Sharding.getHomeShard(clientId, cluster.getMetadata().shardCount()) == SHARD)
                .forEach(clientId -> callWithRetries(new Command.GrantEpoch(clientId, 0, "n".repeat(200)), SHARD));
        events.runFor(500);
        ALL_NODE_IDS.forEach(nodeId -> getReplica(nodeId).saveSnapshot());
        events.runFor(500);
        commitPayments(5);
        Set<String> failedAt = new HashSet<>();
        BackupProcess process = startBackup(false, Generation.UNSPECIFIED);
        process.setCallDelays((shard, request) -> {
            String step = request instanceof FetchSnapshot fetch && fetch.position() > 0
                    ? "leased FetchSnapshot"
                    : request.getClass().getSimpleName();
            if (shard == SHARD && request instanceof BackupRequest && failedAt.add(step)) {
                SimulatedNode leader = cluster.findLeader(SHARD).orElseThrow();
                leader.crash(SimulatedNode.CrashMode.KILL);
                events.scheduleMillis(300, leader::start);
            }
            return 0;
        });
        process.awaitBackup();
        assertThat(failedAt).contains("FetchHistory", "FetchSnapshot", "leased FetchSnapshot", "TakeCut");
    }

    @ParameterizedTest
    @ValueSource(ints = {16 << 10, 16 << 20})
    void completesWhileTheLeadersNodeFetchesState(int fetchedBytes) throws IOException {
        commitPayments(5);
        simulation.operator.setSetting(Setting.CATCH_UP_BYTES_PER_SECOND, 32 << 10);
        events.runFor(500);
        DiskScheduler scheduler =
                cluster.findLeader(SHARD).orElseThrow().getProcess().storage.getScheduler();
        assertThat(scheduler.tryAcquire(DiskWork.STATE_FETCH, fetchedBytes)).isTrue();

        assertThat(takeBackup(false).getManifest().cuts().get(SHARD).endOffset())
                .isEqualTo(cluster.getHistory(SHARD).getEndOffset());
    }

    @Test
    void expiredFetchesDoNotUseUpTheTransferLimit() {
        commitPayments(5);
        simulation.operator.setSetting(Setting.CATCH_UP_BYTES_PER_SECOND, 2048);
        events.runFor(500);
        int leaderId = cluster.findLeader(SHARD).orElseThrow().id;
        BackupRequest fetch = new FetchHistory(0, 1, getReplica(leaderId).getAppliedIndex(), 0);
        for (int count = 0; count < 20; count++) {
            var unused = sendCall(leaderId, fetch);
            events.runFor(100);
        }
        events.runFor(1100);

        assertThat(awaitReply(sendCall(leaderId, fetch))).isInstanceOf(Reply.Value.class);
    }

    @Test
    void resumesAfterPowerLossAndThenCopiesOnlyNewRecords() throws IOException {
        commitPayments(100);
        BackupProcess interrupted = startBackup(false, Generation.UNSPECIFIED);
        simulation.waitUntil("backup-advances", () -> interrupted.getProgress().getCopiedRecordCount() >= 200);
        interrupted.kill();
        directory.crash(simulation.context.random());
        assertThatThrownBy(() -> BackupDirectory.open(directory).readLatestBackup())
                .hasMessageContaining("is incomplete");

        BackupProcess resumed = startBackup(false, Generation.UNSPECIFIED);
        resumed.awaitBackup();
        assertThat(resumed.getProgress().getCopiedRecordCount()).isBetween(1L, 150L);
        assertThat(getSourceState().describe().checkpoints()).isEmpty();

        commitPayments(2);
        BackupProcess incremental = startBackup(false, Generation.UNSPECIFIED);
        incremental.awaitBackup();
        assertThat(incremental.getProgress().getCopiedRecordCount()).isEqualTo(2 * SHARD_COUNT);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void archivesTrimmedRecordsOnlyWithKeptCheckpoint(boolean keepCheckpoint) throws IOException {
        long firstEndOffset =
                takeBackup(keepCheckpoint).getManifest().cuts().get(SHARD).endOffset();
        commitPayments(150);
        trimBefore(getEndOffset());
        assertThat(getSourceState().getTrimOffset()).isEqualTo(keepCheckpoint ? firstEndOffset : getEndOffset());
        events.runFor(2000);
        takeBackup(keepCheckpoint);
        trimBefore(getEndOffset());
        Backup backup = takeBackup(keepCheckpoint);
        assertThat(backup.getManifest().cuts().get(SHARD).archivedRecordCount() == getEndOffset())
                .isEqualTo(keepCheckpoint);

        RestoredCluster restored = new RestoredCluster(simulation, backup, 1, 1);
        restored.checkRestore();
        assertThat(restored.getState(SHARD).describe().checkpoints()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void killedBackupBlocksTrimsOnlyWithKeptCheckpoint(boolean keepCheckpoint) throws IOException {
        startSlowBackup(keepCheckpoint).kill();

        events.runFor(18_000);
        trimBefore(getEndOffset());

        assertThat(getSourceState().getTrimOffset()).isEqualTo(keepCheckpoint ? 0 : getEndOffset());
    }

    @Test
    void slowBackupRenewsItsCheckpoint() throws IOException {
        BackupProcess process = startSlowBackup(false);

        for (int count = 0; count < 40; count++) {
            events.runFor(500);
            trimBefore(getEndOffset());
        }

        assertThat(process.awaitBackup().getManifest().cuts().get(SHARD).archivedRecordCount())
                .isEqualTo(getEndOffset());
        assertThat(getSourceState().describe().checkpoints()).isEmpty();
    }

    @Test
    void backupRenewsItsCheckpointDuringSlowWrites() throws IOException {
        BackupProcess process = startSlowBackup(false);
        process.blockExecutor(25_000);

        events.runFor(20_000);
        trimBefore(getEndOffset());

        assertThat(getSourceState().getTrimOffset()).isZero();
        assertThat(process.awaitBackup().getManifest().cuts().get(SHARD).archivedRecordCount())
                .isEqualTo(getEndOffset());
    }

    @Test
    void slowBackupRenewsItsCheckpointOnFullDisks() throws IOException {
        BackupProcess process = startSlowBackup(false);
        List<ActiveFault> limits = ALL_NODE_IDS.stream()
                .map(nodeId -> cluster.getNode(nodeId).disk.limitFreeBytes(0))
                .toList();

        events.runFor(20_000);
        trimBefore(getEndOffset());

        assertThat(getSourceState().getTrimOffset()).isZero();
        limits.forEach(ActiveFault::heal);
        assertThat(process.awaitBackup().getManifest().cuts().get(SHARD).archivedRecordCount())
                .isEqualTo(getEndOffset());
    }

    @Test
    void backupRaisesItsKeptCheckpointOnFullDisks() throws IOException {
        commitPayments(5);
        takeBackup(true);
        commitPayments(5);
        List<ActiveFault> limits = ALL_NODE_IDS.stream()
                .map(nodeId -> cluster.getNode(nodeId).disk.limitFreeBytes(0))
                .toList();
        events.runFor(3000);

        BackupProcess process = startBackup(true, Generation.UNSPECIFIED);
        events.runFor(5000);

        assertThat(getSourceState().describe().checkpoints().values()).containsExactly(getEndOffset());
        limits.forEach(ActiveFault::heal);
        process.awaitBackup();
    }

    @Test
    void unfinishedBackupsReleaseNoRecord() throws IOException {
        commitPayments(5);
        long cutOffset = takeBackup(true).getManifest().cuts().get(SHARD).endOffset();
        commitPayments(5);

        for (int count = 0; count < 2; count++) {
            BackupProcess process = startBackup(true, Generation.UNSPECIFIED);
            process.setCallDelays((shard, request) -> request instanceof BackupRequest.TakeCut ? 60_000 : 0);
            events.runFor(3000);
            process.kill();
        }
        trimBefore(getEndOffset());

        assertThat(getSourceState().getTrimOffset()).isEqualTo(cutOffset);
    }

    @Test
    void limitsChunksInFlightWhileFetchesAreSlow() throws IOException {
        startCluster(Profile.createFixed(8));
        long fetchMillis = 3000;
        List<Long> startTimes = new ArrayList<>();
        List<Long> inFlightCounts = new ArrayList<>();
        BackupProcess process = startBackup(false, Generation.UNSPECIFIED);
        process.setCallDelays((shard, request) -> {
            if (!(request instanceof ChunkRequest) || startTimes.size() == 8) {
                return 0;
            }
            startTimes.add(events.getNowMillis());
            inFlightCounts.add(startTimes.stream()
                    .filter(startMillis -> startMillis + fetchMillis > events.getNowMillis())
                    .count());
            return fetchMillis;
        });

        events.runFor(3 * fetchMillis);
        process.awaitBackup();

        assertThat(inFlightCounts.subList(4, 8)).allMatch(count -> count <= 2);
    }

    @Test
    void backupFailsIfATrimPassedItsExpiredCheckpoint() throws IOException {
        BackupProcess process = startSlowBackup(false);
        process.setCallDelays((shard, request) ->
                request instanceof Command.SetCheckpoint change && !change.isDeletion() ? 60_000 : 0);

        events.runFor(18_000);
        trimBefore(getEndOffset());

        assertThatThrownBy(process::awaitBackup).hasMessageContaining("records may be missing");
        assertThat(BackupDirectory.open(directory).getBackupNumbers()).isEmpty();
    }

    @Test
    void firstHoldCoversALongRoundTrip() throws IOException {
        List<Request> holds = new ArrayList<>();
        BackupProcess process = startBackup(false, Generation.UNSPECIFIED);
        process.setCallDelays((shard, request) -> {
            if (shard == SHARD && request instanceof BackupRequest.HoldMessages) {
                holds.add(request);
            }
            return 560;
        });

        process.awaitBackup();

        assertThat(holds).hasSize(1);
    }

    @Test
    void reportsRecordsTrimmedAfterCopiedDirectoryMovedTheCheckpoint() throws IOException {
        long firstEndOffset = takeBackup(true).getManifest().cuts().get(SHARD).endOffset();
        commitPayments(50);
        new BackupProcess(
                        simulation, directory.copy(false), new BackupOptions(true, Generation.UNSPECIFIED, FILE_BYTES))
                .awaitBackup();
        trimBefore(getEndOffset());

        assertThatThrownBy(() -> takeBackup(true))
                .hasMessageContainingAll(
                        "lacks 49 records of shard=0, at offsets " + firstEndOffset, "despite --keep-checkpoint");
        new RestoredCluster(simulation, BackupDirectory.open(directory).readLatestBackup(), 1, 1).checkRestore();
    }

    @Test
    void nextBackupReportsEachDeletedFileThatVerificationReports() throws IOException {
        takeBackup(false);
        // The file of the second backup holds an entry, but no record.
        callWithRetries(new Command.SetCheckpoint("reports", 0), SHARD);
        takeBackup(false);
        commitPayments(20);
        takeBackup(false);
        commitPayments(1);

        List<String> names = directory.listFiles();
        List<String> deletedNames = names.stream()
                .filter(name -> name.matches("(records|state)_" + SHARD + "_.*"))
                .toList();
        assertThat(deletedNames).hasSizeGreaterThan(3).allSatisfy(deletedName -> {
            MemoryDisk damaged = directory.copy(false);
            damaged.delete(deletedName);
            BackupProcess process = new BackupProcess(
                    simulation, damaged, new BackupOptions(false, Generation.UNSPECIFIED, FILE_BYTES));
            simulation.pollUntil("backup-ends", () -> !process.isRunning());

            BackupInventory inventory = new BackupInventory(BackupDirectory.open(damaged));
            assertThat(BackupVerifier.findProblems(inventory, LedgerStateMachine::new, bytes -> {}))
                    .as("problems of verify")
                    .isNotEmpty();
            assertThat(inventory.getProblems()).as("problems of create").isNotEmpty();
        });
    }

    @Test
    void verificationNamesEachBackupWhoseReplayHasOtherResults() throws IOException {
        takeBackup(false);
        commitPayments(1);
        takeBackup(false);
        takeBackup(false);

        List<String> problems = BackupVerifier.findProblems(
                new BackupInventory(BackupDirectory.open(directory)),
                BackupScenarioTest::createLedgerWithWrongResults,
                bytes -> {});

        assertThat(problems)
                .isNotEmpty()
                .allSatisfy(
                        problem -> assertThat(problem).contains("backups [2, 3] do not restore", "has other results"));
    }

    private static StateMachine createLedgerWithWrongResults() {
        StateMachine ledger = new LedgerStateMachine();
        return (StateMachine) Proxy.newProxyInstance(
                StateMachine.class.getClassLoader(),
                LedgerStateMachine.class.getInterfaces(),
                (proxy, method, arguments) -> {
                    Object result = method.invoke(ledger, arguments);
                    return method.getName().equals("apply") ? new byte[] {-1} : result;
                });
    }

    @Test
    void reportsLostHistoryOnceAndKeepsBothGenerations() throws IOException {
        crashNodes(List.of(5));
        long survivingOffset = getEndOffset();
        commitPayments(5);
        Backup first = takeBackup(false);
        long generation = recoverFromLastNode();

        assertThatThrownBy(() -> takeBackup(false)).isInstanceOfSatisfying(HistoryLostException.class, loss -> {
            assertThat(loss.getGeneration()).isEqualTo(generation);
            assertThat(loss.getSurvivingOffset()).isBetween(1L, survivingOffset);
        });
        startBackup(false, generation).awaitBackup();
        BackupManifest.ShardCut cut = takeBackup(false).getManifest().cuts().get(SHARD);
        assertThat(List.of(cut.generation(), cut.archivedRecordCount())).containsExactly(generation, cut.endOffset());
        List<LogRecord> lostHistory = new ArrayList<>();
        BackupDirectory.open(directory)
                .readBackup(first.getManifest().number())
                .readRecords(SHARD, survivingOffset, 100, lostHistory::addAll);
        assertThat(lostHistory).hasSize(5);
        // The checks after each test assume one history.
        startDefaultCluster();
    }

    @Test
    void laterRestoreOfOneBackupGetsHigherGenerationFromAnyMajority() throws IOException {
        Backup backup = takeBackup(false);
        RestoredCluster restored = new RestoredCluster(simulation, backup, 3, 3);
        restored.simulation.pollUntil("restored-shards-open", restored.operator::areAllShardsOpen);
        long firstGeneration = restored.getState(SHARD).getGeneration();
        for (SimulatedNode node : restored.simulation.cluster.getNodes()) {
            restored.restoreNode(node, backup);
        }
        List.of(2, 3)
                .forEach(nodeId -> restored.simulation.cluster.getNode(nodeId).start());
        restored.simulation.pollUntil("restored-shards-open", restored.operator::areAllShardsOpen);
        assertThat(restored.getState(SHARD).getGeneration()).isGreaterThan(firstGeneration);
        restored.simulation.healAll();
        restored.checkRestore();
    }

    @Test
    void refusesNodeFromAnotherBackupAndReplacesOneThatIsRestoredAgain() throws IOException {
        Backup first = takeBackup(false);
        commitPayments(3);
        RestoredCluster restored = new RestoredCluster(simulation, first, 3, 3);
        SimulatedNode stray = restored.simulation.cluster.getNode(1);
        restored.restoreNode(stray, takeBackup(false));
        stray.start();
        restored.simulation.pollUntil("restored-shards-open", restored.operator::areAllShardsOpen);
        assertThat(restored.getState(SHARD).getEndOffset())
                .isEqualTo(first.getManifest().cuts().get(SHARD).endOffset());
        assertThat(stray.getProcess().getNode().getStatus().problems())
                .anyMatch(problem -> problem.contains("foundingHash"));

        restored.restoreNode(stray, first);
        stray.start();
        restored.checkRestore();
    }

    /** In each round of the cut, a transfer to shard 1 starts after the other shards are read, and before {@code lateShard} is. */
    private List<BackupManifest.ShardCut> takeCutAroundTransfer(int lateShard, int delayMillis) throws IOException {
        BackupProcess process = startBackup(false, Generation.UNSPECIFIED);
        LedgerOperation transfer = new LedgerOperation.Transfer(getAccount(SHARD), getAccount(1), 1);
        process.setCallDelays((shard, request) -> {
            if (shard != lateShard || !(request instanceof BackupRequest.TakeCut)) {
                return 0;
            }
            events.scheduleMillis(15, () -> engine.submitPayment(Payment.create(simulation.context, transfer, 0)));
            return delayMillis;
        });
        List<BackupManifest.ShardCut> cuts = process.awaitBackup().getManifest().cuts();
        events.runFor(100);
        return cuts;
    }

    /** Returns a backup that has saved its checkpoints, and copies no record for 25 s. */
    private BackupProcess startSlowBackup(boolean keepCheckpoint) throws IOException {
        commitPayments(5);
        long endMillis = events.getNowMillis() + 25_000;
        BackupProcess process = startBackup(keepCheckpoint, Generation.UNSPECIFIED);
        process.setCallDelays((shard, request) ->
                request instanceof FetchHistory ? Math.max(0, endMillis - events.getNowMillis()) : 0);
        events.runFor(1000);
        return process;
    }

    private Backup takeBackup(boolean keepCheckpoint) throws IOException {
        return startBackup(keepCheckpoint, Generation.UNSPECIFIED).awaitBackup();
    }

    private BackupProcess startBackup(boolean keepCheckpoint, long acceptedGeneration) throws IOException {
        return new BackupProcess(
                simulation, directory, new BackupOptions(keepCheckpoint, acceptedGeneration, FILE_BYTES));
    }

    private Chunk fetchChunk(Request request) {
        return BackupLayouts.decode(Chunk.class, ((Reply.Value) callWithRetries(request, SHARD)).bytes());
    }
}
