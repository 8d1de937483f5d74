package io.fencelog.protocol.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import java.security.cert.CertificateException;
import java.util.List;
import java.util.function.Supplier;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;

/**
 * Adds TLS to a pipeline, and lets data pass only while the remote certificate is trusted, unexpired and not revoked.
 * TLS itself checks that once per full handshake, and not at all when it resumes a session.
 */
public final class CertificateGuard extends ChannelDuplexHandler {
    private final SslHandler tls;
    private final Supplier<TrustedAuthorities> currentAuthorities;
    private @Nullable TrustedAuthorities checkedAuthorities;
    private int checkedRevocationCount;
    private long expiryMillis;
    private @Nullable SSLException refusal;

    CertificateGuard(SslHandler tls, Supplier<TrustedAuthorities> currentAuthorities) {
        this.tls = tls;
        this.currentAuthorities = currentAuthorities;
        tls.setCumulator(CertificateGuard::cumulateOnHeap);
    }

    /** Returns the TLS handler, also while it is not part of the pipeline. */
    public SslHandler getTlsHandler() {
        return tls;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        context.pipeline().addBefore(context.name(), null, tls);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
        if (checkCertificate(context)) {
            context.fireChannelRead(bytes);
        } else {
            ReferenceCountUtil.release(bytes);
        }
    }

    @Override
    public void write(ChannelHandlerContext context, Object bytes, ChannelPromise promise) {
        if (!tls.handshakeFuture().isSuccess() || checkCertificate(context)) {
            context.write(bytes, promise);
        } else {
            ReferenceCountUtil.release(bytes);
            promise.tryFailure(refusal);
        }
    }

    /** Sends no alert during the handshake. It could be plaintext, which a remote side that has its keys reports as a bad cipher. */
    @Override
    public void close(ChannelHandlerContext context, ChannelPromise promise) {
        ChannelHandlerContext tlsContext =
                tls.handshakeFuture().isDone() ? null : context.pipeline().context(tls);
        (tlsContext == null ? context : tlsContext).close(promise);
    }

    /** A cipher decrypts a heap buffer in place, but allocates two arrays for each record in a direct one. */
    private static ByteBuf cumulateOnHeap(ByteBufAllocator allocator, ByteBuf cumulation, ByteBuf input) {
        try {
            if (cumulation.isReadable()) {
                return cumulation.writeBytes(input);
            }
            ByteBuf copy = allocator.heapBuffer(input.readableBytes()).writeBytes(input);
            cumulation.release();
            return copy;
        } finally {
            input.release();
        }
    }

    /** Returns false, and closes the connection, if the certificate is no longer valid. */
    private boolean checkCertificate(ChannelHandlerContext context) {
        TrustedAuthorities authorities = currentAuthorities.get();
        int revocationCount = authorities.getRevocationCount();
        if (refusal == null
                && (authorities != checkedAuthorities
                        || revocationCount != checkedRevocationCount
                        || System.currentTimeMillis() > expiryMillis)) {
            SSLSession session = tls.engine().getSession();
            try {
                expiryMillis = authorities
                        .verifyChain(List.of(session.getPeerCertificates()))
                        .toEpochMilli();
                checkedAuthorities = authorities;
                checkedRevocationCount = revocationCount;
            } catch (CertificateException | SSLPeerUnverifiedException e) {
                refusal = new SSLException(e);
                session.invalidate();
                // A separate task, because the writer of this pipeline may be in the middle of a frame.
                context.executor()
                        .execute(() -> context.fireExceptionCaught(refusal).close());
            }
        }
        return refusal == null;
    }
}
