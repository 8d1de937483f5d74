package io.fencelog.protocol.codec;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Objects;
import org.agrona.AbstractMutableDirectBuffer;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Lets SBE's codecs read and write a Netty buffer in place. Agrona's own accessors need {@code sun.misc.Unsafe}, which a
 * JVM may deny, so this class overrides those that the codecs use. All others throw, because the inherited capacity is 0.
 */
final class ByteBufMemory extends AbstractMutableDirectBuffer {
    private ByteBuf target = Unpooled.EMPTY_BUFFER;
    private int startIndex;
    private int accessibleBytes;

    /** Makes index 0 stand for {@code index} of {@code buffer}. Writes beyond {@code length} expand the buffer. */
    void attach(ByteBuf buffer, int index, int length) {
        target = buffer;
        startIndex = index;
        accessibleBytes = length;
    }

    /** Moves the writer index past {@code writtenBytes} and ends access to the buffer. */
    void detach(int writtenBytes) {
        target.writerIndex(startIndex + writtenBytes);
        attach(Unpooled.EMPTY_BUFFER, 0, 0);
    }

    @Override
    public int capacity() {
        return accessibleBytes;
    }

    @Override
    public byte getByte(int index) {
        return target.getByte(toReadIndex(index, Byte.BYTES));
    }

    @Override
    public void putByte(int index, byte value) {
        target.setByte(toWriteIndex(index, Byte.BYTES), value);
    }

    @Override
    public short getShort(int index, ByteOrder order) {
        return checkOrder(order).getShortLE(toReadIndex(index, Short.BYTES));
    }

    @Override
    public void putShort(int index, short value, ByteOrder order) {
        checkOrder(order).setShortLE(toWriteIndex(index, Short.BYTES), value);
    }

    @Override
    public int getInt(int index, ByteOrder order) {
        return checkOrder(order).getIntLE(toReadIndex(index, Integer.BYTES));
    }

    @Override
    public void putInt(int index, int value, ByteOrder order) {
        checkOrder(order).setIntLE(toWriteIndex(index, Integer.BYTES), value);
    }

    @Override
    public long getLong(int index, ByteOrder order) {
        return checkOrder(order).getLongLE(toReadIndex(index, Long.BYTES));
    }

    @Override
    public void putLong(int index, long value, ByteOrder order) {
        checkOrder(order).setLongLE(toWriteIndex(index, Long.BYTES), value);
    }

    @Override
    public void getBytes(int index, byte[] destination, int offset, int length) {
        target.getBytes(toReadIndex(index, length), destination, offset, length);
    }

    @Override
    public void putBytes(int index, byte[] source, int offset, int length) {
        target.setBytes(toWriteIndex(index, length), source, offset, length);
    }

    private ByteBuf checkOrder(ByteOrder order) {
        if (order != ByteOrder.LITTLE_ENDIAN) {
            throw new UnsupportedOperationException("order=" + order + " is not the schema's byte order");
        }
        return target;
    }

    private int toReadIndex(int index, int length) {
        return startIndex + Objects.checkFromIndexSize(index, length, accessibleBytes);
    }

    private int toWriteIndex(int index, int length) {
        int requiredBytes = Math.addExact(index, length);
        if (requiredBytes > accessibleBytes) {
            // Reallocation is only required to preserve the bytes below the writer index.
            try {
                target.writerIndex(target.capacity()).ensureWritable(requiredBytes - accessibleBytes);
            } finally {
                target.writerIndex(startIndex);
            }
            accessibleBytes = target.writableBytes();
        }
        return startIndex + index;
    }

    @Override
    protected void ensureCapacity(int index, int length) {
        throw new UnsupportedOperationException("ByteBufMemory does not override this accessor");
    }

    @Override
    public boolean isExpandable() {
        return true;
    }

    @Override
    public @Nullable ByteBuffer byteBuffer() {
        return null;
    }

    @Override
    public int wrapAdjustment() {
        return 0;
    }

    @Override
    public void wrap(byte[] buffer) {
        throw new UnsupportedOperationException("use attach");
    }

    @Override
    public void wrap(byte[] buffer, int offset, int length) {
        throw new UnsupportedOperationException("use attach");
    }

    @Override
    public void wrap(ByteBuffer buffer) {
        throw new UnsupportedOperationException("use attach");
    }

    @Override
    public void wrap(ByteBuffer buffer, int offset, int length) {
        throw new UnsupportedOperationException("use attach");
    }

    @Override
    public void wrap(DirectBuffer buffer) {
        throw new UnsupportedOperationException("use attach");
    }

    @Override
    public void wrap(DirectBuffer buffer, int offset, int length) {
        throw new UnsupportedOperationException("use attach");
    }

    @Override
    public void wrap(long address, int length) {
        throw new UnsupportedOperationException("use attach");
    }
}
