package io.fencelog.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.Committed;
import io.fencelog.api.RecordView;
import io.fencelog.client.FencelogClient;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A leader that computes one wrong result, on real nodes. */
@Timeout(120)
class DivergenceTest {
    /** Returns another result for the first call in this JVM, which is the leader's because it commits first. */
    public static final class WrongOnceMachine extends StatelessMachine {
        private static final AtomicBoolean APPLIED = new AtomicBoolean();

        @Override
        public byte[] apply(RecordView record) {
            return new byte[APPLIED.getAndSet(true) ? 0 : 1];
        }
    }

    @Test
    void onlyTheWrongLeaderHaltsAndAnEmptyDirectoryRepairsIt() throws IOException {
        try (EmbeddedCluster cluster = EmbeddedCluster.builder()
                        .shards(1)
                        .stateMachine(WrongOnceMachine.class)
                        .start();
                FencelogClient client = FencelogClient.builder()
                        .servers(cluster.getServers())
                        .clientId("a")
                        .connect()) {
            assertThat(((Committed) client.append(new byte[1], new byte[1]).join()).result())
                    .isEmpty();
            Polling.waitUntil(
                    Duration.ofSeconds(60),
                    () -> "a halted replica",
                    () -> !findNodeIds(cluster, "differs from the majority's").isEmpty());
            assertThat(client.append(new byte[1], new byte[1]).join()).isInstanceOf(Committed.class);
            List<Integer> haltedIds = findNodeIds(cluster, "halted");
            assertThat(haltedIds).hasSize(1);

            cluster.stopNode(haltedIds.get(0));
            cluster.wipeNode(haltedIds.get(0));
            cluster.startNode(haltedIds.get(0));
            cluster.awaitReady();
            cluster.stopNode(haltedIds.get(0) % 3 + 1);

            assertThat(client.append(new byte[1], new byte[1]).join()).isInstanceOf(Committed.class);
        }
    }

    private static List<Integer> findNodeIds(EmbeddedCluster cluster, String problemText) {
        return Stream.of(1, 2, 3)
                .filter(nodeId -> cluster.getService(nodeId).getStatus().node().replicas().stream()
                        .anyMatch(replica -> String.valueOf(replica.problem()).contains(problemText)))
                .toList();
    }
}
