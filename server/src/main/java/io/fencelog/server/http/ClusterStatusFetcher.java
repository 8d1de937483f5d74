package io.fencelog.server.http;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.fencelog.api.internal.Futures;
import io.fencelog.node.membership.MembershipChecks;
import io.fencelog.node.membership.NodeObservation;
import io.fencelog.protocol.ClusterIdentity;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.protocol.transport.HostResolver;
import io.fencelog.protocol.transport.TlsContexts;
import io.fencelog.server.service.NodeService;
import io.fencelog.server.status.StatusClient;
import io.fencelog.server.status.StatusReport;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the status of every node, so that a browser needs a route and a certificate for one node only. It runs on its
 * own thread, where TLS handshakes delay no other call.
 */
final class ClusterStatusFetcher {
    private static final int TIMEOUT_MILLIS = 1000;
    private static final int MAX_REPORT_BYTES = 16 << 20;

    private final NodeService service;
    private final EventLoop eventLoop;
    private final HostResolver resolver;
    private final String path;
    private CompletableFuture<List<NodeReport>> currentRound = completedFuture(List.of());

    /** Holds either the status of a node or the reason why there is none. */
    record NodeReport(
            int node,
            @Nullable StatusReport status,
            @Nullable String error) {}

    ClusterStatusFetcher(NodeService service, EventLoop eventLoop, HostResolver resolver) {
        this(service, eventLoop, resolver, "/v1/status");
    }

    private ClusterStatusFetcher(NodeService service, EventLoop eventLoop, HostResolver resolver, String path) {
        this.resolver = resolver;
        this.path = path;
        this.service = service;
        this.eventLoop = eventLoop;
    }

    /**
     * Returns one report per node. Concurrent callers share a round, so they cannot multiply the connections. That round
     * starts after this call: an earlier one could report a node as running that the caller has just stopped.
     */
    CompletableFuture<List<NodeReport>> fetchStatuses() {
        return CompletableFuture.supplyAsync(() -> currentRound, eventLoop)
                .thenCompose(earlierRound -> earlierRound)
                .thenComposeAsync(unused -> joinRound(), eventLoop);
    }

    /** Returns the status of those {@code nodes} that answer, whether or not they are members. */
    CompletableFuture<List<StatusReport>> fetchReachable(List<NodeInfo> nodes) {
        return completedFuture(nodes)
                .thenComposeAsync(
                        unused -> Futures.collectResults(
                                nodes.stream().map(this::fetchStatus).toList()),
                        eventLoop)
                .thenApply(reports -> reports.stream()
                        .flatMap(report -> Stream.ofNullable(report.status()))
                        .toList());
    }

    /** Returns a source of checks on reports that were taken long enough after a disk probe on every node. */
    Supplier<CompletableFuture<MembershipChecks>> createProbingFetcher() {
        ClusterStatusFetcher probes = new ClusterStatusFetcher(service, eventLoop, resolver, StatusClient.PROBE_PATH);
        Executor afterProbe =
                CompletableFuture.delayedExecutor(NodeObservation.PROBE_MILLIS, TimeUnit.MILLISECONDS, Runnable::run);
        return () -> probes.fetchStatuses()
                .thenComposeAsync(unused -> fetchStatuses(), afterProbe)
                .thenApply(nodes -> new MembershipChecks(
                        service.getConfig().shards(),
                        nodes.stream()
                                .flatMap(node -> Stream.ofNullable(node.status()))
                                .map(StatusReport::toObservation)
                                .toList()));
    }

    private CompletableFuture<List<NodeReport>> joinRound() {
        if (currentRound.isDone()) {
            List<CompletableFuture<NodeReport>> reports = service.getStatus().node().metadata().nodes().stream()
                    .map(this::fetchStatus)
                    .toList();
            currentRound = Futures.collectResults(reports);
        }
        return currentRound;
    }

    private CompletableFuture<NodeReport> fetchStatus(NodeInfo node) {
        CompletableFuture<StatusReport> result = new CompletableFuture<>();
        ChannelFuture connection = new Bootstrap()
                .group(eventLoop)
                .channel(NioSocketChannel.class)
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        TlsContexts tls = service.getTls();
                        if (tls != null) {
                            channel.pipeline()
                                    .addLast(tls.createClientHandler(channel.alloc(), node.host(), node.httpPort()));
                        }
                        channel.pipeline()
                                .addLast(
                                        new HttpClientCodec(),
                                        new HttpObjectAggregator(MAX_REPORT_BYTES),
                                        new StatusCall(node, result));
                    }
                })
                .register();
        if (connection.cause() == null) {
            resolver.connectChannel(
                    connection.channel(),
                    node.host(),
                    node.httpPort(),
                    cause -> result.completeExceptionally(new IOException(cause)));
        } else {
            result.completeExceptionally(connection.cause());
        }
        eventLoop.schedule(
                () -> result.completeExceptionally(new TimeoutException("no reply within " + TIMEOUT_MILLIS + " ms")),
                TIMEOUT_MILLIS,
                TimeUnit.MILLISECONDS);
        return result.handle((status, failure) -> {
            connection.channel().close();
            return new NodeReport(
                    node.id(),
                    status,
                    failure == null ? null : Objects.toString(failure.getMessage(), failure.toString()));
        });
    }

    private final class StatusCall extends SimpleChannelInboundHandler<FullHttpResponse> {
        private final NodeInfo node;
        private final CompletableFuture<StatusReport> result;

        StatusCall(NodeInfo node, CompletableFuture<StatusReport> result) {
            this.node = node;
            this.result = result;
        }

        @Override
        public void channelActive(ChannelHandlerContext context) {
            FullHttpRequest request = new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, path);
            request.headers().set(HttpHeaderNames.HOST, NetUtil.toSocketAddressString(node.host(), node.httpPort()));
            context.writeAndFlush(request);
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, FullHttpResponse response) throws IOException {
            if (!response.status().equals(HttpResponseStatus.OK)) {
                throw new IOException("HTTP status " + response.status());
            }
            StatusReport report = StatusReport.createReader().readValue(ByteBufUtil.getBytes(response.content()));
            if (report.node() != node.id()) {
                throw new IOException("expected node " + node.id() + " at this address, found node " + report.node());
            }
            ClusterMetadata metadata = service.getStatus().node().metadata();
            if (report.isFromOtherCluster(
                    metadata.clusterId(), ClusterIdentity.of(metadata).formatInstanceId())) {
                throw new IOException("another cluster runs at this address: clusterId=%s, instanceId=%s"
                        .formatted(report.clusterId(), report.instanceId()));
            }
            result.complete(report);
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            result.completeExceptionally(cause);
        }
    }
}
