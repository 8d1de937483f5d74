package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.node.generation.GenerationPlanner;
import io.fencelog.protocol.Generation;
import io.fencelog.protocol.Reply;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The request of {@code unsafe-recover} waits in the socket of the sole survivor, which is paused. */
class DelayedRecoveryScenarioTest {
    private static final int SHARD = 0;
    private static final List<Integer> LOST_NODE_IDS = List.of(1, 2, 3, 4);

    private final Simulation simulation = new Simulation(Profile.createFixed(1), Scenario.createRandom());
    private final SimulatedCluster cluster = simulation.cluster;
    private final EventQueue events = simulation.context.events();
    private final GenerationChecker checker = new GenerationChecker(simulation);
    private final RecoveryOperator operator = new RecoveryOperator(simulation);
    private final SimulatedNode survivor = cluster.getNode(5);
    private ActiveFault pause;

    @BeforeEach
    void sendRequestToPausedSurvivor() {
        operator.awaitConvergence();
        LOST_NODE_IDS.forEach(nodeId -> cluster.getNode(nodeId).crash(SimulatedNode.CrashMode.KILL));
        events.runFor(3000);
        pause = survivor.getProcess().pause();
        operator.startGeneration(
                RecoveryOperator.Access.ONLINE,
                new GenerationPlanner.Decision(Set.of(), Set.copyOf(LOST_NODE_IDS), false));
    }

    @Test
    void requestHasNoEffectAfterItsDeadline() {
        events.runFor(RecoveryOperator.TIMEOUT_MILLIS);
        pause.heal();

        assertThat(awaitGeneration()).isZero();
    }

    @Test
    void requestHasNoEffectIfAMajorityHasReturnedDuringThePause() {
        ActiveFault closedConnections = cluster.network.dropPackets(
                packet -> packet.receiverId() == survivor.id && LOST_NODE_IDS.contains(packet.senderId()));
        LOST_NODE_IDS.forEach(nodeId -> cluster.getNode(nodeId).start());
        simulation.pollUntil("shards-open", operator::areAllShardsOpen);
        KeyedPayment payment =
                KeyedPayment.createOrdered(simulation.context, Payment.createDeposit(simulation.context, SHARD, 0));
        assertThat(checker.awaitReply(SHARD, payment.createAppend())).isInstanceOf(Reply.Applied.class);

        pause.heal();
        events.runFor(500);
        closedConnections.heal();

        assertThat(awaitGeneration()).isZero();
    }

    @Test
    void requestTakesEffectAfterAShortPause() {
        events.runFor(2000);
        pause.heal();

        assertThat(awaitGeneration()).isPositive();
    }

    /** Returns the generation of the survivor's term after 3 s. */
    private long awaitGeneration() {
        events.runFor(3000);
        return Generation.of(survivor.findReplica(SHARD).orElseThrow().getTerm());
    }
}
