package io.fencelog.testkit.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.testkit.EmbeddedCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Starts a node on a data directory that release 0.2.0 wrote. Later releases must pass with the same ZIP file. */
class ReleasedDirectoryTest {
    @Test
    void keepsRecordsVerdictsAndBalances() throws Exception {
        try (EmbeddedCluster cluster = startOnFixture("data-directory-0.2.0.zip")) {
            JsonClient node = JsonClient.of(cluster, 1);

            JsonNode generation = node.call("GET /v1/shards/1").assertSuccess().get("generation");
            for (int offset = 1; offset < 135; offset++) {
                assertThat(node.call("GET /v1/shards/1/records?limit=1&from=" + offset + "&generation=" + generation)
                                .assertSuccess()
                                .at("/records/0/offset")
                                .asInt())
                        .isEqualTo(offset);
            }
            node.call("POST /v1/resolve", "{'requestId':'open:1:1:5'}").assertBody("{'outcome':'never'}");
            node.call("GET /v1/ledger/accounts/1").assertAccount(1, 150);
            node.awaitBalance(4, 85);
            JsonNode shard = node.callUntil(
                            "GET /v1/shards/1",
                            "",
                            response -> response.status() == 200
                                    && response.body().path("checkpoints").isEmpty())
                    .body();
            assertThat(shard.get("trimOffset").asLong()).isEqualTo(1);
            assertThat(shard.get("endOffset").asLong()).isEqualTo(135);
        }
    }

    /** Starts a one-node cluster on the contents of a ZIP file in the test resources. */
    static EmbeddedCluster startOnFixture(String fileName) throws IOException, InterruptedException {
        EmbeddedCluster cluster = FormatFixtureWriter.startCluster();
        cluster.crashNode(1);
        cluster.wipeNode(1);
        extractFixture(
                fileName, Files.createDirectories(cluster.getConfig().getNode(1).dataDirectory()));
        cluster.startNode(1);
        cluster.confirmCopy();
        return cluster;
    }

    static void extractFixture(String fileName, Path directory) throws IOException {
        try (ZipFile zip = new ZipFile("src/test/resources/" + fileName)) {
            for (ZipEntry entry : Collections.list(zip.entries())) {
                Path file = directory.resolve(entry.getName());
                Files.createDirectories(file.getParent());
                Files.copy(zip.getInputStream(entry), file);
            }
        }
    }
}
