package io.fencelog.harness.proxy;

import io.fencelog.protocol.transport.TlsContexts;
import io.fencelog.server.security.Caller;
import io.fencelog.server.security.CertificateAuthority;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.io.UncheckedIOException;

/**
 * Lets the proxy read the frames of a local cluster with TLS. It has the keys of both sides, so it presents the node's certificate to the
 * dialer, and the dialer's to the node. Both then do the same work, and make the same checks, as without the proxy.
 */
public record ProxyTls(CertificateAuthority authority) {
    private static final String HOST = "127.0.0.1";

    /** Adds the TLS handlers of both sockets, and runs {@code connect} once the dialer's identity is known. */
    void addHandlers(Channel dialer, Channel node, ProxyRoute route, Runnable connect) {
        dialer.pipeline().addFirst(loadContexts("node-" + route.nodeId()).createServerHandler(dialer.alloc()));
        dialer.pipeline().get(SslHandler.class).handshakeFuture().addListener(handshake -> {
            try {
                handshake.sync();
                node.pipeline()
                        .addFirst(loadContexts(Caller.of(dialer).identity())
                                .createClientHandler(node.alloc(), HOST, route.nodePort()));
                connect.run();
            } catch (Exception e) {
                dialer.pipeline().fireExceptionCaught(e);
                node.close();
            }
        });
    }

    /** Reads the files for each connection, because a certificate may have been renewed. */
    private TlsContexts loadContexts(String identity) {
        try {
            return TlsContexts.load(authority.getFiles(identity));
        } catch (IOException e) {
            throw new UncheckedIOException(
                    "the fault proxy needs the certificate and key of identity=" + identity + ": " + e.getMessage(), e);
        }
    }
}
