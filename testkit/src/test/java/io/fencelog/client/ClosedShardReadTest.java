package io.fencelog.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.testkit.EmbeddedCluster;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(180)
class ClosedShardReadTest {
    private static final byte[] KEY = {1};

    /** At one probe per 50 ms, the absent keys would take 150 s. */
    @Test
    void refusedLookupsDelayNoOtherRead() throws Exception {
        try (EmbeddedCluster cluster = EmbeddedCluster.builder().shards(1).start();
                FencelogTransport transport = FencelogClient.builder()
                        .servers(cluster.getServers())
                        .deadline(Duration.ofMinutes(2))
                        .connectTransport()) {
            transport.append(KEY, KEY, "surviving").join();
            int leaderId = cluster.awaitLeader(0);
            IntStream.rangeClosed(1, 3).filter(nodeId -> nodeId != leaderId).forEach(cluster::crashNode);
            cluster.recoverUnsafely();

            for (int index = 0; index < 3000; index++) {
                transport.lookUp(KEY, "absent-" + index);
            }

            for (int round = 0; round < 3; round++) {
                assertThat(transport.lookUp(KEY, "surviving")).succeedsWithin(Duration.ofSeconds(30));
                assertThat(transport.describe(0)).succeedsWithin(Duration.ofSeconds(30));
            }
        }
    }
}
