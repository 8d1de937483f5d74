package io.fencelog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.Version;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.LogEntry;
import io.fencelog.protocol.RecordBatch;
import io.fencelog.protocol.SessionId;
import io.fencelog.raft.LogStatus;
import io.fencelog.replica.state.EntryBuilder;
import io.fencelog.storage.LostHistoryFile;
import io.fencelog.storage.UnsafeRecovery;
import io.fencelog.storage.disk.LocalDisk;
import io.fencelog.testkit.EmbeddedCluster;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class LostRecordsCommandsTest {
    private static final int USAGE = 2;

    private EmbeddedCluster cluster;

    private record Payload(byte[] key, byte[] payload) implements RecordBatch.KeyedPayload {}

    @AfterEach
    void closeCluster() throws IOException {
        cluster.close();
    }

    @Test
    void abandonsOnlyTheLostRecords(@TempDir Path backups) throws IOException {
        cluster = EmbeddedCluster.builder()
                .nodes(1)
                .replicas(1)
                .shards(1)
                .stateMachine("ledger")
                .start();
        runOnline(0, "ledger deposit 1 100 --client-id engine");
        assertThat(runOnline(0, "unsafe-recover --shard 0 --abandon-gaps --yes"))
                .contains("Nothing was changed");
        // The backup makes the node write a snapshot, which outlasts the segments.
        runOnline(0, "backup create --to " + backups.resolve("before"));
        cluster.stopNode(1);
        try (DirectoryStream<Path> segments = Files.newDirectoryStream(getDirectory(), "{open,segment}_0_*")) {
            for (Path segment : segments) {
                Files.delete(segment);
            }
        }
        cluster.startNode(1);
        // The replica is untrusted if the segments also held entries after the snapshot.
        runOnline(0, "unsafe-recover --all-shards --yes");
        runOnline(0, "keys reconcile --yes");
        runOnline(0, "ledger deposit 1 20 --client-id engine");

        assertThat(runOnline(USAGE, "unsafe-recover --shard 0 --abandon-gaps")).contains("offsets 0 through 0");
        assertThat(runOnline(ExitCodes.FAILURE, "status --shards")).contains("lost records", "FORMAT", Version.CURRENT);
        runOnline(USAGE, "unsafe-recover --all-shards --abandon-gaps --yes");
        runOnline(0, "unsafe-recover --shard 0 --abandon-gaps --yes");

        cluster.awaitReady();
        assertThat(runOnline(ExitCodes.FAILURE, "read --shard 0 --from 0"))
                .contains("HISTORY_LOST", "continue at offset=1");
        assertThat(runOnline(0, "ledger balance 1")).contains("120");
        runOnline(0, "backup create --to " + backups.resolve("after"));
        assertThat(BackupCommandsTest.runCommand(0, "backup verify " + backups.resolve("after")))
                .contains("abandoned");
    }

    @Test
    void recoveryMovesAnUndecidedAppendToAFile() throws IOException {
        cluster = EmbeddedCluster.builder().shards(1).stateMachine("ledger").start();
        runOnline(0, "ledger deposit 1 100 --client-id engine");
        List.of(1, 2, 3).forEach(cluster::crashNode);
        try (UnsafeRecovery directory = UnsafeRecovery.open(new LocalDisk(getDirectory()))) {
            LogStatus log = directory.surveyReplicas().get(1).log();
            byte[] batch =
                    RecordBatch.encode(new SessionId("late", 1), 7, List.of(new Payload(new byte[1], new byte[3])));
            byte[] data = EntryBuilder.encode(0, List.of(new Command.Append(batch)));
            directory
                    .getStorage()
                    .getShards()
                    .get(0)
                    .appendEntry(new LogEntry(log.lastIndex() + 1, log.lastTerm(), LogEntry.Kind.COMMANDS, data));
        }
        cluster.startNode(1);

        runOnline(0, "unsafe-recover --all-shards --lost 2,3 --yes");

        LostHistoryFile file = LostHistoryFile.listFiles(new LocalDisk(getDirectory())).stream()
                .filter(saved -> saved.shard() == 0)
                .findAny()
                .orElseThrow();
        assertThat(BackupCommandsTest.runCommand(
                        0, "inspect --ledger " + getDirectory().resolve(file.getName())))
                .contains("applied=false requestId=late:0:1:7 payload=AAAA");
    }

    private Path getDirectory() {
        return cluster.getConfig().getNode(1).dataDirectory();
    }

    private String runOnline(int expectedExitCode, String command) {
        return BackupCommandsTest.runCommand(
                expectedExitCode, command + " --timeout 1m --servers " + cluster.getServers());
    }
}
