package io.fencelog.protocol.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.LogEntry;
import io.fencelog.protocol.Message;
import io.fencelog.protocol.PeerMessage;
import io.fencelog.protocol.ShardLeader;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import java.util.Arrays;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MessageCodecTest {
    private static final int HEADER_BYTES = 8;

    private final MessageCodec codec = new MessageCodec();

    enum BufferKind {
        HEAP,
        DIRECT,
        POOLED_HEAP,
        POOLED_DIRECT
    }

    @Property(tries = 40)
    void decodesEveryTypeAsEncoded(@ForAll long seed, @ForAll BufferKind kind) {
        // Each buffer starts with one byte, so it is reallocated in the middle of many messages.
        ByteBuf frame = switch (kind) {
            case HEAP -> Unpooled.buffer(1);
            case DIRECT -> Unpooled.directBuffer(1);
            case POOLED_HEAP -> ByteBufAllocator.DEFAULT.heapBuffer(1);
            case POOLED_DIRECT -> ByteBufAllocator.DEFAULT.directBuffer(1);
        };
        List<Message> messages = new MessageGenerator(seed).generateEveryType();
        messages.forEach(message -> codec.encode(message, frame));
        for (Message expected : messages) {
            assertSameContent(codec.decode(frame), expected);
        }
        assertThat(frame.readableBytes()).isZero();
        frame.release();
    }

    @Property(tries = 5)
    void decodesMessageThatSpansTwoBuffers(@ForAll long seed) {
        for (Message expected : new MessageGenerator(seed).generateEveryType()) {
            ByteBuf frame = encode(expected);
            ByteBuf firstHalf = Unpooled.copiedBuffer(frame.readSlice(frame.readableBytes() / 2));
            assertSameContent(codec.decode(Unpooled.wrappedBuffer(firstHalf, frame)), expected);
        }
    }

    @Property(tries = 3)
    void refusesEveryTruncationEvenIfTheMissingBytesFollowInMemory(@ForAll long seed) {
        for (Message message : new MessageGenerator(seed).generateEveryType()) {
            ByteBuf frame = encode(message);
            for (int length = 0; length < frame.readableBytes(); length++) {
                ByteBuf prefix = frame.slice(0, length);
                assertThatThrownBy(() -> codec.decode(prefix)).isInstanceOf(IllegalArgumentException.class);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, Integer.MAX_VALUE, -1})
    void refusesFieldLengthBeyondFrameBeforeAllocating(int length) {
        ByteBuf frame = encode(new Message.Call(1, 0, new Command.Append(new byte[0])));
        frame.setIntLE(frame.writerIndex() - Integer.BYTES, length);
        assertThatThrownBy(() -> codec.decode(frame)).hasMessageContaining("field length=" + length);
    }

    @Test
    void refusesGroupWhoseElementsOccupyNoBytes() {
        ByteBuf frame = encode(new Message.Leaders(List.of(new ShardLeader(1, 2, 3))));
        frame.setShortLE(HEADER_BYTES, 0).setIntLE(HEADER_BYTES + Short.BYTES, Integer.MAX_VALUE);
        assertThatThrownBy(() -> codec.decode(frame)).hasMessageContaining("blockLength=0");
    }

    @Test
    void skipsFixedFieldsAppendedByNewerSchema() {
        ByteBuf frame = encode(new PeerMessage.TopologyPoll(7));
        frame.setShortLE(0, 2 * Long.BYTES).writeLongLE(99);
        codec.encode(new Message.Ping(), frame);
        assertThat(codec.decode(frame)).isEqualTo(new PeerMessage.TopologyPoll(7));
        assertThat(codec.decode(frame)).isEqualTo(new Message.Ping());
    }

    @Property(tries = 20)
    void storesMetadataAndRefusesTrailingBytes(@ForAll long seed) {
        ClusterMetadata metadata = (ClusterMetadata) new MessageGenerator(seed).generateValue(ClusterMetadata.class);
        byte[] bytes = MetadataCodec.encode(metadata);
        assertThat(MetadataCodec.decode(bytes)).isEqualTo(metadata);
        assertThatThrownBy(() -> MetadataCodec.decode(Arrays.copyOf(bytes, bytes.length + 1)))
                .isInstanceOf(IllegalArgumentException.class);
    }

    static void assertSameContent(Message actual, Message expected) {
        assertThat(actual)
                .usingRecursiveComparison()
                .withEqualsForType(
                        (first, second) -> first.index() == second.index()
                                && first.term() == second.term()
                                && first.kind() == second.kind()
                                && first.hasSameData(second),
                        LogEntry.class)
                .isEqualTo(expected);
        // The recursive comparison ignores types, so it would accept Open for Close.
        assertThat(describeWithoutArrays(actual)).isEqualTo(describeWithoutArrays(expected));
    }

    static String describeWithoutArrays(Object message) {
        return message.toString().replaceAll("\\[B@\\p{XDigit}+(, offset=\\d+(?=, length))?", "");
    }

    private ByteBuf encode(Message message) {
        ByteBuf frame = Unpooled.buffer();
        codec.encode(message, frame);
        return frame;
    }
}
