package io.fencelog.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.amazon.corretto.crypto.provider.AmazonCorrettoCryptoProvider;
import io.fencelog.protocol.transport.TlsContexts;
import io.fencelog.protocol.transport.TlsFiles;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.Security;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Date;
import java.util.List;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Certificates and keys as other tools write them: a root CA, an intermediate CA and a node. */
class CertificateFilesTest {
    private static final String HOST = "node.invalid";

    private static final Instant LATE_EXPIRY = Instant.parse("2200-01-01T00:00:00Z");

    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource({
        "RSA, 2048, RSA PRIVATE",
        "EC, 256, EC PRIVATE",
        "EC, 384, EC PRIVATE",
        "EC, 521, EC PRIVATE",
        "Ed25519, 255, BEGIN PRIVATE"
    })
    void completesAHandshakeWithEachKindOfKey(String algorithm, int bitCount, String label) throws Exception {
        TlsFiles files = writeFiles(generateKeys(algorithm, bitCount), LATE_EXPIRY);
        assertThat(files.key()).content().contains(label);
        assertThat(TlsContexts.loadForServer(files, HOST).findProblem()).isNull();
        NativeCryptography.install();
        try {
            assertThat(TlsContexts.loadForServer(files, HOST).findProblem()).isNull();
        } finally {
            Security.removeProvider(AmazonCorrettoCryptoProvider.PROVIDER_NAME);
        }
    }

    @Test
    void reportsTheExpiryOfAnIntermediateCertificateAndAFailedReload() throws Exception {
        KeyPair keys = generateKeys("EC", 256);
        TlsFiles files = writeFiles(keys, LATE_EXPIRY);
        TlsContexts tls = TlsContexts.loadForServer(files, HOST);
        Files.writeString(files.key(), "");
        assertThatThrownBy(tls::reloadIfChanged).isInstanceOf(IOException.class);
        assertThat(tls.findProblem()).contains("no unencrypted EC private key");

        Instant expiry = Instant.now().plusSeconds(4).truncatedTo(ChronoUnit.SECONDS);
        writeFiles(keys, expiry);
        tls.reloadIfChanged();
        assertThat(tls.getExpiry()).isEqualTo(expiry);
        while (!Instant.now().isAfter(expiry)) {
            Thread.sleep(10);
        }
        assertThat(tls.findProblem()).contains("expired at " + expiry);
    }

    private TlsFiles writeFiles(KeyPair keys, Instant intermediateExpiry) throws Exception {
        KeyPair root = generateKeys("EC", 256);
        KeyPair intermediate = generateKeys("EC", 256);
        return new TlsFiles(
                writePem("ca.pem", createCertificate("root", root, "root", root, LATE_EXPIRY)),
                writePem(
                        "node.pem",
                        createCertificate(HOST, keys, "intermediate", intermediate, LATE_EXPIRY),
                        createCertificate("intermediate", intermediate, "root", root, intermediateExpiry)),
                writePem("node.key", keys.getPrivate()));
    }

    private static X509CertificateHolder createCertificate(
            String name, KeyPair keys, String issuer, KeyPair issuerKeys, Instant expiry) throws Exception {
        return new JcaX509v3CertificateBuilder(
                        new X500Name("CN=" + issuer),
                        BigInteger.valueOf(name.length()),
                        Date.from(Instant.EPOCH),
                        Date.from(expiry),
                        new X500Name("CN=" + name),
                        keys.getPublic())
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(!name.equals(HOST)))
                .build(new JcaContentSignerBuilder("SHA256withECDSA").build(issuerKeys.getPrivate()));
    }

    private static KeyPair generateKeys(String algorithm, int bitCount) throws Exception {
        KeyPairGenerator generator = KeyPairGenerator.getInstance(algorithm);
        generator.initialize(bitCount);
        return generator.generateKeyPair();
    }

    private Path writePem(String name, Object... blocks) throws IOException {
        CertificateAuthority.writePem(directory.resolve(name), List.of(blocks), "rw-------");
        return directory.resolve(name);
    }
}
