package io.fencelog.client.core;

import io.fencelog.protocol.CallClass;
import io.fencelog.protocol.ClientMessage;
import io.fencelog.protocol.Message;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.protocol.Request;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The connection to one node: its state, its windows and its unanswered attempts. */
final class NodeLink {
    private static final int MIN_RECONNECT_DELAY_MILLIS = 10;
    private static final int MAX_RECONNECT_DELAY_MILLIS = 250;

    /** A node that returns gets few calls at first, which make it load and compile the code that serves them. */
    private static final double SLOW_START_MILLIS = 4000;

    /** How long a link counts as slow after its last slow frame. */
    private static final int SLOW_LINK_MILLIS = 30_000;

    /** Stretches the timeout for silence: on a congested link, each resend would make the next node look silent too. */
    private static final int CONGESTED_TIMEOUT_FACTOR = 5;

    private static final long NO_PARTIAL_FRAME = -1;

    final SendPacer pacer;

    private final int nodeId;
    private final ClientNetwork network;
    private final AttemptTable attempts;
    private final SilenceDetector silence = new SilenceDetector();
    private final Map<CallClass, SendWindow> windows = new EnumMap<>(CallClass.class);
    private @Nullable NodeInfo address;
    private State state = State.DISCONNECTED;

    /** When a disconnected link connects, or a connecting link times out. */
    private long stateDeadlineMillis;

    private int reconnectDelayMillis = MIN_RECONNECT_DELAY_MILLIS;
    private boolean ready = true;
    private long slowStartEndMillis = Long.MIN_VALUE;

    /** How long a frame has been in transit, in either direction, with no message from the node. */
    private long frameTransitMillis = NO_PARTIAL_FRAME;

    private long slowUntilMillis = Long.MIN_VALUE;
    private boolean hasSlowFrame;
    private boolean bypassed;

    NodeLink(int nodeId, ClientNetwork network, Scheduler scheduler, AttemptTable attempts) {
        this.nodeId = nodeId;
        this.network = network;
        this.attempts = attempts;
        pacer = new SendPacer(nodeId, network, scheduler, attempts, silence);
        resetWindows(Integer.MAX_VALUE);
    }

    SendWindow getWindow(CallClass callClass) {
        return Objects.requireNonNull(windows.get(callClass));
    }

    int getNodeId() {
        return nodeId;
    }

    void setAddress(NodeInfo address) {
        this.address = address;
    }

    boolean isUsable() {
        return state == State.CONNECTED && !bypassed && !silence.isSilent();
    }

    boolean isSlow(long nowMillis) {
        return nowMillis < slowUntilMillis;
    }

    boolean hasSlowFrame() {
        return hasSlowFrame;
    }

    /** Returns whether a slow frame has advanced so recently that it may still take bandwidth. */
    boolean isTransferringSlowly(long nowMillis) {
        long progressMillis = slowUntilMillis - SLOW_LINK_MILLIS;
        return hasSlowFrame
                && nowMillis - progressMillis < CONGESTED_TIMEOUT_FACTOR * SilenceDetector.MIN_SILENCE_MILLIS;
    }

    boolean isBypassed() {
        return bypassed;
    }

    /** A bypassed link is unusable until its next whole message. */
    void setBypassed(boolean bypassed) {
        this.bypassed = bypassed;
    }

    /** Returns whether the node answers and has not asked clients to prefer other nodes. */
    boolean isReady() {
        return ready && isUsable();
    }

    boolean isResponsive() {
        return state == State.CONNECTED && !bypassed && !silence.isSuspected();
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

    void send(Request request, Attempt attempt) {
        pacer.addCall(new Message.Call(attempts.addAttempt(attempt), attempt.queue.route.shard, request));
        if (!attempt.queue.isEmpty()) {
            // Behind a full window, replies pace the calls, and a held one would waste its part of the window.
            pacer.sendHeldCalls();
        }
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
        clearPartialFrame();
        pacer.discardHeldCalls();
        attempts.onDisconnected();
        resetWindows(SendWindow.RECONNECT_BYTES);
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
        clearPartialFrame();
        reconnectDelayMillis = MIN_RECONNECT_DELAY_MILLIS;
        if (message instanceof Message.CallReply reply) {
            Attempt attempt = attempts.completeAttempt(reply.callId(), reply.reply());
            // A poll waits for a record, so its duration is not a round trip.
            if (attempt != null && attempt.queue.callClass != CallClass.POLL) {
                silence.addRoundTrip(nowMillis - attempt.sentMillis);
            }
        } else if (message instanceof Message.Window window) {
            getWindow(window.callClass()).setGrantedBytes(window.bytes());
        } else if (message instanceof Message.Ping) {
            silence.onPingEchoed(nowMillis);
            attempts.onPingEchoed();
        } else if (message instanceof Message.Readiness readiness) {
            ready = readiness.ready();
            beginSlowStart(nowMillis);
        }
    }

    /** Returns true once per frame that is in transit for as long as it takes to declare a node silent. */
    boolean onPartialFrame(long nowMillis) {
        silence.clearQuietTime();
        attempts.onPartialFrame(nowMillis);
        frameTransitMillis = Math.max(frameTransitMillis, 0);
        if (frameTransitMillis < SilenceDetector.MIN_SILENCE_MILLIS) {
            return false;
        }
        slowUntilMillis = nowMillis + SLOW_LINK_MILLIS;
        boolean isFirstReport = !hasSlowFrame;
        hasSlowFrame = true;
        return isFirstReport;
    }

    private void clearPartialFrame() {
        frameTransitMillis = NO_PARTIAL_FRAME;
        hasSlowFrame = false;
        bypassed = false;
    }

    void rerouteAttempts(Predicate<Attempt> filter) {
        attempts.rerouteAttempts(filter);
    }

    /** @param mayBeCongested whether another link {@link #isTransferringSlowly}, which may delay the bytes of this one */
    void tick(long nowMillis, long elapsedMillis, boolean mayBeCongested) {
        if (state == State.CONNECTED) {
            if (frameTransitMillis != NO_PARTIAL_FRAME) {
                frameTransitMillis += elapsedMillis;
            }
            int timeoutFactor = mayBeCongested && !silence.isSilent() ? CONGESTED_TIMEOUT_FACTOR : 1;
            detectSilence(nowMillis, Math.round((double) elapsedMillis / timeoutFactor));
            if (attempts.expireAttempts(nowMillis)) {
                sendPing();
            }
        } else if (state == State.CONNECTING && nowMillis >= stateDeadlineMillis) {
            disconnect(nowMillis);
        } else {
            connectIfDue(nowMillis);
        }
    }

    void pingIfConnected() {
        if (state == State.CONNECTED) {
            sendPing();
        }
    }

    void connectIfDue(long nowMillis) {
        if (state == State.DISCONNECTED && nowMillis >= stateDeadlineMillis && address != null) {
            state = State.CONNECTING;
            stateDeadlineMillis = nowMillis + ClientCore.CONNECT_TIMEOUT_MILLIS;
            network.connect(address);
        }
    }

    private void detectSilence(long nowMillis, long elapsedMillis) {
        boolean wasSilent = silence.isSilent();
        if (attempts.getAwaitedCount() == 0 && !wasSilent && !bypassed) {
            return;
        }
        if (silence.addQuietTime(elapsedMillis, nowMillis)) {
            sendPing();
        }
        if (silence.isDead()) {
            disconnect(nowMillis);
        } else if (silence.isSilent() && !wasSilent) {
            rerouteAttempts(attempt -> true);
        }
    }

    /** Its echo must follow the replies that the node had queued for all earlier attempts. */
    private void sendPing() {
        pacer.sendHeldCalls();
        network.send(nodeId, new Message.Ping());
        attempts.onPingSent();
    }

    private void resetWindows(int slowStartBytes) {
        for (CallClass callClass : CallClass.values()) {
            windows.put(callClass, new SendWindow(slowStartBytes));
        }
    }

    private void beginSlowStart(long nowMillis) {
        slowStartEndMillis = nowMillis + (long) SLOW_START_MILLIS;
    }

    private enum State {
        DISCONNECTED,
        CONNECTING,
        CONNECTED
    }
}
