package io.fencelog.protocol.transport;

import java.nio.file.Path;

/**
 * The PEM files of one side of mutual TLS.
 *
 * @param ca one or more trusted CA certificates, and any revocation lists
 * @param certificate this side's certificate, followed by any intermediate certificates
 * @param key the unencrypted private key of {@code certificate}
 * @param crl revocation lists
 * @param isCrlRequired false if {@code crl} may be absent until it has been read once
 */
public record TlsFiles(Path ca, Path certificate, Path key, Path crl, boolean isCrlRequired) {
    private static final String DEFAULT_CRL_NAME = "tls.crl";

    /** Uses the revocation lists in {@code tls.crl} beside {@code ca}, if that file exists. */
    public TlsFiles(Path ca, Path certificate, Path key) {
        this(ca, certificate, key, ca.resolveSibling(DEFAULT_CRL_NAME), false);
    }

    public TlsFiles withRequiredCrl(Path crlFile) {
        return new TlsFiles(ca, certificate, key, crlFile, true);
    }
}
