package io.fencelog.ledger.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.client.ClientBuilder;
import io.fencelog.client.FencelogClient;
import io.fencelog.client.FencelogTransport;
import io.fencelog.testkit.EmbeddedCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Of two shards, account 2 is on shard 1, and accounts 4 and 5 are on shard 0. */
@Timeout(120)
class KnownVerdictTest {
    private EmbeddedCluster cluster;
    private ClientBuilder builder;

    @BeforeEach
    void startCluster() throws IOException {
        cluster = EmbeddedCluster.builder()
                .nodes(1)
                .shards(2)
                .stateMachine("ledger")
                .start();
        builder = FencelogClient.builder()
                .servers(cluster.getServers())
                .deadline(Duration.ofMinutes(1))
                .clientId("engine");
    }

    @AfterEach
    void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void clientWhoseEpochHasEndedResolvesATransferAndAwaitsItsCredit() {
        try (FencelogClient client = builder.connect()) {
            LedgerClient ledger = new LedgerClient(client);
            ledger.deposit(5, 100).join();
            LedgerOutcome.Posted posted =
                    (LedgerOutcome.Posted) ledger.transfer(5, 2, 40).join();
            client.fenceClient("engine").join();
            assertThat(ledger.deposit(5, 1).join()).isInstanceOf(LedgerOutcome.Never.class);

            assertThat(ledger.resolve(posted.requestId()).join()).isEqualTo(posted);
            ledger.postCredit(posted).join();
        }
    }

    @Test
    void transferWithinAShardNeedsNoCallAfterItsVerdict() {
        AtomicInteger replyCount = new AtomicInteger();
        try (FencelogTransport transport = builder.callbackExecutor(task -> {
                    replyCount.incrementAndGet();
                    task.run();
                })
                .connectTransport()) {
            replyCount.set(0); // Connecting runs a task that is not a reply.
            KeyedLedgerClient ledger = new KeyedLedgerClient(transport);
            ledger.deposit("funding", 5, 100).join();
            assertThat(ledger.transferAndCredit("rent", 5, 4, 40).join()).isInstanceOf(LedgerOutcome.Posted.class);
            assertThat(replyCount).hasValue(2);
        }
    }
}
