package io.fencelog.client;

import io.fencelog.protocol.Message;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.protocol.TrafficClass;
import io.fencelog.protocol.codec.MessageCodec;
import io.fencelog.protocol.transport.MessageChannel;
import io.fencelog.protocol.transport.TlsContexts;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Opens connections. Name lookups and the reading of certificates block, so they run off the I/O thread. */
final class Dialer {
    private static final int LOOKUP_THREAD_COUNT = 4;

    private final EventLoop eventLoop;
    private final @Nullable TlsContexts tls;
    private final MessageCodec codec = new MessageCodec();
    private final ThreadPoolExecutor lookupExecutor = new ThreadPoolExecutor(
            LOOKUP_THREAD_COUNT,
            LOOKUP_THREAD_COUNT,
            1,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            new DefaultThreadFactory("fencelog-lookup", true));

    Dialer(EventLoop eventLoop, @Nullable TlsContexts tls) {
        this.eventLoop = eventLoop;
        this.tls = tls;
        lookupExecutor.allowCoreThreadTimeOut(true);
    }

    /** Starts connecting. Every later failure reaches {@link MessageChannel.Listener#onClosed}. */
    MessageChannel dial(ServerAddress address, String clusterId, MessageChannel.Listener listener) {
        Channel channel = new NioSocketChannel();
        eventLoop.register(channel);
        Message.Hello hello = new Message.Hello(clusterId, NodeInfo.NO_NODE, TrafficClass.CONTROL);
        MessageChannel messages = MessageChannel.dial(channel, hello, codec, listener);
        CompletableFuture.supplyAsync(() -> lookUp(address), lookupExecutor)
                .thenAcceptAsync(resolved -> connect(channel, messages, resolved), eventLoop);
        return messages;
    }

    void close() {
        lookupExecutor.shutdownNow();
    }

    private InetSocketAddress lookUp(ServerAddress address) {
        try {
            if (tls != null) {
                tls.reloadIfChanged();
            }
        } catch (IOException e) {
            System.getLogger(Dialer.class.getName())
                    .log(Level.WARNING, "keeping the previous certificates: " + e.getMessage());
        }
        return new InetSocketAddress(address.host(), address.port());
    }

    private void connect(Channel channel, MessageChannel messages, InetSocketAddress address) {
        if (address.isUnresolved()) {
            messages.close("unknown host");
        }
        if (!messages.isOpen()) {
            return;
        }
        if (tls != null) {
            channel.pipeline()
                    .addFirst(tls.createClientHandler(channel.alloc(), address.getHostString(), address.getPort()));
        }
        channel.connect(address).addListener(result -> {
            if (!result.isSuccess()) {
                messages.close(String.valueOf(result.cause().getMessage()));
            }
        });
    }
}
