package io.fencelog.protocol.transport;

import io.fencelog.api.ErrorCode;
import io.fencelog.api.internal.text.Texts;
import io.fencelog.protocol.Message;
import io.fencelog.protocol.Message.CallReply;
import io.fencelog.protocol.Message.Hello;
import io.fencelog.protocol.NodeIdentity;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.TrafficClass;
import io.fencelog.protocol.codec.MessageCodec;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.handler.codec.DecoderException;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * One connection that carries messages. Invalid input closes it after a reply that names the cause. Every method must
 * be called on the thread of its {@link ChannelOwner}, which by default is the channel's event loop.
 */
public final class MessageChannel {
    /** The largest frame that is accepted from a node. */
    public static final int MAX_FRAME_BYTES = 128 << 20;

    /** The {@code callId} of the failure that precedes the closing of a connection. */
    public static final long REJECTION_CALL_ID = CallReply.REJECTION_CALL_ID;

    /** The reason given when the remote side closes an established connection without an error. */
    public static final String CLOSED_REMOTELY = "closed by the remote side";

    /** The reason given when the remote side closes without an error before its Hello. */
    public static final String CLOSED_BEFORE_HELLO =
            "closed before Hello; check that both sides use TLS or neither does";

    private static final int HELLO_TIMEOUT_SECONDS = 10;

    private final Channel channel;

    private final boolean dialed;
    private final MessageCodec codec;
    private final Listener listener;
    private final InboundDecoder decoder;
    private final FrameWriter writer;
    private final ArrayDeque<Message> inboundMessages = new ArrayDeque<>();

    private final Future<?> helloTimeout;
    private Hello localHello;

    private String defaultCloseReason = "connection refused or timed out";
    private long inboundMessageBytes;
    private long inboundBufferBytes;
    private boolean established;
    private boolean paused;
    private @Nullable String closeReason;

    private MessageChannel(
            Channel channel, Hello hello, boolean dialed, int maxFrameBytes, ChannelOwner owner, Listener listener) {
        this.channel = channel;
        this.localHello = hello;
        this.dialed = dialed;
        codec = owner.getEncoder();
        this.listener = listener;
        FrameDecoder frameDecoder = new FrameDecoder(maxFrameBytes);
        decoder = new InboundDecoder(channel, frameDecoder, owner, new Receiver());
        writer = new FrameWriter(channel, codec);
        helloTimeout = owner.getExecutor()
                .schedule(
                        () -> close("no Hello within " + HELLO_TIMEOUT_SECONDS + " s"),
                        HELLO_TIMEOUT_SECONDS,
                        TimeUnit.SECONDS);
        channel.pipeline().addLast(frameDecoder, decoder);
    }

    /** Attaches to a registered channel that is about to connect, after any TLS handler. */
    public static MessageChannel dial(Channel channel, Hello hello, MessageCodec codec, Listener listener) {
        return dial(channel, hello, new ChannelOwner(channel.eventLoop(), codec, codec), listener);
    }

    /** Attaches to a channel that is about to be registered and to connect, after any TLS handler. */
    public static MessageChannel dial(Channel channel, Hello hello, ChannelOwner owner, Listener listener) {
        return new MessageChannel(channel, hello, true, MAX_FRAME_BYTES, owner, listener);
    }

    /** Attaches to an accepted channel. {@code hello} is sent, with the dialer's traffic class, once the listener agrees. */
    public static MessageChannel accept(
            Channel channel, Hello hello, int maxFrameBytes, ChannelOwner owner, Listener listener) {
        return new MessageChannel(channel, hello, false, maxFrameBytes, owner, listener);
    }

    /** Encodes a message for the next {@link #flush}, or drops it if the connection is closed. */
    public void send(Message message) {
        if (isOpen()) {
            writer.add(message);
        }
    }

    /** States {@code identity} in this side's Hello, which is repeated if it may have been sent. Requires a flush. */
    public void updateIdentity(NodeIdentity identity) {
        localHello = localHello.withIdentity(identity);
        if (dialed || established) {
            send(localHello);
        }
    }

    /** Writes the queued messages. They are held until the remote Hello passes, so none reaches a wrong node. */
    public void flush() {
        if (established) {
            writer.flush();
        }
    }

    public boolean isOpen() {
        return closeReason == null;
    }

    /** Returns whether the Hello exchange completed, even if the connection has closed since. */
    public boolean isEstablished() {
        return established;
    }

    /** Returns the memory of the messages that were sent and that the socket has not accepted yet. */
    public long getOutboundBytes() {
        return writer.getRetainedBytes();
    }

    /** Returns the memory of the bytes that were read from the socket and not delivered yet. */
    public long getInboundBytes() {
        return inboundBufferBytes + inboundMessageBytes;
    }

    /** Stops delivering messages and reading from the socket. */
    public void pauseReading() {
        paused = true;
        decoder.setPaused(true);
    }

    /** Undoes {@link #pauseReading} and delivers buffered messages. Must not be called from {@link Listener#onMessage}. */
    public void resumeReading() {
        paused = false;
        deliverMessages();
        if (!paused) {
            decoder.setPaused(false);
        }
    }

    /** Tells the remote side why, and closes the connection. */
    public void reject(ErrorCode code, String reason) {
        if (!established) {
            writer.discard();
        }
        send(new CallReply(REJECTION_CALL_ID, new Reply.Failure(code, reason)));
        writer.flush();
        close(reason);
    }

    /** Closes the connection and drops unsent messages. The first {@code reason} goes to {@link Listener#onClosed}. */
    public void close(String reason) {
        if (isOpen()) {
            closeReason = reason;
            writer.discard();
            channel.close();
        }
    }

    /** Like {@link #close}, and also drops the bytes in the socket's send buffer, which would keep a slow link busy. */
    public void abort(String reason) {
        if (channel.isOpen()) {
            channel.config().setOption(ChannelOption.SO_LINGER, 0);
        }
        close(reason);
    }

    private void deliverMessages() {
        while (!paused && isOpen() && !inboundMessages.isEmpty()) {
            Message message = inboundMessages.remove();
            inboundMessageBytes = inboundMessages.isEmpty() ? 0 : inboundMessageBytes;
            deliverMessage(message);
        }
    }

    private void deliverMessage(Message message) {
        if (message instanceof CallReply reply
                && reply.callId() == REJECTION_CALL_ID
                && reply.reply() instanceof Reply.Failure failure) {
            listener.onRejected(failure.code(), Texts.replaceControlCharacters(failure.message()));
            close("rejected with " + failure.code() + ": " + failure.message());
        } else if (message instanceof Hello hello) {
            receiveHello(hello);
        } else if (established) {
            listener.onMessage(message);
        } else {
            reject(
                    ErrorCode.INVALID_REQUEST,
                    "expected Hello, found " + message.getClass().getSimpleName());
        }
    }

    private void receiveHello(Hello hello) {
        if (established && hello.identity().cluster().instanceId() != 0) {
            listener.onIdentityChanged(hello.identity());
            return;
        }
        String mismatch = findMismatch(hello);
        if (mismatch != null) {
            reject(ErrorCode.INVALID_REQUEST, mismatch);
            return;
        }
        listener.onHello(hello);
        if (isOpen()) {
            if (!dialed) {
                writeHello(hello.trafficClass());
            }
            established = true;
            defaultCloseReason = CLOSED_REMOTELY;
            helloTimeout.cancel(false);
            writer.flush();
        }
    }

    private @Nullable String findMismatch(Hello hello) {
        if (established) {
            return "Hello was sent twice";
        }
        if (hello.minWireVersion() > localHello.maxWireVersion()
                || hello.maxWireVersion() < localHello.minWireVersion()) {
            return "expected wireVersion=%d..%d, found %d..%d; upgrade the older side. Nodes are upgraded before their Java clients"
                    .formatted(
                            localHello.minWireVersion(),
                            localHello.maxWireVersion(),
                            hello.minWireVersion(),
                            hello.maxWireVersion());
        }
        boolean clusterUnknown =
                localHello.clusterId().isEmpty() || (hello.clusterId().isEmpty() && hello.nodeId() == NodeInfo.NO_NODE);
        if (!clusterUnknown && !hello.clusterId().equals(localHello.clusterId())) {
            return "expected clusterId=%s, found %s".formatted(localHello.clusterId(), hello.clusterId());
        }
        return null;
    }

    private void writeHello(TrafficClass trafficClass) {
        FrameWriter helloWriter = new FrameWriter(channel, codec);
        helloWriter.add(localHello.withTrafficClass(trafficClass));
        helloWriter.flush();
    }

    static Throwable findRootCause(Throwable throwable) {
        return throwable.getCause() == null ? throwable : findRootCause(throwable.getCause());
    }

    /** Receives the events of one connection on its owner's thread. */
    public interface Listener {
        /** Receives a Hello with a matching version and cluster ID. The listener may still reject the connection. */
        void onHello(Hello hello);

        void onMessage(Message message);

        /** Receives the identity of a node that has learned its instance ID since its Hello. */
        default void onIdentityChanged(NodeIdentity identity) {}

        /** Called before the connection closes because the remote side rejected it. */
        default void onRejected(ErrorCode code, String reason) {}

        /** Called once, from its own task, also after a failed connect. {@code reason} has no control characters. */
        void onClosed(String reason);

        /** Called after the last message of one socket read. */
        default void onReadComplete() {}

        /** Called when the outbound buffer falls below the channel's low-water mark. */
        default void onWritable() {}

        /** Receives an unchecked exception or error from a listener or from Netty, before the connection closes. */
        default void onInternalError(Throwable cause) {}
    }

    private final class Receiver implements InboundDecoder.Receiver {
        @Override
        public void onActive() {
            defaultCloseReason = CLOSED_BEFORE_HELLO;
            if (dialed) {
                writeHello(localHello.trafficClass());
            }
        }

        @Override
        public void onBatch(InboundDecoder.Batch batch) {
            if (!isOpen()) {
                return;
            }
            inboundMessages.addAll(batch.messages());
            inboundMessageBytes += batch.messageBytes();
            inboundBufferBytes = batch.bufferBytes();
            deliverMessages();
            if (batch.endsRead()) {
                listener.onReadComplete();
            }
        }

        @Override
        public void onWritable() {
            listener.onWritable();
        }

        @Override
        public void onInvalidInput(String reason) {
            reject(ErrorCode.INVALID_REQUEST, reason);
        }

        @Override
        public void onHandshakeFailure(Throwable cause) {
            close(isAbandonedDial(cause) ? CLOSED_BEFORE_HELLO : "TLS handshake failed: " + findRootCause(cause));
        }

        @Override
        public void onException(Throwable cause) {
            if (!(cause instanceof IOException || cause instanceof DecoderException)) {
                listener.onInternalError(cause);
            }
            close(
                    isAbandonedDial(cause)
                            ? CLOSED_BEFORE_HELLO
                            : findRootCause(cause).toString());
        }

        /** Returns whether {@code cause} says only that the dialer closed or reset its socket before its Hello. */
        private boolean isAbandonedDial(Throwable cause) {
            Throwable rootCause = findRootCause(cause);
            return !dialed && !established && rootCause instanceof IOException && !(rootCause instanceof SSLException);
        }

        @Override
        public void onUnregistered() {
            close(defaultCloseReason);
            helloTimeout.cancel(false);
            inboundMessages.clear();
            inboundMessageBytes = 0;
            inboundBufferBytes = 0;
            listener.onClosed(Texts.replaceControlCharacters(Objects.requireNonNull(closeReason)));
        }
    }
}
