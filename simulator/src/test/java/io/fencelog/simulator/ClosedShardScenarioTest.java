package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.ErrorCode;
import io.fencelog.client.core.ClientEpoch;
import io.fencelog.node.generation.GenerationPlanner;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.KeyTimes;
import io.fencelog.protocol.Message;
import io.fencelog.protocol.RecordBatch;
import io.fencelog.protocol.RecordVerdict;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.protocol.SessionId;
import io.fencelog.simulator.RecoveryOperator.Access;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 5 stops, and later becomes the only survivor of its shard. */
class ClosedShardScenarioTest {
    private static final int SHARD = 0;
    private static final List<Integer> LOST_NODE_IDS = List.of(1, 2, 3, 4);

    private Simulation simulation;
    private GenerationChecker checker;
    private RecoveryOperator operator;
    private KeyedPayment surviving;

    @ParameterizedTest
    @EnumSource
    void lostKeysAreRefusedUntilTheirReplaysRestoreTheVerdicts(Access access) {
        startCluster(Release.CURRENT);
        List<KeyedPayment> lost = List.of(
                createPayment(0),
                createPayment(30_000),
                KeyedPayment.createUnordered(simulation.context, createDeposit()));
        KeyedPayment cancelled = createPayment(0);
        lost.forEach(payment -> assertVerdict(payment.createAppend(), RecordVerdict.Status.APPLIED));
        assertVerdict(cancelled.createResolve(), RecordVerdict.Status.NEVER);
        loseHistory(access);

        for (KeyedPayment payment : lost) {
            assertRefused(payment.createAppend());
            assertRefused(payment.createResolve());
            assertRefused(payment.createLookup());
            assertVerdict(new Request.Replay(payment.createAppend()), RecordVerdict.Status.APPLIED);
            assertVerdict(payment.createAppend(), RecordVerdict.Status.DUPLICATE);
        }
        assertRefused(cancelled.createAppend());
        assertVerdict(new Request.Replay(cancelled.createResolve()), RecordVerdict.Status.NEVER);
        assertVerdict(new Request.Replay(surviving.createAppend()), RecordVerdict.Status.DUPLICATE);
        operator.reconcileKeys();

        lost.forEach(payment -> assertVerdict(payment.createAppend(), RecordVerdict.Status.DUPLICATE));
        assertVerdict(cancelled.createAppend(), RecordVerdict.Status.NEVER);
    }

    @Test
    void sessionsAndNewKeysWaitAcrossARestartWhileEpochsAndCheckpointsContinue() {
        startCluster(Release.CURRENT);
        loseHistory(Access.ONLINE);
        simulation.healAll();
        operator.awaitConvergence();
        simulation.cluster.getNodes().forEach(node -> node.crash(SimulatedNode.CrashMode.POWER_LOSS));
        simulation.healAll();
        operator.awaitConvergence();

        Reply.Epoch grant = (Reply.Epoch) checker.awaitReply(SHARD, new Command.GrantEpoch("engine", 0, "nonce"));
        SessionId session = new SessionId("engine", grant.epoch());
        Request append = new Command.Append(RecordBatch.encode(session, 1, List.of(createDeposit())));
        Request resolve = new Command.Resolve(session, 2, 1);
        Request keyedAppend = createPayment(0).createAppend();
        List.of(append, resolve, keyedAppend).forEach(this::assertRefused);
        assertThat(List.of(append, resolve, new Command.Trim(1)))
                .map(request -> ((Reply.Failure) checker.awaitReply(SHARD, new Request.Replay(request))).code())
                .containsOnly(ErrorCode.INVALID_REQUEST);
        assertThat(checker.awaitReply(SHARD, new Command.SetCheckpoint("reports", 0)))
                .isInstanceOf(Reply.ShardInfo.class);
        operator.reconcileKeys();

        assertVerdict(append, RecordVerdict.Status.APPLIED);
        assertVerdict(resolve, RecordVerdict.Status.NEVER);
        assertVerdict(keyedAppend, RecordVerdict.Status.APPLIED);
    }

    @Test
    void unreconciledLossOfAnEarlierReleaseRefusesAbsentKeysOfAnyTime() {
        startCluster(Release.FORMAT_2);
        KeyedPayment lost = createPayment(55_000);
        assertVerdict(lost.createAppend(), RecordVerdict.Status.APPLIED);
        loseHistory(Access.ONLINE);
        simulation.healAll();
        operator.awaitConvergence();
        new Upgrade(simulation).restartNodes();
        operator.awaitConvergence();

        assertRefused(lost.createAppend());
        assertRefused(createPayment(0).createAppend());
        assertRefused(createPayment(-3_600_000).createAppend());
        long generation = ((Reply.ShardInfo) checker.awaitReply(SHARD, new Request.Describe())).generation();
        assertThat(checker.awaitReply(SHARD, new Command.AbandonKeys(generation, 1, Long.MAX_VALUE)))
                .isInstanceOf(Reply.Done.class);
        assertRefused(lost.createAppend());
        checker.awaitReply(SHARD, new Command.ReconcileKeys(generation, 0));
        assertVerdict(createPayment(0).createAppend(), RecordVerdict.Status.APPLIED);
    }

    @Test
    void clientWhoseFenceWasLostSendsNoKeyedAppend() {
        startCluster(Release.CURRENT);
        ClientEpoch fenced = connectClient();
        connectClient();
        loseHistory(Access.ONLINE);
        operator.reconcileKeys();
        KeyedPayment payment = KeyedPayment.createUnordered(simulation.context, createDeposit());

        CompletableFuture<Reply> reply = new CompletableFuture<>();
        fenced.sendKeyedAppend(
                SHARD, payment.createAppend(), simulation.context.events().getNowMillis(), reply::complete);
        simulation.waitUntil("keyed-append-ends", reply::isDone);

        assertThat(reply.join())
                .isInstanceOfSatisfying(
                        Reply.Failure.class,
                        failure -> assertThat(failure.code()).isEqualTo(ErrorCode.FENCED));
        assertVerdict(payment.createAppend(), RecordVerdict.Status.APPLIED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void appendWhoseUnansweredAttemptWasLostIsNotReportedAsFenced(boolean hasSuccessor) {
        startCluster(Release.CURRENT);
        ClientEpoch sender = connectClient();
        KeyedPayment payment = createPayment(0);
        ActiveFault silence =
                simulation.cluster.network.dropPackets(packet -> packet.message() instanceof Message.CallReply);
        CompletableFuture<Reply> reply = new CompletableFuture<>();
        sender.sendKeyedAppend(
                SHARD, payment.createAppend(), simulation.context.events().getNowMillis(), reply::complete);
        simulation.context.events().runFor(100);
        assertThat(simulation
                        .cluster
                        .getNode(1)
                        .findReplica(SHARD)
                        .orElseThrow()
                        .getState()
                        .getEndOffset())
                .isEqualTo(2);
        LOST_NODE_IDS.forEach(nodeId -> simulation.cluster.getNode(nodeId).crash(SimulatedNode.CrashMode.KILL));
        ActiveFault delay = simulation.cluster.network.dropPackets(packet ->
                packet.message() instanceof Message.Call call && call.request().settlesKey());
        silence.heal();
        loseHistory(Access.ONLINE);
        if (hasSuccessor) {
            connectClient();
        }
        delay.heal();
        simulation.waitUntil("keyed-append-ends", reply::isDone);

        assertThat(sender.isFenced()).isTrue();
        assertThat(((Reply.Failure) reply.join()).code()).isEqualTo(ErrorCode.UNAVAILABLE);
        assertVerdict(new Request.Replay(payment.createAppend()), RecordVerdict.Status.APPLIED);
    }

    private ClientEpoch connectClient() {
        CompletableFuture<ClientEpoch> epoch = new CompletableFuture<>();
        checker.connectClient("engine", epoch::complete);
        simulation.waitUntil("client-connects", epoch::isDone);
        return epoch.join();
    }

    private void startCluster(Release release) {
        simulation = new Simulation(Profile.createFixed(1), Scenario.createRandom(), release);
        checker = new GenerationChecker(simulation);
        operator = new RecoveryOperator(simulation);
        operator.awaitConvergence();
        surviving = createPayment(0);
        assertVerdict(surviving.createAppend(), RecordVerdict.Status.APPLIED);
        simulation.context.events().runFor(3000);
        simulation.cluster.getNode(5).crash(SimulatedNode.CrashMode.KILL);
    }

    private void loseHistory(Access access) {
        LOST_NODE_IDS.forEach(nodeId -> simulation.cluster.getNode(nodeId).crash(SimulatedNode.CrashMode.KILL));
        simulation.cluster.getNode(5).start();
        operator.startGeneration(
                access, new GenerationPlanner.Decision(Set.of(SHARD), Set.copyOf(LOST_NODE_IDS), false));
        simulation.pollUntil("generation-starts", operator::areAllShardsOpen);
    }

    private Payment createDeposit() {
        return Payment.createDeposit(simulation.context, SHARD, 0);
    }

    /** Creates a payment under a UUIDv7 from a clock that is {@code clockLeadMillis} ahead. */
    private KeyedPayment createPayment(long clockLeadMillis) {
        long wallMillis = SimulatedClock.getTrueWallMillis(simulation.context.events()) + clockLeadMillis;
        return new KeyedPayment(
                createDeposit(),
                KeyTimes.createOrderedKey(
                        wallMillis, new UUID(0, simulation.context.random().nextLong())));
    }

    private void assertVerdict(Request request, RecordVerdict.Status expected) {
        Reply reply = checker.awaitReply(SHARD, request);
        assertThat(reply).isNotInstanceOf(Reply.Failure.class);
        assertThat(RecordVerdict.ofFirstRecord(reply).status()).isEqualTo(expected);
    }

    private void assertRefused(Request request) {
        assertThat(checker.awaitReply(SHARD, request)).isInstanceOfSatisfying(Reply.Failure.class, failure -> {
            assertThat(failure.code()).isEqualTo(ErrorCode.UNAVAILABLE);
            assertThat(failure.message()).contains("keys reconcile");
        });
    }
}
