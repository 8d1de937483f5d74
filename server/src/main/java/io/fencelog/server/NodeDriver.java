package io.fencelog.server;

import io.fencelog.node.Node;
import io.fencelog.node.call.ClientConnection;
import io.fencelog.node.startup.StartupMonitor;
import io.fencelog.protocol.ClientMessage;
import io.fencelog.protocol.Message;
import io.fencelog.protocol.PeerMessage;
import io.fencelog.protocol.RaftMessage;
import io.fencelog.replica.core.Tuning;
import io.fencelog.server.net.NodeInput;
import io.fencelog.server.net.NodeLoop;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Calls the {@link Node} on the event loop. Every call is guarded, so an exception halts the node. */
final class NodeDriver implements NodeInput, TickScheduler.Target {
    private final NodeLoop loop;
    private final StatusPublisher status;
    private final TickScheduler ticks;

    private @Nullable Node node;

    /** Set while the node is under construction. */
    private @Nullable StartupMonitor monitor;

    NodeDriver(NodeLoop loop, Tuning tuning, StatusPublisher status) {
        this.loop = loop;
        this.status = status;
        ticks = new TickScheduler(loop, tuning, this);
    }

    /** Must precede every network event. */
    void startMonitor(StartupMonitor startupMonitor) {
        monitor = startupMonitor;
        tickMonitor();
    }

    /** Replaces the monitor. Must precede every event of a client. */
    void start(Node recoveredNode) {
        recoveredNode.finishStartup(Objects.requireNonNull(monitor));
        monitor = null;
        node = recoveredNode;
        loop.setNodeFlush(recoveredNode::flush);
        loop.setDeferredWork(this::runDeferredWork);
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
            getNode().onTickScheduled(delayMillis);
            status.recordTick(delayMillis);
        }
    }

    @Override
    public boolean hasBacklog() {
        return getNode().hasCallBacklog();
    }

    /** See {@link TickScheduler#isLoaded}. */
    boolean isLoaded() {
        return ticks.isLoaded();
    }

    Node getNode() {
        return Objects.requireNonNull(node);
    }

    @Override
    public void onPeerMessage(int nodeId, PeerMessage message) {
        if (monitor != null) {
            monitor.onPeerMessage(nodeId, message);
        } else {
            passInput(!isKeepAlive(message), () -> getNode().onPeerMessage(nodeId, message));
        }
    }

    @Override
    public void onPeerDisconnected(int nodeId) {
        if (monitor == null) {
            passInput(true, () -> getNode().onPeerDisconnected(nodeId));
        }
    }

    @Override
    public void onClientConnected(ClientConnection connection) {
        passInput(false, () -> getNode().onClientConnected(connection));
    }

    @Override
    public void onClientMessage(ClientConnection connection, ClientMessage message) {
        passInput(!(message instanceof Message.Ping), () -> getNode().onClientMessage(connection, message));
    }

    @Override
    public void onClientDisconnected(ClientConnection connection) {
        passInput(false, () -> getNode().onClientDisconnected(connection));
    }

    private void passInput(boolean isWork, Runnable input) {

        if (isWork) {
            ticks.recordWork();
        }
        loop.runGuarded(input);
    }

    private void runDeferredWork() {
        if (getNode().runDeferredWork()) {
            loop.executeGuarded(ticks::recordWork);
        }
    }

    /** Returns whether the nodes of an idle cluster exchange such a message. */
    private static boolean isKeepAlive(PeerMessage message) {
        if (message instanceof PeerMessage.Bundle bundle) {
            for (RaftMessage row : bundle.rows()) {
                if (row instanceof RaftMessage.AppendEntries append
                        && !append.entries().isEmpty()) {
                    return false;
                }
            }
            return true;
        }
        return message instanceof PeerMessage.Heartbeat;
    }

    private void tickMonitor() {
        if (monitor != null) {
            loop.runGuarded(monitor::tick);
            loop.schedule(this::tickMonitor, StartupMonitor.TICK_MILLIS, TimeUnit.MILLISECONDS);
        }
    }
}
