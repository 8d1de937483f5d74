package io.fencelog.protocol.transport;

import io.fencelog.protocol.Message;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.nio.channels.ClosedChannelException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/** The I/O thread's half of a {@link MessageChannel}: it decodes frames, and passes the messages and the socket's events to the owner in order. */
final class InboundDecoder extends ChannelInboundHandlerAdapter {
    /** A batch ends with the message that reaches this size, or with the socket read. Each of many flooding clients may take the thread for one batch. */
    private static final int TARGET_BATCH_BYTES = 16 << 10;

    /** About the memory of the objects of a decoded message or of an event, beyond its encoded bytes. */
    private static final int OBJECT_BYTES = 96;

    private final Channel channel;
    private final FrameDecoder frameDecoder;
    private final ChannelOwner owner;
    private final Receiver receiver;
    private final ArrayDeque<ByteBuf> frames = new ArrayDeque<>();

    private List<Message> messages = new ArrayList<>();
    private long messageBytes;
    private long frameBytes;
    private long reportedBufferBytes;
    private boolean hasFailed;
    private boolean isUnregistered;

    /** Set from a batch that found the owner's queue full until the owner has received that batch. */
    private boolean isAwaitingOwner;

    /** Only the owner writes it. */
    private volatile boolean paused;

    /**
     * Some consecutive messages of a connection, possibly none.
     *
     * @param messageBytes their memory
     * @param bufferBytes the memory of the bytes that were read and not yet decoded
     * @param endsRead whether a socket read ends here
     */
    record Batch(List<Message> messages, long messageBytes, long bufferBytes, boolean endsRead) {}

    /** Called on the owner's thread. */
    interface Receiver {
        void onActive();

        void onBatch(Batch batch);

        void onWritable();

        /** No batch with a message follows either of the next three. */
        void onInvalidInput(String reason);

        void onHandshakeFailure(Throwable cause);

        void onException(Throwable cause);

        void onUnregistered();
    }

    InboundDecoder(Channel channel, FrameDecoder frameDecoder, ChannelOwner owner, Receiver receiver) {
        this.channel = channel;
        this.frameDecoder = frameDecoder;
        this.owner = owner;
        this.receiver = receiver;
    }

    /** Stops or continues to read and decode. Called on the owner's thread, which may still receive batches that were decoded earlier. */
    void setPaused(boolean isPaused) {
        paused = isPaused;
        runOnIoThread(this::updateReading);
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        submitEvent(receiver::onActive, 0);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object input) {
        ByteBuf frame = (ByteBuf) input;
        frames.add(frame);
        frameBytes += frame.capacity();
        decodeFrames();
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        submitBatch(true);
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        if (channel.isWritable()) {
            submitEvent(receiver::onWritable, 0);
        }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof SslHandshakeCompletionEvent handshake && !handshake.isSuccess()) {
            submitLastEvent(() -> receiver.onHandshakeFailure(handshake.cause()));
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        Throwable rootCause = MessageChannel.findRootCause(cause);
        if (cause instanceof DecoderException && rootCause instanceof IllegalArgumentException) {
            submitLastEvent(() -> receiver.onInvalidInput(String.valueOf(rootCause.getMessage())));
        } else if (channel.isOpen() || !(cause instanceof ClosedChannelException)) {
            // The owner may write before it learns that the socket has closed, which is no error.
            submitLastEvent(() -> receiver.onException(cause));
        }
    }

    @Override
    public void channelUnregistered(ChannelHandlerContext context) {
        isUnregistered = true;
        // The last frames may hold a rejection.
        if (!isAwaitingOwner) {
            finishClosing();
        }
    }

    private void runOnIoThread(Runnable task) {
        if (channel.eventLoop().inEventLoop()) {
            task.run();
        } else if (!channel.eventLoop().isShuttingDown()) {
            channel.eventLoop().execute(task);
        }
    }

    private boolean mayRead() {
        return !paused && !isAwaitingOwner && !hasFailed;
    }

    private void updateReading() {
        if (mayRead() && !frames.isEmpty()) {
            try {
                decodeFrames();
            } catch (Throwable e) {
                channel.pipeline().fireExceptionCaught(e);
            }
            submitBatch(false);
        }
        channel.config().setAutoRead(mayRead() && channel.isOpen());
    }

    private void decodeFrames() {
        while (mayRead() && !frames.isEmpty()) {
            ByteBuf frame = frames.element();
            int startIndex = frame.readerIndex();
            try {
                messages.add(owner.getDecoder().decode(frame));
            } catch (IllegalArgumentException e) {
                submitLastEvent(() -> receiver.onInvalidInput("malformed frame: " + e.getMessage()));
                return;
            }
            messageBytes += frame.readerIndex() - startIndex + OBJECT_BYTES;
            if (!frame.isReadable()) {
                frameBytes -= frame.capacity();
                frames.remove().release();
            }
            if (messageBytes >= TARGET_BATCH_BYTES) {
                submitBatch(false);
            }
        }
    }

    private void submitBatch(boolean endsRead) {
        Batch batch = new Batch(messages, messageBytes, getBufferBytes(), endsRead);
        long addedBytes = messageBytes + Math.max(0, batch.bufferBytes() - reportedBufferBytes);
        reportedBufferBytes = batch.bufferBytes();
        messages = new ArrayList<>();
        messageBytes = 0;
        submitEvent(() -> receiver.onBatch(batch), addedBytes);
        if (!isAwaitingOwner && !hasFailed && owner.isQueueFull()) {
            isAwaitingOwner = true;
            channel.config().setAutoRead(false);
            submitEvent(() -> runOnIoThread(this::endAwaitingOwner), 0);
        }
    }

    private void endAwaitingOwner() {
        isAwaitingOwner = false;
        updateReading();
        if (isUnregistered && !isAwaitingOwner) {
            finishClosing();
        }
    }

    private void finishClosing() {
        frames.forEach(ByteBuf::release);
        frames.clear();
        frameBytes = 0;
        submitLastEvent(receiver::onUnregistered);
    }

    /** The owner closes the connection in response, and until then nothing more is read. */
    private void submitLastEvent(Runnable event) {
        hasFailed = true;
        channel.config().setAutoRead(false);
        if (!messages.isEmpty()) {
            submitBatch(false);
        }
        submitEvent(event, 0);
    }

    private void submitEvent(Runnable event, long memoryBytes) {
        owner.submitEvent(
                () -> {
                    try {
                        event.run();
                    } catch (Throwable e) {
                        receiver.onException(e);
                    }
                },
                memoryBytes + OBJECT_BYTES);
    }

    private long getBufferBytes() {
        // A frame is a slice, which retains the whole buffer of its read.
        ByteBuf parent = frames.isEmpty() ? null : frames.element().unwrap();
        ByteBuf undecoded = frameDecoder.getBuffer();
        long capacityBytes = (long) undecoded.capacity()
                + (parent == null || frameDecoder.usesBuffer(parent) ? 0 : parent.capacity());
        return Math.max(capacityBytes, undecoded.readableBytes() + frameBytes);
    }
}
