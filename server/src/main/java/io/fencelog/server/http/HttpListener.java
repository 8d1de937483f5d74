package io.fencelog.server.http;

import io.fencelog.api.ErrorCode;
import io.fencelog.ledger.client.FeedCursor;
import io.fencelog.protocol.transport.HostResolver;
import io.fencelog.protocol.transport.TlsContexts;
import io.fencelog.server.config.ClusterConfig;
import io.fencelog.server.config.Limit;
import io.fencelog.server.config.NodeConfig;
import io.fencelog.server.metrics.MetricsExporter;
import io.fencelog.server.metrics.NodeMetrics;
import io.fencelog.server.net.ConnectionLimit;
import io.fencelog.server.service.NodeService;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpObjectDecoder;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.timeout.IdleStateHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The HTTP port of one node, its optional probe port, and the threads behind them. */
public final class HttpListener implements AutoCloseable {
    private static final int MAX_CALL_THREADS = 2;

    /** The codec closes a connection beyond this depth. It exceeds the depth at which reading stops. */
    private static final int MAX_CODEC_PIPELINE_DEPTH = 8192;

    // The probe port needs no certificate, so it shares no budget with the HTTP port. Its routes take no body.
    private static final int MAX_PROBE_BODY_BYTES = 1024;
    private static final int MAX_PROBE_BUFFER_BYTES = 16 << 20;
    private static final int PROBE_READ_BYTES = 1024;

    /** Holds each connection through its TLS handshake, until {@link ThreadSelector} has seen its first bytes. */
    private final EventLoopGroup acceptThread;

    private final EventLoopGroup callThreads;
    private final EventLoopGroup statusThread;
    private final EventLoopGroup metricsThread;

    /** Runs what may block: fetching the status of other nodes, and sampling free disk space. */
    private final EventLoopGroup backgroundThread;

    private final NodeService service;
    private final RetryQueue retryQueue;
    private final ClusterStatusFetcher clusterStatus;
    private final AdminRoutes adminRoutes;

    private final ReplyQueue replyQueue;

    /** Adds the handlers of the HTTP port to a connection; set by {@link #bind}. */
    private Consumer<Channel> httpInitializer = channel -> {};

    /** The limits of one port, and the bytes that its connections hold. */
    private record PortBudget(int maxBodyBytes, int maxBufferBytes, AtomicLong bufferedBytes) {}

    private HttpListener(NodeService service) {
        this.service = service;
        replyQueue = new ReplyQueue(service.getConfig().getLimit(Limit.MAX_CONNECTION_BUFFER_BYTES));
        callThreads = createThreads(
                "http-call", Math.min(MAX_CALL_THREADS, Runtime.getRuntime().availableProcessors()));
        acceptThread = createThreads("http-accept", 1);
        statusThread = createThreads("status", 1);
        metricsThread = createThreads("metrics", 1);
        backgroundThread = createThreads("http-background", 1);
        retryQueue = new RetryQueue(callThreads.next());
        clusterStatus = new ClusterStatusFetcher(service, backgroundThread.next(), HostResolver.SYSTEM);
        adminRoutes = new AdminRoutes(service, clusterStatus);
    }

    public ChangeGuard getChangeGuard() {
        return adminRoutes.getChangeGuard();
    }

    /** Binds the node's HTTP port. It answers status and probes at once, also while the node recovers. */
    public static HttpListener start(NodeService service, NodeMetrics metrics) throws IOException {
        HttpListener listener = new HttpListener(service);
        try {
            listener.bind(metrics);
            return listener;
        } catch (IOException | RuntimeException e) {
            listener.close();
            throw e;
        }
    }

    /** Closes the port and every connection. Calls in flight get no response. */
    @Override
    public void close() {
        for (EventLoopGroup threads : List.of(acceptThread, statusThread, callThreads)) {
            threads.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
        }
        // Stopped last, because a request that found them stopped would get status 500.
        backgroundThread.shutdownGracefully(0, 0, TimeUnit.SECONDS);
        metricsThread.shutdownGracefully(0, 0, TimeUnit.SECONDS);
    }

    /** Lists the most frequent calls first, because the router searches in this order. */
    static List<Route> listRoutes(StatusRoutes statusRoutes, AdminRoutes adminRoutes) throws IOException {
        return Stream.of(
                        LedgerRoutes.ROUTES,
                        BatchRoutes.ROUTES,
                        LogRoutes.ROUTES,
                        RetentionRoutes.ROUTES,
                        MessageRoutes.ROUTES,
                        new HistoryRoutes().listRoutes(),
                        new AuditRoutes().listRoutes(),
                        SessionRoutes.ROUTES,
                        statusRoutes.getRoutes(),
                        adminRoutes.getRoutes())
                .flatMap(List::stream)
                .toList();
    }

    /** Returns a connection with the handlers of the HTTP port, without TLS, that runs on the calling thread. */
    EmbeddedChannel openEmbeddedChannel() {
        EmbeddedChannel channel = new EmbeddedChannel();
        httpInitializer.accept(channel);
        channel.pipeline().remove(ThreadSelector.class);
        return channel;
    }

    private void bind(NodeMetrics metrics) throws IOException {
        NodeConfig node = service.getNodeConfig();
        InetSocketAddress address = new InetSocketAddress(
                InetAddress.getByName(node.listen().host()), node.listen().httpPort());
        MetricsExporter exporter = new MetricsExporter(service, metrics, backgroundThread);
        StatusRoutes statusRoutes = new StatusRoutes(service, metrics, exporter, clusterStatus, metricsThread);
        // Class loading makes the first rendering take hundreds of milliseconds, so it happens before the port opens.
        CompletableFuture<?> warmUps = CompletableFuture.allOf(
                CompletableFuture.supplyAsync(statusRoutes::renderSample, statusThread),
                CompletableFuture.runAsync(HttpListener::warmUpSockets, acceptThread));
        HttpRouter router = createRouter(listRoutes(statusRoutes, adminRoutes), service.getTls() != null, address);
        PortBudget httpBudget = new PortBudget(
                service.getConfig().getLimit(Limit.MAX_HTTP_BODY_BYTES),
                service.getConfig().getLimit(Limit.MAX_TOTAL_BUFFER_BYTES),
                new AtomicLong());
        httpInitializer = channel -> addHttpHandlers(channel, router, exporter, httpBudget);
        warmUpPipeline();
        warmUps.join();
        listen("httpPort", address, ConnectionLimit.Port.HTTP, channel -> {
            TlsContexts tls = service.getTls();
            if (tls != null) {
                channel.pipeline().addLast(tls.createServerHandler(channel.alloc()));
            }
            httpInitializer.accept(channel);
        });
        if (node.probePort() != 0) {
            HttpRouter probeRouter = createRouter(statusRoutes.getProbeRoutes(), false, address);
            PortBudget probeBudget = new PortBudget(MAX_PROBE_BODY_BYTES, MAX_PROBE_BUFFER_BYTES, new AtomicLong());
            listen(
                    "probePort",
                    new InetSocketAddress(address.getAddress(), node.probePort()),
                    ConnectionLimit.Port.PROBE,
                    channel -> {
                        channel.config().setRecvByteBufAllocator(new FixedRecvByteBufAllocator(PROBE_READ_BYTES));
                        addHttpHandlers(channel, probeRouter, exporter, probeBudget);
                    });
        }
    }

    private HttpRouter createRouter(List<Route> routes, boolean usesTls, InetSocketAddress address) {
        return new HttpRouter(
                routes,
                new OriginGuard(
                        service.getNodeConfig(), usesTls, address.getAddress().isLoopbackAddress()),
                service.getConfig().getLimit(Limit.MAX_JSON_DEPTH),
                new BatchBudget(service.getConfig().getLimit(Limit.MAX_TOTAL_BUFFER_BYTES)));
    }

    private void listen(
            String portName, InetSocketAddress address, ConnectionLimit.Port port, Consumer<Channel> initializer)
            throws IOException {
        ConnectionLimit limit = new ConnectionLimit(port, service.getConfig());

        ChannelFuture binding = new ServerBootstrap()
                .group(acceptThread)
                .channel(NioServerSocketChannel.class)
                .option(ChannelOption.SO_REUSEADDR, true)
                .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        initializer.accept(channel);
                        String refusal = limit.admitChannel(channel);
                        if (refusal != null && channel.isOpen()) {
                            channel.eventLoop()
                                    .execute(() -> channel.pipeline()
                                            .fireExceptionCaught(new ApiException(ErrorCode.OVERLOADED, refusal)));
                        }
                    }
                })
                .bind(address)
                .awaitUninterruptibly();
        if (!binding.isSuccess()) {
            throw new IOException(
                    "cannot listen on %s %s:%d: %s"
                            .formatted(
                                    portName,
                                    service.getNodeConfig().listen().host(),
                                    address.getPort(),
                                    binding.cause().getMessage()),
                    binding.cause());
        }
    }

    private void addHttpHandlers(Channel channel, HttpRouter router, MetricsExporter exporter, PortBudget port) {
        ClusterConfig config = service.getConfig();
        BufferBudget budget = new BufferBudget(
                port.bufferedBytes(), config.getLimit(Limit.MAX_CONNECTION_BUFFER_BYTES), port.maxBufferBytes());
        InputQueue input = new InputQueue(budget);
        // A request line may have a cursor of the feed.
        HttpDecoderConfig decoderConfig = new HttpDecoderConfig()
                .setMaxInitialLineLength(Math.max(
                        HttpObjectDecoder.DEFAULT_MAX_INITIAL_LINE_LENGTH,
                        2 * config.shards() * FeedCursor.MAX_LENGTH_PER_SHARD));
        HttpConnection connection = new HttpConnection(router, this::createGateway, exporter, budget, input);
        channel.pipeline()
                .addLast(
                        new ThreadSelector(
                                statusThread.next(),
                                callThreads,
                                connection::isIdle,
                                () -> new IdleStateHandler(
                                        /* observeOutput= */ true,
                                        0,
                                        0,
                                        config.getLimit(Limit.MAX_IDLE_MILLIS),
                                        TimeUnit.MILLISECONDS)),
                        input,
                        new HttpServerCodec(decoderConfig, MAX_CODEC_PIPELINE_DEPTH),
                        new BodyAggregator(port.maxBodyBytes(), connection, budget),
                        connection);
    }

    private Gateway createGateway(Channel channel) {
        try {
            return new Gateway(service, retryQueue, replyQueue, channel);
        } catch (IllegalArgumentException e) {
            throw new ApiException(ErrorCode.FORBIDDEN, String.valueOf(e.getMessage()));
        }
    }

    /** Loads the classes of the codec, the router and the JSON parser, with a call that does not reach the node. */
    private void warmUpPipeline() {
        EmbeddedChannel channel = openEmbeddedChannel();
        channel.writeInbound(
                Unpooled.copiedBuffer("GET /livez HTTP/1.1\r\nContent-Length: 2\r\n\r\n{}", StandardCharsets.US_ASCII));
        channel.finishAndReleaseAll();
    }

    /** Loads the classes of an accepted socket and of its buffers. */
    private static void warmUpSockets() {
        Channel socket = new NioSocketChannel();
        socket.alloc().ioBuffer().release();
        socket.unsafe().closeForcibly();
    }

    private EventLoopGroup createThreads(String purpose, int threadCount) {
        String name = purpose + "-" + service.getNodeConfig().id();
        return new MultiThreadIoEventLoopGroup(
                threadCount, new DefaultThreadFactory(name, true), NioIoHandler.newFactory());
    }
}
