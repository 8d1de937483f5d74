package io.fencelog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.client.FencelogClient;
import io.fencelog.client.FencelogTransport;
import io.fencelog.ledger.LedgerOperation;
import io.fencelog.ledger.client.KeyedLedgerClient;
import io.fencelog.ledger.client.LedgerOutcome;
import io.fencelog.server.config.ClusterConfig;
import io.fencelog.testkit.EmbeddedCluster;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

/** Runs on a data directory in which release 0.4.0 transferred 10 from account 1 to account 4 under {@link #PAID_KEY}. */
class KeyCommandsTest {
    private static final String PAID_KEY = "017F22E2-79B0-7CC3-98C4-DC0C0C07398F";

    private static EmbeddedCluster cluster;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = EmbeddedCluster.builder()
                .nodes(1)
                .configure(config -> ClusterConfig.of("format-fixture", 2, 1, "ledger", config.nodes()))
                .start();
        cluster.crashNode(1);
        cluster.wipeNode(1);
        try (FileSystem fixture =
                FileSystems.newFileSystem(Path.of("../testkit/src/test/resources/key-spellings-0.4.0.zip"))) {
            PathUtils.copyDirectory(
                    fixture.getPath("/"),
                    Files.createDirectories(cluster.getConfig().getNode(1).dataDirectory()));
        }
        cluster.startNode(1);
        cluster.confirmCopy();
        runCommand(ExitCodes.SUCCESS, "keys reconcile --yes --new-keys-since 2022-02-22T19:22:22Z");
    }

    @AfterAll
    static void closeCluster() throws IOException {
        cluster.close();
    }

    @Test
    void everyKeyedCommandTakesATime() {
        long nowMillis = System.currentTimeMillis();
        String time = " --created-at-millis " + nowMillis;
        String earlierTime = " --created-at-millis 1600000000000";
        runCommand(ExitCodes.SUCCESS, "ledger deposit 7 5 --idempotency-key timed" + time);

        assertThat(runCommand(ExitCodes.SUCCESS, "read --key 7")).contains("createdAtMillis=" + nowMillis);
        assertThat(runCommand(ExitCodes.SUCCESS, "ledger posting 7 timed --currency EUR" + time))
                .contains("amount=5");
        runCommand(ExitCodes.FAILURE, "ledger deposit 7 5 --idempotency-key timed" + earlierTime);
        // That time precedes --new-keys-since.
        for (String command : List.of("keys lookup --account 7", "resolve --account 7", "append 7 x")) {
            runCommand(ExitCodes.FAILURE, command + " --idempotency-key absent" + earlierTime);
        }
        runCommand(ExitCodes.FAILURE, "ledger void 7 absent --hold-created-at-millis 1600000000000");
        runCommand(CommandLine.ExitCode.USAGE, "ledger deposit 7 5" + time);
        runCommand(
                CommandLine.ExitCode.USAGE,
                "ledger deposit 7 5 --idempotency-key seconds --created-at-millis 1600000000");
    }

    @Test
    void storedPaymentIsFoundInEitherLetterCase() {
        for (String key : List.of(PAID_KEY, PAID_KEY.toLowerCase(Locale.ROOT))) {
            for (String command : List.of("keys lookup --account 1", "resolve --account 1", "ledger transfer 1 4 10")) {
                assertThat(runCommand(ExitCodes.SUCCESS, command + " --json --idempotency-key " + key))
                        .contains("\"offset\":1,", "\"account\":1,");
            }
        }
    }

    @Test
    void ledgerClientFindsTheCreditOfAStoredPayment() {
        try (FencelogTransport transport =
                FencelogClient.builder().servers(cluster.getServers()).connectTransport()) {
            assertThat(new KeyedLedgerClient(transport).resolve(PAID_KEY, 1).join())
                    .isInstanceOfSatisfying(
                            LedgerOutcome.Posted.class,
                            posted -> assertThat(posted.credit()).isEqualTo(new LedgerOperation.Credit(1, 1, 4, 10)));
        }
    }

    @Test
    void answersNameTheirAccountAndOperation() {
        String option = " --idempotency-key " + PAID_KEY;
        String payeeScope = "account=4 operation=outgoing_transfer_or_deposit";

        assertThat(runCommand(ExitCodes.UNKNOWN, "keys lookup --account 4" + option))
                .contains(payeeScope);
        assertThat(runCommand(ExitCodes.NEVER, "resolve --account 4" + option)).contains(payeeScope);
        assertThat(runCommand(ExitCodes.NEVER, "append 4 payload" + option)).contains("key=4 operation=append");
        assertThat(runCommand(ExitCodes.SUCCESS, "ledger transfer 1 4 10" + option))
                .contains("account=1 operation=transfer");
        assertThat(runCommand(ExitCodes.FAILURE, "ledger deposit 1 10" + option))
                .contains("PAYLOAD_MISMATCH", "account=1 operation=deposit");
    }

    private static String runCommand(int expectedExitCode, String command) {
        return BackupCommandsTest.runCommand(
                expectedExitCode, command + " --timeout 1m --servers " + cluster.getServers());
    }
}
