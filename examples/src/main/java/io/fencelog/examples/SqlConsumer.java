package io.fencelog.examples;

import io.fencelog.api.LogRecord;
import io.fencelog.api.RecordPage;
import io.fencelog.client.FencelogTransport;
import io.fencelog.client.Subscription;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps a SQLite table {@code latest} in step with the log: each key's last payload and its number of records. A page
 * and the offset after it are stored in one transaction, so every record counts once across restarts. With the
 * page's generation, the consumer stops if a recovery has removed records that the table includes.
 */
public final class SqlConsumer {
    static final String CONSUMER_NAME = "sql-consumer";

    private final FencelogTransport log;
    private final Connection database;

    private SqlConsumer(FencelogTransport log, Connection database) throws SQLException {
        this.log = log;
        this.database = database;
        Sql.executeUpdate(
                database,
                "CREATE TABLE IF NOT EXISTS latest (key BLOB PRIMARY KEY, payload BLOB, record_count INTEGER)");
        Sql.executeUpdate(
                database, "CREATE TABLE IF NOT EXISTS offsets (shard INTEGER PRIMARY KEY, next_offset INTEGER)");
        Sql.executeUpdate(
                database, "CREATE TABLE IF NOT EXISTS generations (shard INTEGER PRIMARY KEY, generation INTEGER)");
        database.setAutoCommit(false);
    }

    public static void main(String[] arguments) throws SQLException {
        if (arguments.length != 2) {
            System.err.println("usage: SqlConsumer HOST:PORT,... DATABASE_FILE");
            System.exit(2);
        }
        try (Connection database = DriverManager.getConnection("jdbc:sqlite:" + arguments[1]);
                FencelogTransport log = Clients.createBuilder(arguments[0]).connectTransport()) {
            SqlConsumer consumer = new SqlConsumer(log, database);
            CompletableFuture<?>[] completions = new CompletableFuture<?>[log.getShardCount()];
            for (int shard = 0; shard < completions.length; shard++) {
                completions[shard] = consumer.followShard(shard).getCompletion();
            }
            CompletableFuture.anyOf(completions).join();
        }
    }

    private Subscription followShard(int shard) throws SQLException {
        long offset = loadNumber("SELECT next_offset FROM offsets WHERE shard = ?", shard);
        long generation = loadNumber("SELECT generation FROM generations WHERE shard = ?", shard);
        // The checkpoint only holds back trimming. The offset to resume from is the one in the database.
        log.setCheckpoint(CONSUMER_NAME, shard, offset, generation).join();
        return log.subscribe(shard, offset, generation, page -> {
            try {
                storePage(shard, page);
            } catch (SQLException e) {
                throw new IllegalStateException("cannot store a page of shard=" + shard, e);
            }
            System.out.println("shard " + shard + " stored before offset " + page.nextOffset());
            log.setCheckpoint(CONSUMER_NAME, shard, page.nextOffset(), page.generation());
        });
    }

    private synchronized long loadNumber(String sql, int shard) throws SQLException {
        try (PreparedStatement query = Sql.prepareStatement(database, sql, shard);
                ResultSet rows = query.executeQuery()) {
            return rows.next() ? rows.getLong(1) : 0;
        }
    }

    private synchronized void storePage(int shard, RecordPage page) throws SQLException {
        try {
            for (LogRecord record : page.records()) {
                Sql.executeUpdate(database, """
                        INSERT INTO latest VALUES (?, ?, 1)
                        ON CONFLICT (key) DO UPDATE SET payload = excluded.payload, record_count = record_count + 1""", record.key(), record.payload());
            }
            Sql.executeUpdate(database, "REPLACE INTO offsets VALUES (?, ?)", shard, page.nextOffset());
            Sql.executeUpdate(database, "REPLACE INTO generations VALUES (?, ?)", shard, page.generation());
            database.commit();
        } catch (SQLException e) {
            database.rollback();
            throw e;
        }
    }
}
