package io.fencelog.testkit.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.storage.DirectoryInspector;
import io.fencelog.storage.DirectoryReport;
import io.fencelog.storage.disk.LocalDisk;
import io.fencelog.testkit.EmbeddedCluster;
import java.nio.file.DirectoryStream;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Starts a node on a data directory of format version 2. Later releases must pass with the same ZIP file. */
class ArchiveFormatCompatibilityTest {
    @Test
    void readsRecordsThatSegmentsLeftInArchives() throws Exception {
        try (EmbeddedCluster cluster = FormatFixtureWriter.startCluster()) {
            Path directory = replaceDirectory(cluster);
            DirectoryReport report = DirectoryInspector.inspectDirectory(new LocalDisk(directory));
            assertThat(report.formatVersion()).isEqualTo(2);
            assertThat(report.damage()).isEmpty();
            assertThat(directory).isDirectoryContaining("regex:.*/segment(_\\d+){11}");

            cluster.startNode(1);
            cluster.confirmCopy();

            JsonClient node = JsonClient.of(cluster, 1);
            for (int sequence = 1; sequence <= FormatFixtureWriter.BULK_DEPOSIT_COUNT; sequence++) {
                JsonNode record = node.call("GET /v1/shards/1/records?limit=1&from=" + (2 + sequence))
                        .assertSuccess()
                        .at("/records/0");
                assertThat(record.required("requestId").asString()).isEqualTo("bulk:1:1:" + sequence);
                assertThat(Base64.getDecoder().decode(record.required("payload").asString()))
                        .endsWith(new byte[FormatFixtureWriter.ARCHIVED_MEMO_BYTES]);
            }
            node.call("GET /v1/ledger/accounts/1").assertAccount(1, 150);
            node.call("POST /v1/ledger/resolve", "{'requestId':'open:1:1:5'}").assertBody("{'outcome':'never'}");
        }
    }

    private Path replaceDirectory(EmbeddedCluster cluster) throws Exception {
        cluster.crashNode(1);
        cluster.wipeNode(1);
        Path directory = Files.createDirectories(cluster.getConfig().getNode(1).dataDirectory());
        try (FileSystem zip = FileSystems.newFileSystem(Path.of(
                        getClass().getResource("/data-directory-format-2.zip").toURI()));
                DirectoryStream<Path> files = Files.newDirectoryStream(zip.getPath("/"))) {
            for (Path file : files) {
                Files.copy(file, directory.resolve(file.getFileName().toString()));
            }
        }
        return directory;
    }
}
