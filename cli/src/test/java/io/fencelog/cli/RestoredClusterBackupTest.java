package io.fencelog.cli;

import static io.fencelog.cli.BackupCommandsTest.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.ledger.LedgerStateMachine;
import io.fencelog.server.config.ConfigFile;
import io.fencelog.testkit.EmbeddedCluster;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class RestoredClusterBackupTest {
    @Test
    void copiesTheIdempotencyKeysOfRestoredCluster(@TempDir Path directory) throws IOException {
        Path configFile = directory.resolve("cluster.yaml");
        Path originalBackups = directory.resolve("original");
        Path restoredBackups = directory.resolve("restored");
        try (EmbeddedCluster cluster = EmbeddedCluster.builder()
                .nodes(1)
                .shards(1)
                .stateMachine(LedgerStateMachine.NAME)
                .start()) {
            String options = " --timeout 20s --servers " + cluster.getServers();
            runCommand(0, "ledger deposit 1 100 --idempotency-key wage-1" + options);
            runCommand(0, "backup create --to " + originalBackups + options);
            cluster.stopNode(1);
            cluster.wipeNode(1);
            ConfigFile.save(cluster.getConfig(), configFile);
            runCommand(0, "restore --node 1 --from " + originalBackups + " --config " + configFile);
            cluster.startNode(1);
            cluster.awaitReady();
            cluster.reconcileKeys();

            runCommand(0, "backup create --to " + restoredBackups + options);
        }
        runCommand(0, "backup verify " + restoredBackups);
        assertThat(restoredBackups).isDirectoryContaining("glob:**/keys_0_*");
    }
}
