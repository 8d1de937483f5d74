package io.fencelog.server.net;

import io.fencelog.node.call.ClientConnection;
import io.fencelog.protocol.ClientMessage;
import io.fencelog.protocol.Message;
import io.fencelog.protocol.Reply;
import io.fencelog.server.config.ClusterConfig;
import io.fencelog.server.config.Limit;
import io.fencelog.server.security.Caller;
import io.fencelog.server.service.NodeService;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** Carries calls from other threads to the event loop. Together they have the limits of one connection. Thread-safe. */
public final class InProcessCalls {
    private final NodeLoop loop;
    private final NodeInput input;
    private final CallAuthorizer authorizer;
    private final int maxCalls;
    private final AtomicInteger callCount = new AtomicInteger();

    // These belong to the event loop.
    private final ClientConnection connection = new LocalConnection();
    private final Long2ObjectHashMap<PendingCall> pendingCalls = new Long2ObjectHashMap<>();
    private long lastCallId;

    private record PendingCall(Caller caller, Consumer<Reply> callback) {}

    public InProcessCalls(NodeLoop loop, NodeInput input, CallAuthorizer authorizer, ClusterConfig config) {
        this.loop = loop;
        this.input = input;
        this.authorizer = authorizer;
        maxCalls = config.getLimit(Limit.MAX_CALLS_IN_FLIGHT);
    }

    /** Passes {@code calls} to the loop as one task. Each is answered once, unless the node stops first. */
    public void submitCalls(List<NodeService.Submission> calls, Caller caller) {
        if (callCount.getAndAdd(calls.size()) >= maxCalls) {
            callCount.addAndGet(-calls.size());
            Reply refusal = CallAuthorizer.createOverloadFailure("HTTP calls", Limit.MAX_CALLS_IN_FLIGHT, maxCalls);
            calls.forEach(call -> call.callback().accept(refusal));
        } else {
            loop.executeGuarded(() -> calls.forEach(call -> passCall(call, caller)));
        }
    }

    private void passCall(NodeService.Submission submission, Caller caller) {
        pendingCalls.put(++lastCallId, new PendingCall(caller, submission.callback()));
        authorizer.authorizeCall(
                caller,
                new Message.Call(lastCallId, submission.shard(), submission.request()),
                connection,
                call -> input.onClientMessage(connection, call));
    }

    private final class LocalConnection implements ClientConnection {
        @Override
        public void send(ClientMessage message) {
            if (message instanceof Message.CallReply reply) {
                callCount.decrementAndGet();
                Objects.requireNonNull(pendingCalls.remove(reply.callId()))
                        .callback()
                        .accept(reply.reply());
            }
        }

        @Override
        public Reply.@Nullable Failure findRefusal(long callId) {
            return authorizer.findRevocation(
                    Objects.requireNonNull(pendingCalls.get(callId)).caller());
        }
    }
}
