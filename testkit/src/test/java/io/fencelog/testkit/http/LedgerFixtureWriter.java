package io.fencelog.testkit.http;

import io.fencelog.api.Version;
import io.fencelog.backup.BackupFollower;
import io.fencelog.backup.BackupManifest;
import io.fencelog.backup.BackupOptions;
import io.fencelog.backup.BackupProgress;
import io.fencelog.backup.BackupPruner;
import io.fencelog.backup.FollowOptions;
import io.fencelog.client.FencelogClient;
import io.fencelog.client.FencelogTransport;
import io.fencelog.server.recovery.BackupSession;
import io.fencelog.storage.objects.DirectoryStore;
import io.fencelog.storage.objects.ObjectStore;
import io.fencelog.testkit.EmbeddedCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import tools.jackson.databind.node.ObjectNode;

/**
 * Writes the data directory, the archive and the answers that {@link LedgerFixtureTest} compares. Every operation of the ledger exists
 * both below a snapshot and in the entries after it. Shard 1 has account 1, and shard 0 has account 4.
 */
final class LedgerFixtureWriter implements BackupFollower.Listener {
    /** 2100-01-01, less one day. Keys with this time outlast every retention. */
    static final long CREATED_AT_MILLIS = 4_102_358_400_000L;

    /** 2020-06-01. */
    static final long EXPIRED_MILLIS = 1_590_969_600_000L;

    private final JsonClient node;
    private final List<String> paths = new ArrayList<>();
    private final Semaphore backupCount = new Semaphore(0);

    private LedgerFixtureWriter(JsonClient node) {
        this.node = node;
    }

    static void writeFixtures(String outputDirectory) throws IOException, InterruptedException {
        try (EmbeddedCluster cluster = FormatFixtureWriter.startCluster()) {
            LedgerFixtureWriter writer = new LedgerFixtureWriter(JsonClient.of(cluster, 1));
            Path dataDirectory = cluster.getConfig().getNode(1).dataDirectory();
            Path archiveDirectory = dataDirectory.resolveSibling("archive");
            writer.expireKey();
            writer.postOperations("early", 1);
            writer.followCluster(cluster, archiveDirectory);
            Files.write(Path.of(outputDirectory, "ledger-answers-" + Version.CURRENT + ".txt"), writer.readAnswers());
            cluster.crashNode(1);
            ReleaseFixtureWriter.replaceFixture(dataDirectory, outputDirectory, "ledger");
            ReleaseFixtureWriter.replaceFixture(archiveDirectory, outputDirectory, "ledger-archive");
        }
    }

    /** Returns the answer without the fields that a recovery changes. */
    static String readAnswer(JsonClient node, String path) throws InterruptedException {
        ObjectNode answer = (ObjectNode) node.call("GET " + path).assertSuccess();
        return answer.remove(List.of("generation", "nextCursor")).toString();
    }

    @Override
    public void onBackup(BackupManifest manifest, BackupProgress progress) {
        backupCount.release();
    }

    @Override
    public void onProblem(String description) {
        System.err.println(description);
    }

    /** The first backup makes both shards write a snapshot, and a run of their keys. */
    private void followCluster(EmbeddedCluster cluster, Path directory) throws IOException, InterruptedException {
        try (ObjectStore store = new DirectoryStore(directory);
                FencelogTransport transport =
                        FencelogClient.builder().servers(cluster.getServers()).connectTransport()) {
            try (BackupSession session = new BackupSession(transport.getMetadata(), transport::call, store)) {
                var unused = new BackupFollower(
                                session.getSource(),
                                store,
                                BackupOptions.DEFAULT,
                                FollowOptions.DEFAULT,
                                session::createDelayedExecutor,
                                this)
                        .start();
                backupCount.acquire();
                postOperations("late", 2);
                // A backup that is running may have cut before the last credit.
                backupCount.drainPermits();
                backupCount.acquire(2);
            }
            BackupPruner.prune(store, System.currentTimeMillis(), false);
        }
    }

    private void expireKey() throws InterruptedException {
        changeSetting("requireKeyTime", 1);
        post("deposits", "first", "'account':1,'amount':1");
        changeSetting("idempotencyKeyRetentionMillis", Duration.ofDays(1).toMillis());
        node.callUntil(
                "GET /v1/ledger/accounts/1/postings/expired?createdAtMillis=" + EXPIRED_MILLIS,
                "",
                response -> response.status() == 410);
    }

    private void changeSetting(String name, long value) throws InterruptedException {
        node.callWithCondition("PUT /v1/config/" + name, "{'value':%d}".formatted(value))
                .assertSuccess();
    }

    /** Leaves a hold of 300 EUR open, and pays account 4 another 57 EUR. */
    private void postOperations(String prefix, int round) throws InterruptedException {
        String hold = "'account':1,'currency':'EUR','amount':%d,'timeoutMillis':%d";
        long timeoutMillis = Duration.ofDays(3650).toMillis();
        String legs =
                "'debitAccount':1,'currency':'EUR','legs':[{'creditAccount':4,'amount':20},{'creditAccount':2,'amount':%d},"
                        + "{'creditAccount':4,'amount':%d}]";
        post("deposits", prefix + "-deposit", "'account':1,'currency':'EUR','amount':1000,'memo':'bWVtbw=='");
        post("account-settings", prefix + "-limit", "'account':1,'currency':'USD','overdraftLimit':" + 50 * round);
        post("withdrawals", prefix + "-withdrawal", "'account':1,'currency':'USD','amount':40");
        post("transfers", prefix + "-legs", legs.formatted(5, 7));
        post("holds", prefix + "-open", hold.formatted(300, timeoutMillis));
        post("holds", prefix + "-captured", hold.formatted(50, timeoutMillis));
        post("captures", prefix + "-excess", legs.formatted(21, 10) + ",'holdKey':'" + prefix + "-captured'");
        post("captures", prefix + "-capture", legs.formatted(3, 10) + ",'holdKey':'" + prefix + "-captured'");
        post("holds", prefix + "-voided", hold.formatted(60, timeoutMillis));
        post("holds", prefix + "-expired", hold.formatted(70, 1));
        for (String holdKey : List.of(prefix + "-voided", prefix + "-overtaken")) {
            post(
                    "voids",
                    holdKey + "-void",
                    "'account':1,'holdKey':'%s','holdCreatedAtMillis':%d".formatted(holdKey, CREATED_AT_MILLIS));
        }
        paths.add("/v1/ledger/accounts/1/postings/" + prefix + "-overtaken");
        post("account-settings", prefix + "-freeze", "'account':1,'currency':'CHF','frozen':true");
        post("withdrawals", prefix + "-frozen", "'account':1,'currency':'CHF','amount':1");
        node.callUntil(
                "GET /v1/ledger/accounts/1?currency=EUR",
                "",
                response -> response.body().path("held").asInt() == 300 * round);
        node.callUntil(
                "GET /v1/ledger/accounts/4?currency=EUR",
                "",
                response -> response.body().path("balance").asInt() == 57 * round);
    }

    private void post(String route, String idempotencyKey, String fields) throws InterruptedException {
        node.withKeys(idempotencyKey)
                .call("POST /v1/ledger/" + route, "{%s,'createdAtMillis':%d}".formatted(fields, CREATED_AT_MILLIS))
                .assertSuccess();
        paths.add("/v1/ledger/accounts/1/postings/" + idempotencyKey);
    }

    /** Returns lines of a path, a space and its answer. */
    private List<String> readAnswers() throws InterruptedException {
        paths.addAll(List.of("/v1/shards/0/records?from=0", "/v1/shards/1/records?from=0", "/v1/ledger/audit"));
        for (String balance : List.of(
                "1%s?currency=EUR", "1%s?currency=USD", "1%s?currency=CHF", "2%s?currency=EUR", "4%s?currency=EUR")) {
            paths.add("/v1/ledger/accounts/" + balance.formatted(""));
            paths.add("/v1/ledger/accounts/" + balance.formatted("/entries"));
        }
        List<String> lines = new ArrayList<>();
        for (String path : paths) {
            lines.add(path + " " + readAnswer(node, path));
        }
        return lines;
    }
}
