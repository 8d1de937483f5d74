package io.fencelog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.testkit.EmbeddedCluster;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What {@code backup create} needs from the host on which it runs. */
@Timeout(180)
class BackupHostTest {
    @Test
    void createsBackupWithoutNativeLibrary(@TempDir Path backups) throws Exception {
        try (EmbeddedCluster cluster = EmbeddedCluster.builder()
                .nodes(1)
                .shards(1)
                .stateMachine("ledger")
                .start()) {
            Process process = new ProcessBuilder(
                            Path.of(System.getProperty("java.home"), "bin", "java")
                                    .toString(),
                            "-Djna.nounpack=true",
                            "-Djna.nosys=true",
                            "-cp",
                            System.getProperty("java.class.path"),
                            Main.class.getName(),
                            "backup",
                            "create",
                            "--to=" + backups,
                            "--timeout=1m",
                            "--servers=" + cluster.getServers())
                    .redirectErrorStream(true)
                    .start();
            String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

            assertThat(process.waitFor()).as(output).isZero();
        }
    }
}
