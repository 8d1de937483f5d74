package io.fencelog.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.node.call.ClientConnection;
import io.fencelog.node.enrollment.PeerAdmission;
import io.fencelog.node.flow.TimeSlice;
import io.fencelog.protocol.ClientMessage;
import io.fencelog.protocol.ClusterIdentity;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.Message;
import io.fencelog.protocol.NodeIdentity;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.protocol.PeerMessage;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.TimeSource;
import io.fencelog.protocol.TrafficClass;
import io.fencelog.protocol.transport.TlsContexts;
import io.fencelog.server.config.ClusterConfig;
import io.fencelog.server.config.Endpoints;
import io.fencelog.server.config.Limit;
import io.fencelog.server.config.NodeConfig;
import io.fencelog.server.security.AuditLog;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;

/** The real loop and transports of a node, with queues in the role of the node. */
final class TestNode implements NodeInput, AutoCloseable {
    static final String CLUSTER_ID = "test";
    static final int TIMEOUT_SECONDS = 30;
    static final int TIME_CHECKS_PER_SLICE = 32;
    static final int PEER_BUFFER_BYTES = 4 << 20;
    static final InetSocketAddress ANY_PORT = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);

    final BlockingQueue<ReceivedCall> calls = new LinkedBlockingQueue<>();
    final BlockingQueue<PeerMessage> peerMessages = new LinkedBlockingQueue<>();
    final BlockingQueue<Integer> disconnectedPeers = new LinkedBlockingQueue<>();
    final BlockingQueue<ClientConnection> disconnectedClients = new LinkedBlockingQueue<>();
    final BlockingQueue<Throwable> fatalErrors = new LinkedBlockingQueue<>();
    final NodeLoop loop;
    final PeerTransport peers;
    final InetSocketAddress clientAddress;
    final InetSocketAddress peerAddress;
    private final ClusterMetadata seedMetadata;

    TestNode(int nodeId, TlsContexts tls, int resetTimeoutMillis, UnaryOperator<ClusterConfig> customizer)
            throws IOException {
        this(nodeId, tls, resetTimeoutMillis, customizer, 2);
    }

    TestNode(
            int nodeId,
            TlsContexts tls,
            int resetTimeoutMillis,
            UnaryOperator<ClusterConfig> customizer,
            int ioThreadCount)
            throws IOException {
        loop = new NodeLoop("test-loop", ioThreadCount, fatalErrors::add);
        NodeConfig unusedNode = NodeConfig.of(nodeId, new Endpoints("localhost", 1, 2, 3), Path.of("unused"));
        ClusterConfig config = customizer.apply(ClusterConfig.of(CLUSTER_ID, 1, 1, "log", List.of(unusedNode)));
        Sockets sockets = new Sockets(loop, CLUSTER_ID, nodeId, tls);
        peers = new PeerTransport(
                sockets,
                this,
                new PeerTransport.Options(
                        new ConnectionLimit(ConnectionLimit.Port.PEER, config),
                        PEER_BUFFER_BYTES,
                        resetTimeoutMillis,
                        2 * resetTimeoutMillis));
        peerAddress = peers.listen(ANY_PORT);
        clientAddress = new ClientTransport(
                        sockets,
                        this,
                        new CallAuthorizer(
                                config,
                                new SteppingClock(0),
                                new AuditLog(unusedNode.dataDirectory(), Runnable::run),
                                loop,
                                sockets::mayBeRevoked),
                        config,
                        new SteppingClock(TimeSlice.MAX_NANOS / TIME_CHECKS_PER_SLICE),
                        reply -> true)
                .listen(ANY_PORT);
        seedMetadata = config.createSeedMetadata();
        NodeIdentity identity = new NodeIdentity(ClusterIdentity.UNKNOWN, peerAddress.getPort(), nodeId, false);
        runOnLoop(() -> peers.setAdmission(new PeerAdmission(nodeId, identity, seedMetadata, TimeSource.SYSTEM)));
        runOnLoop(sockets::startAccepting);
    }

    TestNode(int nodeId, TlsContexts tls) throws IOException {
        this(nodeId, tls, TIMEOUT_SECONDS * 1000, UnaryOperator.identity());
    }

    static TestNode startWithLimit(Limit limit, int value) throws IOException {
        return new TestNode(1, null, TIMEOUT_SECONDS * 1000, config -> config.withLimit(limit, value));
    }

    static <T> T takeNext(BlockingQueue<T> queue) throws InterruptedException {
        return Objects.requireNonNull(queue.poll(TIMEOUT_SECONDS, TimeUnit.SECONDS), "timeout");
    }

    void runOnLoop(Runnable task) {
        loop.submit(task).syncUninterruptibly();
    }

    /** Blocks the loop until the result is completed. */
    CompletableFuture<Void> stallLoop() {
        CompletableFuture<Void> stalled = new CompletableFuture<>();
        CompletableFuture<Void> resumed =
                new CompletableFuture<Void>().completeOnTimeout(null, 2 * TIMEOUT_SECONDS, TimeUnit.SECONDS);
        loop.execute(() -> {
            stalled.complete(null);
            resumed.join();
        });
        stalled.join();
        return resumed;
    }

    void setPeerAddress(int nodeId, InetSocketAddress address) {
        setMetadata(
                List.of(new NodeInfo(
                        nodeId, address.getAddress().getHostAddress(), 0, 0, address.getPort(), "", false)),
                Map.of());
    }

    void setMetadata(List<NodeInfo> nodes, Map<String, Long> settings) {
        runOnLoop(() -> peers.updateMetadata(new ClusterMetadata(
                CLUSTER_ID, 1, 1, 1, "log", nodes, seedMetadata.placement(), new TreeMap<>(settings))));
    }

    void sendToPeer(int nodeId, PeerMessage message) {
        runOnLoop(() -> peers.send(nodeId, TrafficClass.CONTROL, message));
    }

    void sendReply(ReceivedCall received, Reply reply) {
        runOnLoop(() ->
                received.connection().send(new Message.CallReply(received.call().callId(), reply)));
    }

    @Override
    public void onPeerMessage(int nodeId, PeerMessage message) {
        peerMessages.add(message);
    }

    @Override
    public void onPeerDisconnected(int nodeId) {
        disconnectedPeers.add(nodeId);
    }

    @Override
    public void onClientConnected(ClientConnection connection) {
        // A real node pushes its topology here.
    }

    @Override
    public void onClientMessage(ClientConnection connection, ClientMessage message) {
        calls.add(new ReceivedCall(connection, (Message.Call) message));
    }

    @Override
    public void onClientDisconnected(ClientConnection connection) {
        disconnectedClients.add(connection);
    }

    @Override
    public void close() {
        loop.stop();
        assertThat(fatalErrors).isEmpty();
    }

    record ReceivedCall(ClientConnection connection, Message.Call call) {}

    /** Advances by a fixed step at each reading. */
    private static final class SteppingClock implements TimeSource {
        private final long stepNanos;
        private long nowNanos;

        SteppingClock(long stepNanos) {
            this.stepNanos = stepNanos;
        }

        @Override
        public long getMonotonicNanos() {
            nowNanos += stepNanos;
            return nowNanos;
        }

        @Override
        public long getWallMillis() {
            return 0;
        }
    }
}
