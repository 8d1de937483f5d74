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
 * page's generation, the consumer stops if a recovery has removed records that the table includes. It also stops if another
 * instance has stored the page.
 */
public final class SqlConsumer {
    static final String CONSUMER_NAME = "sql-consumer";

    private final FencelogTransport log;
    private final String databaseUrl;

    private SqlConsumer(FencelogTransport log, String databaseUrl) throws SQLException {
        this.log = log;
        this.databaseUrl = databaseUrl;
        try (Connection database = DriverManager.getConnection(databaseUrl)) {
            Sql.executeUpdate(
                    database,
                    "CREATE TABLE IF NOT EXISTS latest (key BLOB PRIMARY KEY, payload BLOB, record_count INTEGER)");
            Sql.executeUpdate(
                    database, "CREATE TABLE IF NOT EXISTS offsets (shard INTEGER PRIMARY KEY, next_offset INTEGER)");
            Sql.executeUpdate(
                    database, "CREATE TABLE IF NOT EXISTS generations (shard INTEGER PRIMARY KEY, generation INTEGER)");
        }
    }

    public static void main(String[] arguments) throws SQLException {
        if (arguments.length != 2) {
            System.err.println("usage: SqlConsumer HOST:PORT,... DATABASE_FILE");
            System.exit(2);
        }
        try (FencelogTransport log = Clients.createBuilder(arguments[0]).connectTransport()) {
            SqlConsumer consumer = new SqlConsumer(log, "jdbc:sqlite:" + arguments[1]);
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
        try (Connection database = DriverManager.getConnection(databaseUrl);
                PreparedStatement query = Sql.prepareStatement(database, sql, shard);
                ResultSet rows = query.executeQuery()) {
            return rows.next() ? rows.getLong(1) : 0;
        }
    }

    /** Each transaction has its own connection: after a write error, SQLite's would commit every later statement by itself. */
    private synchronized void storePage(int shard, RecordPage page) throws SQLException {
        try (Connection database = DriverManager.getConnection(databaseUrl)) {
            database.setAutoCommit(false); // Closing rolls back.
            advanceOffset(database, shard, page);
            for (LogRecord record : page.records()) {
                Sql.executeUpdate(database, """
                        INSERT INTO latest VALUES (?, ?, 1)
                        ON CONFLICT (key) DO UPDATE SET payload = excluded.payload, record_count = record_count + 1""", record.key(), record.payload());
            }
            Sql.executeUpdate(database, "REPLACE INTO generations VALUES (?, ?)", shard, page.generation());
            database.commit();
        }
    }

    /** Throws {@link IllegalStateException} unless {@code page} starts at the stored offset. */
    private static void advanceOffset(Connection database, int shard, RecordPage page) throws SQLException {
        long fromOffset = page.records().get(0).offset();
        int changedRowCount = Sql.executeUpdate(database, """
                INSERT INTO offsets VALUES (?, ?)
                ON CONFLICT (shard) DO UPDATE SET next_offset = excluded.next_offset WHERE next_offset = ?""", shard, page.nextOffset(), fromOffset);
        if (changedRowCount == 0) {
            throw new IllegalStateException(
                    "another instance has stored offset=" + fromOffset + " of shard=" + shard + " in this database");
        }
    }
}
