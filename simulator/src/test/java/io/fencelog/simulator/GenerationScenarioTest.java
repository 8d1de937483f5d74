package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fencelog.api.ErrorCode;
import io.fencelog.api.RequestId;
import io.fencelog.api.Sharding;
import io.fencelog.client.core.ClientEpoch;
import io.fencelog.node.generation.GenerationPlanner;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.Generation;
import io.fencelog.protocol.RaftMessage;
import io.fencelog.protocol.RecordBatch;
import io.fencelog.protocol.RecordVerdict;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.protocol.SessionId;
import io.fencelog.protocol.Setting;
import io.fencelog.protocol.admin.MetadataChange;
import io.fencelog.protocol.codec.MetadataCodec;
import io.fencelog.raft.Survivor;
import io.fencelog.replica.Replica;
import io.fencelog.simulator.RecoveryOperator.Access;
import io.fencelog.storage.disk.MemoryDisk;
import io.fencelog.storage.disk.RestoreTool;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class GenerationScenarioTest {
    private static final int SHARD = 0;
    private static final int DISJOINT_SHARD = 1;

    private Simulation simulation;
    private SimulatedCluster cluster;
    private GenerationChecker checker;
    private RecoveryOperator operator;

    @ParameterizedTest
    @EnumSource
    void restoredClusterWaitsForConfirmationAndOpensWhole(Access access) {
        startCluster(Profile.createFixed(1));
        ClientEpoch epoch = connectClient("engine");
        Set<RequestId> copiedIds = commitDeposits(epoch, SHARD, 5);
        stopNodes(Scenario.ALL_NODE_IDS);
        List<MemoryDisk> backups = cluster.getNodes().stream()
                .map(node -> node.disk.getFiles().copy(true))
                .toList();
        simulation.healAll();
        Set<RequestId> laterIds = commitDeposits(epoch, SHARD, 150);

        for (int restoreCount = 0; restoreCount < 2; restoreCount++) {
            stopNodes(Scenario.ALL_NODE_IDS);
            cluster.getNodes().forEach(node -> RestoreTool.TAR.restore(backups.get(node.id - 1), node.disk.getFiles()));
            simulation.healAll();
            assertRefusesService(SHARD);

            startGeneration(access, new GenerationPlanner.Decision(Set.of(), Set.of(), true));
            assertThat(getLeader().getMembership().voters()).hasSize(5);
            Set<RequestId> newIds = commitDeposits(connectClient("engine"), SHARD, 160);
            stopNodes(Scenario.ALL_NODE_IDS);
            auditHistory(copiedIds);
            assertThat(checker.getLostIds()).containsAll(laterIds).doesNotContainAnyElementsOf(newIds);
            laterIds = newIds;
        }
    }

    @ParameterizedTest
    @EnumSource
    void choosesTheLaterTermOverTheLongerLog(Access access) {
        startCluster(Profile.createFixed(1));
        Set<RequestId> savedIds = leaveLongTailOnFirstNode(false);
        stopNodes(List.of(3, 4, 5));
        // Otherwise node 1 could copy the better log before the command runs.
        cluster.network.dropPackets(
                packet -> packet.message() instanceof RaftMessage message && Generation.of(message.term()) == 0);

        assertThatThrownBy(() -> operator.startGeneration(Access.ONLINE, createDecision(3, 4)))
                .hasMessageContaining("nodes [5] may hold");
        GenerationPlanner.Plan plan = startGeneration(access, createDecision(3, 4, 5));

        assertThat(plan.chosen()).extracting(Survivor::shard).containsExactly(ClusterMetadata.METADATA_SHARD, SHARD);
        assertThat(plan.chosen().get(1).nodeId()).isEqualTo(2);
        assertThat(plan.chosen().get(1).log().lastIndex())
                .isLessThan(plan.rejected().get(1).log().lastIndex());
        auditHistory(savedIds);
        assertThat(getLeader().getState().getEndOffset()).isEqualTo(savedIds.size());
    }

    @ParameterizedTest
    @EnumSource
    void tailOfALeaderThatCrashedInOfficeTakesNoOffset(Access access) {
        startCluster(Profile.createFixed(1));
        leaveLongTailOnFirstNode(true);
        stopNodes(List.of(2, 3, 4, 5));

        startGeneration(access, createDecision(2, 3, 4, 5));

        assertThat(getLeader().getState().getEndOffset()).isOne();
        auditHistory(Set.of());
        assertThat(checker.getLostIds()).isNotEmpty();
    }

    @ParameterizedTest
    @EnumSource
    void deposedLeaderAsSoleSurvivorReversesNoNeverVerdict(Access access) {
        startCluster(Profile.createFixed(1));
        leaveLongTailOnFirstNode(false);
        ActiveFault partition = cluster.network.partitionNodes(List.of(1));
        Request resolve = new Command.Resolve(new SessionId("ghost", 1), 1, 40);
        assertThat(((Reply.Verdicts) checker.awaitReply(SHARD, resolve)).verdicts())
                .allMatch(verdict -> verdict.status() == RecordVerdict.Status.NEVER);
        stopNodes(List.of(2, 3, 4, 5));
        partition.heal();

        startGeneration(access, createDecision(2, 3, 4, 5));

        assertThat(checker.awaitReply(SHARD, resolve))
                .isInstanceOfSatisfying(
                        Reply.Failure.class,
                        failure -> assertThat(failure.code()).isEqualTo(ErrorCode.HISTORY_LOST));
        assertThat(getLeader().getState().getEndOffset()).isOne();
        auditHistory(Set.of());
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void laterEpochWorksOnAffectedAndUnaffectedShards(int homeShard) {
        List<Integer> placedIds = startClusterWithDisjointShards();
        String clientId = IntStream.range(0, 100)
                .mapToObj(index -> "engine-" + index)
                .filter(name -> Sharding.getHomeShard(name, 2) == homeShard)
                .findFirst()
                .orElseThrow();
        stopNodes(placedIds.subList(0, 1));
        ClientEpoch earlier = connectClient(clientId);
        Set<RequestId> lostIds = commitDeposits(earlier, DISJOINT_SHARD, 2);
        Set<RequestId> keptIds = commitDeposits(earlier, SHARD, 2);
        // The lost entries then include the acknowledgement of a credit.
        lostIds.add(checker.sendTransfer(earlier, DISJOINT_SHARD, SHARD));
        simulation.context.events().runFor(3000);
        stopNodes(placedIds);
        cluster.getNode(placedIds.get(0)).start();

        GenerationPlanner.Plan plan = startGeneration(
                Access.ONLINE, new GenerationPlanner.Decision(Set.of(), Set.copyOf(placedIds.subList(1, 3)), false));

        assertThat(plan.chosen()).extracting(Survivor::shard).containsExactly(DISJOINT_SHARD);
        keptIds.addAll(commitDeposits(earlier, SHARD, 1));
        ClientEpoch later = connectClient(clientId);
        keptIds.addAll(commitDeposits(later, DISJOINT_SHARD, 3));
        keptIds.addAll(commitDeposits(later, SHARD, 3));
        auditHistory(keptIds);
        assertThat(checker.getLostIds()).isEqualTo(lostIds);
    }

    @Test
    void majorityOfAnEarlierGenerationElectsNoLeader() {
        List<Integer> placedIds = startClusterWithDisjointShards();
        stopNodes(placedIds.subList(1, 3));
        startGeneration(
                Access.ONLINE, new GenerationPlanner.Decision(Set.of(), Set.copyOf(placedIds.subList(1, 3)), false));
        Set<RequestId> savedIds = commitDeposits(connectClient("engine"), DISJOINT_SHARD, 2);

        stopNodes(placedIds);
        placedIds.subList(1, 3).forEach(nodeId -> cluster.getNode(nodeId).start());

        assertRefusesService(DISJOINT_SHARD);
        assertThat(cluster.findLeader(DISJOINT_SHARD)).isEmpty();
        auditHistory(savedIds);
    }

    @Test
    void metadataShardKeepsChangesThatOnlyTheNodesCopiesHold() {
        startCluster(Profile.createFixed(1));
        ActiveFault lag = cluster.network.dropPackets(
                packet -> packet.receiverId() == 5 && packet.message() instanceof RaftMessage.AppendEntries);
        MetadataChange change =
                new MetadataChange.SetSetting(readMetadata().version(), Setting.LEADER_BALANCING.getKey(), 0);
        checker.awaitReply(ClusterMetadata.METADATA_SHARD, new Command.Administer(change.encode()));
        simulation.context.events().runFor(1000);
        stopNodes(List.of(1, 2, 3, 4));
        lag.heal();

        GenerationPlanner.Plan plan = startGeneration(Access.ONLINE, createDecision(1, 2, 3, 4));

        assertThat(readMetadata().getSetting(Setting.LEADER_BALANCING)).isZero();
        assertThat(readMetadata().getGeneration()).isEqualTo(plan.generation());
        auditHistory(Set.of());
    }

    @Test
    void runsBeyondTheSurvivingLogAreDropped() {
        startCluster(Profile.createFixed(1));
        simulation.operator.setSetting(Setting.SNAPSHOT_INTERVAL_BYTES, 1 << 30);
        SimulatedNode survivor = cluster.getNode(5);
        simulation.context.events().runFor(500);
        survivor.getReplicas().forEach(Replica::saveSnapshot);
        Stream.generate(() -> false).limit(50).forEach(this::commitKeyed);
        simulation.context.events().runFor(500);
        stopNodes(Scenario.ALL_NODE_IDS);
        MemoryDisk files = survivor.disk.getFiles();
        assertThat(files.listFiles()).anyMatch(name -> name.startsWith("keys_"));
        files.retainFiles(files.listFiles().stream()
                .filter(name -> !name.matches("(open|segment)_0_.*"))
                .toList());
        survivor.start();
        startClosedGeneration(Access.ONLINE, createDecision(1, 2, 3, 4));

        assertThat(getLeader().getState().getKeys().getCount()).isZero();
        checker.replayKeys();
        assertThat(getLeader().getState().getEndOffset()).isEqualTo(50);
        operator.reconcileKeys();
        auditHistory(Set.of());
    }

    /** A snapshot of format 2 has no table of terms, by which its receiver could recognize its own history as lost. */
    @ParameterizedTest
    @EnumSource(names = {"CURRENT", "FORMAT_2"})
    void snapshotOfALaterGenerationReplacesTheKeysOfALostHistory(Release release) {
        startCluster(Profile.createFixed(1), release);
        stopNodes(List.of(5));
        KeyedPayment lost = commitKeyed(false);
        simulation.context.events().runFor(500);
        cluster.getNode(1).getReplicas().forEach(Replica::saveSnapshot);
        simulation.context.events().runFor(500);
        stopNodes(List.of(1, 2, 3, 4));
        cluster.getNode(5).start();
        startClosedGeneration(Access.ONLINE, createDecision(1, 2, 3, 4));
        checker.awaitReply(
                SHARD,
                Command.OpenShard.createCommand(
                        getLeader().getState().getLostGeneration(),
                        0,
                        release == Release.CURRENT ? Set.of(1, 2, 3, 4) : Set.of()));
        List<KeyedPayment> later =
                Stream.generate(() -> commitKeyed(true)).limit(600).toList();
        // No entry remains by which the returning nodes could recognize their history as lost.
        checker.awaitReply(SHARD, new Command.Trim(later.size()));
        getLeader().saveSnapshot();
        simulation.context.events().runFor(3000);
        simulation.healAll();
        operator.awaitConvergence();
        assertThat(checker.awaitReply(SHARD, new Request.TransferLeader(1))).isInstanceOf(Reply.Done.class);

        assertThat(checker.awaitReply(SHARD, later.get(0).createAppend())).isInstanceOf(Reply.Verdicts.class);
        assertThat(checker.awaitReply(SHARD, new Request.Replay(lost.createAppend())))
                .isInstanceOf(Reply.Applied.class);
    }

    /** Neither a digest nor a term of the snapshot shows that the returning nodes hold lost history. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void snapshotOfFormat2LeavesTheRecordsAndFencesOfALostHistoryInFiles(boolean losesRecord) {
        startCluster(Profile.createFixed(1), Release.FORMAT_2);
        stopNodes(List.of(5));
        KeyedPayment lost =
                KeyedPayment.createUnordered(simulation.context, Payment.createDeposit(simulation.context, SHARD, 0));
        assertThat(checker.awaitReply(SHARD, losesRecord ? lost.createAppend() : lost.createResolve()))
                .isNotInstanceOf(Reply.Failure.class);
        simulation.context.events().runFor(1000);
        stopNodes(List.of(1, 2, 3, 4));
        cluster.getNode(5).start();
        startGeneration(Access.ONLINE, createDecision(1, 2, 3, 4));
        commitDeposits(connectClient("engine"), SHARD, 600);
        checker.awaitReply(SHARD, new Command.Trim(600));
        getLeader().saveSnapshot();
        simulation.context.events().runFor(3000);

        simulation.healAll();
        operator.awaitConvergence();
        simulation.context.events().runFor(2000);

        if (losesRecord) {
            assertThat(ForkedHistory.readLostIds(cluster.getNode(1))).contains(lost.getRequestId());
        } else {
            assertThat(cluster.getNode(1).disk.getFiles().listFiles())
                    .anyMatch(name -> name.startsWith("preserved_keys_"));
        }
    }

    @Test
    void refusesToRecoverAShardWithATrustedMajority() {
        startCluster(Profile.createFixed(1));
        stopNodes(List.of(4, 5));

        assertThatThrownBy(() -> operator.startGeneration(Access.ONLINE, createDecision(4, 5)))
                .hasMessageContaining("needs no recovery");
    }

    @Test
    void leaderThatHasJustLostItsMajorityRefusesTheRecoveryUntilItStepsDown() {
        startCluster(Profile.createFixed(1));
        simulation.context.events().runFor(simulation.context.profile().tuning().warmUpMillis() * 2L);
        // A plan waits for the next second.
        simulation.context.events().runFor(Generation.getWaitMillis(operator.clock.getWallMillis()) + 950);
        int leaderId = cluster.findLeader(SHARD).orElseThrow().id;
        List<SimulatedNode> lostNodes =
                cluster.getNodes().stream().filter(node -> node.id != leaderId).toList();
        lostNodes.forEach(node -> node.crash(SimulatedNode.CrashMode.POWER_LOSS));
        GenerationPlanner.Decision decision =
                createDecision(lostNodes.stream().map(node -> node.id).toArray(Integer[]::new));

        GenerationPlanner.Plan refused = operator.startGeneration(Access.ONLINE, decision);
        assertThat(operator.findOpenLeader(SHARD)).isPresent();
        assertThat(simulation.context.events().runUntil(() -> operator.isPlanComplete(refused), 2000))
                .isFalse();

        GenerationPlanner.Plan repeated = operator.startGeneration(Access.ONLINE, decision);
        simulation.waitUntil("generation-starts", () -> operator.isPlanComplete(repeated));
    }

    private void startCluster(Profile profile) {
        startCluster(profile, Release.CURRENT);
    }

    private void startCluster(Profile profile, Release release) {
        simulation = new Simulation(profile, Scenario.createRandom(), release);
        cluster = simulation.cluster;
        checker = new GenerationChecker(simulation);
        operator = new RecoveryOperator(simulation);
        operator.awaitConvergence();
    }

    /** Returns the nodes of {@link #DISJOINT_SHARD}, which hold no other shard. */
    private List<Integer> startClusterWithDisjointShards() {
        startCluster(Profile.createFixed(2).withNodes(9, 3));
        return cluster.getMetadata().getPlacement(DISJOINT_SHARD);
    }

    /** Node 1 is partitioned until this returns, and gets 40 uncommitted entries. Returns the requests that were acknowledged. */
    private Set<RequestId> leaveLongTailOnFirstNode(boolean crashesAsLeader) {
        Replica oldLeader = cluster.getNode(1).findReplica(SHARD).orElseThrow();
        simulation.pollUntil("preferred-leader", oldLeader::isServing);
        ClientEpoch ghost = connectClient("ghost");
        ClientEpoch epoch = connectClient("engine");
        Set<RequestId> savedIds = commitDeposits(epoch, SHARD, 1);
        cluster.network.partitionNodes(List.of(1));
        for (int sequence = 1; sequence <= 40; sequence++) {
            byte[] batch = RecordBatch.encode(
                    ghost.getSessionId(), sequence, List.of(Payment.createDeposit(simulation.context, SHARD, 0)));
            cluster.getNode(1).getProcess().submit(node -> oldLeader.serve(new Command.Append(batch), reply -> {}));
            simulation.context.events().runFor(1);
        }
        if (crashesAsLeader) {
            restartFirstNode();
        }
        savedIds.addAll(commitDeposits(epoch, SHARD, 3));
        simulation.context.events().runFor(6000);
        cluster.network.removeAllRules();
        return savedIds;
    }

    private static GenerationPlanner.Decision createDecision(Integer... lostNodeIds) {
        return new GenerationPlanner.Decision(Set.of(SHARD), Set.of(lostNodeIds), false);
    }

    private GenerationPlanner.Plan startGeneration(Access access, GenerationPlanner.Decision decision) {
        GenerationPlanner.Plan plan = startClosedGeneration(access, decision);
        checker.replayKeys();
        operator.reconcileKeys();
        return plan;
    }

    /** Returns as soon as every shard serves reads, and every running node has the generation. */
    private GenerationPlanner.Plan startClosedGeneration(Access access, GenerationPlanner.Decision decision) {
        GenerationPlanner.Plan plan = operator.startGeneration(access, decision);
        simulation.waitUntil("generation-starts", operator::areAllShardsOpen);
        simulation.pollUntil(
                "generation-spreads",
                () -> cluster.getNodes().stream()
                        .filter(SimulatedNode::isRunning)
                        .allMatch(node -> node.getProcess()
                                        .getNode()
                                        .getStatus()
                                        .metadata()
                                        .getGeneration()
                                == plan.generation()));
        return plan;
    }

    private void stopNodes(List<Integer> nodeIds) {
        nodeIds.forEach(nodeId -> cluster.getNode(nodeId).crash(SimulatedNode.CrashMode.KILL));
    }

    private void restartFirstNode() {
        stopNodes(List.of(1));
        cluster.getNode(1).start();
    }

    private ClientEpoch connectClient(String clientId) {
        CompletableFuture<ClientEpoch> epoch = new CompletableFuture<>();
        checker.connectClient(clientId, epoch::complete);
        simulation.waitUntil("client-connects", epoch::isDone);
        return epoch.join();
    }

    private Set<RequestId> commitDeposits(ClientEpoch epoch, int shard, int count) {
        Set<RequestId> ids = new HashSet<>();
        for (int index = 0; index < count; index++) {
            RequestId id = checker.sendDeposit(epoch, shard);
            simulation.waitUntil("payment-commits", () -> checker.isAcknowledged(id));
            ids.add(id);
        }
        return ids;
    }

    private KeyedPayment commitKeyed(boolean isOrdered) {
        Payment deposit = Payment.createDeposit(simulation.context, SHARD, 0);
        KeyedPayment payment = isOrdered
                ? KeyedPayment.createOrdered(simulation.context, deposit)
                : KeyedPayment.createUnordered(simulation.context, deposit);
        checker.sendKeyed(payment);
        simulation.waitUntil("payment-commits", () -> checker.isAcknowledged(payment.getRequestId()));
        return payment;
    }

    private Replica getLeader() {
        return operator.findOpenLeader(SHARD).orElseThrow();
    }

    private ClusterMetadata readMetadata() {
        return MetadataCodec.decode(
                ((Reply.Value) checker.awaitReply(ClusterMetadata.METADATA_SHARD, new Request.Query(new byte[0])))
                        .bytes());
    }

    private void assertRefusesService(int shard) {
        assertThat(checker.awaitReply(shard, new Request.Describe())).isInstanceOf(Reply.Failure.class);
    }

    private void auditHistory(Set<RequestId> expectedSurvivors) {
        simulation.healAll();
        operator.awaitConvergence();
        checker.auditHistory(expectedSurvivors);
    }
}
