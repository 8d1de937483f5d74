package io.fencelog.client;

import io.fencelog.client.core.ClientCore;
import io.fencelog.protocol.Message;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.protocol.TrafficClass;
import io.fencelog.protocol.codec.MessageCodec;
import io.fencelog.protocol.transport.HostResolver;
import io.fencelog.protocol.transport.MessageChannel;
import io.fencelog.protocol.transport.TlsContexts;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Opens connections. Name lookups and the reading of certificates block, so they run off the I/O thread. */
final class Dialer {
    private static final int RELOAD_INTERVAL_MILLIS = 1000;

    private final EventLoop eventLoop;
    private final @Nullable TlsContexts tls;
    private final MessageCodec codec = new MessageCodec();
    private final HostResolver resolver;
    private final ExecutorService fileReader = new ThreadPoolExecutor(
            0,
            1,
            1,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            new DefaultThreadFactory("fencelog-certificates", true));

    private Future<?> periodicReload = CompletableFuture.allOf();
    private long nextReloadMillis = Long.MIN_VALUE;

    /** The failure of the last reload, which is logged only once. */
    private volatile @Nullable String reloadFailure;

    Dialer(EventLoop eventLoop, @Nullable TlsContexts tls, HostResolver resolver) {
        this.eventLoop = eventLoop;
        this.tls = tls;
        this.resolver = resolver;
    }

    /** Starts connecting. Every later failure reaches {@link MessageChannel.Listener#onClosed}. */
    MessageChannel dial(ServerAddress address, String clusterId, MessageChannel.Listener listener) {
        Channel channel = new NioSocketChannel();
        channel.config().setConnectTimeoutMillis(ClientCore.CONNECT_TIMEOUT_MILLIS);
        eventLoop.register(channel);
        Message.Hello hello = new Message.Hello(clusterId, NodeInfo.NO_NODE, TrafficClass.CONTROL);
        MessageChannel messages = MessageChannel.dial(channel, hello, codec, listener);
        Runnable connect = () -> resolver.connectChannel(channel, address.host(), address.port(), messages::close);
        TlsContexts contexts = tls;
        if (contexts == null) {
            connect.run();
        } else {
            CompletableFuture.runAsync(() -> reloadCertificates(contexts), fileReader)
                    .thenRunAsync(
                            () -> {
                                if (messages.isOpen()) {
                                    channel.pipeline()
                                            .addFirst(contexts.createClientHandler(
                                                    channel.alloc(), address.host(), address.port()));
                                    connect.run();
                                }
                            },
                            eventLoop);
        }
        return messages;
    }

    /** Reads the TLS files regularly, so that a revocation or a removed CA also closes the open connections. */
    void tick(long nowMillis) {
        TlsContexts contexts = tls;
        if (contexts != null && nowMillis >= nextReloadMillis && periodicReload.isDone()) {
            nextReloadMillis = nowMillis + RELOAD_INTERVAL_MILLIS;
            periodicReload = fileReader.submit(() -> reloadCertificates(contexts));
        }
    }

    void close() {
        fileReader.shutdownNow();
    }

    private void reloadCertificates(TlsContexts contexts) {
        try {
            contexts.reloadIfChanged();
            reloadFailure = null;
        } catch (IOException e) {
            String failure = "keeping the previous certificates: " + e.getMessage();
            if (!failure.equals(reloadFailure)) {
                reloadFailure = failure;
                System.getLogger(Dialer.class.getName()).log(Level.WARNING, failure);
            }
        }
    }
}
