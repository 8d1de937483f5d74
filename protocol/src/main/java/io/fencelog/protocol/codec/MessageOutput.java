package io.fencelog.protocol.codec;

import io.fencelog.protocol.codec.sbe.MessageHeaderEncoder;
import io.netty.buffer.ByteBuf;
import org.agrona.sbe.MessageEncoderFlyweight;
import org.jspecify.annotations.Nullable;

/** Positions SBE encoders one after another at the end of a frame. */
final class MessageOutput {
    private final ByteBufMemory memory = new ByteBufMemory();
    private final MessageHeaderEncoder header = new MessageHeaderEncoder();
    private @Nullable MessageEncoderFlyweight current;

    static byte toFlag(boolean value) {
        return (byte) (value ? 1 : 0);
    }

    @SuppressWarnings("EnumOrdinal") // WireCompatibilityTest fails if the position of a constant changes.
    static byte toOrdinal(Enum<?> constant) {
        return (byte) constant.ordinal();
    }

    void attach(ByteBuf frame) {
        memory.attach(frame, frame.writerIndex(), frame.writableBytes());
        current = null;
    }

    /** Writes the header of the next message. The previous one must be complete. */
    <E extends MessageEncoderFlyweight> E begin(E encoder) {
        int position = getPosition();
        header.wrap(memory, position)
                .blockLength(encoder.sbeBlockLength())
                .templateId(encoder.sbeTemplateId())
                .schemaId(MessageHeaderEncoder.SCHEMA_ID)
                .version(MessageHeaderEncoder.SCHEMA_VERSION);
        encoder.wrap(memory, position + MessageHeaderEncoder.ENCODED_LENGTH);
        current = encoder;
        return encoder;
    }

    /** Advances the frame's writer index past the encoded messages. */
    void finish() {
        memory.detach(getPosition());
    }

    private int getPosition() {
        return current == null ? 0 : current.limit();
    }
}
