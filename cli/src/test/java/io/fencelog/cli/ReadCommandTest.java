package io.fencelog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.client.FencelogClient;
import io.fencelog.ledger.client.LedgerClient;
import io.fencelog.ledger.client.LedgerPosting;
import io.fencelog.testkit.EmbeddedCluster;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** The only shard has deposits to account 1 at the offsets 5, 1,105 and 2,205, and to account 11 at all others. */
class ReadCommandTest {
    private static final int RECORD_COUNT = 2300;

    private static EmbeddedCluster cluster;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = EmbeddedCluster.builder()
                .nodes(1)
                .shards(1)
                .stateMachine("ledger")
                .start();
        List<LedgerPosting> deposits = IntStream.range(0, RECORD_COUNT)
                .mapToObj(offset -> LedgerPosting.ofDeposit(offset % 1100 == 5 ? 1 : 11, 1))
                .toList();
        try (FencelogClient client = FencelogClient.builder()
                .servers(cluster.getServers())
                .clientId("teller")
                .connect()) {
            new LedgerClient(client).postBatch(deposits).join();
        }
    }

    @AfterAll
    static void closeCluster() throws IOException {
        cluster.close();
    }

    @Test
    void keySelectsOnlyItsOwnRecords() {
        assertThat(runCommand("read --key 1").lines())
                .map(line -> line.replaceFirst(" teller.* account=", " account="))
                .containsExactly(
                        "shard=0 offset=5 account=1 amount=1 result=ok",
                        "shard=0 offset=1105 account=1 amount=1 result=ok",
                        "shard=0 offset=2205 account=1 amount=1 result=ok",
                        "nextOffset=2300 endOffset=2300");
        assertThat(runCommand("read --key 2")).isEqualTo("nextOffset=2300 endOffset=2300\n");
    }

    @Test
    void limitCountsPrintedRecordsAndNextOffsetSkipsNone() {
        assertThat(runCommand("read --key 1 --limit 2 --json"))
                .contains("\"offset\":5,", "\"offset\":1105,", "\"nextOffset\":1106,")
                .doesNotContain("\"account\":11", "\"offset\":2205");
        assertThat(runCommand("read --shard 0 --limit 7").lines()).hasSize(8).endsWith("nextOffset=7 endOffset=2300");
    }

    @Test
    void tailSelectsOnlyTheRecordsOfItsKey() {
        assertThat(runCommand("tail --key 1 --from 0 --limit 3").lines())
                .hasSize(3)
                .allMatch(line -> line.contains(" account=1 "));
    }

    @Test
    void consumerContinuesAfterItsLastPrintedEvent() {
        assertThat(runCommand("ledger tail --consumer warehouse --limit 5").lines())
                .hasSize(5);

        assertThat(runCommand("ledger tail --consumer warehouse --limit 1"))
                .matches(
                        "shard=0 offset=5 timestampMillis=\\d+ requestId=teller:\\S+ operation=deposit account=1 amount=1 result=ok\n");
        assertThat(runCommand("ledger tail --consumer warehouse --cursor start --limit 1 --json"))
                .startsWith("{\"shard\":0,\"offset\":0,");
        CommandRunner.captureOutput(2, "ledger tail --cursor x --servers " + cluster.getServers());
    }

    @Test
    void statementPrintsOnePage() {
        assertThat(runCommand("ledger statement 1 --limit 2").lines())
                .map(line -> line.replaceAll(" (timestampMillis|requestId)=\\S+", ""))
                .containsExactly(
                        "offset=2205 operation=deposit amount=1 balanceAfter=3",
                        "offset=1105 operation=deposit amount=1 balanceAfter=2",
                        "nextBefore=1105");
        assertThat(runCommand("ledger statement 1 --before 1105 --json"))
                .startsWith("{\"account\":1,\"entries\":[{\"offset\":5,")
                .doesNotContain("nextBefore");
    }

    private static String runCommand(String command) {
        return CommandRunner.captureOutput(ExitCodes.SUCCESS, command + " --servers " + cluster.getServers());
    }
}
