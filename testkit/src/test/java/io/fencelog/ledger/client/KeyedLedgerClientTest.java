package io.fencelog.ledger.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fencelog.api.Committed;
import io.fencelog.api.LogRecord;
import io.fencelog.client.FencelogTransport;
import io.fencelog.testkit.EmbeddedCluster;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Of two shards, accounts 1 to 3 are on shard 1, and accounts 4 to 7 on shard 0. */
class KeyedLedgerClientTest {
    @Test
    void repetitionGetsTheFirstOutcomeAfterATrim() throws Exception {
        try (EmbeddedCluster cluster = EmbeddedCluster.builder()
                        .shards(2)
                        .stateMachine("ledger")
                        .start();
                FencelogTransport transport = cluster.connectTransport()) {
            KeyedLedgerClient ledger = new KeyedLedgerClient(transport);
            LedgerOutcome refused = ledger.transfer("early", 5, 2, 40).join();
            ledger.deposit("funding", 5, 100).join();
            assertThat(ledger.lookUp("rent", 5).join()).isEmpty();
            LedgerOutcome.Posted posted = (LedgerOutcome.Posted)
                    ledger.transferAndCredit("rent", 5, 2, 40).join();
            assertThat(ledger.lookUp("rent", 5).join()).contains(posted);
            assertThat(transport.awaitDelivery(posted.requestId(), 1, 1).join()).isInstanceOf(Committed.class);
            LogRecord record =
                    transport.read(0, posted.offset(), 1).join().records().get(0);
            assertThat(List.of(record.requestId(), record.idempotencyKey()))
                    .isEqualTo(List.of(posted.requestId(), "rent"));

            assertThat(transport.trim(0, posted.offset() + 1).join().trimOffset())
                    .isGreaterThan(posted.offset());
            assertThat(ledger.transfer("early", 5, 2, 40).join())
                    .isEqualTo(refused)
                    .isInstanceOf(LedgerOutcome.Refused.class);
            assertThat(ledger.transferAndCredit("rent", 5, 2, 40).join()).isEqualTo(posted);
            assertThat(ledger.resolve("rent", 5).join())
                    .isEqualTo(new LedgerOutcome.Posted(
                            posted.requestId(), posted.offset(), null, new PaymentKey(5, "rent")));
            assertThat(ledger.resolve("rent", 2).join())
                    .isInstanceOf(LedgerOutcome.Never.class)
                    .asString()
                    .contains("account=2 operation=outgoing_transfer_or_deposit");
            assertThatThrownBy(ledger.transfer("rent", 5, 2, 41)::join)
                    .hasMessageContainingAll("PAYLOAD_MISMATCH", "account=5 operation=transfer");
            assertThat(ledger.getBalance(2).join()).isEqualTo(40);
        }
    }
}
