package io.fencelog.testkit.http;

import static io.fencelog.testkit.http.KeyRunFixtureWriter.BATCH_KEY_COUNT;
import static io.fencelog.testkit.http.KeyRunFixtureWriter.DEPOSIT_AMOUNT;
import static io.fencelog.testkit.http.KeyRunFixtureWriter.KEY_COUNT;
import static io.fencelog.testkit.http.KeyRunFixtureWriter.getKey;
import static io.fencelog.testkit.http.KeyRunFixtureWriter.postTransfer;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.testkit.EmbeddedCluster;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;
import tools.jackson.databind.JsonNode;

/** Opens the random and time-ordered keys that releases stored. Later releases must pass with the same ZIP files. */
class KeyRunFixtureTest {
    static final List<String> RELEASES = List.of("0.5.0", "0.6.0");

    @ParameterizedTest
    @FieldSource("RELEASES")
    void dataDirectoryKeepsEveryVerdict(String release) throws Exception {
        try (EmbeddedCluster cluster = ReleasedDirectoryTest.startOnFixture("key-runs-" + release + ".zip")) {
            checkVerdicts(JsonClient.of(cluster, 1));
        }
    }

    @ParameterizedTest
    @FieldSource("RELEASES")
    void restoredBackupKeepsEveryVerdict(String release, @TempDir Path directory) throws Exception {
        try (EmbeddedCluster cluster = ReleaseFixtureTest.startOnBackup(
                ReleaseFixtureTest.openVerifiedBackup("key-runs-backup-" + release + ".zip", directory))) {
            checkVerdicts(JsonClient.of(cluster, 1));
        }
    }

    private static void checkVerdicts(JsonClient node) throws InterruptedException {
        for (int index = 0; index < KEY_COUNT; index++) {
            JsonNode reply = postTransfer(node, getKey(index), 1).assertSuccess();
            assertThat(reply.get("offset").asInt()).as(getKey(index)).isEqualTo(index + 1);
        }
        // One key of each kind.
        for (int index = 0; index < 8; index++) {
            postTransfer(node, getKey(index), 2).assertError(409, "PAYLOAD_MISMATCH");
        }
        for (int firstIndex = 0; firstIndex < KEY_COUNT; firstIndex += BATCH_KEY_COUNT) {
            assertThat(node.call("GET /v1/ledger/accounts/1/postings/fenced-" + firstIndex)
                            .assertSuccess()
                            .get("outcome")
                            .asString())
                    .isEqualTo("never");
        }
        node.awaitBalance(1, DEPOSIT_AMOUNT - KEY_COUNT);
        node.awaitBalance(4, KEY_COUNT);
    }
}
