package io.fencelog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.Committed;
import io.fencelog.client.FencelogClient;
import io.fencelog.client.FencelogTransport;
import io.fencelog.ledger.Accounts;
import io.fencelog.ledger.client.KeyedLedgerClient;
import io.fencelog.ledger.client.LedgerOutcome;
import io.fencelog.testkit.EmbeddedCluster;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class KeyedDeliveryTest {
    @Test
    void awaitsTheMessageOfAKeyedRequest() throws IOException {
        try (EmbeddedCluster cluster = EmbeddedCluster.builder()
                        .nodes(1)
                        .shards(2)
                        .stateMachine("ledger")
                        .start();
                FencelogTransport transport =
                        FencelogClient.builder().servers(cluster.getServers()).connectTransport()) {
            KeyedLedgerClient ledger = new KeyedLedgerClient(transport);
            ledger.deposit("funding", 1, 10).join();
            LedgerOutcome transfer = ledger.transfer("payment", 1, 4, 7).join();

            assertThat(transport
                            .awaitDelivery(transfer.requestId(), Accounts.getShard(4, 2), 1)
                            .join())
                    .isInstanceOf(Committed.class);
            assertThat(ledger.getBalance(4).join()).isEqualTo(7);
        }
    }
}
