package io.fencelog.server.net;

import io.fencelog.node.flow.TimeSlice;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.TimeSource;
import io.fencelog.protocol.WireVersion;
import io.fencelog.server.config.ClusterConfig;
import io.fencelog.server.config.Limit;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.internal.PlatformDependent;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Predicate;

/** The client port of one node, and the memory limit that its connections share. */
public final class ClientTransport {
    private static final int CHECKS_PER_IDLE_TIMEOUT = 20;

    private final Sockets sockets;
    private final ConnectionLimit connectionLimit;
    private final HandshakeQueue handshakes = new HandshakeQueue();
    private final NodeInput input;
    private final CallAuthorizer authorizer;
    private final ClusterConfig config;
    private final Predicate<Reply> replyFilter;
    private final int maxTotalBufferBytes;
    private final TimeSlice inputSlice;
    private final Set<ClientSocket> connections = new LinkedHashSet<>();

    /** An upper bound: a socket that drains does not report it. */
    private long totalBufferBytes;

    private boolean hasInputSliceStarted;

    /** A reply that {@code replyFilter} does not accept is dropped. */
    public ClientTransport(
            Sockets sockets,
            NodeInput input,
            CallAuthorizer authorizer,
            ClusterConfig config,
            TimeSource time,
            Predicate<Reply> replyFilter) {
        inputSlice = new TimeSlice(time, TimeSlice.MAX_NANOS);
        this.sockets = sockets;
        this.input = input;
        this.authorizer = authorizer;
        this.config = config;
        connectionLimit = new ConnectionLimit(ConnectionLimit.Port.CLIENT, config);
        this.replyFilter = replyFilter;
        // The HTTP and peer ports use direct memory too, and the allocator holds more than its buffers' capacity.
        maxTotalBufferBytes =
                (int) Math.min(config.getLimit(Limit.MAX_TOTAL_BUFFER_BYTES), PlatformDependent.maxDirectMemory() / 4);
    }

    /** Binds the client port and returns its address. Blocks, so it is called from another thread. */
    public InetSocketAddress listen(InetSocketAddress address) throws IOException {
        int maxIdleMillis = config.getLimit(Limit.MAX_IDLE_MILLIS);
        int intervalMillis = maxIdleMillis / CHECKS_PER_IDLE_TIMEOUT;
        sockets.getLoop()
                .scheduleGuarded(
                        () -> connections.forEach(connection -> connection.checkSilence(intervalMillis, maxIdleMillis)),
                        intervalMillis);
        return sockets.listen(
                "clientPort",
                sockets.getLoop().getIoThreads()::getClientThread,
                address,
                WireVersion.MIN_CLIENT,
                config.getLimit(Limit.MAX_FRAME_BYTES),
                () -> new ClientSocket(this, sockets.getLoop(), input, authorizer, config));
    }

    public int getConnectionCount() {
        return connections.size();
    }

    /** Returns whether the connections have had their time in this loop iteration, counted from the first such check. */
    boolean isInputSliceOver() {
        if (!hasInputSliceStarted) {
            hasInputSliceStarted = true;
            inputSlice.start();
        }
        return inputSlice.isOver();
    }

    void finishInputSlice() {
        hasInputSliceStarted = false;
    }

    boolean shouldDeliver(Reply reply) {
        return replyFilter.test(reply);
    }

    void addConnection(ClientSocket connection) {
        connections.add(connection);
        SslHandler tls = connection.getTls();
        if (tls != null) {
            connection.getSocket().pipeline().addFirst(handshakes.createGate(tls.handshakeFuture()));
        }
        connection.checkLimit(connectionLimit);
    }

    void removeConnection(ClientSocket connection) {
        connections.remove(connection);
        accountBuffers(connection);
    }

    /** Updates the total, and closes the connections with the largest buffers while it exceeds the limit. */
    void accountBuffers(ClientSocket changedConnection) {
        totalBufferBytes += changedConnection.takeBufferGrowth();
        if (totalBufferBytes <= maxTotalBufferBytes) {
            return;
        }
        for (ClientSocket connection : connections) {
            totalBufferBytes += connection.takeBufferGrowth();
        }
        while (totalBufferBytes > maxTotalBufferBytes) {
            ClientSocket largest = Collections.max(connections, Comparator.comparingLong(ClientSocket::getBufferBytes));
            largest.close("it has the largest buffers, and all together exceed limits.maxTotalBufferBytes="
                    + maxTotalBufferBytes);
            totalBufferBytes += largest.takeBufferGrowth();
        }
    }
}
