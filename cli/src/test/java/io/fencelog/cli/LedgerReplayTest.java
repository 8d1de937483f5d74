package io.fencelog.cli;

import static io.fencelog.cli.BackupCommandsTest.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.server.config.ClusterConfig;
import io.fencelog.testkit.EmbeddedCluster;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each test has its own accounts. */
@Timeout(180)
class LedgerReplayTest {
    private static EmbeddedCluster cluster;

    @TempDir
    Path directory;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = EmbeddedCluster.builder()
                .nodes(1)
                .configure(config -> ClusterConfig.of("payments", 4, 1, "ledger", config.nodes()))
                .start();
    }

    @AfterAll
    static void closeCluster() throws IOException {
        cluster.close();
    }

    @Test
    void postsAChainOfPaymentsThatFundEachOtherOnce() throws IOException {
        // The money passes three times around ten accounts, and only one payer has it at a time.
        List<String> lines = new ArrayList<>(List.of(formatDeposit("seed", 100, 7)));
        for (int index = 0; index < 30; index++) {
            lines.add(formatTransfer("pass-" + index, 100 + index % 10, 100 + (index + 1) % 10, 7));
        }

        assertThat(replayLines(0, "1m", lines)).contains("Replayed 31 of 31 lines");
        assertThat(replayLines(0, "1m", lines)).contains("Replayed 31 of 31 lines");

        assertThat(readBalance(100)).isEqualTo(7);
        assertThat(readBalance(109)).isZero();
    }

    @Test
    void stopsOnlyThePayerWithoutFundsAndLeavesItsKeysUnsettled() throws IOException {
        List<String> lines = new ArrayList<>(List.of(
                formatDeposit("small", 200, 5),
                formatTransfer("large", 200, 201, 50),
                formatTransfer("later", 200, 201, 5),
                formatDeposit("other", 202, 9)));

        assertThat(replayLines(1, "3s", lines))
                .contains("Replayed 2 of 4", "line 2: ", "lacks amount=50", "1 later lines of account=200");
        assertThat(List.of(readBalance(200), readBalance(202))).containsExactly(5L, 9L);

        lines.add(0, formatDeposit("forgotten", 200, 50));
        replayLines(0, "1m", lines);
        assertThat(readBalance(201)).isEqualTo(55);
    }

    @Test
    void cancelsKeysAndReportsOppositeVerdicts() throws IOException {
        replayLines(0, "1m", List.of(formatResolve("cancelled", 300), formatDeposit("paid", 300, 1)));

        assertThat(replayLines(1, "1m", List.of(formatDeposit("cancelled", 300, 4), formatResolve("paid", 300))))
                .contains(
                        "line 1: its key is already settled as never", "line 2: its key is already settled as posted");
        assertThat(replayLines(1, "1m", List.of(formatDeposit("paid", 300, 2)))).contains("PAYLOAD_MISMATCH");
        assertThat(readBalance(300)).isEqualTo(1);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        {"operation": "deposit", "account": 400, "amount": 1}                                   | idempotencyKey
        {"operation": "deposits", "idempotencyKey": "a"}                                        | unknown operation
        {"operation": "deposit", "idempotencyKey": "a", "account": 400, "amount": 1.5}          | amount
        {"operation": "deposit", "idempotencyKey": "a", "account": 400, "amount": 1, "mmeo": 1} | unknown field
        {"operation": "resolve", "idempotencyKey": "a", "account": 400, "amount": 1}            | unknown field
        [1]                                                                                     | a JSON object
        deposit,400,1                                                                           | not valid JSON
        {"operation": "resolve", "idempotencyKey": "a", "account": 400},                        | on each line
        {"operation": "resolve", "idempotencyKey": "a", "account": 400, "currency": "eur"}      | currency="eur"
        """)
    void sendsNothingIfALineIsMalformed(String line, String expectedCause) throws IOException {
        assertThat(replayLines(2, "1m", List.of(formatDeposit("valid", 400, 1), "", line)))
                .contains("line 3", expectedCause);
        assertThat(readBalance(400)).isZero();
    }

    @Test
    void refusesAnEmptyFile() throws IOException {
        assertThat(replayLines(2, "1m", List.of(""))).contains("has no line");
    }

    @Test
    void readsAFileFromWindows() throws IOException {
        replayLines(0, "1m", List.of("\uFEFF" + formatDeposit("a", 500, 1) + "\r", " \r", formatDeposit("b", 500, 2)));

        assertThat(readBalance(500)).isEqualTo(3);
    }

    @Test
    void skipsAFirstLineWithOnlyAByteOrderMark() throws IOException {
        replayLines(0, "1m", List.of("\uFEFF\r", formatDeposit("a", 600, 1)));

        assertThat(readBalance(600)).isEqualTo(1);
    }

    @Test
    void acceptsTheOptionalFieldsOfTheHttpCalls() throws IOException {
        List<String> lines = List.of(
                formatDeposit("seed", 700, 5),
                formatTransfer("paid", 700, 701, 2).replace("}", ", \"waitForCredit\": true}"),
                formatResolve("cancelled", 700).replace("}", ", \"currency\": \"EUR\"}"));

        assertThat(replayLines(0, "1m", lines)).contains("Replayed 3 of 3 lines");
        assertThat(readBalance(700)).isEqualTo(3);
    }

    private String replayLines(int expectedExitCode, String timeout, List<String> lines) throws IOException {
        Path file = Files.write(directory.resolve("lost.jsonl"), lines, StandardCharsets.UTF_8);
        return runCommand(
                expectedExitCode,
                "ledger replay %s --timeout %s --servers %s".formatted(file, timeout, cluster.getServers()));
    }

    private static long readBalance(long account) {
        return Long.parseLong(CommandRunner.captureOutput(
                        0, "ledger balance " + account + " --timeout 1m --servers " + cluster.getServers())
                .strip());
    }

    private static String formatDeposit(String key, long account, long amount) {
        return "{\"operation\": \"deposit\", \"idempotencyKey\": \"%s\", \"account\": %d, \"amount\": %d}"
                .formatted(key, account, amount);
    }

    private static String formatTransfer(String key, long payer, long payee, long amount) {
        return "{\"operation\": \"transfer\", \"idempotencyKey\": \"%s\", \"debitAccount\": %d, \"creditAccount\": %d, \"amount\": %d}"
                .formatted(key, payer, payee, amount);
    }

    private static String formatResolve(String key, long account) {
        return "{\"operation\": \"resolve\", \"idempotencyKey\": \"%s\", \"account\": %d}".formatted(key, account);
    }
}
