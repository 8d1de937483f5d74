package io.fencelog.server;

import io.fencelog.node.ClientConnection;
import io.fencelog.node.Node;
import io.fencelog.protocol.ClientMessage;
import io.fencelog.protocol.Message;
import io.fencelog.protocol.PeerMessage;
import io.fencelog.protocol.RaftMessage;
import io.fencelog.replica.Tuning;
import io.fencelog.server.net.NodeInput;
import io.fencelog.server.net.NodeLoop;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Calls the {@link Node} on the event loop. Every call is guarded, so an exception halts the node. */
final class NodeDriver implements NodeInput, TickScheduler.Target {
    private final NodeLoop loop;
    private final StatusPublisher status;
    private final TickScheduler ticks;
    private @Nullable Node node;

    NodeDriver(NodeLoop loop, Tuning tuning, StatusPublisher status) {
        this.loop = loop;
        this.status = status;
        ticks = new TickScheduler(loop, tuning, this);
    }

    /** Must precede every network event. */
    void start(Node recoveredNode) {
        node = recoveredNode;
        loop.setNodeFlush(recoveredNode::flush);
        ticks.start();
    }

    @Override
    public long tick() {
        loop.runGuarded(getNode()::tick);
        return getNode().getHeartbeatDelayMillis();
    }

    @Override
    public void onTickScheduled(int delayMillis) {
        if (!loop.isHalted()) {
            status.recordTick(delayMillis);
        }
    }

    Node getNode() {
        return Objects.requireNonNull(node);
    }

    @Override
    public void onPeerMessage(int nodeId, PeerMessage message) {
        if (!isKeepAlive(message)) {
            ticks.recordWork();
        }
        loop.runGuarded(() -> getNode().onPeerMessage(nodeId, message));
    }

    @Override
    public void onPeerDisconnected(int nodeId) {
        ticks.recordWork();
        loop.runGuarded(() -> getNode().onPeerDisconnected(nodeId));
    }

    @Override
    public void onClientConnected(ClientConnection connection) {
        loop.runGuarded(() -> getNode().onClientConnected(connection));
    }

    @Override
    public void onClientMessage(ClientConnection connection, ClientMessage message) {
        if (!(message instanceof Message.Ping)) {
            ticks.recordWork();
        }
        loop.runGuarded(() -> getNode().onClientMessage(connection, message));
    }

    @Override
    public void onClientDisconnected(ClientConnection connection) {
        loop.runGuarded(() -> getNode().onClientDisconnected(connection));
    }

    /** Returns whether the nodes of an idle cluster exchange such a message. */
    private static boolean isKeepAlive(PeerMessage message) {
        return message instanceof PeerMessage.Heartbeat
                || message instanceof RaftMessage.AppendReply
                || (message instanceof RaftMessage.AppendEntries append
                        && append.entries().isEmpty());
    }
}
