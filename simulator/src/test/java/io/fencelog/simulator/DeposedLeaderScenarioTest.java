package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.protocol.Command;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.replica.state.EntryBuilder;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 1 has lost its peers, and has yet to step down. */
class DeposedLeaderScenarioTest extends Scenario {
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 300})
    void pollIsRefused(int unreadRecordCount) {
        commitPayments(unreadRecordCount);

        assertRefusedAfterIsolation(new Request.Read(getEndOffset() - unreadRecordCount, 1000, 1 << 20, 50, 0));
    }

    @Test
    void pollIsRefusedAlthoughAnEntryFollowsIt() {
        commitPayments(1);
        network.dropPackets(packet -> packet.isBetweenNodes() && packet.hasEndpoint(1));

        CompletableFuture<Reply> reply = new CompletableFuture<>();
        getReplica(1).serve(new Request.Read(getEndOffset() - 1, 1000, 1 << 20, 50, 0), reply::complete);
        // A queued command would become an entry only after the poll had started its own round.
        Objects.requireNonNull(getReplica(1).getRaft().getLeader())
                .propose(EntryBuilder.encode(
                        getReplica(1).getState().getTimestampMillis(), List.of(new Command.RaiseVersion(1, 1))));

        assertThat(awaitReply(reply)).isInstanceOf(Reply.Failure.class);
    }

    @Test
    void transferToItselfIsRefused() {
        assertThat(awaitReply(sendCall(1, new Request.TransferLeader(1)))).isInstanceOf(Reply.Done.class);

        assertRefusedAfterIsolation(new Request.TransferLeader(1));
    }

    private void assertRefusedAfterIsolation(Request request) {
        network.dropPackets(packet -> packet.isBetweenNodes() && packet.hasEndpoint(1));

        assertThat(awaitReply(sendCall(1, request))).isInstanceOf(Reply.Failure.class);
    }
}
