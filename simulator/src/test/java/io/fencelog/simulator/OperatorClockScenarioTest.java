package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.ErrorCode;
import io.fencelog.node.generation.GenerationPlanner;
import io.fencelog.protocol.Generation;
import io.fencelog.protocol.Reply;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OperatorClockScenarioTest {
    private static final int SHARD = 0;

    @Test
    void lostKeyIsRefusedAfterAnOfflineRecoveryWithAClockThatIsBehind() {
        Simulation simulation = new Simulation(Profile.createFixed(1), Scenario.createRandom());
        GenerationChecker checker = new GenerationChecker(simulation);
        RecoveryOperator operator = new RecoveryOperator(simulation);
        operator.awaitConvergence();
        SimulatedNode survivor = simulation.cluster.getNode(5);
        survivor.crash(SimulatedNode.CrashMode.KILL);
        KeyedPayment lost =
                KeyedPayment.createOrdered(simulation.context, Payment.createDeposit(simulation.context, SHARD, 0));
        checker.awaitReply(SHARD, lost.createAppend());
        Set<Integer> lostNodeIds = new TreeSet<>(Set.of(1, 2, 3, 4));
        lostNodeIds.forEach(nodeId -> simulation.cluster.getNode(nodeId).crash(SimulatedNode.CrashMode.KILL));
        survivor.start();

        operator.clock.shiftWallClock(-600_000);
        operator.startGeneration(
                RecoveryOperator.Access.OFFLINE, new GenerationPlanner.Decision(Set.of(SHARD), lostNodeIds, false));
        operator.reconcileKeys();
        operator.findOpenLeader(SHARD).orElseThrow().saveSnapshot();
        simulation.context.events().runFor(2000);
        survivor.crash(SimulatedNode.CrashMode.KILL);
        survivor.start();

        assertThat(checker.awaitReply(SHARD, lost.createAppend()))
                .isInstanceOfSatisfying(
                        Reply.Failure.class,
                        failure -> assertThat(failure.code()).isEqualTo(ErrorCode.HISTORY_LOST));
        KeyedPayment later =
                KeyedPayment.createOrdered(simulation.context, Payment.createDeposit(simulation.context, SHARD, 0));
        assertThat(checker.awaitReply(SHARD, later.createAppend())).isInstanceOf(Reply.Applied.class);
    }

    @ParameterizedTest
    @ValueSource(longs = {20_000, 300_000})
    void lostKeyIsNotNewWhenTheClockOfTheOperatorIsBehind(long lagMillis) {
        Simulation simulation = new Simulation(Profile.createFixed(1), Scenario.createRandom());
        GenerationChecker checker = new GenerationChecker(simulation);
        RecoveryOperator operator = new RecoveryOperator(simulation);
        operator.awaitConvergence();
        simulation.cluster.getNode(5).crash(SimulatedNode.CrashMode.KILL);
        KeyedPayment lost =
                KeyedPayment.createOrdered(simulation.context, Payment.createDeposit(simulation.context, SHARD, 0));
        checker.sendKeyed(lost);
        simulation.waitUntil("payment-commits", () -> checker.isAcknowledged(lost.getRequestId()));
        Set<Integer> lostNodeIds = new TreeSet<>(Set.of(1, 2, 3, 4));
        lostNodeIds.forEach(nodeId -> simulation.cluster.getNode(nodeId).crash(SimulatedNode.CrashMode.KILL));
        simulation.cluster.getNode(5).start();

        operator.clock.shiftWallClock(-lagMillis);
        long wallMillis = SimulatedClock.getTrueWallMillis(simulation.context.events());
        GenerationPlanner.Plan plan = operator.startGeneration(
                RecoveryOperator.Access.ONLINE, new GenerationPlanner.Decision(Set.of(SHARD), lostNodeIds, false));
        assertThat(Generation.getStartMillis(plan.generation())).isGreaterThan(wallMillis);
        simulation.pollUntil("shards-open", operator::areAllShardsOpen);

        assertThat(checker.awaitReply(SHARD, lost.createAppend()))
                .isInstanceOfSatisfying(
                        Reply.Failure.class,
                        failure -> assertThat(failure.code()).isEqualTo(ErrorCode.UNAVAILABLE));
    }
}
