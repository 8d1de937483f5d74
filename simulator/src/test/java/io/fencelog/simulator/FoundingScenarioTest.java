package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.protocol.ClusterIdentity;
import io.fencelog.protocol.ClusterMetadata;
import java.util.List;
import org.junit.jupiter.api.Test;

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
}
