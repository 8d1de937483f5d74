package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.ErrorCode;
import io.fencelog.ledger.CreditTotals;
import io.fencelog.ledger.LedgerQuery;
import io.fencelog.protocol.Message;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Calls between two shards whose leaders, nodes 1 and 2, cannot reach each other. */
class ShardCallRelayScenarioTest extends MessageScenario {
    @BeforeEach
    void startThreeShards() {
        startFundedCluster(Release.CURRENT);
    }

    @Test
    void deliveryIsConfirmedThroughARelay() {
        network.dropPackets(packet -> packet.hasEndpoint(1) && packet.hasEndpoint(2));
        commitTransfers(1, 1);
        awaitCredits(1, 1, 5000);

        Request request = new Request.AwaitDelivery(1, 1, 0);
        awaitReply(sendCall(1, request));

        assertThat(awaitReply(sendCall(1, request))).isInstanceOf(Reply.Value.class);
        assertThat(List.of(getLeaderId(SHARD), getLeaderId(1))).containsExactly(1, 2);
    }

    @Test
    void relayWhoseQueueExpiresCallsIsReplaced() {
        Reply expiry = new Reply.Failure(
                ErrorCode.UNAVAILABLE, "the call was not executed, because it waited in the node's queue for 1000 ms");
        network.dropPackets(packet -> {
            if (packet.senderId() == 1
                    && packet.receiverId() == 3
                    && packet.message() instanceof Message.Call call
                    && call.request() instanceof Request.Relay) {
                events.scheduleMillis(
                        0,
                        () -> cluster.getNode(1)
                                .getProcess()
                                .getNode()
                                .onPeerMessage(3, new Message.CallReply(call.callId(), expiry)));
                return true;
            }
            return false;
        });

        deliveryIsConfirmedThroughARelay();
    }

    @Test
    void failedConfirmationIsNoEvidenceOfAStoppedPair() {
        commitTransfers(1, 1);
        awaitCredits(1, 1, 5000);
        ActiveFault outage = stopShard(1);
        commitTransfers(1, 1);
        SimulatedCreditCalls calls = new SimulatedCreditCalls(simulation);
        List<CreditTotals> totals = IntStream.range(0, SHARD_COUNT)
                .mapToObj(shard -> CreditTotals.decode(
                        calls.query(shard, LedgerQuery.encodeCreditTotals()).join()))
                .toList();

        CompletableFuture<List<String>> violations = calls.findStoppedPairs(totals);
        events.runUntil(violations::isDone, 20_000);

        assertThat(violations).isCompletedExceptionally();
        outage.heal();
    }

    @Test
    void callsToAStoppedShardShareOneSearchForARelay() {
        ActiveFault outage = stopShard(1);
        commitTransfers(1, 1);
        List<Request> relayedRequests = new ArrayList<>();
        network.dropPackets(packet -> packet.message() instanceof Message.Call call
                && call.request() instanceof Request.Relay relay
                && !relayedRequests.add(relay));

        for (int index = 0; index < 1000; index++) {
            CompletableFuture<Reply> unused = sendCall(1, new Request.AwaitDelivery(1, 1, 0));
            events.runFor(1);
        }

        assertThat(relayedRequests).hasSizeBetween(1, 100);
        outage.heal();
    }
}
