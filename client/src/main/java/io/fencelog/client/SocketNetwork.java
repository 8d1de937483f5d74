package io.fencelog.client;

import io.fencelog.api.RequestId;
import io.fencelog.client.core.ClientCore;
import io.fencelog.client.core.ClientNetwork;
import io.fencelog.protocol.AppendSampling;
import io.fencelog.protocol.ClientMessage;
import io.fencelog.protocol.ClusterIdentity;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.Message;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.protocol.RecordBatch;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.TimeSource;
import io.fencelog.protocol.transport.MessageChannel;
import io.netty.channel.ChannelException;
import io.netty.channel.EventLoop;
import java.lang.System.Logger.Level;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Joins a {@link ClientCore} to one socket per node. While no node is connected it also dials the configured servers,
 * whose Hello says which node they are. It belongs to the I/O thread.
 */
final class SocketNetwork implements ClientNetwork {
    private static final int BOOTSTRAP_INTERVAL_MILLIS = 500;
    /** Shows the nodes that an idle client still exists. */
    private static final int PING_INTERVAL_MILLIS = 10_000;

    private static final long MIN_OUTBOUND_LIMIT_BYTES = 64 << 20;

    private final TransportConfig config;
    private final Dialer dialer;
    private final ClientCore core;
    private final Int2ObjectHashMap<Connection> connections = new Int2ObjectHashMap<>();
    private final List<Connection> unflushedConnections = new ArrayList<>();

    /** The connections to configured servers that have not sent their Hello yet. */
    private final List<Connection> bootstrapConnections = new ArrayList<>();

    private final Map<String, String> bootstrapFailures = new LinkedHashMap<>();
    private final ClusterSelection selection;
    private int establishedCount;
    private long nextBootstrapMillis;
    private long nextPingMillis;

    /** Logged only after the shortage, because a logger may need a descriptor itself, and throw an {@link Error} without one. */
    private @Nullable ChannelException unloggedSocketFailure;

    SocketNetwork(EventLoop eventLoop, TransportConfig config) {
        selection = new ClusterSelection(config);
        this.config = config;
        dialer = new Dialer(eventLoop, config.tls(), config.resolver());
        core = new ClientCore(
                config.options(), this, TimeSource.SYSTEM, new SplittableRandom(new SecureRandom().nextLong()));
    }

    ClientCore getCore() {
        return core;
    }

    @Override
    public void connect(NodeInfo node) {
        tryDial(new ServerAddress(node.host(), node.clientPort()), node.id())
                .ifPresent(connection -> connections.put(node.id(), connection));
    }

    @Override
    public void disconnect(int nodeId) {
        Connection connection = connections.get(nodeId);
        if (connection != null) {
            connection.detach();
            connection.channel.abort("closed by the client");
        }
    }

    @Override
    public void send(int nodeId, ClientMessage message) {
        Connection connection = Objects.requireNonNull(connections.get(nodeId));
        Consumer<RequestId> listener = config.sampledSendListener();
        if (listener != null && message instanceof Message.Call call) {
            reportSampledRecords(call, listener);
        }
        connection.channel.send(message);
        if (!connection.unflushed) {
            connection.unflushed = true;
            unflushedConnections.add(connection);
        }
    }

    void tick(long nowMillis) {
        if (establishedCount == 0 && nowMillis >= nextBootstrapMillis && !core.isStopped()) {
            nextBootstrapMillis = nowMillis + BOOTSTRAP_INTERVAL_MILLIS;
            ClusterMetadata metadata = core.getMetadata();
            String replacement = metadata == null ? null : selection.findReplacement(metadata);
            if (replacement == null) {
                dialServers();
            } else {
                core.onInstanceReplaced(replacement);
            }
        }
        if (nowMillis >= nextPingMillis) {
            nextPingMillis = nowMillis + PING_INTERVAL_MILLIS;
            core.pingNodes();
        }
        dialer.tick(nowMillis);
        core.tick();
    }

    /** Sends what the core has queued, with one write per node. */
    void flush() {
        for (Connection connection : unflushedConnections) {
            connection.unflushed = false;
            connection.channel.flush();
            // Retries would accumulate without bound behind a node that reads slowly.
            if (connection.channel.getOutboundBytes() > Math.max(config.maxBufferedBytes(), MIN_OUTBOUND_LIMIT_BYTES)) {
                connection.channel.close("the node does not read its requests");
            }
        }
        unflushedConnections.clear();
    }

    /** Returns whether no node is connected and every configured server has failed. */
    boolean isUnreachable() {
        return establishedCount == 0 && bootstrapConnections.isEmpty();
    }

    /** See {@link ClusterSelection#tryComplete}. */
    boolean tryCompleteBootstrap(ClusterMetadata metadata) {
        return selection.tryComplete(
                metadata,
                bootstrapConnections.stream()
                        .map(connection -> connection.address)
                        .toList(),
                TimeSource.SYSTEM.getMonotonicMillis());
    }

    /** Returns each configured server with the cause of its last failure. */
    String describeServers() {
        return config.servers().stream()
                .map(address -> address + " (" + bootstrapFailures.getOrDefault(address.toString(), "no answer") + ")")
                .collect(Collectors.joining(", "));
    }

    void close() {
        core.stop();
        for (Connection connection : List.copyOf(bootstrapConnections)) {
            connection.channel.close("closed by the client");
        }
        dialer.close();
    }

    private static void reportSampledRecords(Message.Call call, Consumer<RequestId> listener) {
        for (Command.Append append : AppendSampling.listSampledAppends(call.request())) {
            for (RecordBatch batch = new RecordBatch().wrap(append.batch(), 0); batch.next(); ) {
                listener.accept(new RequestId(
                        batch.decodeSession().clientId(), call.shard(), batch.getEpoch(), batch.getSequence()));
            }
        }
    }

    private void dialServers() {
        List<ServerAddress> idleServers = new ArrayList<>(config.servers());
        for (Connection connection : bootstrapConnections) {
            idleServers.remove(connection.address);
        }
        for (ServerAddress address : idleServers) {
            tryDial(address, NodeInfo.NO_NODE).ifPresent(bootstrapConnections::add);
        }
    }

    /** Returns nothing if the process is out of file descriptors. The core's connect timeout, or the next bootstrap, tries again. */
    private Optional<Connection> tryDial(ServerAddress address, int nodeId) {
        try {
            return Optional.of(new Connection(address, nodeId));
        } catch (ChannelException e) {
            unloggedSocketFailure = e;
            recordBootstrapFailure(address, "cannot open a socket: " + e.getCause());
            return Optional.empty();
        }
    }

    private void recordBootstrapFailure(ServerAddress address, String reason) {
        if (core.getMetadata() == null) {
            bootstrapFailures.put(address.toString(), reason);
        }
    }

    private void logSocketFailure() {
        if (unloggedSocketFailure != null) {
            System.getLogger(SocketNetwork.class.getName())
                    .log(Level.WARNING, "connected after a failure to open a socket", unloggedSocketFailure);
            unloggedSocketFailure = null;
        }
    }

    private final class Connection implements MessageChannel.Listener {
        final ServerAddress address;
        final MessageChannel channel;
        int nodeId;
        boolean established;
        boolean unflushed;

        Connection(ServerAddress address, int nodeId) {
            this.address = address;
            this.nodeId = nodeId;
            channel = dialer.dial(address, selection.getClusterId(), this);
        }

        @Override
        public void onHello(Message.Hello hello) {
            Connection current = connections.get(hello.nodeId());
            if (!admitNode(hello.clusterId(), hello.identity().cluster())) {
                return;
            }
            if (nodeId != NodeInfo.NO_NODE && nodeId != hello.nodeId()) {
                channel.close("expected node=" + nodeId + ", found " + hello.nodeId());
            } else if (current != null && current.established) {
                channel.close("the node is connected already");
            } else {
                nodeId = hello.nodeId();

                if (current != this) {
                    disconnect(nodeId);
                    bootstrapConnections.remove(this);
                    connections.put(nodeId, this);
                }
                established = true;
                establishedCount++;
                core.onConnected(nodeId);
                logSocketFailure();
            }
        }

        @Override
        public void onMessage(Message message) {
            if (message instanceof Message.Topology topology
                    && !admitNode(topology.metadata().clusterId(), ClusterIdentity.of(topology.metadata()))) {
                return;
            }
            if (message instanceof ClientMessage clientMessage) {
                core.onMessage(nodeId, clientMessage);
            } else {
                channel.close("expected a client port, found a peer port");
            }
            ClusterMetadata metadata = message instanceof Message.Topology ? core.getMetadata() : null;
            Reply.Failure change = metadata == null ? null : selection.findShardCountChange(metadata);
            if (change != null) {
                core.stop(change);
            }
        }

        @Override
        public void onReadComplete() {
            if (established && connections.get(nodeId) == this && channel.getInboundBytes() > 0) {
                core.onPartialFrame(nodeId);
            }
        }

        @Override
        public void onClosed(String reason) {
            bootstrapConnections.remove(this);
            recordBootstrapFailure(address, reason);
            if (connections.get(nodeId) == this) {
                detach();
                core.onDisconnected(nodeId);
            }
        }

        @Override
        public void onInternalError(Throwable cause) {
            System.getLogger(SocketNetwork.class.getName())
                    .log(Level.ERROR, "closing the connection to " + address, cause);
        }

        /** Closes the connection and returns false if the node belongs to another cluster. */
        boolean admitNode(String clusterId, ClusterIdentity identity) {
            String refusal = selection.findRefusal(address, clusterId, identity);
            if (refusal != null) {
                channel.close(refusal);
            }
            return refusal == null;
        }

        void detach() {
            connections.remove(nodeId);
            if (established) {
                establishedCount--;
            }
        }
    }
}
