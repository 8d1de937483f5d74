package io.fencelog.testkit.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.Sharding;
import io.fencelog.protocol.Generation;
import io.fencelog.testkit.EmbeddedCluster;
import java.io.File;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class LostGrantFenceTest {
    @Test
    void fencesClientWhoseGrantItsHomeShardHasLost(@TempDir File copy) throws Exception {
        try (EmbeddedCluster cluster =
                EmbeddedCluster.builder().nodes(1).shards(1).start()) {
            File directory = cluster.getConfig().getNode(1).dataDirectory().toFile();
            JsonClient node = JsonClient.of(cluster, 1);
            cluster.stopNode(1);
            FileUtils.copyDirectory(directory, copy);
            cluster.startNode(1);
            node.openFirstSession("engine");
            cluster.crashNode(1);
            cluster.wipeNode(1);
            FileUtils.copyDirectory(copy, directory);
            cluster.startNode(1);
            long generation = cluster.confirmCopy();

            long epoch = node.callWithCondition("POST /v1/clients/engine/fence")
                    .assertSuccess()
                    .required("epoch")
                    .asLong();

            assertThat(Generation.of(epoch)).isEqualTo(generation);
        }
    }

    @Test
    void delayedCallsDoNotFenceAProcessWhoseGrantWasLost(@TempDir File copy) throws Exception {
        try (EmbeddedCluster cluster =
                EmbeddedCluster.builder().nodes(2).replicas(1).shards(2).start()) {
            int nodeId = cluster.awaitLeader(Sharding.getHomeShard("engine", 2));
            File directory = cluster.getConfig().getNode(nodeId).dataDirectory().toFile();
            JsonClient node = JsonClient.of(cluster, nodeId);
            String fence = "POST /v1/clients/engine/fence?expectedEpoch=1";
            String opening = "{'clientId':'engine','nonce':'%s','expectedEpoch':%d}";
            node.openFirstSession("engine");
            cluster.stopNode(nodeId);
            FileUtils.copyDirectory(directory, copy);
            cluster.startNode(nodeId);
            cluster.awaitReady();
            node.call(fence).assertSuccess();
            node.call("POST /v1/sessions", opening.formatted("second", 2)).assertSuccess();
            cluster.stopNode(nodeId);
            cluster.wipeNode(nodeId);
            FileUtils.copyDirectory(copy, directory);
            cluster.startNode(nodeId);
            long generation = cluster.confirmCopy();
            cluster.reconcileKeys();
            cluster.awaitReady();

            node.call(fence).assertError(409, "EPOCH_MISMATCH");
            node.call("POST /v1/sessions", opening.formatted("delayed", 1)).assertError(409, "EPOCH_MISMATCH");
            node.call("POST /v1/clients/engine/fence?expectedEpoch=2").assertError(409, "EPOCH_MISMATCH");
            node.call("GET /v1/clients/engine").assertBody("{'clientId':'engine','epoch':3}");
            for (int attempt = 0; attempt < 2; attempt++) {
                node.call("POST /v1/sessions", opening.formatted("third", 3))
                        .assertBody("{'epoch':%d,'shardCount':2,'pendingShards':[]}"
                                .formatted(Generation.getBase(generation) + 1));
            }
        }
    }

    @Test
    void fenceThatIsRepeatedAfterARecoveryGetsItsFirstReply(@TempDir File copy) throws Exception {
        try (EmbeddedCluster cluster =
                EmbeddedCluster.builder().nodes(1).shards(1).start()) {
            File directory = cluster.getConfig().getNode(1).dataDirectory().toFile();
            JsonClient node = JsonClient.of(cluster, 1);
            node.openFirstSession("engine");
            String fence = "POST /v1/clients/engine/fence?expectedEpoch=1";
            node.call(fence).assertSuccess();
            cluster.stopNode(1);
            FileUtils.copyDirectory(directory, copy);
            cluster.wipeNode(1);
            FileUtils.copyDirectory(copy, directory);
            cluster.startNode(1);
            cluster.confirmCopy();

            node.call(fence).assertBody("{'epoch':2,'shardCount':1,'pendingShards':[]}");
        }
    }
}
