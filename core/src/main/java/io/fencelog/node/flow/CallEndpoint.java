package io.fencelog.node.flow;

import io.fencelog.protocol.CallClass;
import io.fencelog.protocol.Message;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.replica.core.StageTimer;
import java.util.function.Consumer;

/** Executes the calls of one {@link CallSource}, and carries what the node sends back to it. */
public interface CallEndpoint {
    /** Runs {@code callback} exactly once, possibly before it returns. */
    void executeCall(long callId, int shard, Request request, Consumer<Reply> callback);

    void sendReply(Message.Call call, Reply reply);

    /** Called when a call arrives. A peer's call is timed by the node that forwarded it. */
    default StageTimer startTimer(Request request) {
        return StageTimer.NONE;
    }

    /** Not called for a peer, whose own budget is its window. */
    default void sendWindow(CallClass callClass, int windowBytes) {}
}
