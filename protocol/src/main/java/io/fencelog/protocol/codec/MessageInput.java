package io.fencelog.protocol.codec;

import io.fencelog.api.Limits;
import io.fencelog.protocol.codec.sbe.MessageHeaderDecoder;
import io.netty.buffer.ByteBuf;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import org.agrona.sbe.MessageDecoderFlyweight;
import org.jspecify.annotations.Nullable;

/** Positions SBE decoders over the consecutive messages in the readable bytes of a frame, without copying them. */
final class MessageInput {
    /** Checks every access against the readable bytes. It is valid only until the frame is released. */
    private final ByteBufMemory buffer = new ByteBufMemory();

    private final MessageHeaderDecoder header = new MessageHeaderDecoder();
    private @Nullable MessageDecoderFlyweight current;

    /**
     * Refuses a block that is shorter than its fields. Otherwise a group with empty blocks would yield any number of
     * elements from no bytes.
     */
    static void checkBlockLength(int actualLength, int expectedLength) {
        Limits.checkRange("blockLength", actualLength, expectedLength, Integer.MAX_VALUE);
    }

    void attach(ByteBuf frame) {
        buffer.attach(frame, frame.readerIndex(), frame.readableBytes());
        current = null;
    }

    /** Returns the number of bytes consumed since {@link #attach}. */
    int getPosition() {
        return current == null ? 0 : current.limit();
    }

    int peekTemplateId() {
        return header.wrap(buffer, getPosition()).templateId();
    }

    /** Consumes the header and the fixed fields of the next message. The previous one must be wholly consumed. */
    <D extends MessageDecoderFlyweight> D begin(D decoder) {
        return begin(decoder, 0, 0);
    }

    /** For a message whose fixed fields ended at {@code earlierBlockLength} before schema version {@code sinceVersion}. */
    <D extends MessageDecoderFlyweight> D begin(D decoder, int sinceVersion, int earlierBlockLength) {
        if (peekTemplateId() != decoder.sbeTemplateId() || header.schemaId() != MessageHeaderDecoder.SCHEMA_ID) {
            throw new IllegalArgumentException("expected schemaId=%d and templateId=%d, found %d and %d"
                    .formatted(
                            MessageHeaderDecoder.SCHEMA_ID,
                            decoder.sbeTemplateId(),
                            header.schemaId(),
                            header.templateId()));
        }
        checkBlockLength(
                header.blockLength(), header.version() < sinceVersion ? earlierBlockLength : decoder.sbeBlockLength());
        decoder.wrap(
                buffer, header.offset() + MessageHeaderDecoder.ENCODED_LENGTH, header.blockLength(), header.version());
        current = decoder;
        return decoder;
    }

    /** Consumes the next variable-length field. The generated accessors would allocate before checking its length. */
    byte[] readBytes() {
        MessageDecoderFlyweight decoder = Objects.requireNonNull(current);
        int dataIndex = decoder.limit() + Integer.BYTES;
        int length = buffer.getInt(dataIndex - Integer.BYTES, ByteOrder.LITTLE_ENDIAN);
        Limits.checkRange("field length", length, 0, buffer.capacity() - dataIndex);
        byte[] bytes = new byte[length];
        buffer.getBytes(dataIndex, bytes, 0, length);
        decoder.limit(dataIndex + length);
        return bytes;
    }

    String readText() {
        return new String(readBytes(), StandardCharsets.UTF_8);
    }

    IllegalArgumentException createUnknownTemplateError(String expectedType) {
        return new IllegalArgumentException("templateId=" + peekTemplateId() + " is not a known " + expectedType);
    }
}
