package io.fencelog.protocol.transport;

import java.nio.file.Path;

/**
 * The PEM files of one side of mutual TLS.
 *
 * @param ca one or more trusted CA certificates, and any revocation lists
 * @param certificate this side's certificate, followed by any intermediate certificates
 * @param key the unencrypted private key of {@code certificate}
 * @param crl revocation lists; the file may be absent only under its default path, {@code tls.crl} beside {@code ca}
 */
public record TlsFiles(Path ca, Path certificate, Path key, Path crl) {
    private static final String DEFAULT_CRL_NAME = "tls.crl";

    public TlsFiles(Path ca, Path certificate, Path key) {
        this(ca, certificate, key, ca.resolveSibling(DEFAULT_CRL_NAME));
    }

    public boolean isCrlOptional() {
        return crl.equals(ca.resolveSibling(DEFAULT_CRL_NAME));
    }
}
