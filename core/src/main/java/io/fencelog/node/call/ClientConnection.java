package io.fencelog.node.call;

import io.fencelog.protocol.ClientMessage;
import io.fencelog.protocol.Reply;
import org.jspecify.annotations.Nullable;

/** The way back to one client. Called on the event loop; it never blocks or calls back into the node. */
@FunctionalInterface
public interface ClientConnection {
    /** Queues a message for the end of this loop iteration, or drops it if the connection is closed. */
    void send(ClientMessage message);

    /** Returns why the sender of the unanswered call {@code callId} is no longer authorized, or null. Asked after each queue. */
    default Reply.@Nullable Failure findRefusal(long callId) {
        return null;
    }
}
