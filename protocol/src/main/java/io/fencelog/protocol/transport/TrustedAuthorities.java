package io.fencelog.protocol.transport;

import java.io.IOException;
import java.net.Socket;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertPathBuilder;
import java.security.cert.CertStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CollectionCertStoreParameters;
import java.security.cert.PKIXBuilderParameters;
import java.security.cert.PKIXCertPathBuilderResult;
import java.security.cert.TrustAnchor;
import java.security.cert.X509CertSelector;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509ExtendedTrustManager;

/** The certificates of one version of the CA file, less those that are revoked. Thread-safe. */
final class TrustedAuthorities extends X509ExtendedTrustManager {
    private static final int MAX_CACHED_CHAINS = 16_384;

    private final Set<TrustAnchor> anchors = new HashSet<>();
    private final RevocationSet revocations;

    private final X509ExtendedTrustManager delegate;
    /** Filled by handshakes and reloads, so that an event loop rarely verifies a signature. */
    private final Map<List<Certificate>, PKIXCertPathBuilderResult> pathsByChain = new ConcurrentHashMap<>();

    TrustedAuthorities(PemFile file, RevocationSet revocations) throws GeneralSecurityException, IOException {
        this.revocations = revocations;
        KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
        store.load(null, null);
        for (X509Certificate certificate : file.parseCertificates()) {
            store.setCertificateEntry("ca-" + anchors.size(), certificate);
            anchors.add(new TrustAnchor(certificate, null));
        }
        TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
        factory.init(store);
        delegate = (X509ExtendedTrustManager) factory.getTrustManagers()[0];
    }

    /**
     * Returns when the first certificate on the path from {@code chain} to its CA expires.
     *
     * @throws CertificateException if the chain is untrusted, expired or revoked now
     */
    Instant verifyChain(List<Certificate> chain) throws CertificateException {
        PKIXCertPathBuilderResult path = pathsByChain.get(chain);
        if (path == null || getExpiry(path).isBefore(Instant.now())) {
            path = buildPath(chain);
            if (pathsByChain.size() >= MAX_CACHED_CHAINS) {
                pathsByChain.clear();
            }
            pathsByChain.put(chain, path);
        }
        for (X509Certificate certificate : listCertificates(path)) {
            if (revocations.isRevoked(certificate)) {
                throw new CertificateException("the certificate of %s with serial=%X is revoked"
                        .formatted(certificate.getSubjectX500Principal(), certificate.getSerialNumber()));
            }
        }
        return getExpiry(path);
    }

    int getRevocationCount() {
        return revocations.getVersion().getCount();
    }

    /** Builds the paths of the chains that {@code previous} has verified, whose connections may be open. */
    void cacheChainsOf(TrustedAuthorities previous) {
        for (List<Certificate> chain : previous.pathsByChain.keySet()) {
            try {
                verifyChain(chain);
            } catch (CertificateException expected) {
                // Each connection with this chain fails the same check at its next read or write.
            }
        }
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType) throws CertificateException {
        delegate.checkClientTrusted(chain, authType);
        verifyChain(List.of(chain));
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType, Socket socket)
            throws CertificateException {
        delegate.checkClientTrusted(chain, authType, socket);
        verifyChain(List.of(chain));
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
            throws CertificateException {
        delegate.checkClientTrusted(chain, authType, engine);
        verifyChain(List.of(chain));
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType) throws CertificateException {
        delegate.checkServerTrusted(chain, authType);
        verifyChain(List.of(chain));
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType, Socket socket)
            throws CertificateException {
        delegate.checkServerTrusted(chain, authType, socket);
        verifyChain(List.of(chain));
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
            throws CertificateException {
        delegate.checkServerTrusted(chain, authType, engine);
        verifyChain(List.of(chain));
    }

    @Override
    public X509Certificate[] getAcceptedIssuers() {
        return delegate.getAcceptedIssuers();
    }

    private PKIXCertPathBuilderResult buildPath(List<Certificate> chain) throws CertificateException {
        X509Certificate certificate = (X509Certificate) chain.get(0);
        certificate.checkValidity();
        X509CertSelector target = new X509CertSelector();
        target.setCertificate(certificate);
        Set<TrustAnchor> unexpiredAnchors = anchors.stream()
                .filter(anchor ->
                        anchor.getTrustedCert().getNotAfter().toInstant().isAfter(Instant.now()))
                .collect(Collectors.toSet());
        try {
            PKIXBuilderParameters parameters = new PKIXBuilderParameters(unexpiredAnchors, target);
            parameters.setRevocationEnabled(false);
            parameters.addCertStore(CertStore.getInstance("Collection", new CollectionCertStoreParameters(chain)));
            return (PKIXCertPathBuilderResult)
                    CertPathBuilder.getInstance("PKIX").build(parameters);
        } catch (GeneralSecurityException e) {
            throw new CertificateException("the certificate of " + certificate.getSubjectX500Principal()
                    + " has no path of unexpired certificates to a CA in tls.ca");
        }
    }

    private static Instant getExpiry(PKIXCertPathBuilderResult path) {
        return listCertificates(path).stream()
                .map(certificate -> certificate.getNotAfter().toInstant())
                .min(Comparator.naturalOrder())
                .orElseThrow();
    }

    private static List<X509Certificate> listCertificates(PKIXCertPathBuilderResult path) {
        return Stream.concat(
                        path.getCertPath().getCertificates().stream(),
                        Stream.of(path.getTrustAnchor().getTrustedCert()))
                .map(X509Certificate.class::cast)
                .toList();
    }
}
