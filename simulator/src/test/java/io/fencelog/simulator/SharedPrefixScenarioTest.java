package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.ErrorCode;
import io.fencelog.protocol.CatchUpMessage;
import io.fencelog.protocol.ChunkRequest;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.KeyId;
import io.fencelog.protocol.RecordVerdict;
import io.fencelog.protocol.Request;
import io.fencelog.replica.Replica;
import io.fencelog.storage.ShardStore;
import io.fencelog.storage.Storage;
import io.fencelog.storage.disk.MemoryDisk;
import io.fencelog.storage.keys.KeyLookup;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The survivor has a snapshot without its records and keys. Node 1 returns with them, and with lost history. */
class SharedPrefixScenarioTest extends LostKeyScenario {
    private static final int KEY_COUNT = 150;

    @ParameterizedTest
    @CsvSource({"0, false", "2, false", "0, true"})
    void returningNodeSuppliesWhatPrecedesItsLostHistory(int countAfterSnapshot, boolean isTrimmed) {
        List<KeyedPayment> surviving = commitPayments(KEY_COUNT);
        if (isTrimmed) {
            checker.awaitReply(SHARD, new Command.Trim(KEY_COUNT));
            assertThat(getState().getTrimOffset()).isEqualTo(KEY_COUNT);
        }
        List<KeyedPayment> lost = recoverDuringCatchUp(countAfterSnapshot);

        simulation.cluster.getNode(1).start();

        simulation.pollUntil("history-complete", () -> getLeader().isHistoryComplete());
        operator.reconcileKeys();
        assertThat(surviving.stream().map(payment -> awaitAnswer(new Request.Replay(payment.createAppend()))))
                .containsOnly(RecordVerdict.Status.DUPLICATE);
        assertThat(lost.stream().map(payment -> awaitAnswer(payment.createAppend())))
                .containsOnly(ErrorCode.HISTORY_LOST);
        assertThat(awaitAnswer(new Request.Replay(lost.get(0).createAppend()))).isEqualTo(RecordVerdict.Status.APPLIED);
    }

    @Test
    void returningNodeSuppliesSurvivingKeysAfterItTrimmedItsLostEntries() {
        List<KeyedPayment> surviving = commitPayments(KEY_COUNT);
        recoverDuringCatchUp(2, this::trimAndCompact);
        for (int index = 0; index < 3; index++) {
            getLeader().propose(new Command.StoreLostKey(new KeyId(0, 1, index)));
        }
        simulation.context.events().runFor(1000);
        loseSurvivorRuns();

        simulation.cluster.getNode(1).start();
        simulation.context.events().runFor(10_000);

        assertThat(getLeader().getStatus().keys().missingCount()).isEqualTo(3);
        assertThat(surviving.stream().map(payment -> awaitAnswer(payment.createLookup())))
                .containsOnly(RecordVerdict.Status.DUPLICATE);
    }

    @Test
    void lostKeysDoNotFillTheOrdinalsOfLaterKeys() {
        commitPayments(KEY_COUNT);
        recoverDuringCatchUp(0);
        for (int index = 0; index < 3; index++) {
            getLeader().propose(new Command.StoreLostKey(new KeyId(0, 1, index)));
        }
        simulation.context.events().runFor(1000);
        loseSurvivorRuns();

        simulation.cluster.getNode(1).start();
        simulation.context.events().runFor(10_000);

        assertThat(getLeader().getStatus().keys().missingCount()).isEqualTo(3);
        assertThat(getLeader().getStatus().missingRecords()).isZero();
    }

    /** A node saves surviving entries too if a complete leader has trimmed them. */
    @Test
    void abandonedKeyOfASurvivingEntryGetsNoReplayMarker() {
        KeyedPayment surviving = commitPayments(1).get(0);
        long index = getLeader().getAppliedIndex();
        stopSurvivor();
        loseHistory();
        operator.reconcileKeys();
        getSurvivorStorage().getLostHistory().saveEntries(SHARD, getSurvivorStore(), 1, index, isSaved -> {});
        loseSurvivorRuns();
        simulation.context.events().runFor(5000);
        assertThat(getLeader().getStatus().keys().missingCount()).isEqualTo(1);

        getSurvivorStore().getKeyIndex().getTransfer().abandonGaps(1, isComplete -> {});
        simulation.context.events().runFor(5000);

        CompletableFuture<KeyLookup> marker = new CompletableFuture<>();
        KeyId id = KeyId.of(surviving.payment().key(), surviving.idempotencyKey());
        getSurvivorStore().getKeyIndex().lookUpKey(id.toReplayMarker(), marker::complete);
        simulation.pollUntil("lookup-answered", marker::isDone);
        assertThat(marker.join()).isEqualTo(KeyLookup.Missing.ABSENT);
    }

    private void loseSurvivorRuns() {
        getLeader().saveSnapshot();
        stopSurvivor();
        MemoryDisk files = simulation.cluster.getNode(SURVIVOR_ID).disk.getFiles();
        files.retainFiles(files.listFiles().stream()
                .filter(name -> !name.startsWith("keys_"))
                .toList());
        simulation.cluster.replicaChecker.forgetDisk(SURVIVOR_ID);

        simulation.cluster.getNode(SURVIVOR_ID).start();
    }

    private void trimAndCompact() {
        checker.awaitReply(SHARD, new Command.Trim(getState().getEndOffset()));
        simulation.context.events().runFor(1000);
        simulation.cluster.getNode(1).getReplicas().forEach(Replica::saveSnapshot);
        // The WAL reuses the files that held the trimmed records.
        commitPayments(200);
    }

    private List<KeyedPayment> recoverDuringCatchUp(int countAfterSnapshot) {
        return recoverDuringCatchUp(countAfterSnapshot, () -> {});
    }

    /** Returns the lost payments, which {@code lostAction} follows. */
    private List<KeyedPayment> recoverDuringCatchUp(int countAfterSnapshot, Runnable lostAction) {
        SimulatedNode survivor = simulation.cluster.getNode(SURVIVOR_ID);
        stopSurvivor();
        for (int nodeId = 1; nodeId < SURVIVOR_ID; nodeId++) {
            simulation.cluster.getNode(nodeId).getReplicas().forEach(Replica::saveSnapshot);
        }
        survivor.replaceDirectory(new MemoryDisk());
        ActiveFault outage = simulation.cluster.network.dropPackets(
                packet -> packet.message() instanceof CatchUpMessage.ChunkFetch fetch
                        && fetch.shard() == SHARD
                        && !(fetch.request() instanceof ChunkRequest.FetchSnapshot));
        survivor.start();
        simulation.pollUntil(
                "snapshot-installed",
                () -> survivor.findReplica(SHARD)
                        .filter(replica -> !replica.hasAllKeys())
                        .isPresent());
        commitPayments(countAfterSnapshot);
        simulation.context.events().runFor(countAfterSnapshot == 0 ? 20 : 3000);
        survivor.crash(SimulatedNode.CrashMode.KILL);
        List<KeyedPayment> lost = commitPayments(40);
        lostAction.run();
        simulation.context.events().runFor(1000);
        outage.heal();
        loseHistory();
        assertThat(getLeader().getStatus().keys().missingCount()).isEqualTo(KEY_COUNT);
        return lost;
    }

    private List<KeyedPayment> commitPayments(int count) {
        List<KeyedPayment> payments = Stream.generate(() -> KeyedPayment.createUnordered(
                        simulation.context, Payment.createDeposit(simulation.context, SHARD, 2000)))
                .limit(count)
                .toList();
        payments.forEach(
                payment -> assertThat(awaitAnswer(payment.createAppend())).isEqualTo(RecordVerdict.Status.APPLIED));
        return payments;
    }

    private Storage getSurvivorStorage() {
        return simulation.cluster.getNode(SURVIVOR_ID).getProcess().getStorage();
    }

    private ShardStore getSurvivorStore() {
        return Objects.requireNonNull(getSurvivorStorage().getShards().get(SHARD));
    }

    private Replica getLeader() {
        return operator.findOpenLeader(SHARD).orElseThrow();
    }
}
