package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.node.generation.GenerationPlanner;
import io.fencelog.replica.core.ReplicaMetrics;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A shard whose only voter has no peer that could confirm its state hash. */
class SoleVoterScenarioTest extends Scenario {
    @Test
    void learnersInstallASnapshotThatListsTheFormerVoters() {
        startCluster(Profile.createFixed(1).withNodes(3, 3));
        commitPayments(300);
        getReplica(1).saveSnapshot();
        events.runFor(1000);
        long endOffset = getEndOffset();
        List<Integer> wipedIds = List.of(2, 3);
        cluster.permitHistoryLoss();
        wipedIds.stream()
                .map(cluster::getNode)
                .forEach(node -> node.replaceDirectory(node.disk.getFiles().createEmptyDirectory()));
        startNodes(wipedIds);
        events.runFor(3000);

        RecoveryOperator operator = new RecoveryOperator(simulation);
        operator.startGeneration(
                RecoveryOperator.Access.ONLINE, new GenerationPlanner.Decision(Set.of(), Set.of(), false));
        events.runFor(5000);

        assertThat(getCount(ReplicaMetrics.Event.SNAPSHOTS_INSTALLED)).isGreaterThanOrEqualTo(wipedIds.size());
        operator.awaitConvergence();
        wipedIds.forEach(nodeId ->
                assertThat(getReplica(nodeId).getState().getEndOffset()).isEqualTo(endOffset));
        // The final checks permit no new generation.
        startDefaultCluster();
    }
}
