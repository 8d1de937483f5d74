package io.fencelog.server.security;

import io.fencelog.api.Limits;
import io.fencelog.protocol.transport.TlsFiles;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.io.Reader;
import java.io.StringReader;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.CRLNumber;
import org.bouncycastle.asn1.x509.CRLReason;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.asn1.x509.SubjectPublicKeyInfo;
import org.bouncycastle.asn1.x509.TBSCertList;
import org.bouncycastle.cert.X509CRLHolder;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v2CRLBuilder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.bc.BcX509ExtensionUtils;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.ContentSigner;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** A directory of PEM files: {@code ca.pem}, {@code ca.key}, {@code tls.crl}, and the ECDSA P-256 certificates that they sign. */
public final class CertificateAuthority {
    private static final String CA_NAME = "ca";
    private static final Duration CLOCK_SKEW_ALLOWANCE = Duration.ofHours(1);
    private static final int SERIAL_NUMBER_BITS = 127;
    private static final Pattern DNS_NAME = Pattern.compile("(\\*\\.)?[A-Za-z0-9.-]{1,253}");

    private final Path directory;

    /** Uses the CA that {@link #create} wrote to {@code directory}. */
    public CertificateAuthority(Path directory) {
        this.directory = directory;
    }

    /** Creates a self-signed CA. It never replaces an existing one, which would invalidate its certificates. */
    public static CertificateAuthority create(Path directory, String name, Duration validity) throws IOException {
        Limits.checkName("name", name);
        CertificateAuthority authority = new CertificateAuthority(directory);
        TlsFiles files = authority.getOwnFiles();
        if (Files.exists(files.certificate()) || Files.exists(files.key())) {
            throw new IOException("directory " + directory + " already holds a CA; choose another directory");
        }
        Files.createDirectories(directory);
        X500Name subject = new X500Name("CN=" + name);
        KeyPair keys = generateKeys();
        X509v3CertificateBuilder builder = createBuilder(subject, subject, keys, validity)
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign | KeyUsage.cRLSign));
        writeFiles(files, builder, keys, keys.getPrivate());
        return authority;
    }

    /** Returns where the CA's own certificate and key are stored. */
    public TlsFiles getOwnFiles() {
        return getFiles(CA_NAME);
    }

    /** Returns where the certificate and key of {@code identity} are stored. */
    public TlsFiles getFiles(String identity) {
        return new TlsFiles(
                directory.resolve(CA_NAME + ".pem"),
                directory.resolve(identity + ".pem"),
                directory.resolve(identity + ".key"));
    }

    /**
     * Writes a new key and certificate for {@code holder}, replacing earlier ones.
     *
     * @param hosts the names and addresses of a node; empty for other roles, whose certificates cannot act as a server
     */
    public TlsFiles issueCertificate(Caller holder, List<String> hosts, Duration validity) throws IOException {
        if (holder.identity().equalsIgnoreCase(CA_NAME)) {
            throw new IllegalArgumentException("name=" + holder.identity() + " is reserved for the CA's own files");
        }
        if ((holder.role() == CallerRole.CLIENT || holder.role() == CallerRole.CONSUMER)
                && !holder.ownsName(holder.identity())) {
            throw new IllegalArgumentException(holder.describeForeignName(holder.identity()));
        }
        boolean isNode = holder.role() == CallerRole.NODE;
        if (isNode == hosts.isEmpty()) {
            throw new IllegalArgumentException(
                    "role=" + holder.role() + (isNode ? " requires at least one host" : " takes no host"));
        }
        X509CertificateHolder caCertificate = readCertificate(CA_NAME);
        X500Name subject = new X500Name("OU=" + holder.role() + ",CN=" + holder.identity());
        KeyPair keys = generateKeys();
        List<KeyPurposeId> purposes = isNode
                ? List.of(KeyPurposeId.id_kp_clientAuth, KeyPurposeId.id_kp_serverAuth)
                : List.of(KeyPurposeId.id_kp_clientAuth);
        X509v3CertificateBuilder builder = createBuilder(caCertificate.getSubject(), subject, keys, validity)
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                .addExtension(
                        Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes.toArray(KeyPurposeId[]::new)))
                .addExtension(createKeyIdentifier(caCertificate));
        if (isNode) {
            GeneralName[] names =
                    hosts.stream().map(CertificateAuthority::toGeneralName).toArray(GeneralName[]::new);
            builder.addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names));
        }
        TlsFiles files = getFiles(holder.identity());
        writeFiles(files, builder, keys, readOwnKey());
        return files;
    }

    /** Returns the serial number of the latest certificate of {@code identity}. */
    public BigInteger readSerialNumber(String identity) throws IOException {
        Limits.checkName("name", identity);
        if (identity.equalsIgnoreCase(CA_NAME)
                || !Files.exists(getFiles(identity).certificate())) {
            throw new IOException("directory " + directory + " holds no issued certificate with name=" + identity);
        }
        return readCertificate(identity).getSerialNumber();
    }

    /**
     * Adds a certificate to this CA's list in {@code tls.crl}. The new list includes the entries of this CA's lists in
     * {@code ca.pem}, which it supersedes. The lists of other CAs remain.
     */
    public void revokeCertificate(BigInteger serialNumber) throws IOException {
        X509CertificateHolder caCertificate = readCertificate(CA_NAME);
        // A file lock excludes only other processes.
        synchronized (CertificateAuthority.class) {
            try (FileChannel lockFile = FileChannel.open(
                    directory.resolve("tls.crl.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
                lockFile.lock();
                extendRevocationList(caCertificate, serialNumber);
            }
        }
    }

    private void extendRevocationList(X509CertificateHolder caCertificate, BigInteger serialNumber) throws IOException {
        Date now = Date.from(Instant.now());
        Extension keyIdentifier = createKeyIdentifier(caCertificate);
        Path listFile = getOwnFiles().crl();
        List<Object> contents = Files.exists(listFile) ? readBlocks(listFile) : new ArrayList<>();
        List<Object> candidates = readBlocks(getOwnFiles().ca());
        candidates.addAll(contents);
        Map<BigInteger, Date> datesBySerialNumber = new TreeMap<>(Map.of(serialNumber, now));
        for (Object block : candidates) {
            if (block instanceof X509CRLHolder list
                    && keyIdentifier.equals(list.getExtension(Extension.authorityKeyIdentifier))) {
                contents.remove(list);
                for (TBSCertList.CRLEntry entry : list.toASN1Structure().getRevokedCertificates()) {
                    datesBySerialNumber.put(
                            entry.getUserCertificate().getValue(),
                            entry.getRevocationDate().getDate());
                }
            }
        }
        // Entries are never removed, so their count rises with each version, as the CRL number must.
        X509v2CRLBuilder builder = new X509v2CRLBuilder(caCertificate.getSubject(), now)
                .setNextUpdate(caCertificate.getNotAfter())
                .addExtension(keyIdentifier)
                .addExtension(
                        Extension.cRLNumber, false, new CRLNumber(BigInteger.valueOf(datesBySerialNumber.size())));
        datesBySerialNumber.forEach((number, date) -> builder.addCRLEntry(number, date, CRLReason.unspecified));
        contents.add(builder.build(createSigner(readOwnKey())));
        writePem(listFile, contents, "rw-r--r--");
    }

    private X509CertificateHolder readCertificate(String identity) throws IOException {
        return readPem(getFiles(identity).certificate(), X509CertificateHolder.class);
    }

    private PrivateKey readOwnKey() throws IOException {
        return new JcaPEMKeyConverter().getPrivateKey(readPem(getOwnFiles().key(), PrivateKeyInfo.class));
    }

    private static Extension createKeyIdentifier(X509CertificateHolder caCertificate) throws IOException {
        return Extension.create(
                Extension.authorityKeyIdentifier,
                false,
                new BcX509ExtensionUtils().createAuthorityKeyIdentifier(caCertificate.getSubjectPublicKeyInfo()));
    }

    private static GeneralName toGeneralName(String host) {
        if (NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host)) {
            return new GeneralName(GeneralName.iPAddress, host);
        }
        if (!DNS_NAME.matcher(host).matches()) {
            throw new IllegalArgumentException(
                    "host=\"" + host + "\" is not a DNS name or an IP address without a port");
        }
        return new GeneralName(GeneralName.dNSName, host);
    }

    private static X509v3CertificateBuilder createBuilder(
            X500Name issuer, X500Name subject, KeyPair keys, Duration validity) throws IOException {
        Instant now = Instant.now();
        SubjectPublicKeyInfo publicKey =
                SubjectPublicKeyInfo.getInstance(keys.getPublic().getEncoded());
        return new X509v3CertificateBuilder(
                        issuer,
                        new BigInteger(SERIAL_NUMBER_BITS, new SecureRandom()),
                        Date.from(now.minus(CLOCK_SKEW_ALLOWANCE)),
                        Date.from(now.plus(validity)),
                        subject,
                        publicKey)
                .addExtension(
                        Extension.subjectKeyIdentifier,
                        false,
                        new BcX509ExtensionUtils().createSubjectKeyIdentifier(publicKey));
    }

    private static KeyPair generateKeys() throws IOException {
        try {
            KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
            generator.initialize(new ECGenParameterSpec("secp256r1"));
            return generator.generateKeyPair();
        } catch (GeneralSecurityException e) {
            throw new IOException("cannot generate a P-256 key: " + e.getMessage(), e);
        }
    }

    private static <T> T readPem(Path file, Class<T> type) throws IOException {
        return readBlocks(file).stream()
                .filter(type::isInstance)
                .map(type::cast)
                .findFirst()
                .orElseThrow(() -> new IOException("CA file " + file + " does not hold a PEM " + type.getSimpleName()));
    }

    private static List<Object> readBlocks(Path file) throws IOException {
        if (!Files.exists(file)) {
            throw new IOException("CA file " + file + " does not exist; run `fencelog cert create-ca` first");
        }
        try (Reader reader = new StringReader(Files.readString(file).replace("\uFEFF", ""));
                PEMParser parser = new PEMParser(reader)) {
            List<Object> blocks = new ArrayList<>();
            for (Object block = parser.readObject(); block != null; block = parser.readObject()) {
                blocks.add(block);
            }
            return blocks;
        }
    }

    private static void writeFiles(
            TlsFiles files, X509v3CertificateBuilder builder, KeyPair keys, PrivateKey signingKey) throws IOException {
        X509CertificateHolder certificate = builder.build(createSigner(signingKey));
        writePem(files.key(), List.of(new JcaPKCS8Generator(keys.getPrivate(), null)), "rw-------");
        writePem(files.certificate(), List.of(certificate), "rw-r--r--");
    }

    private static ContentSigner createSigner(PrivateKey signingKey) throws IOException {
        try {
            return new JcaContentSignerBuilder("SHA256withECDSA").build(signingKey);
        } catch (OperatorCreationException e) {
            throw new IOException("cannot sign with the CA key: " + e.getMessage(), e);
        }
    }

    static void writePem(Path file, List<Object> blocks, String permissions) throws IOException {
        StringWriter text = new StringWriter();
        try (JcaPEMWriter pemWriter = new JcaPEMWriter(text)) {
            for (Object block : blocks) {
                pemWriter.writeObject(block);
            }
        }
        DurableFiles.replaceFile(file, text.toString(), permissions);
    }
}
