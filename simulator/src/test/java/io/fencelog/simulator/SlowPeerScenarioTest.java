package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.protocol.RaftMessage;
import io.fencelog.protocol.Reply;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A bare majority resumes writes beside a node whose links are slow or lossy. */
class SlowPeerScenarioTest extends Scenario {
    @Test
    void tailIsCopiedFromAFormerLeaderWhoseRoundTripExceedsASecond() {
        crashNodes(List.of(4, 5));
        dropEntriesOfNode1();
        assertThat(awaitReply(sendAppend(1, 1))).isInstanceOf(Reply.Failure.class);
        events.runFor(1000);
        assertThat(getLog(1).getLastIndex()).isGreaterThan(getLog(2).getLastIndex());
        delayLinks(1, 512);
        startNodes(List.of(4));

        simulation.waitUntil("node-4-recovers", () -> !getReplica(4).getRaft().isRecovering());

        assertThat(getLog(4).getLastIndex()).isEqualTo(getLog(1).getLastIndex());
    }

    @Test
    void slowDonorSuppliesOnlyTheEntriesThatNoFasterPeerHolds() {
        crashNodes(List.of(4, 5));
        commitPayments(50);
        long sharedIndex = getLog(2).getLastIndex();
        dropEntriesOfNode1();
        assertThat(awaitReply(sendAppend(1, 1))).isInstanceOf(Reply.Failure.class);
        events.runFor(1000);
        delayLinks(1, 128);
        List<Long> previousIndexes = new ArrayList<>();
        network.observePackets((packet, delivery) -> {
            if (packet.message() instanceof RaftMessage.LogFetch fetch
                    && fetch.shard() == SHARD
                    && fetch.previousIndex() != RaftMessage.LogFetch.PROBE
                    && packet.receiverId() == 1) {
                previousIndexes.add(fetch.previousIndex());
            }
        });
        startNodes(List.of(4));

        simulation.waitUntil("node-4-recovers", () -> !getReplica(4).getRaft().isRecovering());

        assertThat(previousIndexes).containsOnly(sharedIndex);
    }

    @ParameterizedTest
    @ValueSource(ints = {20, 32, 48})
    void threeReplicasThatRecoverTogetherDoNotSplitTheVote(int delayMillis) {
        crashNodes(ALL_NODE_IDS);
        network.delayPackets(packet -> delayMillis);
        Set<Long> electionTerms = new TreeSet<>();
        network.observePackets((packet, delivery) -> {
            if (packet.message() instanceof RaftMessage.VoteRequest request
                    && request.shard() == SHARD
                    && !request.preVote()) {
                electionTerms.add(request.term());
            }
        });
        startNodes(List.of(3, 4, 5));

        simulation.checkWritesResume();

        assertThat(electionTerms).hasSize(1);
    }

    @Test
    void leaderKeepsItsMajorityWhileOnlyEveryTenthReplyArrives() {
        crashNodes(List.of(4, 5));
        long term = getReplica(1).getTerm();
        AtomicInteger replyCount = new AtomicInteger();
        network.dropPackets(packet -> packet.message() instanceof RaftMessage.AppendReply reply
                && reply.shard() == SHARD
                && packet.senderId() == 2
                && replyCount.incrementAndGet() % 10 != 0);

        commitPayments(3);

        assertThat(getReplica(1).getTerm()).isEqualTo(term);
    }

    @Test
    void leaderThatLostItsMajorityLeavesTheNextElectionToOthers() {
        network.dropPackets(packet -> packet.message() instanceof RaftMessage.AppendReply && packet.receiverId() == 1);

        simulation.checkWritesResume();

        assertThat(getReplica(1).isLeading()).isFalse();
    }

    /** Leaves the next entries on node 1 alone, and the shard without a leader once that node has stepped down. */
    private void dropEntriesOfNode1() {
        restrictCandidates(List.of());
        network.dropPackets(packet -> packet.message() instanceof RaftMessage.AppendEntries && packet.senderId() == 1);
    }

    private void delayLinks(int nodeId, long delayMillis) {
        network.delayPackets(packet -> packet.isBetweenNodes() && packet.hasEndpoint(nodeId) ? delayMillis : 0);
    }
}
