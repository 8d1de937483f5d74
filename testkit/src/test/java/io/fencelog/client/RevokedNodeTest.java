package io.fencelog.client;

import io.fencelog.protocol.transport.TlsFiles;
import io.fencelog.server.security.Caller;
import io.fencelog.server.security.CallerRole;
import io.fencelog.server.security.CertificateAuthority;
import io.fencelog.testkit.EmbeddedCluster;
import io.fencelog.testkit.Polling;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class RevokedNodeTest {
    private static final Duration VALIDITY = Duration.ofDays(1);

    /** The node has no revocation list, like one whose key is stolen. */
    @Test
    void clientLeavesANodeThatItsListRevokes(@TempDir Path directory) throws IOException {
        CertificateAuthority authority = CertificateAuthority.create(directory, "test-ca", VALIDITY);
        TlsFiles issued =
                authority.issueCertificate(new Caller("node", CallerRole.NODE), List.of("127.0.0.1"), VALIDITY);
        TlsFiles nodeFiles =
                new TlsFiles(issued.ca(), issued.certificate(), issued.key(), directory.resolve("absent.crl"), false);
        TlsFiles clientFiles = authority.issueCertificate(new Caller("engine", CallerRole.CLIENT), List.of(), VALIDITY);
        try (EmbeddedCluster cluster = EmbeddedCluster.builder()
                        .nodes(1)
                        .shards(1)
                        .configure(config ->
                                config.withNodes(List.of(config.getNode(1).withTls(nodeFiles))))
                        .start();
                FencelogTransport transport = FencelogClient.builder()
                        .servers(cluster.getServers())
                        .tls(clientFiles.ca(), clientFiles.certificate(), clientFiles.key())
                        .connectTransport()) {
            transport.describe(0).join();

            authority.revokeCertificate(authority.readSerialNumber("node"));

            Polling.waitUntil(
                    Duration.ofSeconds(30),
                    () -> "a call to fail",
                    () -> transport
                            .describe(0)
                            .handle((description, failure) -> failure != null)
                            .join());
        }
    }
}
