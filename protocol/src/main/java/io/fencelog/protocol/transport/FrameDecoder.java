package io.fencelog.protocol.transport;

import io.fencelog.api.Limits;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import java.nio.ByteOrder;

/** Splits a byte stream into frames, and refuses an invalid length before buffering the frame. */
final class FrameDecoder extends LengthFieldBasedFrameDecoder {
    /** Small, so that the first bytes of another protocol are refused at once. */
    private static final int MAX_HELLO_BYTES = 1024;

    private final int maxFrameBytes;
    private boolean helloExpected = true;

    FrameDecoder(int maxFrameBytes) {
        super(ByteOrder.LITTLE_ENDIAN, Integer.MAX_VALUE, 0, Integer.BYTES, 0, Integer.BYTES, true);
        this.maxFrameBytes = maxFrameBytes;
        setDiscardAfterReads(1);
    }

    /** Only the first frame must be as small as a Hello: the owner of the channel closes it if that frame has none. */
    @Override
    protected ByteBuf extractFrame(ChannelHandlerContext context, ByteBuf buffer, int index, int length) {
        helloExpected = false;
        return super.extractFrame(context, buffer, index, length);
    }

    /** The superclass would keep reading until a frame is complete, although the channel's reading has stopped. */
    @Override
    public void channelReadComplete(ChannelHandlerContext context) throws Exception {
        if (context.channel().config().isAutoRead()) {
            super.channelReadComplete(context);
        } else {
            discardSomeReadBytes();
            context.fireChannelReadComplete();
        }
    }

    /** Returns the buffer of the incomplete frame, which has no capacity if there is none. */
    ByteBuf getBuffer() {
        return internalBuffer();
    }

    @SuppressWarnings("ReferenceEquality") // ByteBuf.equals compares the contents.
    boolean usesBuffer(ByteBuf buffer) {
        return buffer == internalBuffer();
    }

    @Override
    protected long getUnadjustedFrameLength(ByteBuf buffer, int offset, int length, ByteOrder order) {
        long frameBytes = buffer.getUnsignedIntLE(offset);
        if (helloExpected) {
            Limits.checkRange("Hello frame length", frameBytes, 1, MAX_HELLO_BYTES);
        } else {
            Limits.checkRange("frame length", frameBytes, 1, maxFrameBytes);
        }
        return frameBytes;
    }
}
