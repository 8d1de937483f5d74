package io.fencelog.protocol.transport;

import io.fencelog.protocol.ClientMessage;
import io.fencelog.protocol.Message;
import io.fencelog.protocol.codec.MessageCodec;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOutboundBuffer;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** Coalesces the messages between two flushes into as few frames as possible. A frame counts with its capacity, also in the channel. */
final class FrameWriter {
    /** A frame ends with the first message that reaches this size. */
    private static final int TARGET_FRAME_BYTES = 256 << 10;

    private static final int MIN_CAPACITY_BYTES = 4096;

    private final Channel channel;
    private final MessageCodec codec;
    private final ArrayDeque<ByteBuf> sealedFrames = new ArrayDeque<>();
    private @Nullable ByteBuf openFrame;
    private int lastFrameBytes;
    private long bufferedBytes;

    FrameWriter(Channel channel, MessageCodec codec) {
        this.channel = channel;
        this.codec = codec;
        channel.config()
                .setMessageSizeEstimator(() -> message -> message instanceof ByteBuf buffer ? buffer.capacity() : 0);
    }

    void add(Message message) {
        if (openFrame == null) {
            // Sized from the previous frame, because growing a buffer copies it. A node has too many clients for that.
            int expectedBytes = message instanceof ClientMessage ? 0 : 2 * Math.min(lastFrameBytes, TARGET_FRAME_BYTES);
            openFrame = channel.alloc()
                    .ioBuffer(Math.max(MIN_CAPACITY_BYTES, expectedBytes))
                    .writeIntLE(0);
        }
        ByteBuf frame = openFrame;
        codec.encode(message, frame);
        if (frame.writerIndex() >= TARGET_FRAME_BYTES) {
            sealFrame();
        }
    }

    /** Hands all frames to the socket in one gathering write. */
    void flush() {
        sealFrame();
        if (sealedFrames.isEmpty()) {
            return;
        }
        bufferedBytes = 0;
        while (sealedFrames.size() > 1) {
            channel.write(sealedFrames.remove(), channel.voidPromise());
        }
        channel.writeAndFlush(sealedFrames.remove(), channel.voidPromise());
    }

    void discard() {
        sealFrame();
        sealedFrames.forEach(ByteBuf::release);
        sealedFrames.clear();
        bufferedBytes = 0;
    }

    /** Returns the capacity of the frames that the socket has not wholly accepted. */
    long getRetainedBytes() {
        ChannelOutboundBuffer unwritten = channel.unsafe().outboundBuffer();
        return bufferedBytes
                + (openFrame == null ? 0 : openFrame.capacity())
                + (unwritten == null ? 0 : unwritten.totalPendingWriteBytes());
    }

    private void sealFrame() {
        if (openFrame != null) {
            lastFrameBytes = openFrame.writerIndex() - Integer.BYTES;
            ByteBuf frame = openFrame.setIntLE(0, lastFrameBytes);
            openFrame = null;
            // A frame behind others may wait long.
            ByteBuf sealed = getRetainedBytes() > 0 ? trimCapacity(frame) : frame;
            sealedFrames.add(sealed);
            bufferedBytes += sealed.capacity();
        }
    }

    private ByteBuf trimCapacity(ByteBuf frame) {
        try {
            return channel.alloc().ioBuffer(frame.readableBytes()).writeBytes(frame);
        } finally {
            frame.release();
        }
    }
}
