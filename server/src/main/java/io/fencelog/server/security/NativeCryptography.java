package io.fencelog.server.security;

import com.amazon.corretto.crypto.provider.AmazonCorrettoCryptoProvider;

/** Gives the JDK's TLS native signatures and ciphers, which halve the cost of a handshake; see journal/tls.md. */
public final class NativeCryptography {
    private NativeCryptography() {}

    /** Affects the whole JVM, so only a process that fencelog owns calls it. It has an effect on x86-64 Linux only. */
    public static void install() {
        AmazonCorrettoCryptoProvider.install();
    }
}
