package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.protocol.RaftMessage;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A leader whose packets arrive, while those of its followers are lost. */
class OneWayPartitionScenarioTest extends Scenario {
    @Test
    void leaderThatReceivesNothingIsReplacedBeforeItsQuorumTimeout() {
        network.dropPackets(packet -> packet.receiverId() == 1 && ALL_NODE_IDS.contains(packet.senderId()));
        engine.submitPayment(createPayment(SHARD));

        events.runFor(2L * simulation.context.profile().tuning().failureTimeoutMillis());

        assertThat(engine.isSettled()).isTrue();
    }

    @Test
    void retriesOfAWithdrawnLeaderDoNotCancelASlowElection() {
        network.delayPackets(packet -> packet.message() instanceof RaftMessage.VoteRequest ? 100 : 0);
        network.dropPackets(packet -> packet.receiverId() == 1 && ALL_NODE_IDS.contains(packet.senderId()));
        engine.submitPayment(createPayment(SHARD));

        events.runFor(simulation.context.profile().tuning().quorumTimeoutMillis());

        assertThat(getReplica(2).getTerm()).isGreaterThan(getReplica(1).getTerm());
    }

    @Test
    void leaderThatReceivesFromAMajorityKeepsItsTerm() {
        long startTerm = getReplica(1).getTerm();
        network.dropPackets(packet -> packet.receiverId() == 1 && List.of(2, 3).contains(packet.senderId()));

        events.runFor(3000);
        commitPayments(1);

        assertThat(ALL_NODE_IDS).allMatch(nodeId -> getReplica(nodeId).getTerm() == startTerm);
    }

    @Test
    void candidateThatReceivesNoVotesDoesNotDeferAnotherForever() {
        restrictCandidates(List.of(2, 5));
        network.dropPackets(packet -> packet.receiverId() == 2 && packet.message() instanceof RaftMessage.VoteReply);
        // Copies of its requests leave no gap in which the election delay of node 5 could pass.
        network.observePackets((packet, delivery) -> {
            if (packet.senderId() == 2 && packet.message() instanceof RaftMessage.VoteRequest) {
                List.of(20, 40, 60, 80).forEach(delayMillis -> events.scheduleMillis(delayMillis, delivery));
            }
        });
        crashNodes(List.of(1));

        simulation.checkWritesResume();

        assertThat(getReplica(5).isServing()).isTrue();
    }
}
