package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.fencelog.protocol.LogEntry;
import io.fencelog.protocol.Membership;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.admin.MetadataChange;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 6 replaces node 2, and each test starts when the leader has appended the membership with both. */
class VoterSwapScenarioTest extends Scenario {
    @BeforeEach
    void startSwap() {
        simulation.operator.replaceNode(2);
        simulation.waitUntil("swap-starts", () -> getLog(1).getMembership().isSwapping());
        assertThat(getLog(1).getMembership().voters()).hasSize(6).endsWith(2, 6);
    }

    /** The zone of the two nodes has a second replica, which may be the leader. */
    @ParameterizedTest
    @ValueSource(ints = {1, 5})
    void shardSurvivesTheLossOfTheZoneOfBothNodes(int neighborId) {
        waitUntilSwapIsStored();

        crashNodes(List.of(2, 6, neighborId));

        simulation.checkWritesResume();
        assertThat(getLog(3).getMembership().voters()).containsExactlyInAnyOrder(1, 3, 4, 5, 6);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 6})
    void majorityOfOnlyTheOldOrTheNewVotersCommitsNothing(int swappedId) {
        long swapIndex = getLog(1).getMembershipIndex();
        network.partitionNodes(List.of(1, 3, swappedId));

        CompletableFuture<Reply> append = sendAppend(1, 1);
        events.runFor(300);

        assertThat(getLog(1).getCommitIndex()).isLessThan(swapIndex);
        assertThat(awaitReply(append)).isNotInstanceOf(Reply.Applied.class);
    }

    @Test
    void swapEndsBeforeACommonVoterLeaves() {
        placeBothNodesInsteadOfNode3();
        simulation.pollUntil(
                "voter-removed",
                () -> !cluster.getLog(SHARD).getMembership().voters().contains(3));

        assertThat(listMemberships().stream().dropWhile(membership -> !membership.isSwapping()))
                .extracting(Membership::voters, Membership::learners, Membership::isSwapping)
                .containsExactly(
                        tuple(List.of(1, 3, 4, 5, 2, 6), List.of(), true),
                        tuple(List.of(1, 3, 4, 5, 6), List.of(), false),
                        tuple(List.of(1, 3, 4, 5, 6), List.of(2), false),
                        tuple(List.of(1, 4, 5, 6, 3, 2), List.of(), true),
                        tuple(List.of(1, 4, 5, 6, 2), List.of(), false));
    }

    @Test
    void shardSurvivesTheLossOfTheZoneOnceBothNodesArePlaced() {
        placeBothNodesInsteadOfNode3();
        simulation.waitUntil("swap-ends", () -> !getLog(1).getMembership().isSwapping());

        crashNodes(List.of(2, 6, 5));

        simulation.checkWritesResume();
    }

    @Test
    void commonVotersNeedNoRecoveryUnlessOneRestarts() {
        waitUntilSwapIsStored();
        RecoveryOperator operator = new RecoveryOperator(simulation);

        crashNodes(List.of(2, 6, 5));
        assertThat(operator.findShardsWithoutTrustedMajority()).doesNotContain(SHARD);

        crashNodes(List.of(4));
        startNodes(List.of(4));
        events.runFor(5000);
        assertThat(getReplica(4).getRaft().isRecovering()).isTrue();
        assertThat(operator.findShardsWithoutTrustedMajority()).contains(SHARD);
    }

    private void waitUntilSwapIsStored() {
        simulation.waitUntil(
                "swap-stored",
                () -> getLog(3).getMembership().isSwapping()
                        && getLog(4).getMembership().isSwapping());
    }

    private void placeBothNodesInsteadOfNode3() {
        simulation.operator.sendChange(new MetadataChange.ChangeNodes(
                cluster.getMetadata().version(), List.of(SimulatedCluster.createNodeInfo(2)), List.of(3)));
        simulation.waitUntil(
                "drain-cancelled",
                () -> cluster.getMetadata().getPlacement(SHARD).contains(2));
    }

    private List<Membership> listMemberships() {
        CommittedLog log = cluster.getLog(SHARD);
        return log.getEntriesThrough(log.getLastIndex()).stream()
                .filter(entry -> entry.kind() == LogEntry.Kind.MEMBERSHIP)
                .map(entry -> Membership.decode(entry.data()))
                .toList();
    }
}
