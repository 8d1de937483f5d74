package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.ErrorCode;
import io.fencelog.node.call.ClientConnection;
import io.fencelog.protocol.ClientMessage;
import io.fencelog.protocol.Message;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.protocol.RecordVerdict;
import io.fencelog.protocol.Reply;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A caller's certificate is revoked while its append waits in a node. */
class RevokedCallerScenarioTest extends Scenario {
    private static final Reply.Failure REVOCATION = new Reply.Failure(ErrorCode.UNAVAILABLE, "revoked");

    private final CompletableFuture<Reply> reply = new CompletableFuture<>();
    private boolean isRevoked;

    @Test
    void callInTheSchedulerIsNotExecuted() {
        submitAppend(1);
        isRevoked = true;

        assertAppendRefused();
    }

    @Test
    void callThatWaitsForALeaderIsNotDelivered() {
        ActiveFault restriction = restrictCandidates(List.of());
        crashNodes(List.of(1));
        simulation.waitUntil("leader-lost", () -> getReplica(2).getLeaderId() == NodeInfo.NO_NODE);
        submitAppend(2);
        events.runFor(20);
        assertThat(reply).isNotDone();

        isRevoked = true;
        restriction.heal();

        assertAppendRefused();
    }

    private void assertAppendRefused() {
        assertThat(awaitReply(reply)).isEqualTo(REVOCATION);
        assertThat(resolveSequences(1)).containsExactly(RecordVerdict.Status.NEVER);
    }

    private void submitAppend(int nodeId) {
        ClientConnection connection = new ClientConnection() {
            @Override
            public void send(ClientMessage message) {
                if (message instanceof Message.CallReply callReply) {
                    reply.complete(callReply.reply());
                }
            }

            @Override
            public Reply.@Nullable Failure findRefusal(long callId) {
                return isRevoked ? REVOCATION : null;
            }
        };
        cluster.getNode(nodeId)
                .getProcess()
                .getNode()
                .onClientMessage(connection, new Message.Call(1, SHARD, createAppend(1)));
    }
}
