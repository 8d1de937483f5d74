package io.fencelog.harness.proxy;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.json.JsonMapper;

/** The proxy's listeners and rules. {@link ControlRequest} describes its control port. */
public final class FaultProxy implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(FaultProxy.class);
    private static final int PROCESSORS_PER_THREAD = 4;

    private final String clusterId;
    private final Supplier<List<ProxyRoute>> routeSource;
    private final @Nullable ProxyTls tls;
    private final Supplier<List<LinkRule>> permanentRuleSource;
    private final ServerSocket controlListener;
    private final EventLoopGroup group;
    private final ChannelGroup sockets = new DefaultChannelGroup(GlobalEventExecutor.INSTANCE);
    private final Map<ProxyRoute, Channel> listeners = new ConcurrentHashMap<>();
    private final AtomicReference<List<ActiveRule>> rules = new AtomicReference<>(List.of());

    /** The rules that no control connection owns. */
    private volatile List<ActiveRule> permanentRules = List.of();

    /** Binds the control port; 0 selects a free one. Each control request reads both sources again. */
    public FaultProxy(
            String clusterId,
            int controlPort,
            @Nullable ProxyTls tls,
            Supplier<List<ProxyRoute>> routeSource,
            Supplier<List<LinkRule>> permanentRuleSource)
            throws IOException {
        this.tls = tls;
        this.permanentRuleSource = permanentRuleSource;
        this.clusterId = clusterId;
        this.routeSource = routeSource;
        try {
            controlListener = new ServerSocket(controlPort, 0, NetUtil.LOCALHOST4);
        } catch (IOException e) {
            throw new IOException("cannot listen on controlPort=" + controlPort + ": " + e.getMessage(), e);
        }
        group = new MultiThreadIoEventLoopGroup(
                Math.max(1, Runtime.getRuntime().availableProcessors() / PROCESSORS_PER_THREAD),
                NioIoHandler.newFactory());
    }

    public int getControlPort() {
        return controlListener.getLocalPort();
    }

    /** Serves each control connection on its own thread, and returns when the proxy is closed. */
    public void serveControlPort() {
        try {
            while (true) {
                Socket socket = controlListener.accept();
                new Thread(() -> serveConnection(socket), "proxy-control").start();
            }
        } catch (IOException e) {
            if (!controlListener.isClosed()) {
                throw new UncheckedIOException(e);
            }
        }
    }

    @Override
    public void close() throws IOException {
        controlListener.close();
        group.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    }

    private void serveConnection(Socket socket) {
        try (socket) {
            BufferedReader input =
                    new BufferedReader(new InputStreamReader(socket.getInputStream(), StandardCharsets.UTF_8));
            PrintStream output = new PrintStream(socket.getOutputStream(), true, StandardCharsets.UTF_8);
            ActiveRule active;
            try {
                active = addRule(JsonMapper.shared().readValue(input.readLine(), ControlRequest.class));
            } catch (RuntimeException e) {
                output.println(e.getMessage());
                return;
            }
            try {
                output.println(ControlRequest.ACCEPTED);
                socket.getInputStream().transferTo(OutputStream.nullOutputStream());
            } finally {
                updateRules(current -> current.filter(other -> other != active));
            }
            output.println(JsonMapper.shared().writeValueAsString(active.finishRule()));
        } catch (IOException e) {
            LOGGER.warn("a control connection failed", e);
        }
    }

    private ActiveRule addRule(ControlRequest request) {
        if (!clusterId.equals(request.clusterId())) {
            throw new IllegalArgumentException("it serves another cluster, with clusterId=" + clusterId);
        }
        permanentRules = permanentRuleSource.get().stream().map(ActiveRule::new).toList();
        routeSource.get().forEach(route -> listeners.computeIfAbsent(route, this::bindRoute));
        ActiveRule active = new ActiveRule(Objects.requireNonNull(request.rule(), "rule is missing"));
        updateRules(current -> Stream.concat(current, Stream.of(active)));
        return active;
    }

    /** Returns once every connection applies the new rules, because the checker relies on the time of a fault. */
    private void updateRules(UnaryOperator<Stream<ActiveRule>> update) {
        rules.updateAndGet(current -> update.apply(current.stream()).toList());
        sockets.forEach(channel -> channel.pipeline().fireUserEventTriggered(ProxiedConnection.RULES_CHANGED));
        group.forEach(loop -> loop.submit(() -> {}).syncUninterruptibly());
    }

    private List<ActiveRule> getRules() {
        return Stream.concat(permanentRules.stream(), Objects.requireNonNull(rules.get()).stream())
                .toList();
    }

    private Channel bindRoute(ProxyRoute route) {
        ChannelFuture binding = new ServerBootstrap()
                .group(group)
                .channel(NioServerSocketChannel.class)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        // Both sockets receive rule changes, because held frames outlive the socket of their sender.
                        sockets.add(channel);
                        sockets.add(ProxiedConnection.connectNode(channel, route, tls, FaultProxy.this::getRules));
                    }
                })
                .bind(NetUtil.LOCALHOST4, route.proxyPort())
                .awaitUninterruptibly();
        if (!binding.isSuccess()) {
            throw new IllegalStateException(
                    "cannot listen on proxyPort=" + route.proxyPort() + ": "
                            + binding.cause().getMessage(),
                    binding.cause());
        }
        return binding.channel();
    }
}
