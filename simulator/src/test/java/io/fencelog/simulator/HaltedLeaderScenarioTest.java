package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.protocol.Reply;
import io.fencelog.storage.disk.MemoryDisk;
import org.junit.jupiter.api.Test;

/** A node without replicas gets no heartbeats, and learns leaders only from the calls that it forwards. */
class HaltedLeaderScenarioTest extends Scenario {
    private static final int FORWARDER_ID = 6;

    @Test
    void forwarderFindsTheSuccessorOfAHaltedLeader() {
        startCluster(Profile.createFixed(1).withNodes(6, 5));
        assertThat(getStatus(FORWARDER_ID).replicas()).isEmpty();
        assertThat(awaitReply(sendAppend(FORWARDER_ID, 1))).isInstanceOf(Reply.Applied.class);

        DivergentMachine.injectError(getReplica(1), 1);
        commitPayments(1);
        simulation.waitUntil("leader-halts", () -> getReplica(1).getHaltReason() != null);
        events.runFor(1000);

        Reply reply = awaitReply(sendAppend(FORWARDER_ID, 2));
        for (int retryCount = 0; retryCount < 3 && reply instanceof Reply.Failure; retryCount++) {
            reply = awaitReply(sendAppend(FORWARDER_ID, 2));
        }
        cluster.getNode(1).replaceDirectory(new MemoryDisk());
        assertThat(reply).isInstanceOf(Reply.Applied.class);
    }
}
