package io.fencelog.protocol;

import java.util.Arrays;
import java.util.Objects;

/**
 * Compresses the data of a {@link LogEntry.Kind#COMMANDS} entry, from {@link ReplicatedFormat#V2} on. The start of each
 * command is XORed with that of its predecessor, which zeroes what their headers share, and runs of zeros are then omitted.
 * No state outside the entry is needed to reverse it. See journal/call-cost.md.
 *
 * <pre>
 * int64 timestampMillis, int8 127, uint16 originalLength, uint16 recordCount          (little-endian)
 * per run: uint8 16 * zeroCount + literalCount, uint8 further literalCount if that is 15, the literal bytes
 * </pre>
 */
public final class EntryCompression {
    /** Longer data stays as it is, because reading one record costs the decompression of its entry. */
    public static final int MAX_ORIGINAL_BYTES = Character.MAX_VALUE;

    /** Budgets count stored bytes, so data that would shrink by more than this factor stays as it is. */
    static final int MAX_RATIO = 4;

    /** In the position of the first command's type. */
    private static final byte MARKER = Byte.MAX_VALUE;

    private static final int MARKER_FIELD = Long.BYTES;
    private static final int LENGTH_FIELD = MARKER_FIELD + 1;
    private static final int RECORD_COUNT_FIELD = LENGTH_FIELD + Short.BYTES;
    private static final int HEADER_BYTES = RECORD_COUNT_FIELD + Short.BYTES;

    private static final int MAX_XOR_BYTES = 64;
    private static final int COUNT_BITS = 4;
    private static final int MAX_COUNT = (1 << COUNT_BITS) - 1;
    private static final int MAX_LITERAL_COUNT = MAX_COUNT + 255;
    private static final long LOW_BITS = 0x7F7F7F7F7F7F7F7FL;

    private static final int PADDING_BYTES = 2 * Long.BYTES;
    private static final ThreadLocal<byte[]> DIFFERENCES =
            ThreadLocal.withInitial(() -> new byte[MAX_ORIGINAL_BYTES + PADDING_BYTES]);
    private static final ThreadLocal<byte[]> OUTPUT = ThreadLocal.withInitial(() -> new byte[MAX_ORIGINAL_BYTES]);

    private EntryCompression() {}

    /** Returns the compressed form of valid, uncompressed {@code data}, or {@code data} itself unless that saves an eighth. */
    public static byte[] compress(byte[] data) {
        return compress(data, data.length);
    }

    /** As {@link #compress(byte[])}, for the first {@code dataLength} bytes. */
    public static byte[] compress(byte[] data, int dataLength) {
        if (dataLength > MAX_ORIGINAL_BYTES) {
            return data;
        }
        byte[] differences = DIFFERENCES.get();
        System.arraycopy(data, 0, differences, 0, dataLength);
        Arrays.fill(differences, dataLength, dataLength + PADDING_BYTES, (byte) 0);
        xorHeaders(data, differences, dataLength);
        int maxLength = dataLength - dataLength / 8;
        byte[] output = OUTPUT.get();
        int length = encodeRuns(differences, dataLength, output, maxLength);
        if (length > maxLength || length * MAX_RATIO < dataLength) {
            return data;
        }
        LittleEndian.putLong(output, 0, LittleEndian.getLong(data, 0));
        output[MARKER_FIELD] = MARKER;
        LittleEndian.putShort(output, LENGTH_FIELD, (short) dataLength);
        LittleEndian.putShort(output, RECORD_COUNT_FIELD, (short)
                countRecords(new LogEntry(0, 0, LogEntry.Kind.COMMANDS, data, 0, dataLength)));
        return Arrays.copyOf(output, length);
    }

    public static boolean isCompressed(LogEntry entry) {
        return entry.kind() == LogEntry.Kind.COMMANDS
                && entry.length() >= HEADER_BYTES
                && entry.array()[entry.offset() + MARKER_FIELD] == MARKER;
    }

    /** Returns the length that the data of {@code entry} has without compression. */
    public static int getOriginalLength(LogEntry entry) {
        return isCompressed(entry) ? getField(entry, LENGTH_FIELD) : entry.length();
    }

    /** Returns the number of records in all batches of {@code entry}, without decompressing it. */
    public static int countRecords(LogEntry entry) {
        if (isCompressed(entry)) {
            return getField(entry, RECORD_COUNT_FIELD);
        }
        int recordCount = 0;
        RecordBatch batch = new RecordBatch();
        for (CommandCursor commands = new CommandCursor(entry); commands.next(); ) {
            if (commands.getType() == CommandCursor.BATCH_TYPE) {
                recordCount +=
                        batch.wrap(commands.getData(), commands.getBodyIndex()).getRecordCount();
            }
        }
        return recordCount;
    }

    /**
     * Writes the original data of a compressed entry to the start of {@code buffer}, or to a new array if that is too short.
     *
     * @throws IndexOutOfBoundsException if the entry is malformed
     */
    static byte[] decompress(LogEntry entry, byte[] buffer) {
        int length = Objects.checkIndex(getField(entry, LENGTH_FIELD), MAX_RATIO * entry.length() + 1);
        byte[] output = buffer.length < length ? new byte[length] : buffer;
        LittleEndian.putLong(output, 0, LittleEndian.getLong(entry.array(), entry.offset()));
        int decodedLength = decodeRuns(entry, output);
        if (decodedLength != length) {
            throw new IndexOutOfBoundsException("expected originalLength=" + length + ", found " + decodedLength);
        }
        xorHeaders(output, output, length);
        return output;
    }

    private static int getField(LogEntry entry, int index) {
        return Short.toUnsignedInt(LittleEndian.getShort(entry.array(), entry.offset() + index));
    }

    /** With one array as both arguments it reverses itself, because a command is restored before it is read. */
    private static void xorHeaders(byte[] original, byte[] target, int length) {
        for (int previousIndex = Long.BYTES, index = Long.BYTES; index < length; ) {
            int byteCount = Math.min(MAX_XOR_BYTES, Math.min(index - previousIndex, length - index));
            for (int offset = 0; offset + Long.BYTES <= byteCount; offset += Long.BYTES) {
                long previousWord = LittleEndian.getLong(original, previousIndex + offset);
                LittleEndian.putLong(
                        target, index + offset, LittleEndian.getLong(target, index + offset) ^ previousWord);
            }
            previousIndex = index;
            index += CommandCursor.COMMAND_HEADER_BYTES;
            index += Objects.checkIndex(LittleEndian.getInt(original, index - Integer.BYTES), length - index + 1);
        }
    }

    /** Returns the end index in {@code output}, which exceeds {@code maxLength} if the runs do not fit. Zeros pad {@code input}. */
    private static int encodeRuns(byte[] input, int length, byte[] output, int maxLength) {
        int outputIndex = HEADER_BYTES;
        for (int index = Long.BYTES; index < length; ) {
            int zeroIndex = findZeroPair(input, index, Math.min(length, index + MAX_LITERAL_COUNT));
            int literalCount = zeroIndex - index;
            int zeroCount = Math.min(countZeros(input, zeroIndex), Math.min(MAX_COUNT, length - zeroIndex));
            if (outputIndex + 2 + literalCount > maxLength) {
                return maxLength + 1;
            }
            output[outputIndex++] = (byte) ((zeroCount << COUNT_BITS) | Math.min(literalCount, MAX_COUNT));
            if (literalCount >= MAX_COUNT) {
                output[outputIndex++] = (byte) (literalCount - MAX_COUNT);
            }
            copyLiterals(input, index, output, outputIndex, literalCount);
            outputIndex += literalCount;
            index = zeroIndex + zeroCount;
        }
        return outputIndex;
    }

    /** Returns the index of the first of two consecutive zeros, or {@code endIndex}. */
    private static int findZeroPair(byte[] input, int startIndex, int endIndex) {
        for (int index = startIndex; index < endIndex; index += Long.BYTES - 1) {
            long word = LittleEndian.getLong(input, index);
            long zeroFlags = ~(((word & LOW_BITS) + LOW_BITS) | word | LOW_BITS);
            long pairFlags = zeroFlags & (zeroFlags >>> Byte.SIZE);
            if (pairFlags != 0) {
                return Math.min(endIndex, index + Long.numberOfTrailingZeros(pairFlags) / Byte.SIZE);
            }
        }
        return endIndex;
    }

    /** Returns the number of leading zeros among the 16 bytes at {@code index}. */
    private static int countZeros(byte[] input, int index) {
        int bitCount = Long.numberOfTrailingZeros(LittleEndian.getLong(input, index));
        if (bitCount == Long.SIZE) {
            bitCount += Long.numberOfTrailingZeros(LittleEndian.getLong(input, index + Long.BYTES));
        }
        return bitCount / Byte.SIZE;
    }

    /** Returns the end index in {@code output}, and may overwrite the 32 bytes after it. */
    private static int decodeRuns(LogEntry entry, byte[] output) {
        byte[] input = entry.array();
        int endIndex = entry.offset() + entry.length();
        int outputIndex = Long.BYTES;
        for (int index = entry.offset() + HEADER_BYTES; index < endIndex; ) {
            int counts = Byte.toUnsignedInt(input[index++]);
            int literalCount = counts & MAX_COUNT;
            if (literalCount == MAX_COUNT) {
                literalCount += Byte.toUnsignedInt(input[index++]);
            }
            Objects.checkFromIndexSize(index, literalCount, endIndex);
            copyLiterals(input, index, output, outputIndex, literalCount);
            index += literalCount;
            int zeroIndex = outputIndex + literalCount;
            outputIndex = zeroIndex + (counts >>> COUNT_BITS);
            if (hasTwoWords(output, zeroIndex)) {
                LittleEndian.putLong(output, zeroIndex, 0);
                LittleEndian.putLong(output, zeroIndex + Long.BYTES, 0);
            } else {
                Arrays.fill(output, zeroIndex, outputIndex, (byte) 0);
            }
        }
        return outputIndex;
    }

    /** May overwrite further bytes of {@code output}: a fixed length avoids a mispredicted branch per run. */
    private static void copyLiterals(byte[] input, int index, byte[] output, int outputIndex, int count) {
        if (count < MAX_COUNT && hasTwoWords(input, index) && hasTwoWords(output, outputIndex)) {
            LittleEndian.putLong(output, outputIndex, LittleEndian.getLong(input, index));
            LittleEndian.putLong(output, outputIndex + Long.BYTES, LittleEndian.getLong(input, index + Long.BYTES));
        } else {
            System.arraycopy(input, index, output, outputIndex, count);
        }
    }

    private static boolean hasTwoWords(byte[] array, int index) {
        return index <= array.length - 2 * Long.BYTES;
    }
}
