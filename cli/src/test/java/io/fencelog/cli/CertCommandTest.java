package io.fencelog.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fencelog.protocol.transport.TlsContexts;
import io.fencelog.protocol.transport.TlsFiles;
import io.fencelog.server.security.CertificateAuthority;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.cert.CertificateFactory;
import java.security.cert.X509CRL;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CertCommandTest {
    @TempDir
    Path directory;

    @Test
    void createsUsableNodeCertificateWithPrivateKeyFile() throws IOException {
        assertThat(runCert("create-ca")).isZero();
        assertThat(runCert("create --role node --name node-1 --host log1.invalid,127.0.0.1"))
                .isZero();
        TlsFiles files = new CertificateAuthority(directory).getFiles("node-1");
        assertThat(TlsContexts.loadForServer(files, "log1.invalid").reloadIfChanged())
                .isFalse();
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(files.key())))
                .isEqualTo("rw-------");
    }

    @Test
    void revokesCertificateByName() {
        runCert("create-ca");
        runCert("create --role node --name node-1 --host 127.0.0.1");
        assertThat(runCert("revoke --name node-1")).isZero();
        assertThat(runCert("revoke --serial 0A:1b")).isZero();
        assertThat(List.of("--name node-2", "--name ca", "--serial xyz"))
                .allMatch(arguments -> runCert("revoke " + arguments) == 1);

        TlsFiles files = new CertificateAuthority(directory).getFiles("node-1");
        assertThatThrownBy(() -> TlsContexts.loadForServer(files, "127.0.0.1")).hasMessageContaining("is revoked");
    }

    @Test
    void writesRevocationsThatTheJdkReads() throws Exception {
        runCert("create-ca");
        runCert("revoke --serial 0A");
        runCert("revoke --serial 0B");

        CertificateFactory factory = CertificateFactory.getInstance("X.509");
        assertThat(factory.generateCertificates(
                        new ByteArrayInputStream(Files.readAllBytes(directory.resolve("ca.pem")))))
                .hasSize(1);
        X509CRL list = (X509CRL)
                factory.generateCRL(new ByteArrayInputStream(Files.readAllBytes(directory.resolve("tls.crl"))));
        assertThat(list.getRevokedCertificates()).hasSize(2);
        String crlNumberOid = "2.5.29.20";
        assertThat(list.getExtensionValue(crlNumberOid)).endsWith(2);
    }

    @Test
    void refusesInvalidRequestsAndKeepsTheCa() throws IOException {
        assertThat(runCert("create --role admin --name operator")).isEqualTo(1);
        assertThat(runCert("create-ca")).isZero();
        String caKey = Files.readString(directory.resolve("ca.key"));
        assertThat(runCert("create-ca")).isEqualTo(1);
        assertThat(runCert("create --role admin --name ca")).isEqualTo(1);
        assertThat(runCert("create --role admin --name a/b")).isEqualTo(1);
        assertThat(runCert("create --role client --name app.eu")).isEqualTo(1);
        assertThat(runCert("create --role admin --name operator --days 0")).isEqualTo(1);
        assertThat(runCert("create --role node --name node-1")).isEqualTo(1);
        assertThat(runCert("create --role owner --name operator")).isEqualTo(2);
        assertThat(directory.toFile().list()).containsExactlyInAnyOrder("ca.pem", "ca.key");
        assertThat(directory.resolve("ca.key")).hasContent(caKey);
    }

    private int runCert(String arguments) {
        return Main.execute(
                Stream.concat(Stream.of(("cert " + arguments).split(" ", -1)), Stream.of("--ca-dir=" + directory))
                        .toArray(String[]::new));
    }
}
