package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.node.enrollment.PeerAdmission;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.Generation;
import io.fencelog.protocol.NodeIdentity;
import io.fencelog.protocol.PeerMessage;
import io.fencelog.protocol.TimeSource;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RetiredNodeScenarioTest extends Scenario {
    private static final List<Integer> REMAINING_NODE_IDS = List.of(1, 2, 3, 4, 6);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void nodeThatMissedARemovalTakesNoGenerationFromTheRemovedNode(boolean isRemovedBeforeUpgrade) {
        startCluster(Profile.createFixed(1), isRemovedBeforeUpgrade ? Release.FORMAT_2 : Release.CURRENT);
        simulation.operator.replaceNode(5);
        events.runFor(15_000);
        simulation.operator.removeDrainedNode();
        simulation.waitUntil("removal-answered", simulation.operator::isIdle);
        assertThat(cluster.getMetadata().findNode(5)).isEmpty();
        crashNodes(REMAINING_NODE_IDS);
        cluster.installedRelease = Release.CURRENT;
        startNodes(REMAINING_NODE_IDS);
        events.runFor(10_000);

        ClusterMetadata metadata = cluster.getMetadata();
        ClusterMetadata configured = new ClusterMetadata(
                metadata.clusterId(),
                0,
                1,
                5,
                metadata.stateMachine(),
                Stream.of(1, 5, 7).map(SimulatedCluster::createNodeInfo).toList(),
                new TreeMap<>(),
                new TreeMap<>());
        PeerAdmission admission = new PeerAdmission(1, NodeIdentity.UNKNOWN, configured, TimeSource.SYSTEM);
        admission.updateMetadata(metadata);

        PeerMessage laterGeneration = new PeerMessage.TopologyPoll(Generation.getBase(Generation.MIN));
        assertThat(admission.filterMessage(5, laterGeneration)).isNull();
        assertThat(admission.filterMessage(7, laterGeneration)).isEqualTo(laterGeneration);
    }
}
