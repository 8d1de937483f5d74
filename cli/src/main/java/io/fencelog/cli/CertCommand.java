package io.fencelog.cli;

import io.fencelog.api.Limits;
import io.fencelog.protocol.transport.TlsFiles;
import io.fencelog.server.security.Caller;
import io.fencelog.server.security.CallerRole;
import io.fencelog.server.security.CertificateAuthority;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "cert", description = "Creates and revokes certificates for mutual TLS.")
final class CertCommand {
    private static final int MAX_DAYS = 36_500;

    @Command(name = "create-ca", description = "Creates a certificate authority: ca.pem and ca.key.")
    void createAuthority(
            @Mixin AuthorityOption authority,
            @Option(
                            names = "--name",
                            paramLabel = "NAME",
                            defaultValue = "fencelog-ca",
                            description = "The CA's common name.")
                    String name,
            @Option(
                            names = "--days",
                            paramLabel = "N",
                            defaultValue = "3650",
                            description = "How long the CA is valid.")
                    int dayCount,
            @Mixin Output output)
            throws IOException {
        printFiles(
                CertificateAuthority.create(authority.directory, name, toValidity(dayCount))
                        .getOwnFiles(),
                output);
    }

    @Command(
            name = "create",
            description = "Creates NAME.pem and NAME.key in the CA's directory, replacing earlier ones.",
            footer = "Example: fencelog cert create --role node --name node-1 --host 10.0.0.1")
    void createCertificate(
            @Mixin AuthorityOption authority,
            @Option(
                            names = "--role",
                            paramLabel = "ROLE",
                            required = true,
                            description = "One of: ${COMPLETION-CANDIDATES}.")
                    CallerRole role,
            @Option(
                            names = "--name",
                            paramLabel = "NAME",
                            required = true,
                            description =
                                    "The identity. A client's or consumer's has no dot, and owns the client IDs and consumer names NAME and NAME.*.")
                    String name,
            @Option(
                            names = "--host",
                            paramLabel = "HOST",
                            split = ",",
                            description = "A DNS name or IP address; required for role node.")
                    @Nullable
                    List<String> hosts,
            @Option(
                            names = "--days",
                            paramLabel = "N",
                            defaultValue = "365",
                            description = "How long the certificate is valid.")
                    int dayCount,
            @Mixin Output output)
            throws IOException {
        TlsFiles files = new CertificateAuthority(authority.directory)
                .issueCertificate(new Caller(name, role), hosts == null ? List.of() : hosts, toValidity(dayCount));
        printFiles(files, output);
    }

    @Command(
            name = "revoke",
            description =
                    "Adds a certificate to the revocation list in tls.crl. Copy that file to every node afterwards, beside its tls.ca.",
            footer = "Example: fencelog cert revoke --name engine")
    void revokeCertificate(
            @Mixin AuthorityOption authority,
            @ArgGroup(multiplicity = "1") CertificateOption certificate,
            @Mixin Output output)
            throws IOException {
        CertificateAuthority issuer = new CertificateAuthority(authority.directory);
        BigInteger serialNumber = certificate.getSerialNumber(issuer);
        issuer.revokeCertificate(serialNumber);
        Path listFile = issuer.getOwnFiles().crl();
        output.printResult(
                Map.of("crl", listFile.toString(), "serial", "%X".formatted(serialNumber)),
                "Revoked serial=%X. Copy %s to every node, beside its tls.ca.".formatted(serialNumber, listFile));
    }

    private static Duration toValidity(int dayCount) {
        Limits.checkRange("--days", dayCount, 1, MAX_DAYS);
        return Duration.ofDays(dayCount);
    }

    private static void printFiles(TlsFiles files, Output output) {
        output.printResult(
                Map.of(
                        "ca",
                        files.ca().toString(),
                        "certificate",
                        files.certificate().toString(),
                        "key",
                        files.key().toString()),
                "Wrote " + files.certificate() + " and " + files.key() + ".");
    }

    /** Selects an issued certificate. */
    static final class CertificateOption {
        @Option(names = "--name", paramLabel = "NAME", description = "Selects NAME.pem in the CA's directory.")
        @Nullable
        String name;

        @Option(
                names = "--serial",
                paramLabel = "HEX",
                description = "The serial number, as `openssl x509 -serial` prints it.")
        @Nullable
        String serial;

        BigInteger getSerialNumber(CertificateAuthority issuer) throws IOException {
            if (serial == null) {
                return issuer.readSerialNumber(Objects.requireNonNull(name));
            }
            String digits = serial.replace(":", "");
            if (!digits.matches("\\p{XDigit}{1,42}")) {
                throw new IllegalArgumentException("--serial must be a hexadecimal number of at most 42 digits");
            }
            return new BigInteger(digits, 16);
        }
    }

    /** Selects a certificate authority. */
    static final class AuthorityOption {
        @Option(
                names = "--ca-dir",
                paramLabel = "DIR",
                defaultValue = "certs",
                description = "The directory of the CA and its certificates.")
        Path directory = Path.of("");
    }
}
