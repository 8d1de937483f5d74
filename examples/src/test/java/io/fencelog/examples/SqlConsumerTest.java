package io.fencelog.examples;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fencelog.api.Committed;
import io.fencelog.api.ShardDescription;
import io.fencelog.api.internal.Futures;
import io.fencelog.client.BatchRecord;
import io.fencelog.client.FencelogClient;
import io.fencelog.client.FencelogTransport;
import io.fencelog.testkit.EmbeddedCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SqlConsumerTest {
    private static final int KEY_COUNT = 100;
    private static final int RECORDS_PER_ROUND = 2000;
    private static final int ROUND_COUNT = 3;

    @TempDir
    Path directory;

    @Test
    void countsEveryRecordOnceAcrossKillsAndALeaderCrash() throws Exception {
        Path file = directory.resolve("latest.db");
        try (EmbeddedCluster cluster = EmbeddedCluster.builder().start();
                FencelogClient client = FencelogClient.builder()
                        .servers(cluster.getServers())
                        .clientId("test")
                        .connect()) {
            String[] arguments = {SqlConsumer.class.getName(), cluster.getServers(), file.toString()};
            for (int round = 1; round < ROUND_COUNT; round++) {
                try (JavaProcess consumer = new JavaProcess(directory, arguments)) {
                    appendRound(client, round);
                    consumer.readLine();
                }
            }
            try (JavaProcess consumer = new JavaProcess(directory, arguments)) {
                cluster.crashLeader(0);
                appendRound(client, ROUND_COUNT);
                Set<String> expectedLines = new HashSet<>();
                for (ShardDescription shard :
                        Futures.collectShards(2, client::describe).join()) {
                    expectedLines.add("shard " + shard.shard() + " stored before offset " + shard.endOffset());
                }
                while (!expectedLines.isEmpty()) {
                    expectedLines.remove(consumer.readLine());
                }
            }
            assertThat(client.describe(0).join().checkpoints()).containsKey(SqlConsumer.CONSUMER_NAME);
        }
        try (Connection database = DriverManager.getConnection("jdbc:sqlite:" + file);
                ResultSet rows = Sql.prepareStatement(
                                database,
                                "SELECT count(*) FROM latest WHERE record_count = ? AND payload = ?",
                                ROUND_COUNT * RECORDS_PER_ROUND / KEY_COUNT,
                                new byte[] {ROUND_COUNT})
                        .executeQuery()) {
            assertThat(rows.getInt(1)).isEqualTo(KEY_COUNT);
        }
    }

    @Test
    void restartedConsumerStopsIfTheShardLostRecordsThatItStored() throws Exception {
        try (EmbeddedCluster cluster = EmbeddedCluster.builder().shards(1).start();
                FencelogTransport transport =
                        FencelogClient.builder().servers(cluster.getServers()).connectTransport()) {
            String[] arguments = {
                SqlConsumer.class.getName(),
                cluster.getServers(),
                directory.resolve("latest.db").toString()
            };
            cluster.stopNode(1);
            appendRecords(transport, 1);
            try (JavaProcess consumer = new JavaProcess(directory, arguments)) {
                awaitStoredPage(consumer);
            }
            cluster.crashNode(2);
            cluster.crashNode(3);
            cluster.startNode(1);
            cluster.recoverUnsafely();
            cluster.reconcileKeys();
            appendRecords(transport, 2);

            try (JavaProcess consumer = new JavaProcess(directory, arguments)) {
                assertThatThrownBy(() -> awaitStoredPage(consumer)).hasMessageContaining("HISTORY_LOST");
            }
        }
    }

    @Test
    void storesNoPageThatAnotherInstanceHasStored() throws Exception {
        checkNothingIsCounted("UPDATE offsets SET next_offset = next_offset + 100", "another instance has stored");
    }

    /** Like a write error, the trigger makes SQLite roll the transaction back by itself. */
    @Test
    void storesNoPartOfAPageAfterAWriteError() throws Exception {
        checkNothingIsCounted(
                "CREATE TRIGGER failure BEFORE INSERT ON generations BEGIN SELECT RAISE(ROLLBACK, 'scripted'); END",
                "cannot store a page");
    }

    /** Stores one record per shard, runs {@code sql}, and expects that the consumer fails without counting a second one. */
    private void checkNothingIsCounted(String sql, String expectedMessage) throws Exception {
        Path file = directory.resolve("latest.db");
        try (EmbeddedCluster cluster =
                        EmbeddedCluster.builder().nodes(1).shards(8).start();
                FencelogClient client = FencelogClient.builder()
                        .servers(cluster.getServers())
                        .clientId("test")
                        .connect();
                JavaProcess consumer =
                        new JavaProcess(directory, SqlConsumer.class.getName(), cluster.getServers(), file.toString());
                Connection database = DriverManager.getConnection("jdbc:sqlite:" + file)) {
            Map<Integer, BatchRecord> recordsByShard = new HashMap<>();
            IntStream.range(0, KEY_COUNT)
                    .mapToObj(index -> new byte[] {(byte) index})
                    .forEach(key -> recordsByShard.put(client.getShard(key), new BatchRecord(key, key)));
            List<BatchRecord> records = List.copyOf(recordsByShard.values());
            client.appendBatch(records).join();
            for (int index = 0; index < records.size(); index++) {
                awaitStoredPage(consumer);
            }

            Sql.executeUpdate(database, sql);
            client.appendBatch(records).join();

            assertThatThrownBy(() -> awaitStoredPage(consumer)).hasMessageContaining(expectedMessage);
            try (ResultSet rows = Sql.prepareStatement(database, "SELECT sum(record_count) FROM latest")
                    .executeQuery()) {
                assertThat(rows.getInt(1)).isEqualTo(records.size());
            }
        }
    }

    private static void awaitStoredPage(JavaProcess consumer) throws IOException {
        String line;
        do {
            line = consumer.readLine();
        } while (!line.contains("stored before offset"));
    }

    private static void appendRecords(FencelogTransport transport, int count) {
        try (FencelogClient client = transport.connectClient("test").join()) {
            IntStream.range(0, count)
                    .forEach(unused -> client.append(new byte[1], new byte[1]).join());
        }
    }

    private static void appendRound(FencelogClient client, int round) {
        IntStream.range(0, RECORDS_PER_ROUND)
                .mapToObj(index -> client.append(new byte[] {(byte) (index % KEY_COUNT)}, new byte[] {(byte) round}))
                .toList()
                .forEach(outcome -> assertThat(outcome.join()).isInstanceOf(Committed.class));
    }
}
