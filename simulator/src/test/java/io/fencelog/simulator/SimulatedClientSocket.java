package io.fencelog.simulator;

import io.fencelog.node.Node;
import io.fencelog.node.call.ClientConnection;
import io.fencelog.protocol.ClientMessage;
import io.fencelog.protocol.Message;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.TrafficClass;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One connection from a client to a node. Every reply on it is checked, whether or not it reaches the client. */
final class SimulatedClientSocket implements ClientConnection {
    private final SimulatedCluster cluster;
    private final int clientId;
    private final int nodeId;
    private final Listener listener;

    /** By call ID. The network can deliver a call several times. */
    private final Map<Long, Queue<Consumer<Reply>>> replyChecks = new HashMap<>();

    private @Nullable NodeProcess process;
    private boolean open = true;

    /** The client's end of the connection. */
    interface Listener {
        default void onConnected(Message.Hello hello) {}

        default void onDisconnected(int nodeId) {}

        void onMessage(int nodeId, ClientMessage message);
    }

    SimulatedClientSocket(SimulatedCluster cluster, int clientId, int nodeId, Listener listener) {
        this.cluster = cluster;
        this.clientId = clientId;
        this.nodeId = nodeId;
        this.listener = listener;
        cluster.network.transmit(new Packet(clientId, nodeId, TrafficClass.CONTROL, null), this::accept);
    }

    void sendToNode(ClientMessage message) {
        transmitToNode(message, node -> {
            ClientMessage received = copyOverWire(message);
            if (received instanceof Message.Call call) {
                if (process.isForeign()) {
                    throw new Violation(
                            "no-call-to-foreign-node", "node=" + nodeId + " of another cluster received " + call);
                }
                Queue<Consumer<Reply>> checks =
                        replyChecks.computeIfAbsent(call.callId(), unused -> new ArrayDeque<>(1));
                // Replayed copies of a call share its ID and are answered in any order, so they share its arrival too.
                checks.add(checks.isEmpty() ? cluster.createReplyCheck(call) : checks.element());
            }
            node.onClientMessage(this, received);
        });
    }

    @Override
    public void send(ClientMessage message) {
        if (message instanceof Message.CallReply reply && reply.callId() != Message.CallReply.REJECTION_CALL_ID) {
            checkReply(reply);
        }
        ClientMessage received = copyOverWire(message);
        transmitToClient(message, () -> listener.onMessage(nodeId, received));
    }

    void closeFromClient() {
        open = false;
        transmitToNode(null, node -> closeFromNode());
    }

    void closeFromNode() {
        if (process != null) {
            process.getSockets().removeClientSocket(this);
            process.submitClientInput(this, node -> node.onClientDisconnected(this));
        }
        transmitToClient(null, () -> {
            open = false;
            listener.onDisconnected(nodeId);
        });
    }

    private void checkReply(Message.CallReply reply) {
        Queue<Consumer<Reply>> checks = replyChecks.get(reply.callId());
        if (checks == null) {
            throw new Violation("one-reply-per-call", "node=" + nodeId + " sent " + reply);
        }
        checks.remove().accept(reply.reply());
        if (checks.isEmpty()) {
            replyChecks.remove(reply.callId());
        }
    }

    private ClientMessage copyOverWire(ClientMessage message) {
        return cluster.network.copyOverWire(message, ClientMessage.class);
    }

    private void accept() {
        process = cluster.getNode(nodeId).findListener();
        submitOrReset(node -> {
            process.getSockets().addClientSocket(this);
            Message.Hello hello = process.createHello();
            transmitToClient(null, () -> listener.onConnected(hello));
            node.onClientConnected(this);
        });
    }

    private void transmitToNode(@Nullable Message message, Consumer<Node> input) {
        cluster.network.transmit(
                new Packet(clientId, nodeId, TrafficClass.CONTROL, message), () -> submitOrReset(input));
    }

    /** After a power loss the connection stays silent until the machine is back and resets it. */
    private void submitOrReset(Consumer<Node> input) {
        if (process != null && process.isAlive()) {
            process.submitClientInput(this, input);
        } else if (process == null || cluster.getNode(nodeId).isRunning()) {
            closeFromNode();
        }
    }

    private void transmitToClient(@Nullable Message message, Runnable input) {
        cluster.network.transmit(new Packet(nodeId, clientId, TrafficClass.CONTROL, message), () -> {
            if (open) {
                input.run();
            }
        });
    }
}
