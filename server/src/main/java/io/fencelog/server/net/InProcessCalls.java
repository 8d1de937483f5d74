package io.fencelog.server.net;

import io.fencelog.node.ClientConnection;
import io.fencelog.protocol.Message;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.server.config.ClusterConfig;
import io.fencelog.server.config.Limit;
import io.fencelog.server.security.Caller;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/** Carries calls from other threads to the event loop. Together they have the limits of one connection. Thread-safe. */
public final class InProcessCalls {
    private final NodeLoop loop;
    private final NodeInput input;
    private final CallAdmission admission;
    private final ConnectionQueue queue;
    private final ClusterConfig config;
    private final AtomicInteger readCount = new AtomicInteger();
    private final AtomicInteger otherCallCount = new AtomicInteger();

    public InProcessCalls(NodeLoop loop, NodeInput input, CallAdmission admission, ClusterConfig config) {
        this.loop = loop;
        this.input = input;
        this.admission = admission;
        this.config = config;
        queue = admission.createQueue();
    }

    /** Calls back once, unless the node stops first. */
    public void submitCall(int shard, Request request, Caller caller, Consumer<Reply> callback) {
        boolean isRead = request instanceof Request.Read;
        AtomicInteger inFlightCount = isRead ? readCount : otherCallCount;
        Limit limit = isRead ? Limit.MAX_READS_IN_FLIGHT : Limit.MAX_CALLS_IN_FLIGHT;
        if (inFlightCount.incrementAndGet() > config.getLimit(limit)) {
            inFlightCount.decrementAndGet();
            callback.accept(CallAdmission.createOverloadFailure("HTTP calls", limit, config.getLimit(limit)));
            return;
        }
        ClientConnection connection = message -> {
            if (message instanceof Message.CallReply reply) {
                inFlightCount.decrementAndGet();
                callback.accept(reply.reply());
            }
        };
        loop.executeGuarded(() -> queue.addCall(
                new Message.Call(0, shard, request),
                connection,
                (call, replyConnection) -> admission.submitCall(caller, call, replyConnection, input)));
    }
}
