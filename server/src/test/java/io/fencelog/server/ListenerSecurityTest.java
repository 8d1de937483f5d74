package io.fencelog.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fencelog.protocol.transport.TlsContexts;
import io.fencelog.protocol.transport.TlsFiles;
import io.fencelog.server.config.Endpoints;
import io.fencelog.server.config.NodeConfig;
import io.fencelog.server.security.Caller;
import io.fencelog.server.security.CallerRole;
import io.fencelog.server.security.CertificateAuthority;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ListenerSecurityTest {
    private static final String HOST = "127.0.0.1";
    private static final Duration VALIDITY = Duration.ofDays(100);

    @Test
    void renewalWithoutTheNodeRoleIsNotLoaded(@TempDir Path directory) throws IOException {
        CertificateAuthority authority = CertificateAuthority.create(directory, "test-ca", VALIDITY);
        TlsFiles files = authority.issueCertificate(new Caller("node-1", CallerRole.NODE), List.of(HOST), VALIDITY);
        Endpoints endpoints = new Endpoints(HOST, 1, 2, 3);
        NodeConfig node = new NodeConfig(
                1, endpoints, endpoints, "", "", Files.createDirectory(directory.resolve("data")), files, 0);
        try (BackgroundThreads threads = new BackgroundThreads(1, Throwable::printStackTrace)) {
            TlsContexts tls = ListenerSecurity.loadTls(node, threads);
            String subject = tls.getSubject();

            authority.issueCertificate(new Caller("node-1", CallerRole.CLIENT), List.of(), VALIDITY);

            assertThatThrownBy(tls::reloadIfChanged).hasMessageContaining("must have OU=node");
            assertThat(tls.getSubject()).isEqualTo(subject);
        }
    }
}
