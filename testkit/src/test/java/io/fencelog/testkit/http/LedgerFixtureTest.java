package io.fencelog.testkit.http;

import static io.fencelog.testkit.http.LedgerFixtureWriter.CREATED_AT_MILLIS;
import static io.fencelog.testkit.http.LedgerFixtureWriter.EXPIRED_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.testkit.EmbeddedCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/**
 * Opens the holds, legs, currencies and key times that release 0.6.0 stored. Later releases must pass with the same ZIP files. The
 * shards stay closed, so nothing expires however late this test runs.
 */
class LedgerFixtureTest {
    @Test
    void dataDirectoryGivesTheSameAnswers() throws Exception {
        try (EmbeddedCluster cluster = ReleasedDirectoryTest.startOnFixture("ledger-0.6.0.zip")) {
            checkContents(JsonClient.of(cluster, 1));
        }
    }

    @Test
    void restoredArchiveGivesTheSameAnswers(@TempDir Path directory) throws Exception {
        try (EmbeddedCluster cluster = ReleaseFixtureTest.startOnBackup(
                ReleaseFixtureTest.openVerifiedBackup("ledger-archive-0.6.0.zip", directory))) {
            checkContents(JsonClient.of(cluster, 1));
        }
    }

    private static void checkContents(JsonClient node) throws IOException, InterruptedException {
        List<String> lines = Files.readAllLines(Path.of("src/test/resources/ledger-answers-0.6.0.txt"));
        assertThat(lines).hasSizeGreaterThan(40);
        for (String line : lines) {
            String[] pathAndAnswer = line.split(" ", 2);
            assertThat(LedgerFixtureWriter.readAnswer(node, pathAndAnswer[0]))
                    .as(pathAndAnswer[0])
                    .isEqualTo(pathAndAnswer[1]);
        }

        String deposit = "{'account':1,'amount':1,'createdAtMillis':%d}";
        node.withKeys("first")
                .call("POST /v1/ledger/deposits", deposit.formatted(CREATED_AT_MILLIS + 1))
                .assertError(409, "PAYLOAD_MISMATCH");
        node.withKeys("expired")
                .call("POST /v1/ledger/deposits?replay=true", deposit.formatted(EXPIRED_MILLIS))
                .assertError(410, "KEY_EXPIRED");
        for (String prefix : List.of("early", "late")) {
            String capture =
                    "{'debitAccount':1,'currency':'EUR','creditAccount':2,'amount':300,'holdKey':'%s-open','createdAtMillis':%d}";
            JsonNode reply = node.withKeys(prefix + "-replayed")
                    .call("POST /v1/ledger/captures?replay=true", capture.formatted(prefix, CREATED_AT_MILLIS))
                    .assertSuccess();
            assertThat(reply.required("result").asString()).isEqualTo("ok");
        }
        node.call("GET /v1/ledger/accounts/1?currency=EUR")
                .assertBody(
                        "{'account':1,'currency':'EUR','balance':1270,'held':0,'available':1270,'overdraftLimit':0,'frozen':false}");
    }
}
