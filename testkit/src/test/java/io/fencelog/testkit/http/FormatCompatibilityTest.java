package io.fencelog.testkit.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.storage.DirectoryInspector;
import io.fencelog.storage.DirectoryReport;
import io.fencelog.storage.disk.LocalDisk;
import io.fencelog.testkit.EmbeddedCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Starts a node on a data directory that release 0.1.0 wrote. Later releases must pass with the same archive. */
class FormatCompatibilityTest {
    private EmbeddedCluster cluster;
    private JsonClient node;
    private Path directory;

    @BeforeEach
    void restoreDirectory() throws IOException {
        cluster = FormatFixtureWriter.startCluster();
        cluster.crashNode(1);
        cluster.wipeNode(1);
        node = JsonClient.of(cluster, 1);
        directory = Files.createDirectories(cluster.getConfig().getNode(1).dataDirectory());
        try (ZipInputStream input = new ZipInputStream(getClass().getResourceAsStream("/data-directory-0.1.0.zip"))) {
            for (ZipEntry entry = input.getNextEntry(); entry != null; entry = input.getNextEntry()) {
                Files.copy(input, directory.resolve(entry.getName()));
            }
        }
    }

    @AfterEach
    void closeCluster() throws IOException {
        cluster.close();
    }

    @Test
    void inspectsSnapshotsSegmentsAndWalTail() throws IOException {
        DirectoryReport report = DirectoryInspector.inspectDirectory(new LocalDisk(directory));

        assertThat(report.formatVersion()).isEqualTo(1);
        assertThat(report.damage()).isEmpty();
        for (String prefix : List.of("snapshot_-1_", "snapshot_1_", "segment_1_", "open_1_", "wal_")) {
            assertThat(directory).isDirectoryContaining("glob:**/" + prefix + "*");
        }
        assertThat(report.shards())
                .filteredOn(shard -> shard.shard() == 1)
                .singleElement()
                .satisfies(shard -> {
                    assertThat(shard.snapshotIndex()).isPositive();
                    assertThat(shard.lastIndex())
                            .isGreaterThan(shard.history().findLastConsecutiveIndex(shard.snapshotIndex()));
                });
    }

    @Test
    void readsEveryRetainedRecord() throws Exception {
        cluster.startNode(1);
        long generation = cluster.confirmCopy();

        node.callUntil(
                        "GET /v1/shards/1",
                        "",
                        response -> response.status() == 200
                                && response.body().path("checkpoints").isEmpty())
                .assertBody("{'shard':1,'trimOffset':1,'generation':%d,'endOffset':135,'checkpoints':{}}"
                        .formatted(generation));
        node.call("GET /v1/shards/1/records?from=0").assertError(410, "OFFSET_TRIMMED");
        assertRecord(
                1, "open:1:1:3", "02 0100000000000000 4600000000000000 0400000000000000", 0, "00 0100000000000000");
        assertRecord(2, "closed:1:1:1", "01 0100000000000000 0500000000000000", 0, "00");
        for (int sequence = 1; sequence <= FormatFixtureWriter.BULK_DEPOSIT_COUNT; sequence++) {
            assertRecord(
                    2 + sequence,
                    "bulk:1:1:" + sequence,
                    "01 0100000000000000 0100000000000000",
                    FormatFixtureWriter.BULK_MEMO_BYTES,
                    "00");
        }
        assertRecord(133, "open:1:1:4", "02 0100000000000000 e803000000000000 0400000000000000", 0, "01");
        assertRecord(
                134, "open:1:1:6", "02 0100000000000000 0f00000000000000 0400000000000000", 0, "00 0200000000000000");
    }

    @Test
    void keepsVerdicts() throws Exception {
        cluster.startNode(1);
        cluster.confirmCopy();

        String committed = "{'outcome':'committed','duplicate':true,%s}";
        assertVerdict("open:1:1:1", committed.formatted("'shard':1,'detailsTrimmed':true"));
        assertVerdict("open:1:1:2", "{'outcome':'never'}");
        assertVerdict("open:1:1:3", committed.formatted("'shard':1,'offset':1,'result':'ok','pairNumber':1"));
        assertVerdict("open:1:1:4", committed.formatted("'shard':1,'offset':133,'result':'insufficient_funds'"));
        assertVerdict("open:1:1:5", "{'outcome':'never'}");
        assertVerdict("open:1:1:6", committed.formatted("'shard':1,'offset':134,'result':'ok','pairNumber':2"));
        assertVerdict("open:0:1:1", committed.formatted("'shard':0,'offset':0,'result':'ok'"));
        assertVerdict("closed:1:1:1", committed.formatted("'shard':1,'offset':2,'result':'ok'"));
        node.call("POST /v1/ledger/deposits", "{'requestId':'closed:1:1:2','account':1,'amount':1}")
                .assertBody("{'outcome':'never','sessionClosed':true}");
        node.call("GET /v1/clients/open").assertBody("{'clientId':'open','epoch':1}");
    }

    @Test
    void keepsBalancesAndCreditsTheTransferInTransit() throws Exception {
        cluster.startNode(1);
        cluster.confirmCopy();

        node.call("GET /v1/ledger/accounts/1").assertAccount(1, 150);
        node.awaitBalance(4, 85);
    }

    private void assertVerdict(String requestId, String expectedJson) throws InterruptedException {
        node.call("POST /v1/ledger/resolve", "{'requestId':'%s'}".formatted(requestId))
                .assertBody(expectedJson);
    }

    private void assertRecord(long offset, String requestId, String operationHex, int memoBytes, String resultHex)
            throws InterruptedException {
        JsonNode generation = node.call("GET /v1/shards/1").assertSuccess().get("generation");
        JsonNode record = node.call("GET /v1/shards/1/records?limit=1&from=" + offset + "&generation=" + generation)
                .assertSuccess()
                .at("/records/0");
        byte[] operation = parseHex(operationHex);
        assertThat(record.required("requestId").asString()).isEqualTo(requestId);
        assertThat(record.required("key").asString()).isEqualTo("1");
        assertThat(Base64.getDecoder().decode(record.required("payload").asString()))
                .isEqualTo(Arrays.copyOf(operation, operation.length + memoBytes));
        assertThat(Base64.getDecoder().decode(record.required("result").asString()))
                .isEqualTo(parseHex(resultHex));
    }

    private static byte[] parseHex(String hex) {
        return HexFormat.of().parseHex(hex.replace(" ", ""));
    }
}
