package io.fencelog.cli;

import static io.fencelog.cli.BackupCommandsTest.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.ledger.LedgerStateMachine;
import io.fencelog.testkit.EmbeddedCluster;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import org.apache.commons.io.output.BrokenOutputStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class ExitCodeTest {
    private static EmbeddedCluster cluster;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = EmbeddedCluster.builder()
                .nodes(1)
                .shards(1)
                .stateMachine(LedgerStateMachine.NAME)
                .start();
        runCommand(0, addClusterOptions("ledger deposit 1 100"));
    }

    @AfterAll
    static void closeCluster() throws IOException {
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "append -V1StGXR8_Z5jdHi6B-my paid",
                "append -h8Kq2mZ0xWb7LcT4nYp_",
                "append -hV",
                "append -h=true",
                "append order-17 -half",
                "append order-17 -h",
                "append order-17 --version",
                "append --client-id engine -V",
                "ledger deposit 1 -h",
                "resolve -hx:0:1:1"
            })
    void refusesArgumentThatResemblesHelpOption(String command) {
        runCommand(2, command);
    }

    @ParameterizedTest
    @CsvSource({"--help,Usage:", "append -h,Usage:", "ledger deposit --help,Usage:", "--version,fencelog", "-V,fencelog"
    })
    void printsHelpWithoutOtherArguments(String command, String expectedText) {
        assertThat(runCommand(0, command)).contains(expectedText);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ledger balance -1",
                "resolve --account -1 --idempotency-key a",
                "keys lookup --account -1 --idempotency-key a",
                "read --shard 0 --limit 0",
                "read --shard 0 --from -1",
                "read --shard -1",
                "tail --shard 0 --limit 0"
            })
    void refusesNumberBelowItsMinimumAsInvalidUsage(String command) {
        runCommand(2, addClusterOptions(command));
    }

    @Test
    void sendsParametersAfterTheEndOfOptions() throws IOException {
        try (EmbeddedCluster log = EmbeddedCluster.builder().nodes(1).shards(1).start()) {
            assertThat(runCommand(0, "append --timeout 1m --servers " + log.getServers() + " -- -V1StGXR8 -h"))
                    .contains("committed");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "read --shard 0",
                "read --shard 0 --json",
                "tail --from 0 --shard 0",
                "tail --from 0 --shard 0 --limit 1",
                "ledger audit",
                "ledger balance 1",
                "status --watch"
            })
    void failsWhenOutputCannotBeWritten(String command) {
        assertThat(runWithBrokenOutput(1, command)).contains("cannot write to standard output");
    }

    @ParameterizedTest
    @CsvSource({"ledger deposit 3 5,0,posted", "resolve --account 3 --idempotency-key unused,3,never"})
    void keepsExitCodeOfVerdictWhenOutputCannotBeWritten(String command, int expectedExitCode, String expectedText) {
        assertThat(runWithBrokenOutput(expectedExitCode, command))
                .contains("cannot write to standard output", expectedText);
    }

    /** Returns the standard error of {@code command}. */
    private static String runWithBrokenOutput(int expectedExitCode, String command) {
        PrintStream standardOutput = System.out;
        PrintStream standardError = System.err;
        ByteArrayOutputStream errorOutput = new ByteArrayOutputStream();
        System.setOut(new PrintStream(BrokenOutputStream.INSTANCE, true, StandardCharsets.UTF_8));
        System.setErr(new PrintStream(errorOutput, true, StandardCharsets.UTF_8));
        try {
            assertThat(Main.execute(addClusterOptions(command).split(" ", -1)))
                    .as("%s: %s", command, errorOutput)
                    .isEqualTo(expectedExitCode);
        } finally {
            System.setOut(standardOutput);
            System.setErr(standardError);
        }
        return errorOutput.toString(StandardCharsets.UTF_8);
    }

    private static String addClusterOptions(String command) {
        return command + " --timeout 1m --servers " + cluster.getServers();
    }
}
