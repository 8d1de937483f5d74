package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.protocol.RaftMessage;
import io.fencelog.protocol.Reply;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** When a leader delegates its commits although its followers are near. */
class LocalDelegationScenarioTest extends Scenario {
    private long sequence;

    @Test
    void onlyAPollingLeaderWithFastCommitsDelegates() {
        assertThat(countCommitRequests()).isZero();

        network.startPolling();
        assertThat(countCommitRequests()).isPositive();

        cluster.getNodes().forEach(node -> node.disk.addDelay(3));
        sendAppends();
        assertThat(countCommitRequests()).isZero();
    }

    private int countCommitRequests() {
        List<Packet> requests = new ArrayList<>();
        ActiveFault observer = network.observePackets((packet, delivery) -> {
            if (packet.message() instanceof RaftMessage.CommitRequest request && request.shard() == SHARD) {
                requests.add(packet);
            }
        });
        sendAppends();
        observer.heal();
        return requests.size();
    }

    private void sendAppends() {
        for (int count = 0; count < 20; count++) {
            assertThat(awaitReply(sendAppend(1, ++sequence))).isInstanceOf(Reply.Applied.class);
        }
    }
}
