package io.fencelog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.testkit.EmbeddedCluster;
import io.fencelog.testkit.Polling;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Shard 1 loses two transfers from its account 1, which shard 0 has credited to account 4. */
@Timeout(300)
class OrphanCommandsTest {
    private static final String FIRST_TRANSFER = "ledger transfer 1 4 1 --idempotency-key first";
    private static final String SECOND_TRANSFER = "ledger transfer 1 4 20 --idempotency-key second";

    private EmbeddedCluster cluster;
    private int survivorId;
    private String lostNodes;
    private String secondRequestId;

    @BeforeEach
    void loseCreditedTransfers() throws IOException {
        cluster = EmbeddedCluster.builder()
                .nodes(6)
                .replicas(3)
                .shards(2)
                .stateMachine("ledger")
                .start();
        List<Integer> nodeIds =
                cluster.getService(1).getStatus().node().metadata().getPlacement(1);
        survivorId = nodeIds.get(2);
        runCommand(0, "ledger deposit 1 100 --idempotency-key deposit");
        Polling.waitUntil(
                Duration.ofSeconds(30),
                () -> "the replication",
                () -> cluster.getService(survivorId).getStatus().node().replicas().stream()
                        .anyMatch(replica -> replica.shard() == 1 && replica.endOffset() == 1));
        cluster.stopNode(survivorId);
        runCommand(0, FIRST_TRANSFER);
        secondRequestId =
                runJsonCommand(0, SECOND_TRANSFER).required("requestId").asString();
        lostNodes = nodeIds.get(0) + "," + nodeIds.get(1);
        cluster.crashNode(nodeIds.get(0));
        cluster.crashNode(nodeIds.get(1));
        cluster.startNode(survivorId);
    }

    @AfterEach
    void closeCluster() throws IOException {
        cluster.close();
    }

    @Test
    void auditNamesThePayerWhoseKeyStaysRefused() throws Exception {
        cluster.recoverUnsafely();

        assertThat(runCommand(0, "read --shard 0 --from 0")).contains("transferRequestId=" + secondRequestId);
        assertThat(sendHttp(HttpRequest.newBuilder(), "/v1/shards/0/records")
                        .at("/records/1/transferRequestId")
                        .asString())
                .isEqualTo(secondRequestId);
        assertThat(runCommand(ExitCodes.FAILURE, "ledger audit"))
                .contains("debitAccount=1 creditAccount=4 amount=1 ", "debitAccount=1 creditAccount=4 amount=20 ");
        JsonNode orphan = runJsonCommand(ExitCodes.FAILURE, "ledger audit").at("/orphanedCredits/1");
        assertThat(orphan.required("transferRequestId").asString()).isEqualTo(secondRequestId);
        runCommand(
                0,
                "ledger transfer 1 999 20 --replay --idempotency-key "
                        + orphan.required("requestId").asString());
        runCommand(ExitCodes.FAILURE, SECOND_TRANSFER + " --replay");
        runCommand(0, "keys reconcile --yes --lost " + lostNodes);
        runCommand(ExitCodes.FAILURE, SECOND_TRANSFER);

        assertThat(readBalance(1)).isEqualTo(80);
        assertThat(readBalance(4)).isEqualTo(21);
    }

    @Test
    void skippingATrimmedOrphanAllowsReplaysAndLeavesTheShardClosed() throws Exception {
        runCommand(0, "trim --shard 0 --before 1 --yes");
        long generation = cluster.recoverUnsafely();
        Polling.waitUntil(
                Duration.ofSeconds(30),
                () -> "the counts in status",
                () -> runCommand(ExitCodes.FAILURE, "status")
                        .contains("identifiedCount=1, unidentifiedCount=1, pendingShards=[]"));

        runCommand(0, "keys reconcile --skip-orphans --yes");
        String body = "{\"generation\": " + generation + ", \"skipOrphans\": true}";
        sendHttp(
                HttpRequest.newBuilder().POST(HttpRequest.BodyPublishers.ofString(body)),
                "/v1/shards/1/keys/reconcile");

        runCommand(0, "ledger deposit 1 5 --replay --idempotency-key replayed");
        runCommand(ExitCodes.FAILURE, SECOND_TRANSFER + " --replay");
        Polling.waitUntil(
                Duration.ofSeconds(30),
                () -> "the stage in status",
                () -> runCommand(ExitCodes.FAILURE, "status --json").contains("\"recoveryStage\":\"replays\""));
        assertThat(readBalance(4)).isEqualTo(21);
    }

    private JsonNode sendHttp(HttpRequest.Builder request, String path) throws IOException, InterruptedException {
        HttpResponse<String> response = HttpClient.newHttpClient()
                .send(
                        request.uri(cluster.getHttpUri(survivorId).resolve(path))
                                .build(),
                        HttpResponse.BodyHandlers.ofString());
        if (response.statusCode() == 503) {
            return sendHttp(request, path);
        }
        assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
        return JsonMapper.shared().readTree(response.body());
    }

    private long readBalance(long account) {
        return runJsonCommand(0, "ledger balance " + account)
                .findValue("balance")
                .asLong();
    }

    private JsonNode runJsonCommand(int expectedExitCode, String command) {
        return JsonMapper.shared().readTree(runCommand(expectedExitCode, command + " --json"));
    }

    private String runCommand(int expectedExitCode, String command) {
        return CommandRunner.captureOutput(
                expectedExitCode, command + " --timeout 1m --servers " + cluster.getServers());
    }
}
