package io.fencelog.server.net;

import io.fencelog.api.ErrorCode;
import io.fencelog.node.call.ClientConnection;
import io.fencelog.node.flow.TimeSlice;
import io.fencelog.protocol.ClientMessage;
import io.fencelog.protocol.Message;
import io.fencelog.protocol.Message.Call;
import io.fencelog.protocol.Message.CallReply;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.TimeSource;
import io.fencelog.protocol.transport.MessageChannel;
import io.fencelog.server.config.ClusterConfig;
import io.fencelog.server.config.Limit;
import io.fencelog.server.security.Caller;
import io.fencelog.server.security.LimitedLogger;
import io.netty.channel.Channel;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.ssl.SslHandler;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * One client connection. It is not read while it has too many calls in flight or too many unsent bytes. Calls that were
 * admitted before that can still produce large replies, so those become {@code OVERLOADED} while the buffer is full.
 */
final class ClientSocket extends Connection implements ClientConnection {
    private static final LimitedLogger LOG = new LimitedLogger(LoggerFactory.getLogger(ClientSocket.class)::info);

    /** A third of the time after which the Java client considers a node silent. */
    private static final int PROGRESS_INTERVAL_MILLIS = 50;

    private final ClientTransport transport;
    private final NodeInput input;
    private final CallAuthorizer authorizer;
    private final int maxCalls;
    private final int maxBufferBytes;

    private @Nullable Caller caller;
    private int callCount;
    private int iterationCallCount;
    private long accountedBufferBytes;
    private boolean isOutOfTime;
    private boolean paused;
    private long silentMillis;

    /** When the incomplete inbound frame is next acknowledged, or {@link Long#MAX_VALUE} before its first part. */
    private long progressDueMillis = Long.MAX_VALUE;

    ClientSocket(
            ClientTransport transport,
            NodeLoop loop,
            NodeInput input,
            CallAuthorizer authorizer,
            ClusterConfig config) {
        super(loop);
        this.transport = transport;
        this.input = input;
        this.authorizer = authorizer;
        maxCalls = config.getLimit(Limit.MAX_CALLS_IN_FLIGHT);
        maxBufferBytes = config.getLimit(Limit.MAX_CONNECTION_BUFFER_BYTES);
    }

    @Override
    void attach(Channel socket, @Nullable SslHandler tls, MessageChannel channel) {
        super.attach(socket, tls, channel);
        // The high-water mark is below maxBufferBytes, so a full buffer always ends with onWritable.
        socket.config().setWriteBufferWaterMark(new WriteBufferWaterMark(maxBufferBytes / 4, maxBufferBytes / 2));
        transport.addConnection(this);
    }

    @Override
    public void onHello(Message.Hello hello) {
        if (hello.nodeId() != NodeInfo.NO_NODE) {
            getChannel().reject(ErrorCode.INVALID_REQUEST, "this is a client port; connect to the node's peerPort");
            return;
        }
        caller = authenticateCaller();
        if (caller != null) {
            input.onClientConnected(this);
        }
    }

    @Override
    public void onMessage(Message message) {
        progressDueMillis = Long.MAX_VALUE;
        if (message instanceof Call call) {
            receiveCall(call);
        } else if (message instanceof Message.Ping) {
            write(message);
        } else {
            getChannel()
                    .reject(
                            ErrorCode.INVALID_REQUEST,
                            "expected Call or Ping, found " + message.getClass().getSimpleName());
        }
        if (isSaturated()) {
            paused = true;
            getChannel().pauseReading();
        }
    }

    @Override
    public void send(ClientMessage message) {
        if (message instanceof CallReply reply) {
            callCount--;
            if (transport.shouldDeliver(reply.reply())) {
                write(limitReply(reply));
            }
            scheduleFlush();
        } else {
            write(message);
        }
        transport.accountBuffers(this);
    }

    @Override
    public Reply.@Nullable Failure findRefusal(long callId) {
        return authorizer.findRevocation(Objects.requireNonNull(caller));
    }

    @Override
    void flush() {
        super.flush();
        iterationCallCount = 0;
        isOutOfTime = false;
        transport.finishInputSlice();
        if (paused && !isSaturated()) {
            paused = false;
            // A separate task, because resuming delivers calls and the node has already been flushed.
            loop.executeGuarded(getChannel()::resumeReading);
        }
    }

    @Override
    public void onReadComplete() {
        silentMillis = 0;
        acknowledgePartialFrame();
        transport.accountBuffers(this);
    }

    @Override
    public void onWritable() {
        scheduleFlush();
    }

    @Override
    public void onClosed(String reason) {
        transport.removeConnection(this);
        if (caller != null) {
            input.onClientDisconnected(this);
        }
        if (!reason.equals(MessageChannel.CLOSED_REMOTELY) && !reason.equals(MessageChannel.CLOSED_BEFORE_HELLO)) {
            LOG.logLine("closed the client connection from " + getSocket().remoteAddress() + ": " + reason);
        }
    }

    /** Closes the connection of a client that vanished. Time is counted in calls, so a pause of this node is no silence. */
    void checkSilence(int elapsedMillis, int maxIdleMillis) {
        silentMillis += elapsedMillis;
        if (silentMillis > maxIdleMillis) {
            close("no input for limits.maxIdleMillis=" + maxIdleMillis);
        }
    }

    long getBufferBytes() {
        MessageChannel channel = getChannel();
        return channel.isOpen() ? channel.getInboundBytes() + channel.getOutboundBytes() : 0;
    }

    /** Returns the change of {@link #getBufferBytes} since the last call. */
    long takeBufferGrowth() {
        long growthBytes = getBufferBytes() - accountedBufferBytes;
        accountedBufferBytes += growthBytes;
        return growthBytes;
    }

    /** The client's pings wait behind a frame that arrives slowly. Without this one, it would send that frame to every other node. */
    private void acknowledgePartialFrame() {
        if (caller == null
                || getChannel().getInboundBytes() == 0
                || getChannel().getOutboundBytes() > 0) {
            return;
        }
        long nowMillis = TimeSource.SYSTEM.getMonotonicMillis();
        if (nowMillis >= progressDueMillis) {
            write(new CallReply(CallReply.PROGRESS_CALL_ID, new Reply.Done()));
            progressDueMillis = Long.MAX_VALUE;
        }
        progressDueMillis = Math.min(progressDueMillis, nowMillis + PROGRESS_INTERVAL_MILLIS);
    }

    private void receiveCall(Call call) {
        callCount++;
        isOutOfTime |= ++iterationCallCount % TimeSlice.INPUTS_PER_CHECK == 0 && transport.isInputSliceOver();
        scheduleFlush();
        authorizer.authorizeCall(Objects.requireNonNull(caller), call, this, this::passCall);
    }

    /** The connection may have closed while the audit log recorded the call. */
    private void passCall(Call call) {
        if (getChannel().isOpen()) {
            input.onClientMessage(this, call);
        }
    }

    private CallReply limitReply(CallReply message) {
        Reply reply = message.reply();
        boolean canBeLarge =
                reply instanceof Reply.Entries || reply instanceof Reply.Verdicts || reply instanceof Reply.Value;
        if (canBeLarge && isBufferFull()) {
            return new CallReply(
                    message.callId(),
                    CallAuthorizer.createOverloadFailure(
                            "unread replies", Limit.MAX_CONNECTION_BUFFER_BYTES, maxBufferBytes));
        }
        return message;
    }

    private boolean isSaturated() {
        return callCount >= maxCalls || isOutOfTime || isBufferFull();
    }

    private boolean isBufferFull() {
        return getChannel().getOutboundBytes() >= maxBufferBytes;
    }
}
