package io.fencelog.server.net;

import io.fencelog.protocol.Message;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.protocol.TrafficClass;
import io.netty.channel.ChannelException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Connects to a node's registered address only to learn which boot answers there. */
final class AddressCheck extends Connection {
    private final PeerTransport transport;
    private final int nodeId;
    private final Consumer<String> onFinished;

    private AddressCheck(PeerTransport transport, NodeLoop loop, int nodeId, Consumer<String> onFinished) {
        super(loop);
        this.transport = transport;
        this.nodeId = nodeId;
        this.onFinished = onFinished;
    }

    /** {@code onFinished} runs after {@code transport} has any answer, with the cause to report if the check failed. */
    static void start(
            PeerTransport transport,
            Sockets sockets,
            NodeInfo node,
            TrafficClass trafficClass,
            Consumer<String> onFinished) {
        AddressCheck check = new AddressCheck(transport, sockets.getLoop(), node.id(), onFinished);
        try {
            sockets.dial(node.host(), node.peerPort(), sockets.createHello(trafficClass, true), check);
        } catch (ChannelException e) {
            onFinished.accept(e.toString());
            return;
        }
        int timeoutMillis = transport.getOptions().resetTimeoutMillis();
        sockets.getLoop()
                .schedule(
                        () -> check.close("no answer within " + timeoutMillis + " ms"),
                        timeoutMillis,
                        TimeUnit.MILLISECONDS);
    }

    @Override
    public void onHello(Message.Hello hello) {
        if (hello.nodeId() == nodeId) {
            transport.recordAnswer(hello);
        }
        close("another process answers there");
    }

    @Override
    public void onMessage(Message message) {
        // The connection closes at its Hello.
    }

    @Override
    public void onClosed(String reason) {
        onFinished.accept(reason);
    }
}
