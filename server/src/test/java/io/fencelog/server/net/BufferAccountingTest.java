package io.fencelog.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.protocol.Message;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.TrafficClass;
import io.fencelog.protocol.codec.MessageCodec;
import io.fencelog.protocol.transport.ChannelOwner;
import io.fencelog.protocol.transport.MessageChannel;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The buffer limits count the memory that a connection retains. */
class BufferAccountingTest {
    private final UnpooledByteBufAllocator allocator = new UnpooledByteBufAllocator(false);
    private final EmbeddedChannel socket = new EmbeddedChannel() {
        @Override
        protected void doWrite(ChannelOutboundBuffer unwritten) {
            // The remote side reads nothing.
        }
    };
    private final MessageCodec codec = new MessageCodec();
    private final Message.Hello hello = new Message.Hello("test", NodeInfo.NO_NODE, TrafficClass.CONTROL);
    private final MessageChannel channel = MessageChannel.accept(
            socket, hello, 4 << 20, new ChannelOwner(socket.eventLoop(), codec, codec), new MessageChannel.Listener() {
                @Override
                public void onHello(Message.Hello remoteHello) {}

                @Override
                public void onMessage(Message message) {}

                @Override
                public void onClosed(String reason) {}
            });

    @BeforeEach
    void exchangeHello() {
        socket.config().setAllocator(allocator);
        socket.writeInbound(encodeFrame(hello, 256));
    }

    @AfterEach
    void closeSocket() {
        socket.finishAndReleaseAll();
    }

    @Test
    void unreadRepliesCountWithTheirCapacity() {
        for (int index = 0; index < 100; index++) {
            channel.send(new Message.CallReply(1, new Reply.Value(new byte[index % 10 == 0 ? 1 << 20 : 1])));
            channel.flush();
        }

        assertThat(channel.getOutboundBytes()).isBetween(getAllocatedBytes(), 12L << 20);
    }

    @Test
    void incompleteFrameCountsWithItsReadBuffer() {
        socket.writeInbound(encodeFrame(new Message.Ping(), 512 << 10).writeByte(1));

        assertThat(channel.getInboundBytes()).isEqualTo(512 << 10);
    }

    @Test
    void undeliveredFrameCountsWithItsReadBuffer() {
        channel.pauseReading();
        socket.writeInbound(encodeFrame(new Message.Ping(), 512 << 10));
        assertThat(channel.getInboundBytes()).isEqualTo(512 << 10);

        channel.resumeReading();
        assertThat(channel.getInboundBytes()).isZero();
    }

    private ByteBuf encodeFrame(Message message, int capacity) {
        ByteBuf frame = allocator.heapBuffer(capacity).writeIntLE(0);
        codec.encode(message, frame);
        return frame.setIntLE(0, frame.writerIndex() - Integer.BYTES);
    }

    private long getAllocatedBytes() {
        return allocator.metric().usedDirectMemory() + allocator.metric().usedHeapMemory();
    }
}
