package io.fencelog.protocol.transport;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.cert.CRLException;
import java.security.cert.X509CRL;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/**
 * Creates the handlers for mutual TLS 1.3 from PEM files that can be replaced at run time. Thread-safe. Certificate
 * checks and signatures run on their own threads, so that a handshake neither stalls an event loop nor waits for an
 * application's tasks.
 */
public final class TlsContexts {
    private static final String PROTOCOL = "TLSv1.3";
    /** Its queue holds at most one task per connection, and idle threads end. */
    private static final Executor HANDSHAKE_EXECUTOR =
            Executors.newWorkStealingPool(Math.max(1, Runtime.getRuntime().availableProcessors() / 2));

    private final TlsFiles files;
    private final @Nullable String ownHost;
    private final RevocationSet revocations;
    private final Consumer<String> subjectCheck;
    private volatile LoadedContexts current;
    private volatile @Nullable String reloadFailure;

    private TlsContexts(
            TlsFiles files, @Nullable String ownHost, RevocationSet revocations, Consumer<String> subjectCheck)
            throws IOException {
        this.subjectCheck = subjectCheck;
        this.files = files;
        this.ownHost = ownHost;
        this.revocations = revocations;
        current = loadContexts(readFiles(files));
    }

    public static TlsContexts load(TlsFiles files) throws IOException {
        return new TlsContexts(files, null, new RevocationSet(), subject -> {});
    }

    /**
     * Loads the files of a node. They, and each reload, must pass a handshake with themselves as {@code host}, so that
     * a wrong key, CA, name or date is refused before it cuts the node off.
     */
    public static TlsContexts loadForServer(TlsFiles files, String host) throws IOException {
        return loadForServer(files, host, new RevocationSet(), subject -> {});
    }

    /**
     * Like {@link #loadForServer(TlsFiles, String)}, and adds the entries of every list that it reads to {@code revocations}.
     * {@code subjectCheck} refuses a certificate's RFC 2253 name with an {@link IllegalArgumentException}.
     */
    public static TlsContexts loadForServer(
            TlsFiles files, String host, RevocationSet revocations, Consumer<String> subjectCheck) throws IOException {
        return new TlsContexts(files, host, revocations, subjectCheck);
    }

    /**
     * Reads the files again, and returns whether they changed. New connections present the new certificate, and
     * the new CA file applies to open connections too.
     *
     * @throws IOException if the files are invalid; the previous certificate then stays in use, but a valid CA file and
     *     valid revocation lists still apply
     */
    public boolean reloadIfChanged() throws IOException {
        try {
            PemContents contents = readFiles(hasCrl() ? files.withRequiredCrl(files.crl()) : files);
            boolean changed = !contents.equals(current.contents());
            if (changed) {
                replaceContexts(contents);
            }
            reloadFailure = null;
            return changed;
        } catch (IOException | RuntimeException e) {
            reloadFailure = "keeping the previous certificates: " + e.getMessage();
            reloadTrustFiles(e);
            throw e;
        }
    }

    /** Returns why the files need attention, or null. */
    public @Nullable String findProblem() {
        if (current.chain().stream().anyMatch(revocations::isRevoked)) {
            return "the certificate of " + getSubject() + " is revoked";
        }
        return getExpiry().isBefore(Instant.now())
                ? "the certificate, or one on its path to the CA, expired at " + getExpiry()
                : reloadFailure;
    }

    public RevocationSet getRevocations() {
        return revocations;
    }

    /** Returns whether {@link TlsFiles#crl} is in use. A reload then fails without that file. */
    public boolean hasCrl() {
        return current.contents().crl() != null;
    }

    /** Returns the subject of the certificate in use, as an RFC 2253 name. */
    public String getSubject() {
        return current.chain().get(0).getSubjectX500Principal().getName();
    }

    /** Returns when the certificate in use expires, or for a node the first certificate on the path to its CA. */
    public Instant getExpiry() {
        return current.expiry();
    }

    /** Returns a handler that requires a trusted server certificate that names {@code host}. */
    public CertificateGuard createClientHandler(ByteBufAllocator allocator, String host, int port) {
        return new CertificateGuard(
                current.client().newHandler(allocator, host, port, HANDSHAKE_EXECUTOR), () -> current.authorities());
    }

    /** Returns a handler that requires a trusted client certificate. */
    public CertificateGuard createServerHandler(ByteBufAllocator allocator) {
        return new CertificateGuard(
                current.server().newHandler(allocator, HANDSHAKE_EXECUTOR), () -> current.authorities());
    }

    /** Returns a factory of blocking client sockets with the current files. */
    public SSLSocketFactory getSocketFactory() {
        return ((JdkSslContext) current.client()).context().getSocketFactory();
    }

    /** Applies {@link TlsFiles#crl} and {@link TlsFiles#ca} each by itself, so that another file's fault keeps nobody trusted. */
    private void reloadTrustFiles(Exception reloadException) {
        try {
            addRevocations(readFile("crl", files.crl()));
        } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
            reloadException.addSuppressed(e);
        }
        try {
            PemContents previous = current.contents();
            String ca = readFile("ca", files.ca());
            if (!ca.equals(previous.ca())) {
                replaceContexts(new PemContents(ca, previous.certificate(), previous.key(), previous.crl()));
            }
        } catch (IOException e) {
            reloadException.addSuppressed(e);
        }
    }

    private void replaceContexts(PemContents contents) throws IOException {
        LoadedContexts next = loadContexts(contents);
        next.authorities().cacheChainsOf(current.authorities());
        current = next;
    }

    /** Trusts the lists in {@code pem} like the CA file, whatever their signatures and dates, and returns their count. */
    private int addRevocations(String pem) throws GeneralSecurityException {
        List<X509CRL> lists = new PemFile(pem).parseRevocationLists();
        lists.forEach(revocations::addList);
        return lists.size();
    }

    private LoadedContexts loadContexts(PemContents pem) throws IOException {
        try {
            addRevocations(pem.ca());
            if (pem.crl() != null && addRevocations(pem.crl()) == 0) {
                throw new CRLException("tls.crl has no PEM block X509 CRL");
            }
            TrustedAuthorities authorities = new TrustedAuthorities(new PemFile(pem.ca()), revocations);
            List<X509Certificate> chain = new PemFile(pem.certificate()).parseCertificates();
            subjectCheck.accept(chain.get(0).getSubjectX500Principal().getName());
            PrivateKey key = new PemFile(pem.key()).parsePrivateKey(chain.get(0).getPublicKey());
            // Netty cannot make BoringSSL accept Ed25519 and P-521 keys; see journal/tls.md.
            SslContext client = SslContextBuilder.forClient()
                    .sslProvider(SslProvider.JDK)
                    .keyManager(key, chain)
                    .trustManager(authorities)
                    .endpointIdentificationAlgorithm("HTTPS")
                    .protocols(PROTOCOL)
                    .build();
            SslContext server = SslContextBuilder.forServer(key, chain)
                    .sslProvider(SslProvider.JDK)
                    .trustManager(authorities)
                    .clientAuth(ClientAuth.REQUIRE)
                    .protocols(PROTOCOL)
                    .build();
            Instant expiry = chain.get(0).getNotAfter().toInstant();
            if (ownHost != null) {
                verifyHandshake(client, server, ownHost);
                expiry = authorities.verifyChain(List.copyOf(chain));
            }
            return new LoadedContexts(pem, authorities, client, server, chain, expiry);
        } catch (IllegalArgumentException | GeneralSecurityException | IOException e) {
            throw new IOException("cannot load " + files + ": " + e.getMessage(), e);
        }
    }

    private static void verifyHandshake(SslContext client, SslContext server, String host) throws IOException {
        SslHandler serverHandler = server.newHandler(ByteBufAllocator.DEFAULT);
        EmbeddedChannel serverChannel = new EmbeddedChannel(serverHandler);
        EmbeddedChannel clientChannel = new EmbeddedChannel(client.newHandler(ByteBufAllocator.DEFAULT, host, 0));
        try {
            while (!clientChannel.outboundMessages().isEmpty()) {
                serverChannel.writeInbound(clientChannel.outboundMessages().remove());
                while (!serverChannel.outboundMessages().isEmpty()) {
                    clientChannel.writeInbound(serverChannel.outboundMessages().remove());
                }
            }
        } catch (DecoderException e) {
            throw new IOException(
                    "the certificate is not valid for host=" + host + ": " + MessageChannel.findRootCause(e), e);
        } finally {
            for (EmbeddedChannel channel : List.of(clientChannel, serverChannel)) {
                channel.close();
                channel.releaseOutbound();
            }
        }
        if (!serverHandler.handshakeFuture().isSuccess()) {
            throw new IOException("a test handshake as host=" + host + " did not complete");
        }
    }

    private static PemContents readFiles(TlsFiles files) throws IOException {
        return new PemContents(
                readFile("ca", files.ca()),
                readFile("certificate", files.certificate()),
                readFile("key", files.key()),
                !files.isCrlRequired() && Files.notExists(files.crl()) ? null : readFile("crl", files.crl()));
    }

    private static String readFile(String field, Path file) throws IOException {
        try {
            return Files.readString(file).replace("\uFEFF", "");
        } catch (IOException e) {
            throw new IOException(
                    "cannot read PEM file tls.%s=%s: %s"
                            .formatted(field, file, e.getClass().getSimpleName()),
                    e);
        }
    }

    private record PemContents(
            String ca,
            String certificate,
            String key,
            @Nullable String crl) {}

    private record LoadedContexts(
            PemContents contents,
            TrustedAuthorities authorities,
            SslContext client,
            SslContext server,
            List<X509Certificate> chain,
            Instant expiry) {}
}
