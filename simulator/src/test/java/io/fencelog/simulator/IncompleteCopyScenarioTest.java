package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.node.generation.GenerationPlanner;
import io.fencelog.protocol.Command;
import io.fencelog.replica.Replica;
import io.fencelog.simulator.RecoveryOperator.Access;
import io.fencelog.storage.disk.MemoryDisk;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** All nodes are restored from copies without their key index, so that no learner can become a voter. */
class IncompleteCopyScenarioTest {
    private static final int KEY_COUNT = 5;
    private static final int SHARD = 0;

    private final Simulation simulation = new Simulation(Profile.createFixed(1), Scenario.createRandom());
    private final SimulatedCluster cluster = simulation.cluster;
    private final EventQueue events = simulation.context.events();
    private final GenerationChecker checker = new GenerationChecker(simulation);
    private final RecoveryOperator operator = new RecoveryOperator(simulation);

    @ParameterizedTest
    @CsvSource({"ONLINE, ONLINE", "ONLINE, OFFLINE", "OFFLINE, OFFLINE"})
    void unsafeRecoveryOpensAConfirmedCopy(Access confirmationAccess, Access recoveryAccess) {
        operator.awaitConvergence();
        for (int index = 0; index < KEY_COUNT; index++) {
            checker.sendKeyed(
                    KeyedPayment.draw(simulation.context, Payment.createDeposit(simulation.context, SHARD, 0)));
        }
        events.runFor(500);
        cluster.getNodes().forEach(node -> node.getReplicas().forEach(Replica::saveSnapshot));
        events.runFor(500);
        for (SimulatedNode node : cluster.getNodes()) {
            node.crash(SimulatedNode.CrashMode.KILL);
            MemoryDisk copy = node.disk.getFiles().copy(false);
            copy.retainFiles(copy.listFiles().stream()
                    .filter(name -> !name.startsWith("keys_"))
                    .toList());
            node.replaceDirectory(copy);
        }
        simulation.healAll();
        events.runFor(1000);
        operator.startGeneration(confirmationAccess, new GenerationPlanner.Decision(Set.of(), Set.of(), true));
        events.runFor(3000);
        assertThat(cluster.findLeader(SHARD)
                        .flatMap(node -> node.findReplica(SHARD))
                        .orElseThrow()
                        .getStatus()
                        .problem())
                .contains("unsafe-recover");

        GenerationPlanner.Decision recovery = new GenerationPlanner.Decision(Set.of(), Set.of(), false);
        GenerationPlanner.Plan plan = operator.startGeneration(recoveryAccess, recovery);

        assertThat(plan.chosen()).singleElement().matches(survivor -> survivor.shard() == SHARD);
        simulation.waitUntil("generation-starts", operator::areAllShardsOpen);
        events.runFor(1000);
        assertThat(operator.startGeneration(recoveryAccess, recovery).chosen()).isEmpty();
        checker.awaitReply(SHARD, new Command.AbandonKeys(plan.generation(), KEY_COUNT, Long.MAX_VALUE));
        operator.awaitConvergence();
    }
}
