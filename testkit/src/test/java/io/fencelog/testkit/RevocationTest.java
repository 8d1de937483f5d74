package io.fencelog.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.protocol.transport.TlsContexts;
import io.fencelog.protocol.transport.TlsFiles;
import io.fencelog.server.security.Caller;
import io.fencelog.server.security.CallerRole;
import io.fencelog.server.security.CertificateAuthority;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.net.SocketTimeoutException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import javax.net.ssl.HttpsURLConnection;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Each node has its own {@code tls.crl}, which exists only once a test installs it. */
@Timeout(180)
class RevocationTest {
    private static final Duration VALIDITY = Duration.ofDays(1);
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    @TempDir
    Path directory;

    private CertificateAuthority authority;
    private TlsFiles nodeFiles;
    private EmbeddedCluster cluster;

    @BeforeEach
    void issueCertificates() throws IOException {
        authority = CertificateAuthority.create(directory, "test-ca", VALIDITY);
        nodeFiles = authority.issueCertificate(new Caller("node", CallerRole.NODE), List.of("127.0.0.1"), VALIDITY);
        for (String identity : List.of("valid", "retired", "stolen")) {
            authority.issueCertificate(new Caller(identity, CallerRole.CLIENT), List.of(), VALIDITY);
        }
    }

    @AfterEach
    void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void appliesListWhileOwnCertificateFailsToLoad() throws IOException {
        startCluster(1);
        Files.writeString(nodeFiles.key(), "");

        revokeOnNode("stolen", 1);

        assertThat(isAccepted("valid", 1)).isTrue();
    }

    @Test
    void keepsRevocationThatALaterListOmitsAlsoAfterRestart() throws IOException {
        startCluster(1);
        revokeOnNode("stolen", 1);
        Files.delete(nodeFiles.crl());

        revokeOnNode("retired", 1);
        assertThat(isAccepted("stolen", 1)).isFalse();

        cluster.restartNode(1);
        assertThat(isAccepted("stolen", 1)).isFalse();
        assertThat(isAccepted("valid", 1)).isTrue();
    }

    @Test
    void wipedNodeExecutesNoCallUntilItHasItsPeersRevocations() throws IOException {
        startCluster(3);
        for (int nodeId = 1; nodeId <= 3; nodeId++) {
            revokeOnNode("stolen", nodeId);
        }
        List.of(1, 2, 3).forEach(cluster::crashNode);
        cluster.wipeNode(3);
        Files.delete(getListFile(3));

        cluster.startNode(3);
        HttpsURLConnection call = openConnection("stolen", 3, "/v1/shards/0");
        assertThat(call.getResponseCode()).isEqualTo(503);
        assertThat(call.getErrorStream()).asString(StandardCharsets.UTF_8).contains("revoked certificates");

        cluster.startNode(1);
        cluster.startNode(2);
        cluster.awaitReady();
        awaitRefusal("stolen", 3);
        assertThat(isAccepted("valid", 3)).isTrue();
    }

    private void startCluster(int nodeCount) throws IOException {
        cluster = EmbeddedCluster.builder()
                .nodes(nodeCount)
                .shards(1)
                .configure(config -> config.withNodes(config.nodes().stream()
                        .map(node -> node.withTls(new TlsFiles(
                                nodeFiles.ca(),
                                nodeFiles.certificate(),
                                nodeFiles.key(),
                                getListFile(node.id()),
                                false)))
                        .toList()))
                .start();
        assertThat(isAccepted("stolen", nodeCount)).isTrue();
    }

    private Path getListFile(int nodeId) {
        return directory.resolve("node-" + nodeId + ".crl");
    }

    private void revokeOnNode(String identity, int nodeId) throws IOException {
        authority.revokeCertificate(authority.readSerialNumber(identity));
        Path copy = Files.copy(nodeFiles.crl(), directory.resolve("copy"));
        Files.move(copy, getListFile(nodeId), StandardCopyOption.ATOMIC_MOVE);
        awaitRefusal(identity, nodeId);
    }

    private void awaitRefusal(String identity, int nodeId) {
        Polling.waitUntil(
                TIMEOUT, () -> "node " + nodeId + " to refuse " + identity, () -> !isAccepted(identity, nodeId));
    }

    private boolean isAccepted(String identity, int nodeId) {
        HttpsURLConnection connection = openConnection(identity, nodeId, "/livez");
        try {
            return connection.getResponseCode() == 200;
        } catch (ConnectException | SocketTimeoutException e) {
            throw new UncheckedIOException(e);
        } catch (IOException e) {
            return false;
        } finally {
            connection.disconnect();
        }
    }

    private HttpsURLConnection openConnection(String identity, int nodeId, String path) {
        try {
            HttpsURLConnection connection = (HttpsURLConnection)
                    cluster.getHttpUri(nodeId).resolve(path).toURL().openConnection();
            connection.setSSLSocketFactory(
                    TlsContexts.load(authority.getFiles(identity)).getSocketFactory());
            connection.setReadTimeout((int) TIMEOUT.toMillis());
            return connection;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
