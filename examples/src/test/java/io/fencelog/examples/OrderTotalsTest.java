package io.fencelog.examples;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.Committed;
import io.fencelog.api.LogRecord;
import io.fencelog.api.MessagePair;
import io.fencelog.api.MessageStream;
import io.fencelog.api.Never;
import io.fencelog.api.Outcome;
import io.fencelog.api.RequestId;
import io.fencelog.api.Verdict;
import io.fencelog.client.FencelogClient;
import io.fencelog.testkit.EmbeddedCluster;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class OrderTotalsTest {
    private static final int ORDER_COUNT = 200;

    @Test
    void everyOrderIsReportedOnceAcrossACrashOfTheDestinationsLeader() throws Exception {
        try (EmbeddedCluster cluster = EmbeddedCluster.builder()
                        .shards(4)
                        .stateMachine(OrderTotals.class)
                        .start();
                FencelogClient client = FencelogClient.builder()
                        .servers(cluster.getServers())
                        .clientId("shop")
                        .connect()) {
            List<Committed> orders = new ArrayList<>();
            for (int amount = 1; amount <= ORDER_COUNT; amount++) {
                orders.add(appendOrder(client, amount));
                if (amount == ORDER_COUNT / 2) {
                    cluster.crashLeader(OrderTotals.TOTAL_SHARD);
                }
            }

            List<RequestId> reportIds = new ArrayList<>();
            for (Committed order : orders) {
                long pairNumber = Long.parseLong(new String(order.result(), StandardCharsets.US_ASCII));
                Verdict report = client.awaitDelivery(order.requestId(), OrderTotals.TOTAL_SHARD, pairNumber)
                        .join();
                assertThat(((Committed) report).result()).isNotEmpty();
                assertThat(MessageStream.of(report.requestId()))
                        .contains(new MessageStream(order.requestId().shard(), 0));
                reportIds.add(report.requestId());
            }

            assertThat(client.query(OrderTotals.TOTAL_SHARD, new byte[0]).join())
                    .asString()
                    .isEqualTo("20100");
            assertThat(client.read(OrderTotals.TOTAL_SHARD, 0, 1000).join().records())
                    .extracting(LogRecord::requestId)
                    .filteredOn(id -> MessageStream.of(id).isPresent())
                    .containsExactlyInAnyOrderElementsOf(reportIds);
            MessagePair sent = client.describeMessages(3).join().get(OrderTotals.TOTAL_SHARD);
            MessagePair received =
                    client.describeMessages(OrderTotals.TOTAL_SHARD).join().get(3);
            assertThat(received.receivedCount()).isPositive().isEqualTo(sent.sentCount());
            assertThat(received.receivedHash()).isNotZero().isEqualTo(sent.sentHash());
        }
    }

    private static Committed appendOrder(FencelogClient client, int amount) {
        byte[] digits = Integer.toString(amount).getBytes(StandardCharsets.US_ASCII);
        Outcome outcome = client.append(digits, digits).join();
        return outcome instanceof Never ? appendOrder(client, amount) : (Committed) outcome;
    }
}
