package io.fencelog.testkit.http;

import io.fencelog.protocol.KeyTimes;
import io.fencelog.testkit.EmbeddedCluster;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Locale;
import java.util.UUID;

/**
 * Writes the data directory and the backup that {@link KeyRunFixtureTest} opens. After one deposit, account 1 of shard 1 pays
 * account 4 of shard 0 one unit per key. The first two batches of keys are in runs on disk, and the third is only in the WAL.
 */
final class KeyRunFixtureWriter {
    static final int BATCH_KEY_COUNT = 400;
    static final int KEY_COUNT = 3 * BATCH_KEY_COUNT;
    static final int DEPOSIT_AMOUNT = 10_000;

    /** 2026-01-01. The key at each index is one second younger than the previous one. */
    private static final long FIRST_KEY_MILLIS = 1_767_225_600_000L;

    private KeyRunFixtureWriter() {}

    static void writeFixtures(String outputDirectory) throws IOException, InterruptedException {
        try (EmbeddedCluster cluster = FormatFixtureWriter.startCluster()) {
            JsonClient node = JsonClient.of(cluster, 1);
            Path dataDirectory = cluster.getConfig().getNode(1).dataDirectory();
            Path backupDirectory = dataDirectory.resolveSibling("backup");
            node.openFirstSession("open");
            FormatFixtureWriter.postDeposit(node, "open:1:1:1", DEPOSIT_AMOUNT, 0);
            setSnapshotInterval(node, 32 << 10);
            postBatch(node, 0);
            postBatch(node, BATCH_KEY_COUNT);
            setSnapshotInterval(node, 1 << 30);
            // A backup writes the keys that are in memory to a run.
            ReleaseFixtureWriter.takeBackup(cluster, backupDirectory);
            postBatch(node, 2 * BATCH_KEY_COUNT);
            node.awaitBalance(4, KEY_COUNT);
            // The node renames its marker shortly after the last write. It is then idle, so the archive holds what
            // SIGKILL would leave.
            Thread.sleep(3000);
            ReleaseFixtureWriter.replaceFixture(dataDirectory, outputDirectory, "key-runs");
            ReleaseFixtureWriter.takeBackup(cluster, backupDirectory);
            ReleaseFixtureWriter.replaceFixture(backupDirectory, outputDirectory, "key-runs-backup");
        }
    }

    private static void setSnapshotInterval(JsonClient node, int intervalBytes) throws InterruptedException {
        node.callWithCondition("PUT /v1/config/snapshotIntervalBytes", "{'value':%d}".formatted(intervalBytes))
                .assertSuccess();
    }

    /** Also fences one key. */
    private static void postBatch(JsonClient node, int firstIndex) throws InterruptedException {
        for (int index = firstIndex; index < firstIndex + BATCH_KEY_COUNT; index++) {
            postTransfer(node, getKey(index), 1).assertSuccess();
        }
        node.call("POST /v1/ledger/resolve", "{'account':1,'idempotencyKey':'fenced-%d'}".formatted(firstIndex))
                .assertSuccess();
    }

    /** Returns the key of the transfer at offset {@code index + 1}. Existing fixtures depend on these values. */
    static String getKey(int index) {
        UUID random = UUID.nameUUIDFromBytes(Integer.toString(index).getBytes(StandardCharsets.US_ASCII));
        String orderedKey = KeyTimes.createOrderedKey(FIRST_KEY_MILLIS + 1000L * index, random);
        return switch (index % 8) {
            case 0 -> random.toString();
            case 1 -> random.toString().toUpperCase(Locale.ROOT);
            case 2 -> orderedKey;
            case 3 -> orderedKey.toUpperCase(Locale.ROOT);
            // A ULID of 2026.
            case 4 -> "01KDVDNA00ABCDEFGH%08d".formatted(index);
            // Only the syntax of a ULID, in mixed case.
            case 5 -> "7aBcDeFgHjKmNpQrSt%08d".formatted(index);
            // A zero-padded counter.
            case 6 -> "0000000000000000aB%08d".formatted(index);
            default -> "Order-" + index;
        };
    }

    static JsonClient.JsonResponse postTransfer(JsonClient node, String idempotencyKey, int amount)
            throws InterruptedException {
        return node.withKeys(idempotencyKey)
                .call(
                        "POST /v1/ledger/transfers",
                        "{'debitAccount':1,'creditAccount':4,'amount':%d}".formatted(amount));
    }
}
