package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.RequestId;
import io.fencelog.node.generation.GenerationPlanner;
import io.fencelog.protocol.RaftMessage;
import io.fencelog.protocol.Reply;
import io.fencelog.storage.NodeValue;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes return after a recovery with an acknowledged record that follows their stored commit index. */
class LostTailScenarioTest {
    private static final int SHARD = 0;

    private final Simulation simulation = new Simulation(Profile.createFixed(1), Scenario.createRandom());
    private final SimulatedCluster cluster = simulation.cluster;
    private final GenerationChecker checker = new GenerationChecker(simulation);
    private final RecoveryOperator operator = new RecoveryOperator(simulation);

    /** After 600 later records, a snapshot replaces the tail. */
    @ParameterizedTest
    @ValueSource(ints = {1, 600})
    void tailOfAnEarlierGenerationIsSaved(int laterCount) {
        operator.awaitConvergence();
        simulation.context.events().runFor(3000);
        cluster.getNode(5).crash(SimulatedNode.CrashMode.KILL);
        List<SimulatedNode> holders = cluster.getNodes().subList(0, 4);
        byte[] marks = cluster.getNode(1).getProcess().getStorage().getNodeValue(NodeValue.COMMIT_MARKS);
        RequestId lostId = commitRecord();
        for (SimulatedNode holder : holders) {
            holder.crash(SimulatedNode.CrashMode.KILL);
            holder.editStorageOffline(storage -> storage.putNodeValue(NodeValue.COMMIT_MARKS, marks));
        }
        cluster.getNode(5).start();
        operator.startGeneration(
                RecoveryOperator.Access.ONLINE,
                new GenerationPlanner.Decision(Set.of(SHARD), Set.of(1, 2, 3, 4), false));
        operator.reconcileKeys();
        for (int count = 0; count < laterCount; count++) {
            commitRecord();
        }

        simulation.healAll();
        operator.awaitConvergence();

        assertThat(holders.stream()
                        .filter(node -> ForkedHistory.readLostIds(node).contains(lostId)))
                .hasSizeGreaterThanOrEqualTo(3);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 600})
    void tailThatAnElectedLeaderReplacedIsNotSaved(int laterCount) {
        operator.awaitConvergence();
        simulation.context.events().runFor(3000);
        SimulatedNode deposed = cluster.findLeader(SHARD).orElseThrow();
        KeyedPayment unanswered =
                KeyedPayment.createUnordered(simulation.context, Payment.createDeposit(simulation.context, SHARD, 200));
        ActiveFault loss = cluster.network.dropPackets(packet -> packet.message() instanceof RaftMessage.AppendEntries);
        deposed.findReplica(SHARD).orElseThrow().serve(unanswered.createAppend(), reply -> {});
        simulation.context.events().runFor(100);
        deposed.crash(SimulatedNode.CrashMode.KILL);
        loss.heal();
        for (int count = 0; count < laterCount; count++) {
            commitRecord();
        }
        SimulatedNode survivor = cluster.findLeader(SHARD).orElseThrow();
        simulation.context.events().runFor(500);
        cluster.getNodes().stream()
                .filter(SimulatedNode::isRunning)
                .forEach(node -> node.crash(SimulatedNode.CrashMode.KILL));
        survivor.start();
        operator.startGeneration(
                RecoveryOperator.Access.ONLINE,
                new GenerationPlanner.Decision(Set.of(SHARD), Set.copyOf(Scenario.ALL_NODE_IDS), false));
        operator.reconcileKeys();

        simulation.healAll();
        operator.awaitConvergence();

        assertThat(ForkedHistory.readLostIds(deposed)).isEmpty();
        assertThat(checker.awaitReply(SHARD, unanswered.createAppend())).isInstanceOf(Reply.Applied.class);
    }

    private RequestId commitRecord() {
        KeyedPayment payment =
                KeyedPayment.createOrdered(simulation.context, Payment.createDeposit(simulation.context, SHARD, 200));
        checker.sendKeyed(payment);
        simulation.waitUntil("payment-commits", () -> checker.isAcknowledged(payment.getRequestId()));
        return payment.getRequestId();
    }
}
