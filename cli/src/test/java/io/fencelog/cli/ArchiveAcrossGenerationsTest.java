package io.fencelog.cli;

import static io.fencelog.cli.BackupCommandsTest.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.backup.BackupDirectory;
import io.fencelog.server.http.JsonIntegers;
import io.fencelog.storage.disk.LocalDisk;
import io.fencelog.testkit.EmbeddedCluster;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The deposits of the amounts 1 to 3 are archived and trimmed, and the data directory is then copied. */
@Timeout(300)
class ArchiveAcrossGenerationsTest {
    @TempDir
    Path backups;

    @TempDir
    File copy;

    @TempDir
    File emptyCopy;

    private EmbeddedCluster cluster;

    @BeforeEach
    void archiveAndCopy() throws IOException {
        cluster = EmbeddedCluster.builder()
                .nodes(1)
                .shards(1)
                .stateMachine("ledger")
                .start();
        copyDataDirectory(emptyCopy);
        postDeposits(1, 2, 3);
        createBackup();
        runOnline("trim --shard 0 --before 3 --yes");
        copyDataDirectory(copy);
    }

    @AfterEach
    void closeCluster() throws IOException {
        cluster.close();
    }

    @Test
    void readsRecordsThatPrecedeDiscardedGenerations() throws Exception {
        for (int amount = 4; amount <= 6; amount++) {
            long generation = restoreCopy();
            postDeposits(amount);
            runOnline("backup create --keep-checkpoint --generation " + generation + " --to " + backups);

            assertThat(readAmounts("")).containsExactly(1, 2, 3, amount);
        }
        runCommand(0, "backup verify " + backups);
    }

    @Test
    void readsRecordsOfEarlierGenerationThatLostNothing() throws Exception {
        restoreCopy();
        postDeposits(4);
        createBackup();
        postDeposits(5);
        createBackup();

        assertThat(readAmounts("")).containsExactly(1, 2, 3, 4, 5);
        assertThat(readAmounts(" --from 1 --limit 3")).containsExactly(2, 3, 4);
    }

    @Test
    void readsLostRecordsOnlyFromTheirOwnBackup() throws Exception {
        postDeposits(40, 50);
        createBackup();
        long generation = restoreCopy();
        postDeposits(4, 5, 6);
        runOnline("consumer delete --yes "
                + BackupDirectory.open(new LocalDisk(backups)).getConsumerName());
        runOnline("trim --shard 0 --before 6 --yes");
        runCommand(
                1,
                "backup create --generation " + generation + " --to " + backups + " --timeout 1m --servers "
                        + cluster.getServers());

        assertThat(readAmounts("")).containsExactly(1, 2, 3, 6);
        assertThat(readAmounts(" --backup 2")).containsExactly(1, 2, 3, 40, 50);
    }

    @Test
    void readsTrimmedRecordsThatSecondRecoveryRegains(@TempDir File laterCopy) throws Exception {
        postDeposits(4, 5);
        createBackup();
        runOnline("trim --shard 0 --before 5 --yes");
        copyDataDirectory(laterCopy);
        postDeposits(60);
        createBackup();
        long generation = restoreCopy();
        postDeposits(40);
        runOnline("backup create --keep-checkpoint --generation " + generation + " --to " + backups);

        generation = restoreCopy(laterCopy);
        postDeposits(6);
        runOnline("backup create --keep-checkpoint --generation " + generation + " --to " + backups);
        assertThat(readAmounts("")).containsExactly(1, 2, 3, 4, 5, 6);
        postDeposits(7);
        createBackup();
        assertThat(readAmounts("")).containsExactly(1, 2, 3, 4, 5, 6, 7);

        generation = restoreCopy();
        postDeposits(8);
        runOnline("backup create --keep-checkpoint --generation " + generation + " --to " + backups);
        assertThat(readAmounts("")).containsExactly(1, 2, 3, 8);
        runCommand(0, "backup verify " + backups);
    }

    @Test
    void readsRegainedRecordsAfterAGenerationWithoutRecords() throws Exception {
        for (File source : List.of(emptyCopy, copy)) {
            long generation = restoreCopy(source);
            runOnline("backup create --keep-checkpoint --generation " + generation + " --to " + backups);
        }

        assertThat(readAmounts("")).containsExactly(1, 2, 3);
        runCommand(0, "backup verify " + backups);
    }

    @Test
    void runThatFailsWithHistoryLostDeletesKeptCheckpoint() throws Exception {
        postDeposits(40);
        createBackup();
        restoreCopy();
        String listCommand = "consumer list --servers " + cluster.getServers();
        assertThat(CommandRunner.captureOutput(0, listCommand)).contains("fencelog-backup");

        runCommand(1, "backup create --to " + backups + " --timeout 1m --servers " + cluster.getServers());

        assertThat(CommandRunner.captureOutput(0, listCommand)).doesNotContain("fencelog-backup");
    }

    private void copyDataDirectory(File destination) throws IOException {
        cluster.stopNode(1);
        FileUtils.copyDirectory(cluster.getConfig().getNode(1).dataDirectory().toFile(), destination);
        cluster.startNode(1);
    }

    private long restoreCopy() throws Exception {
        return restoreCopy(copy);
    }

    private long restoreCopy(File source) throws Exception {
        cluster.crashNode(1);
        cluster.wipeNode(1);
        FileUtils.copyDirectory(
                source, cluster.getConfig().getNode(1).dataDirectory().toFile());
        cluster.startNode(1);
        long generation = cluster.confirmCopy();
        cluster.reconcileKeys();
        return generation;
    }

    private List<Integer> readAmounts(String options) {
        return CommandRunner.captureOutput(0, "backup read --shard 0 " + backups + options)
                .lines()
                .map(line ->
                        JsonIntegers.MAPPER.readTree(line).at("/ledger/amount").asInt())
                .toList();
    }

    private void postDeposits(int... amounts) {
        IntStream.of(amounts).forEach(amount -> runOnline("ledger deposit 1 " + amount));
    }

    private void createBackup() {
        runOnline("backup create --keep-checkpoint --to " + backups);
    }

    private void runOnline(String command) {
        runCommand(0, command + " --timeout 1m --servers " + cluster.getServers());
    }
}
