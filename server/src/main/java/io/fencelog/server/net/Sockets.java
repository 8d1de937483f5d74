package io.fencelog.server.net;

import io.fencelog.protocol.Message.Hello;
import io.fencelog.protocol.NodeIdentity;
import io.fencelog.protocol.TimeSource;
import io.fencelog.protocol.TrafficClass;
import io.fencelog.protocol.WireVersion;
import io.fencelog.protocol.transport.CertificateGuard;
import io.fencelog.protocol.transport.HostResolver;
import io.fencelog.protocol.transport.MessageChannel;
import io.fencelog.protocol.transport.RevocationSet;
import io.fencelog.protocol.transport.TlsContexts;
import io.fencelog.server.security.Caller;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Opens the listening and outgoing sockets of one node, with its TLS settings and its Hello. */
public final class Sockets {
    /** Below the kernel's first SYN retransmission, so that a new attempt replaces its exponential backoff. */
    private static final int CONNECT_TIMEOUT_MILLIS = 900;

    private final RevocationBarrier revocationBarrier = new RevocationBarrier(TimeSource.SYSTEM);
    private final NodeLoop loop;
    private final String clusterId;
    private final int nodeId;
    private final @Nullable TlsContexts tls;
    private final Map<String, Channel> listenersByPortName = new HashMap<>();

    private Supplier<NodeIdentity> identitySource = () -> NodeIdentity.UNKNOWN;

    public Sockets(NodeLoop loop, String clusterId, int nodeId, @Nullable TlsContexts tls) {
        this.loop = loop;
        this.clusterId = clusterId;
        this.nodeId = nodeId;
        this.tls = tls;
    }

    /** Returns epoll on Linux and NIO elsewhere. Called from any thread. */
    public static IoHandlerFactory createIoHandlerFactory() {
        return Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
    }

    NodeLoop getLoop() {
        return loop;
    }

    void setIdentitySource(Supplier<NodeIdentity> source) {
        identitySource = source;
    }

    RevocationBarrier getRevocationBarrier() {
        return revocationBarrier;
    }

    boolean usesTls() {
        return tls != null;
    }

    /** Returns whether the certificate of {@code caller} is revoked, or may be on this node's peers. Event loop only. */
    public boolean mayBeRevoked(Caller caller) {
        return tls != null
                && (revocationBarrier.blocksCalls()
                        || awaitsFirstRevocations()
                        || tls.getRevocations().containsAny(caller.revocationEntries()));
    }

    /** Returns whether this node uses TLS, began on an empty directory, and has not yet heard from a node that knows the cluster. */
    boolean awaitsFirstRevocations() {
        NodeIdentity identity = identitySource.get();
        return tls != null && identity.startedEmpty() && identity.cluster().instanceId() == 0;
    }

    RevocationExchange createRevocationExchange(Connection connection) {
        return new RevocationExchange(tls == null ? new RevocationSet() : tls.getRevocations(), connection);
    }

    int getNodeId() {
        return nodeId;
    }

    /** Binds a port and gives each accepted socket to a new connection. Blocks, so it is called from another thread. */
    InetSocketAddress listen(
            String portName,
            Supplier<IoThreads.IoThread> threads,
            InetSocketAddress address,
            int minWireVersion,
            int maxFrameBytes,
            Supplier<Connection> connections)
            throws IOException {
        ChannelFuture binding = new ServerBootstrap()
                .group(loop)
                .channel(Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
                .option(ChannelOption.AUTO_READ, false)
                .handler(new SimpleChannelInboundHandler<Channel>() {
                    @Override
                    protected void channelRead0(ChannelHandlerContext context, Channel socket) {
                        if (loop.isHalted()) {
                            // Its I/O thread may have ended.
                            socket.unsafe().closeForcibly();
                            return;
                        }
                        Hello hello = createHello(minWireVersion, TrafficClass.CONTROL, false);
                        acceptSocket(socket, threads.get(), hello, maxFrameBytes, connections.get());
                    }
                })
                // Required, but unused: it would run on the socket's I/O thread, and a connection belongs to the loop.
                .childHandler(new ChannelInboundHandlerAdapter())
                .bind(address)
                .awaitUninterruptibly();
        if (!binding.isSuccess()) {
            throw new IOException(
                    "cannot listen on %s=%d of host=%s: %s"
                            .formatted(
                                    portName,
                                    address.getPort(),
                                    address.getHostString(),
                                    binding.cause().getMessage()),
                    binding.cause());
        }
        listenersByPortName.put(portName, binding.channel());
        return (InetSocketAddress) binding.channel().localAddress();
    }

    /** Starts to accept on the bound ports. Until then, connections wait in the kernel's backlog. */
    public void startAccepting() {
        revocationBarrier.startTimeout();
        listenersByPortName.keySet().forEach(this::startAccepting);
    }

    void startAccepting(String portName) {
        Objects.requireNonNull(listenersByPortName.get(portName)).config().setAutoRead(true);
    }

    /**
     * Starts to connect; a failure closes {@code connection}.
     *
     * @throws io.netty.channel.ChannelException if the process cannot open a socket
     */
    void dial(String host, int port, TrafficClass trafficClass, Connection connection) {
        dial(host, port, createHello(trafficClass, false), connection);
    }

    void dial(String host, int port, Hello hello, Connection connection) {
        Channel channel = Epoll.isAvailable() ? new EpollSocketChannel() : new NioSocketChannel();
        channel.config().setOption(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS);
        IoThreads.IoThread thread = loop.getIoThreads().selectPeerThread();
        channel.config().setRecvByteBufAllocator(thread.readSizes());
        SslHandler tlsHandler =
                tls == null ? null : addTls(channel, tls.createClientHandler(channel.alloc(), host, port));
        joinQueuedFlushes(channel, thread);
        MessageChannel messages = MessageChannel.dial(channel, hello, thread.owner(), connection);
        thread.loop().register(channel);
        connection.attach(channel, tlsHandler, messages);
        HostResolver.SYSTEM.connectChannel(
                channel, host, port, reason -> loop.executeGuarded(() -> connection.close(reason)));
    }

    Hello createHello(TrafficClass trafficClass, boolean addressCheck) {
        return createHello(WireVersion.MIN_PEER, trafficClass, addressCheck);
    }

    private Hello createHello(int minWireVersion, TrafficClass trafficClass, boolean addressCheck) {
        return new Hello(
                minWireVersion,
                WireVersion.CURRENT,
                clusterId,
                nodeId,
                trafficClass,
                identitySource.get(),
                addressCheck);
    }

    /** The socket is not read until {@code connection} has added its handlers. */
    private void acceptSocket(
            Channel socket, IoThreads.IoThread thread, Hello hello, int maxFrameBytes, Connection connection) {
        socket.config().setRecvByteBufAllocator(thread.readSizes()).setAutoRead(false);
        SslHandler tlsHandler = tls == null ? null : addTls(socket, tls.createServerHandler(socket.alloc()));
        joinQueuedFlushes(socket, thread);
        MessageChannel messages = MessageChannel.accept(socket, hello, maxFrameBytes, thread.owner(), connection);
        thread.loop().register(socket);
        connection.attach(socket, tlsHandler, messages);
        messages.resumeReading();
    }

    /** An I/O thread that is several iterations behind the loop then sends their output as one TLS record and one packet. */
    private static void joinQueuedFlushes(Channel socket, IoThreads.IoThread thread) {
        if (!thread.loop().inEventLoop()) {
            socket.pipeline()
                    .addLast(new FlushConsolidationHandler(
                            FlushConsolidationHandler.DEFAULT_EXPLICIT_FLUSH_AFTER_FLUSHES, true));
        }
    }

    private static SslHandler addTls(Channel socket, CertificateGuard guard) {
        socket.pipeline().addLast(guard);
        return guard.getTlsHandler();
    }
}
