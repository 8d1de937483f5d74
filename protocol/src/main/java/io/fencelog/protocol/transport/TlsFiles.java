package io.fencelog.protocol.transport;

import java.nio.file.Path;

/**
 * The PEM files of one side of mutual TLS.
 *
 * @param ca one or more trusted CA certificates, and any revocation lists
 * @param certificate this side's certificate, followed by any intermediate certificates
 * @param key the unencrypted private key of {@code certificate}
 */
public record TlsFiles(Path ca, Path certificate, Path key) {}
