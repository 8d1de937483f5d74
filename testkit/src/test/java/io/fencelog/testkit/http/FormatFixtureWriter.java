package io.fencelog.testkit.http;

import io.fencelog.server.config.ClusterConfig;
import io.fencelog.testkit.EmbeddedCluster;
import io.fencelog.testkit.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;

/**
 * Writes the data directory that {@link FormatCompatibilityTest} opens, in the current format. Of the two shards, shard 1
 * has account 1 and shard 0 has account 4.
 */
public final class FormatFixtureWriter {
    private static final String CLUSTER_ID = "format-fixture";
    private static final Set<Integer> REGISTERED_PORTS = Set.of(10_880, 10_890, 12_130, 12_380, 15_390);

    /** Together these deposits exceed one segment. Their memos are zeros, which keeps the archive small. */
    static final int BULK_DEPOSIT_COUNT = 130;

    /** The size in the fixture of release 0.1.0. */
    static final int BULK_MEMO_BYTES = 512 << 10;

    /** The size since format version 2. An entry must fit in one frame to stay in an archive. */
    static final int ARCHIVED_MEMO_BYTES = 511 << 10;

    private FormatFixtureWriter() {}

    /** The only argument is the ZIP file to create. */
    public static void main(String[] arguments) throws Exception {
        try (EmbeddedCluster cluster = startCluster()) {
            JsonClient node = JsonClient.of(cluster, 1);
            Path directory = cluster.getConfig().getNode(1).dataDirectory();
            node.callWithCondition("PUT /v1/config/snapshotIntervalBytes", "{'value':1024}")
                    .assertSuccess();
            writeSnapshottedHistory(node);
            Polling.waitUntil(
                    Duration.ofSeconds(30),
                    () -> "a snapshot of both shards",
                    () -> hasSnapshot(directory, 1) && hasSnapshot(directory, -1));
            node.callWithCondition("PUT /v1/config/snapshotIntervalBytes", "{'value':1073741824}")
                    .assertSuccess();
            writeWalTail(node);
            // The node is idle but running, so the archive holds what SIGKILL would leave.
            writeArchive(directory, Path.of(arguments[0]));
        }
    }

    /** Avoids the ports that fixtures have registered: a concurrent test's node would find its original running there. */
    static EmbeddedCluster startCluster() throws IOException {
        EmbeddedCluster cluster = EmbeddedCluster.builder()
                .nodes(1)
                .configure(config ->
                        REGISTERED_PORTS.contains(config.getNode(1).listen().clientPort())
                                ? config
                                : ClusterConfig.of(CLUSTER_ID, 2, 1, "ledger", config.nodes()))
                .start();
        if (cluster.getConfig().clusterId().equals(CLUSTER_ID)) {
            return cluster;
        }
        cluster.close();
        return startCluster();
    }

    private static void writeSnapshottedHistory(JsonClient node) throws InterruptedException {
        for (String clientId : List.of("open", "closed", "bulk")) {
            node.openFirstSession(clientId);
        }
        postDeposit(node, "open:1:1:1", 100, 0);
        node.call("POST /v1/resolve", "{'requestId':'open:1:1:2'}").assertSuccess();
        postTransfer(node, "open:1:1:3", 70);
        node.awaitBalance(4, 70);
        postDeposit(node, "closed:1:1:1", 5, 0);
        node.call("POST /v1/sessions/close", "{'clientId':'closed','epoch':1}").assertSuccess();
        node.call("PUT /v1/shards/1/consumers/reports", "{'offset':2}").assertSuccess();
        node.callWithCondition("POST /v1/shards/1/trim", "{'beforeOffset':1}").assertSuccess();
        for (int sequence = 1; sequence <= BULK_DEPOSIT_COUNT; sequence++) {
            postDeposit(node, "bulk:1:1:" + sequence, 1, ARCHIVED_MEMO_BYTES);
            // Grows the log of the metadata shard beyond its snapshot interval.
            node.callWithCondition("PUT /v1/config/snapshotIntervalBytes", "{'value':%d}".formatted(1024 + sequence))
                    .assertSuccess();
        }
    }

    private static void writeWalTail(JsonClient node) throws InterruptedException {
        postTransfer(node, "open:1:1:4", 1000);
        node.call("POST /v1/resolve", "{'requestId':'open:1:1:5'}").assertSuccess();
        postTransfer(node, "open:1:1:6", 15);
    }

    static void postDeposit(JsonClient node, String requestId, long amount, int memoBytes) throws InterruptedException {
        String body = "{'requestId':'%s','account':1,'amount':%d,'memo':'%s'}"
                .formatted(requestId, amount, Base64.getEncoder().encodeToString(new byte[memoBytes]));
        node.call("POST /v1/ledger/deposits", body).assertSuccess();
    }

    static void postTransfer(JsonClient node, String requestId, long amount) throws InterruptedException {
        String body = "{'requestId':'%s','debitAccount':1,'creditAccount':4,'amount':%d}".formatted(requestId, amount);
        node.call("POST /v1/ledger/transfers", body).assertSuccess();
    }

    private static boolean hasSnapshot(Path directory, int shard) {
        return Stream.of(directory.toFile().list()).anyMatch(name -> name.startsWith("snapshot_" + shard + "_"));
    }

    static void writeArchive(Path directory, Path archive) throws IOException {
        try (ZipOutputStream output =
                        new ZipOutputStream(Files.newOutputStream(archive, StandardOpenOption.CREATE_NEW));
                Stream<Path> files = Files.walk(directory).filter(Files::isRegularFile)) {
            for (Path file : files.sorted().toList()) {
                output.putNextEntry(new ZipEntry(directory.relativize(file).toString()));
                Files.copy(file, output);
            }
        }
    }
}
