package io.fencelog.client.core;

import io.fencelog.api.ErrorCode;
import io.fencelog.protocol.ClientMessage;
import io.fencelog.protocol.Message;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The connection to one node and the attempts that wait for a reply on it. */
final class NodeLink {
    private static final int CONNECT_TIMEOUT_MILLIS = 3000;
    private static final int MIN_RECONNECT_DELAY_MILLIS = 10;
    private static final int MAX_RECONNECT_DELAY_MILLIS = 250;

    /** A node that returns gets few calls at first, which make it load and compile the code that serves them. */
    private static final double SLOW_START_MILLIS = 4000;

    private final int nodeId;
    private final ClientNetwork network;
    private final long requestTimeoutMillis;
    private final ReplyListener replyListener;
    private final SilenceDetector silence = new SilenceDetector();

    /** By call ID, in sending order, which is also the order of their timeouts. */
    private final Map<Long, Attempt> attempts = new LinkedHashMap<>();

    private @Nullable NodeInfo address;
    private State state = State.DISCONNECTED;

    /** When a disconnected link connects, or a connecting link times out. */
    private long stateDeadlineMillis;

    private int reconnectDelayMillis = MIN_RECONNECT_DELAY_MILLIS;
    private boolean ready = true;
    private long slowStartEndMillis = Long.MIN_VALUE;

    NodeLink(int nodeId, ClientNetwork network, long requestTimeoutMillis, ReplyListener replyListener) {
        this.replyListener = replyListener;
        this.nodeId = nodeId;
        this.network = network;
        this.requestTimeoutMillis = requestTimeoutMillis;
    }

    int getNodeId() {
        return nodeId;
    }

    void setAddress(NodeInfo address) {
        this.address = address;
    }

    boolean isUsable() {
        return state == State.CONNECTED && !silence.isSilent();
    }

    /** Returns whether the node answers and has not asked clients to prefer other nodes. */
    boolean isReady() {
        return ready && isUsable();
    }

    boolean isResponsive() {
        return state == State.CONNECTED && !silence.isSuspected();
    }

    /** Returns this node's weight, from 0 to 1, in the choice of a node that may have to forward the call. */
    double getWeight(long nowMillis) {
        if (!ready || !isResponsive()) {
            return 0;
        }
        return nowMillis >= slowStartEndMillis
                ? 1
                : Math.pow(1 - (double) (slowStartEndMillis - nowMillis) / SLOW_START_MILLIS, 3);
    }

    void send(long callId, Request request, Attempt attempt) {
        attempts.put(callId, attempt);
        network.send(nodeId, new Message.Call(callId, attempt.shard, request));
    }

    void onConnected(long nowMillis) {
        if (!ready) {
            beginSlowStart(nowMillis);
        }
        ready = true;
        state = State.CONNECTED;
        silence.clearQuietTime();
    }

    void onDisconnected(long nowMillis) {
        ready = false;
        state = State.DISCONNECTED;
        stateDeadlineMillis = nowMillis + reconnectDelayMillis;
        reconnectDelayMillis = Math.min(2 * reconnectDelayMillis, MAX_RECONNECT_DELAY_MILLIS);
        failAttempts(Long.MAX_VALUE, nowMillis, "the connection to the node closed");
    }

    void disconnect(long nowMillis) {
        if (state != State.DISCONNECTED) {
            network.disconnect(nodeId);
            onDisconnected(nowMillis);
        }
    }

    void onMessage(ClientMessage message, long nowMillis) {
        if (silence.isSilent()) {
            beginSlowStart(nowMillis);
        }
        silence.clearQuietTime();
        reconnectDelayMillis = MIN_RECONNECT_DELAY_MILLIS;
        if (message instanceof Message.CallReply reply) {
            Attempt attempt = attempts.remove(reply.callId());
            if (attempt != null) {
                // A read may have waited for a record, so its duration is not a round trip.
                if (!(reply.reply() instanceof Reply.Entries)) {
                    silence.addRoundTrip(nowMillis - attempt.sentMillis);
                }
                completeAttempt(attempt, reply.reply(), nowMillis);
            }
        } else if (message instanceof Message.Ping) {
            silence.onPingEchoed(nowMillis);
        } else if (message instanceof Message.Readiness readiness) {
            ready = readiness.ready();
            beginSlowStart(nowMillis);
        }
    }

    void rerouteAttempts(Predicate<Attempt> filter) {
        for (Attempt attempt : attempts.values()) {
            if (filter.test(attempt)) {
                attempt.onRouteChanged();
            }
        }
    }

    void tick(long nowMillis, long elapsedMillis) {
        if (state == State.CONNECTED) {
            detectSilence(nowMillis, elapsedMillis);
            failAttempts(nowMillis - requestTimeoutMillis, nowMillis, "no reply within the request timeout");
        } else if (state == State.CONNECTING && nowMillis >= stateDeadlineMillis) {
            disconnect(nowMillis);
        } else {
            connectIfDue(nowMillis);
        }
    }

    void connectIfDue(long nowMillis) {
        if (state == State.DISCONNECTED && nowMillis >= stateDeadlineMillis && address != null) {
            state = State.CONNECTING;
            stateDeadlineMillis = nowMillis + CONNECT_TIMEOUT_MILLIS;
            network.connect(address);
        }
    }

    private void detectSilence(long nowMillis, long elapsedMillis) {
        boolean wasSilent = silence.isSilent();
        if (attempts.isEmpty() && !wasSilent) {
            return;
        }
        if (silence.addQuietTime(elapsedMillis, nowMillis)) {
            network.send(nodeId, new Message.Ping());
        }
        if (silence.isDead()) {
            disconnect(nowMillis);
        } else if (silence.isSilent() && !wasSilent) {
            for (Attempt attempt : attempts.values()) {
                attempt.onRouteChanged();
            }
        }
    }

    private void failAttempts(long sentThroughMillis, long nowMillis, String reason) {
        for (Iterator<Attempt> iterator = attempts.values().iterator(); iterator.hasNext(); ) {
            Attempt attempt = iterator.next();
            if (attempt.sentMillis > sentThroughMillis) {
                return;
            }
            iterator.remove();
            completeAttempt(attempt, new Reply.Failure(ErrorCode.NO_QUORUM, reason), nowMillis);
        }
    }

    private void completeAttempt(Attempt attempt, Reply reply, long nowMillis) {
        replyListener.onReply(attempt, reply, nowMillis);
        attempt.onReply(reply);
    }

    private void beginSlowStart(long nowMillis) {
        slowStartEndMillis = nowMillis + (long) SLOW_START_MILLIS;
    }

    /** Sees the reply or failure of every attempt before the attempt does. */
    @FunctionalInterface
    interface ReplyListener {
        void onReply(Attempt attempt, Reply reply, long nowMillis);
    }

    private enum State {
        DISCONNECTED,
        CONNECTING,
        CONNECTED
    }
}
