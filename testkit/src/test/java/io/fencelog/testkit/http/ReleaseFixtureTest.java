package io.fencelog.testkit.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.LogRecord;
import io.fencelog.backup.BackupDirectory;
import io.fencelog.backup.BackupInventory;
import io.fencelog.backup.BackupVerifier;
import io.fencelog.ledger.LedgerStateMachine;
import io.fencelog.ledger.client.FeedCursor;
import io.fencelog.server.ClusterRestorer;
import io.fencelog.storage.disk.LocalDisk;
import io.fencelog.testkit.EmbeddedCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;
import tools.jackson.databind.JsonNode;

/** Opens the data directories and the backups that releases wrote. Later releases must pass with the same ZIP files. */
class ReleaseFixtureTest {
    static final List<String> RELEASES = List.of("0.4.0", "1e01aa45", "0.5.0", "0.6.0");

    @ParameterizedTest
    @FieldSource("RELEASES")
    void opensDataDirectory(String release) throws Exception {
        try (EmbeddedCluster cluster = ReleasedDirectoryTest.startOnFixture("data-directory-" + release + ".zip")) {
            checkContents(JsonClient.of(cluster, 1), release);
        }
    }

    @ParameterizedTest
    @FieldSource("RELEASES")
    void verifiesReadsAndRestoresBackup(String release, @TempDir Path directory) throws Exception {
        BackupDirectory backups = openVerifiedBackup("backup-" + release + ".zip", directory);
        List<LogRecord> records = new ArrayList<>();
        backups.readLatestBackup().readRecords(1, 0, 100, records::addAll);
        assertThat(records).map(LogRecord::offset).containsExactly(0L, 1L, 2L, 3L, 4L);

        try (EmbeddedCluster cluster = startOnBackup(backups)) {
            checkContents(JsonClient.of(cluster, 1), release);
        }
    }

    static BackupDirectory openVerifiedBackup(String fileName, Path directory) throws IOException {
        ReleasedDirectoryTest.extractFixture(fileName, directory);
        BackupDirectory backups = BackupDirectory.open(new LocalDisk(directory));
        assertThat(BackupVerifier.findProblems(new BackupInventory(backups), LedgerStateMachine::new, bytes -> {}))
                .isEmpty();
        return backups;
    }

    static EmbeddedCluster startOnBackup(BackupDirectory backups) throws IOException, InterruptedException {
        EmbeddedCluster cluster = FormatFixtureWriter.startCluster();
        cluster.crashNode(1);
        cluster.wipeNode(1);
        new ClusterRestorer(backups.readLatestBackup()).restoreNodes(cluster.getConfig(), List.of(1));
        cluster.startNode(1);
        cluster.awaitReady();
        return cluster;
    }

    private static void checkContents(JsonClient node, String release) throws InterruptedException {
        checkPayments(node, "early", 2);
        checkPayments(node, "late", 4);
        node.call("GET /v1/ledger/accounts/1").assertAccount(1, 780);
        node.call("GET /v1/ledger/accounts/4").assertAccount(4, 220);
        boolean hasStatements = RELEASES.indexOf(release) >= RELEASES.indexOf("0.6.0");
        if (!hasStatements) {
            node.call("GET /v1/ledger/accounts/4/entries")
                    .assertBody("{'account':4,'entries':[],'historyCut':'upgrade'}");
        }
        assertThat(node.call("GET /v1/shards/0/records?from=0").assertSuccess().get("records"))
                .hasSize(4);
        JsonNode shard = node.call("GET /v1/shards/1").assertSuccess();
        assertThat(List.of("/trimOffset", "/endOffset", "/checkpoints/reports"))
                .map(field -> shard.at(field).asInt())
                .containsExactly(1, 5, 2);

        node.withKeys("new")
                .sendOnce("POST /v1/ledger/deposits", "{'account':1,'amount':1}")
                .join()
                .assertError(503, "UNAVAILABLE");
        node.call("POST /v1/shards/1/keys/reconcile", "{'generation':%s}".formatted(shard.get("generation")))
                .assertSuccess();
        ReleaseFixtureWriter.postKeyedTransfer(node, "new").assertSuccess();
        node.awaitBalance(4, 230);

        String cursor = new FeedCursor(Collections.nCopies(2, new FeedCursor.Position(0, 0))).toString();
        node.call("GET /v1/ledger/events?cursor=" + cursor).assertError(410, "OFFSET_TRIMMED");
        assertThat(node.call("GET /v1/ledger/events").assertSuccess().required("events"))
                .hasSize(10);

        JsonNode statement = node.call("GET /v1/ledger/accounts/4/entries").assertSuccess();
        assertThat(statement.required("entries")).hasSize(hasStatements ? 5 : 1);
        assertThat(List.of("/entries/0/balanceAfter", "/entries/0/idempotencyKey", "/historyCut"))
                .map(field -> statement.at(field).asString(""))
                .containsExactly("230", "new", hasStatements ? "" : "upgrade");
    }

    /** The transfer with {@code sequence} has the offset before that number, and the keyed one follows it. */
    private static void checkPayments(JsonClient node, String idempotencyKey, int sequence)
            throws InterruptedException {
        String resolve = "{'requestId':'open:1:1:%d'}";
        assertThat(node.call("POST /v1/resolve", resolve.formatted(sequence))
                        .assertSuccess()
                        .get("offset")
                        .asInt())
                .isEqualTo(sequence - 1);
        node.call("POST /v1/resolve", resolve.formatted(sequence + 1)).assertBody("{'outcome':'never'}");
        assertThat(ReleaseFixtureWriter.postKeyedTransfer(node, idempotencyKey)
                        .assertSuccess()
                        .get("offset")
                        .asInt())
                .isEqualTo(sequence);
        assertThat(node.call("GET /v1/ledger/accounts/1/postings/" + idempotencyKey + "-fenced")
                        .assertSuccess()
                        .get("outcome")
                        .asString())
                .isEqualTo("never");
    }
}
