package io.fencelog.testkit.http;

import io.fencelog.api.Version;
import io.fencelog.backup.BackupOptions;
import io.fencelog.client.FencelogClient;
import io.fencelog.client.FencelogTransport;
import io.fencelog.server.recovery.OnlineBackup;
import io.fencelog.testkit.EmbeddedCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Writes the data directory and the backup that {@link ReleaseFixtureTest} opens. Each kind of state exists both below a
 * snapshot and in the entries after it. Shard 1 has account 1, and shard 0 has account 4.
 */
public final class ReleaseFixtureWriter {
    private ReleaseFixtureWriter() {}

    /** The only argument is the directory in which to replace the ZIP files of the current release. */
    public static void main(String[] arguments) throws Exception {
        try (EmbeddedCluster cluster = FormatFixtureWriter.startCluster()) {
            JsonClient node = JsonClient.of(cluster, 1);
            Path dataDirectory = cluster.getConfig().getNode(1).dataDirectory();
            Path backupDirectory = dataDirectory.resolveSibling("backup");
            node.openFirstSession("open");
            FormatFixtureWriter.postDeposit(node, "open:1:1:1", 1000, 20_000);
            writePayments(node, "early", 2);
            // The first backup makes both shards write a snapshot, and a run of their keys.
            takeBackup(cluster, backupDirectory);
            writePayments(node, "late", 4);
            node.call("PUT /v1/shards/1/consumers/reports", "{'offset':2}").assertSuccess();
            node.callWithCondition("POST /v1/shards/1/trim", "{'beforeOffset':1}")
                    .assertSuccess();
            node.awaitBalance(4, 220);
            takeBackup(cluster, backupDirectory);
            cluster.crashNode(1);
            replaceFixture(dataDirectory, arguments[0], "data-directory");
            replaceFixture(backupDirectory, arguments[0], "backup");
        }
        KeyRunFixtureWriter.writeFixtures(arguments[0]);
        LedgerFixtureWriter.writeFixtures(arguments[0]);
    }

    private static void writePayments(JsonClient node, String idempotencyKey, int sequence)
            throws InterruptedException {
        FormatFixtureWriter.postTransfer(node, "open:1:1:" + sequence, 100);
        node.call("POST /v1/resolve", "{'requestId':'open:1:1:%d'}".formatted(sequence + 1))
                .assertSuccess();
        postKeyedTransfer(node, idempotencyKey).assertSuccess();
        node.call("POST /v1/ledger/resolve", "{'account':1,'idempotencyKey':'%s-fenced'}".formatted(idempotencyKey))
                .assertSuccess();
    }

    static JsonClient.JsonResponse postKeyedTransfer(JsonClient node, String idempotencyKey)
            throws InterruptedException {
        return node.withKeys(idempotencyKey)
                .call("POST /v1/ledger/transfers", "{'debitAccount':1,'creditAccount':4,'amount':10}");
    }

    static void takeBackup(EmbeddedCluster cluster, Path directory) throws IOException {
        try (FencelogTransport transport =
                        FencelogClient.builder().servers(cluster.getServers()).connectTransport();
                OnlineBackup backup =
                        new OnlineBackup(transport.getMetadata(), transport::call, directory, BackupOptions.DEFAULT)) {
            backup.awaitManifest();
        }
    }

    static void replaceFixture(Path directory, String outputDirectory, String name) throws IOException {
        Path archive = Path.of(outputDirectory, name + "-" + Version.CURRENT + ".zip");
        Files.deleteIfExists(archive);
        FormatFixtureWriter.writeArchive(directory, archive);
    }
}
