package io.fencelog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs commands on local clusters while the environment names the certificates of another cluster. */
class LocalTlsIT {
    private static final String FENCELOG =
            "FENCELOG_TLS_CA=other-ca.pem FENCELOG_TLS_CERT=other.pem FENCELOG_TLS_KEY=other.key fencelog ";
    private static final String CLUSTER_UP = FENCELOG + "cluster up --dir local --nodes 1 --shards 2 --heap 256";

    @Test
    void requiresMutualTlsAlsoOnAnAddedNode(@TempDir Path directory) throws Exception {
        try (Installation installation = new Installation(directory)) {
            String servers = installation
                    .runCommand(CLUSTER_UP + " --tls --json")
                    .parseJson()
                    .get("servers")
                    .stringValue();
            installation.runCommand(FENCELOG + "ledger deposit 1 75 --dir local");
            installation.runCommand(FENCELOG + "node add --dir local");
            assertThat(installation
                            .runCommand(FENCELOG + "ledger balance 1 --dir local")
                            .output())
                    .contains("75");
            installation.runCommand(1, "fencelog ledger balance 1 --timeout 1s --servers " + servers);

            installation.runCommand("fencelog cert create --ca-dir local/certs --role reader --name auditor");
            String asReader = " --dir local --tls-ca local/certs/ca.pem --tls-cert local/certs/auditor.pem"
                    + " --tls-key local/certs/auditor.key";
            assertThat(installation
                            .runCommand(1, "fencelog ledger deposit 1 5" + asReader)
                            .errorOutput())
                    .contains("auditor");

            installation.runCommand("fencelog cert create --ca-dir local/certs --role consumer --name archiver");
            installation.runCommand("fencelog backup create --to backups" + asReader.replace("auditor", "archiver"));
            assertThat(installation.runCommand("fencelog backup list backups").output())
                    .contains("consumer=fencelog-backup.archiver.");
            assertThat(installation
                            .runCommand("fencelog cert revoke --ca-dir local/certs --name archiver --json")
                            .parseJson()
                            .propertyNames())
                    .containsExactlyInAnyOrder("crl", "serial");
        }
    }

    @Test
    void leavesAClusterWithoutTlsAsItIs(@TempDir Path directory) throws Exception {
        try (Installation installation = new Installation(directory)) {
            assertThat(installation
                            .runCommand(2, CLUSTER_UP + " --zone-delay 10")
                            .errorOutput())
                    .contains("zones=0");
            installation.runCommand(CLUSTER_UP);
            assertThat(installation.runCommand(1, CLUSTER_UP + " --tls").errorOutput())
                    .contains("--tls=true");
            installation.runCommand(FENCELOG + "ledger deposit 1 75 --dir local");
        }
    }
}
