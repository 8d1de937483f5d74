package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.Sharding;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.FailureDetails;
import io.fencelog.protocol.Message;
import io.fencelog.protocol.RaftMessage;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.SessionId;
import io.fencelog.protocol.Setting;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Links that fail while a connected majority remains. */
class PartialPartitionScenarioTest extends Scenario {
    @Test
    void candidateThatReceivesNothingDoesNotDeferTheOnlyElectableReplica() {
        ActiveFault lag = network.dropPackets(packet -> packet.message() instanceof RaftMessage.AppendEntries
                && List.of(3, 4).contains(packet.receiverId()));
        commitPayments(1);
        crashNodes(List.of(1));
        lag.heal();
        network.dropPackets(packet -> packet.hasEndpoint(2) && packet.receiverId() != 5);

        simulation.checkWritesResume();

        assertThat(getReplica(5).isServing()).isTrue();
    }

    @Test
    void sessionOpensWhileTheLinkBetweenTwoLeadersIsDown() {
        startCluster(Profile.createFixed(2));
        List<Integer> leaderIds = getLeaderIds();
        assertThat(leaderIds).doesNotHaveDuplicates();
        network.dropPackets(packet -> leaderIds.stream().allMatch(packet::hasEndpoint));

        simulation.checkWritesResume();

        assertThat(getLeaderIds()).isEqualTo(leaderIds);
    }

    @Test
    void leaderStepsDownIfItsMajorityIncludesAHungDisk() {
        network.dropPackets(packet -> packet.hasEndpoint(1) && (packet.hasEndpoint(4) || packet.hasEndpoint(5)));
        ActiveFault hang = cluster.getNode(2).getProcess().hangDisk();

        simulation.checkWritesResume();
        hang.heal();
    }

    @Test
    void leaderThatCannotReachTheMetadataShardLearnsOfItsReplacement() {
        startCluster(Profile.createFixed(2).withNodes(2, 1));
        int metadataNodeId = cluster.getMetadata()
                .getPlacement(ClusterMetadata.METADATA_SHARD)
                .get(0);
        int replacedId = metadataNodeId == 1 ? 2 : 1;
        network.dropPackets(packet -> packet.hasEndpoint(1) && packet.hasEndpoint(2));
        simulation.operator.replaceNode(replacedId);

        simulation.waitUntil(
                "node-drained", () -> cluster.getNode(replacedId).getReplicas().isEmpty());
    }

    @Test
    void forwardedCallFailsPromptlyWhenOnlyTheLeadersMessagesArrive() {
        network.dropPackets(packet -> packet.senderId() == 2 && packet.receiverId() == 1);
        CompletableFuture<Reply> reply = sendAppend(2, 1);
        events.runFor(800);

        assertThat(reply).isCompletedWithValueMatching(Reply.Failure.class::isInstance);
        assertThat(getReplica(2).getLeaderId()).isEqualTo(1);
    }

    @Test
    void forwardedCallWaitsForALeaderThatAnswersProbes() {
        ALL_NODE_IDS.forEach(nodeId ->
                events.scheduleMillis(1200, cluster.getNode(nodeId).getProcess().hangDisk()::heal));

        assertThat(awaitReply(sendAppend(2, 1))).isInstanceOf(Reply.Applied.class);
    }

    @Test
    void firstOpenSucceedsAlthoughTheDirectGrantCheckFails() {
        startCluster(Profile.createFixed(2));
        Command.Open open = createOpenWithHomeShard(1);
        List<Integer> leaderIds = getLeaderIds();
        network.dropPackets(packet -> leaderIds.stream().allMatch(packet::hasEndpoint));

        assertThat(awaitReply(sendCall(leaderIds.get(SHARD), open))).isInstanceOf(Reply.Done.class);
    }

    @Test
    void outageOfTheHomeShardIsASelectiveRefusal() {
        startCluster(Profile.createFixed(2).withNodes(3, 1));
        Command.Open open = createOpenWithHomeShard(1);
        List<Integer> leaderIds = getLeaderIds();
        network.dropPackets(packet -> packet.hasEndpoint(leaderIds.get(1)));

        Reply.Failure failure = (Reply.Failure) awaitReply(sendCall(leaderIds.get(SHARD), open));

        assertThat(failure.details()).isInstanceOf(FailureDetails.ClosedShard.class);
    }

    @Test
    void grantCheckBetweenTwoSoleVotersIsRelayedThroughAThirdNode() {
        startCluster(Profile.createFixed(2).withNodes(3, 1));
        network.dropPackets(packet -> packet.hasEndpoint(1) && packet.hasEndpoint(2));
        assertThat(getLeaderIds()).containsExactlyInAnyOrder(1, 2);

        simulation.checkWritesResume();
    }

    @Test
    void grantCheckIsRelayedThroughANodeThatIsNotKnownAsAVoter() {
        startCluster(Profile.createFixed(2).withNodes(7, 3));
        Command.Open open = createOpenWithHomeShard(1);
        assertThat(cluster.getNode(7).getReplicas()).isEmpty();
        List<Integer> leaderIds = getLeaderIds();
        network.dropPackets(packet -> packet.message() instanceof Message.Call
                && packet.receiverId() == leaderIds.get(1)
                && packet.senderId() != 7);

        assertThat(awaitReply(sendCall(leaderIds.get(SHARD), open))).isInstanceOf(Reply.Done.class);
    }

    @Test
    void grantCheckFindsTheReplacedVotersOfALargeCluster() {
        startCluster(Profile.createFixed(2).withNodes(30, 3));
        Command.Open open = createOpenWithHomeShard(1);
        List<Integer> leaderIds = getLeaderIds();
        int homeLeaderId = leaderIds.get(1);
        List<Integer> followerIds = cluster.getMetadata().getPlacement(1).stream()
                .filter(nodeId -> nodeId != homeLeaderId)
                .toList();
        network.dropPackets(packet ->
                packet.hasEndpoint(homeLeaderId) && followerIds.stream().noneMatch(packet::hasEndpoint));
        for (int followerId : followerIds) {
            simulation.operator.replaceNode(followerId);
            events.runFor(3000);
        }
        assertThat(cluster.getMetadata().getPlacement(1)).doesNotContainAnyElementsOf(followerIds);

        awaitReply(sendCall(leaderIds.get(SHARD), open));

        assertThat(awaitReply(sendCall(leaderIds.get(SHARD), open))).isInstanceOf(Reply.Done.class);
    }

    @Test
    void balancingToAPreferredNodeThatCannotWinLeavesTimeToCommit() {
        // At most one transfer per 5 s of warm-up. A failed one uses two or three terms.
        assertThat(countTermsAfterRestartOfNode1(() -> restrictCandidates(List.of(2, 3, 4, 5))))
                .isBetween(1L, 18L);
    }

    @Test
    void preferredNodeBehindSlowLinksGetsNoTransfer() {
        assertThat(countTermsAfterRestartOfNode1(() -> network.delayPackets(packet -> packet.hasEndpoint(1) ? 250 : 0)))
                .isZero();
    }

    private long countTermsAfterRestartOfNode1(Runnable injectFault) {
        crashNodes(List.of(1));
        simulation.operator.setSetting(Setting.LEADER_BALANCING, 1);
        injectFault.run();
        startNodes(List.of(1));
        events.runFor(10_000);
        long startTerm = getReplica(2).getRaft().getTerm();

        events.runFor(30_000);

        return getReplica(2).getRaft().getTerm() - startTerm;
    }

    @Test
    void preferredNodeLeadsAgainOnlyAfterAWarmUpInContact() {
        int warmUpMillis = simulation.context.profile().tuning().warmUpMillis();
        simulation.operator.setSetting(Setting.LEADER_BALANCING, 1);
        ActiveFault partition = network.partitionNodes(List.of(1));
        events.runFor(3L * warmUpMillis);

        partition.heal();
        events.runFor(warmUpMillis / 2);
        assertThat(getReplica(1).isLeading()).isFalse();

        events.runFor(warmUpMillis);
        assertThat(getReplica(1).isServing()).isTrue();
    }

    private Command.Open createOpenWithHomeShard(int homeShard) {
        String clientId = IntStream.range(0, 100)
                .mapToObj(index -> "client-" + index)
                .filter(candidate -> Sharding.getHomeShard(candidate, 2) == homeShard)
                .findFirst()
                .orElseThrow();
        callWithRetries(new Command.GrantEpoch(clientId, 0, "nonce"), homeShard);
        return new Command.Open(new SessionId(clientId, 1));
    }

    private List<Integer> getLeaderIds() {
        return Stream.of(0, 1)
                .map(shard -> cluster.findLeader(shard).orElseThrow().id)
                .toList();
    }
}
