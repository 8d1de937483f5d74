package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.node.enrollment.UnverifiedFounders;
import io.fencelog.protocol.ClusterIdentity;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.storage.disk.MemoryDisk;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Directories from {@code init} meet the nodes of a running instance. */
class FoundingScenarioTest extends Scenario {
    @Test
    void majorityThatRanInitAgainFoundsNoClusterBesideARunningMember() {
        List<Integer> formattedIds = List.of(1, 2, 3);
        ClusterMetadata foundingMetadata = new SimulatedCluster(simulation.context, Release.CURRENT).getMetadata();
        cluster.permitHistoryLoss();
        crashNodes(ALL_NODE_IDS);
        formattedIds.forEach(nodeId -> ForeignNodes.repeatInit(cluster.getNode(nodeId), foundingMetadata));

        startNodes(List.of(1, 2, 3, 4));
        events.runFor(10_000);

        assertThat(ClusterIdentity.of(getStatus(1).metadata()).instanceId()).isZero();
        assertThat(getStatus(1).problems()).anyMatch(problem -> problem.contains("nodes [4] run an instance"));
        checkServiceRefused(formattedIds);
        // The final checks permit no loss.
        startDefaultCluster();
    }

    @Test
    void majorityThatRanInitAgainFoundsNoClusterWhileAMemberIsDown() {
        List<Integer> formattedIds = List.of(1, 2, 3, 4);
        ClusterMetadata foundingMetadata = new SimulatedCluster(simulation.context, Release.CURRENT).getMetadata();
        cluster.permitHistoryLoss();
        crashNodes(ALL_NODE_IDS);
        formattedIds.forEach(nodeId -> formatSeparately(cluster.getNode(nodeId), foundingMetadata));

        startNodes(formattedIds);
        events.runFor(10_000);

        assertThat(ClusterIdentity.of(getStatus(1).metadata()).instanceId()).isZero();
        assertThat(getStatus(1).problems()).anyMatch(problem -> problem.contains("until nodes [5] run"));
        checkServiceRefused(formattedIds);
        startDefaultCluster();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void separatelyFormattedNodesNeedTheLastOneOnlyOnce(boolean isLastEmpty) {
        Simulation founding = new Simulation(Profile.createFixed(1), createRandom());
        ClusterMetadata foundingMetadata = founding.cluster.getMetadata();
        founding.cluster.getNodes().forEach(node -> formatSeparately(node, foundingMetadata));
        if (isLastEmpty) {
            founding.cluster.getNode(5).replaceDirectory(new MemoryDisk());
        }
        founding.healAll();
        founding.checkWritesResume();
        founding.context.events().runFor(1000);

        founding.cluster.getNodes().forEach(node -> node.crash(SimulatedNode.CrashMode.KILL));
        List.of(1, 2, 3).forEach(nodeId -> founding.cluster.getNode(nodeId).start());

        founding.checkWritesResume();
    }

    private static void formatSeparately(SimulatedNode node, ClusterMetadata metadata) {
        ForeignNodes.repeatInit(node, metadata);
        node.editStorageOffline(storage -> UnverifiedFounders.saveNodeIds(
                storage,
                ALL_NODE_IDS.stream().filter(nodeId -> nodeId != node.id).toList()));
    }
}
