package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.protocol.ClientMessage;
import io.fencelog.protocol.ClusterIdentity;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.Message;
import io.fencelog.protocol.RaftMessage;
import io.fencelog.protocol.RecordVerdict;
import io.fencelog.protocol.Request;
import io.fencelog.raft.DiskTrust;
import io.fencelog.storage.disk.MemoryDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class IdentityScenarioTest extends Scenario {
    @Test
    void cloneOfTheClusterIsRefusedAndSaysWhy() {
        long term = getReplica(1).getTerm();
        List<SimulatedNode> clones =
                cluster.getNodes().stream().map(getForeignNodes()::startClone).toList();
        events.runFor(4000);
        commitPayments(3);

        assertThat(getReplica(1).getTerm()).isEqualTo(term);
        ALL_NODE_IDS.forEach(nodeId -> assertThat(getStatus(nodeId).problems()).isEmpty());
        clones.forEach(clone -> assertProblem(clone, "does not answer at the registered"));
    }

    @Test
    void cloneIsRefusedWhileItsOriginalIsDown() {
        crashNodes(List.of(1));
        SimulatedNode clone = getForeignNodes().startClone(cluster.getNode(1));
        commitPayments(3);

        assertProblem(clone, "does not answer at the registered host=host-1");
    }

    @Test
    void cloneGivesClientsNoTopology() {
        NodeProcess clone = getForeignNodes().startClone(cluster.getNode(2)).getProcess();
        clone.getSockets().checkAddress(2);
        List<ClientMessage> messages = new ArrayList<>();

        clone.getNode().onClientConnected(messages::add);
        clone.getNode().onClientMessage(messages::add, new Message.Call(1, SHARD, new Request.Describe()));

        assertThat(messages)
                .hasSize(2)
                .allSatisfy(message -> assertThat(message.toString()).contains("this one is a copy"));
    }

    @Test
    void runningClusterAndItsClientsRefuseDirectoryOfEarlierCluster() {
        ActiveFault fault = getForeignNodes().mountEarlierDirectory(cluster.getNode(1));
        events.runFor(1000);
        commitPayments(3);

        assertProblem(cluster.getNode(1).substitute, "belong to different clusters");
        assertProblem(cluster.getNode(2), "belong to different clusters");
        fault.heal();
    }

    @Test
    void foundersRefuseDirectoryOfEarlierCluster() {
        Simulation founding = createClusterWithDirectory(getForeignNodes().createEarlierDirectory(3));

        assertProblem(founding.cluster.getNode(1), "init was run again, or one directory is from another cluster");
        founding.context.events().runFor(10_000);
        assertThat(founding.cluster.findLeader(SHARD)).isEmpty();
        founding.cluster.getNode(3).substitute.crash(SimulatedNode.CrashMode.KILL);
        founding.waitUntil(
                "founders-serve", () -> founding.cluster.findLeader(SHARD).isPresent());
        founding.checkWritesResume();
    }

    @Test
    void foundersRefuseOtherFoundingSettings() {
        Simulation other = new Simulation(Profile.createFixed(1).withNodes(5, 1), new SplittableRandom(3));

        Simulation founding = createClusterWithDirectory(
                other.cluster.getNode(3).disk.getFiles().copy(true));

        assertProblem(founding.cluster.getNode(1), "replicas=1");
        assertProblem(founding.cluster.getNode(3).substitute, "replicas=5");
    }

    @Test
    void memberThatRanInitAgainRecoversAsUntrusted() {
        ActiveFault lag = commitOnBareMajority();
        crashNodes(ALL_NODE_IDS);
        lag.heal();
        SimulatedNode node = cluster.getNode(3);
        ClusterMetadata foundingMetadata = new SimulatedCluster(simulation.context, Release.CURRENT).getMetadata();
        ForeignNodes.repeatInit(node, foundingMetadata);
        startNodes(List.of(3, 4, 5));

        checkServiceRefused(List.of(3, 4, 5));
        assertProblem(node, "init was run again");

        startNodes(List.of(2));
        simulation.waitUntil(
                "directory-untrusted", () -> getReplica(3).getRaft().getDiskTrust() == DiskTrust.LOST);
        assertThat(resolveSequences(1)).containsExactly(RecordVerdict.Status.DUPLICATE);
    }

    @Test
    void lateFounderJoinsDataShardsOnlyAfterItsEnrollment() {
        Simulation founding = new Simulation(Profile.createFixed(1), new SplittableRandom(2));
        SimulatedNode lateNode = founding.cluster.getNode(5);
        lateNode.crash(SimulatedNode.CrashMode.KILL);
        founding.checkWritesResume();
        ActiveFault fault = founding.cluster.network.dropPackets(packet ->
                packet.message() instanceof RaftMessage message && message.shard() == ClusterMetadata.METADATA_SHARD);
        lateNode.start();
        founding.context.events().runFor(4000);

        assertThat(lateNode.findReplica(SHARD).orElseThrow().getRaft().getLog().getCommitIndex())
                .isZero();
        assertProblem(lateNode, "not enrolled yet");

        fault.heal();
        founding.checkConvergence();
        assertThat(ClusterIdentity.getEnrolledDirectoryId(founding.cluster.getMetadata(), 5))
                .isEqualTo(lateNode.getProcess().getStorage().getDirectoryId());
    }

    @Test
    void upgradedClusterGetsItsInstanceId() {
        Simulation old = new Simulation(Profile.createFixed(2), new SplittableRandom(2), Release.PREVIOUS);
        old.checkWritesResume();

        new Upgrade(old).finishUpgrade();

        old.waitUntil(
                "nodes-enrolled",
                () -> ALL_NODE_IDS.stream()
                        .allMatch(nodeId ->
                                ClusterIdentity.getEnrolledDirectoryId(old.cluster.getMetadata(), nodeId) != 0));
        assertThat(ClusterIdentity.of(old.cluster.getMetadata()).instanceId()).isNotZero();
    }

    /** Starts a new cluster in which node 3 runs on {@code directory} from the first moment. */
    private static Simulation createClusterWithDirectory(MemoryDisk directory) {
        Simulation founding = new Simulation(Profile.createFixed(1), new SplittableRandom(2));
        SimulatedNode node = founding.cluster.getNode(3);
        node.crash(SimulatedNode.CrashMode.POWER_LOSS);
        node.substitute = new ForeignNodes(founding.context, founding.cluster).startForeignNode(3, directory);
        founding.context.events().runFor(500);
        return founding;
    }

    private ForeignNodes getForeignNodes() {
        return new ForeignNodes(simulation.context, cluster);
    }

    private static void assertProblem(SimulatedNode node, String expectedText) {
        assertThat(node.getProcess().getNode().getStatus().problems())
                .anyMatch(problem -> problem.contains(expectedText));
    }
}
