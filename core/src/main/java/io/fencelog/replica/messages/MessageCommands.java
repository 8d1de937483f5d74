package io.fencelog.replica.messages;

import io.fencelog.api.Limits;
import io.fencelog.api.MessageStream;
import io.fencelog.protocol.CommandCursor;
import io.fencelog.protocol.LittleEndian;
import io.fencelog.protocol.MessageReceipt;
import io.fencelog.protocol.RecordBatch;
import io.fencelog.protocol.SessionId;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;

/**
 * A reusable buffer of message commands in the layout of {@link CommandCursor}, which they keep from the sender to the
 * destination's disk. They are not {@link io.fencelog.protocol.Command}s: no client can send one, and none has a reply.
 *
 * <pre>
 * type             body (little-endian; fields are int64)
 *  0 delivery      a RecordBatch with the epoch of a MessageStream, then the running hash after its last record
 * 32 start stream  epoch, previousNumber, previousGeneration
 * 33 skip          epoch, firstNumber, lastNumber
 * 34 acknowledge   destinationShard, destinationGeneration, generation, receivedCount, receivedHash
 * 75 dispute       epoch, firstNumber, lastNumber
 * 76 receipts      destinationGeneration, generation; per pair: uint16 destinationShard, receivedCount, receivedHash
 * </pre>
 *
 * Each row of type 76 has the effect of type 34, which only release 0.4.0 logged.
 */
public final class MessageCommands {
    static final byte START_STREAM = 32;
    static final byte SKIP = 33;
    static final byte ACKNOWLEDGE = 34;
    static final byte DISPUTE = 75;
    static final byte RECEIPTS = 76;

    static final int RECEIPTS_HEADER_BYTES = 2 * Long.BYTES;
    static final int RECEIPT_ROW_BYTES = Short.BYTES + 2 * Long.BYTES;

    private static final byte[] CLIENT_ID = MessageStream.CLIENT_ID.getBytes(StandardCharsets.US_ASCII);
    private static final int MAX_RETAINED_BYTES = 32 << 10;

    private ByteBuffer buffer = LittleEndian.wrap(new byte[0]);

    public static boolean isMessageCommand(CommandCursor command) {
        byte type = command.getType();
        return type == CommandCursor.BATCH_TYPE
                ? MessageStream.isStreamEpoch(getField(command, 0))
                : (type >= START_STREAM && type <= ACKNOWLEDGE) || type == DISPUTE || type == RECEIPTS;
    }

    /** Returns whether a peer's {@code commands} may enter a log, where a malformed one would halt every replica. */
    public static boolean isValidDelivery(byte[] commands, int shardCount) {
        try {
            CommandCursor command = new CommandCursor(commands);
            RecordBatch batch = new RecordBatch();
            boolean valid = true;
            while (valid && command.next()) {
                valid = MessageStream.isStreamEpoch(getField(command, 0))
                        && getStream(command).sourceShard() < shardCount
                        && hasValidBody(command, batch);
            }
            return valid;
        } catch (IndexOutOfBoundsException | IllegalArgumentException malformed) {
            return false;
        }
    }

    /** Returns the stream of a message command other than an acknowledgement. */
    public static MessageStream getStream(CommandCursor command) {
        return MessageStream.ofEpoch(getField(command, 0));
    }

    static long getField(CommandCursor command, int fieldIndex) {
        return LittleEndian.getLong(command.getData(), command.getBodyIndex() + fieldIndex * Long.BYTES);
    }

    /** Adds one command for each run of {@code receipts} with equal generations, which is normally all of them. */
    public void addAcknowledgements(List<MessageReceipt> receipts) {
        for (int startIndex = 0, endIndex = 0; startIndex < receipts.size(); startIndex = endIndex) {
            MessageReceipt first = receipts.get(startIndex);
            while (endIndex < receipts.size()
                    && receipts.get(endIndex).generation() == first.generation()
                    && receipts.get(endIndex).destinationGeneration() == first.destinationGeneration()) {
                endIndex++;
            }
            beginCommand(RECEIPTS, RECEIPTS_HEADER_BYTES + (endIndex - startIndex) * RECEIPT_ROW_BYTES);
            buffer.putLong(first.destinationGeneration()).putLong(first.generation());
            for (MessageReceipt receipt : receipts.subList(startIndex, endIndex)) {
                buffer.putShort((short) receipt.destinationShard())
                        .putLong(receipt.receivedCount())
                        .putLong(receipt.receivedHash());
            }
        }
    }

    public void addCopy(CommandCursor command) {
        beginCommand(command.getType(), command.getBodyLength());
        buffer.put(command.getData(), command.getBodyIndex(), command.getBodyLength());
    }

    public int getLength() {
        return buffer.position();
    }

    /** Returns the commands and empties this buffer. */
    public byte[] takeBytes() {
        byte[] bytes = new byte[buffer.position()];
        buffer.get(0, bytes);
        buffer = buffer.capacity() > MAX_RETAINED_BYTES ? LittleEndian.wrap(new byte[0]) : buffer.clear();
        return bytes;
    }

    void addDelivery(long epoch, MessageQueue messages, long firstNumber, long lastNumber, long lastHash) {
        int recordBytes = messages.getRecordBytes(firstNumber, lastNumber);
        int count = (int) (lastNumber - firstNumber + 1);
        beginCommand(CommandCursor.BATCH_TYPE, RecordBatch.HEADER_BYTES + CLIENT_ID.length + recordBytes + Long.BYTES);
        RecordBatch.putHeader(buffer, CLIENT_ID, epoch, firstNumber, count);
        buffer.position(buffer.position() + recordBytes);
        messages.copyRecords(lastNumber, count, buffer);
        buffer.putLong(lastHash);
    }

    void addFields(byte type, long... fields) {
        beginCommand(type, fields.length * Long.BYTES);
        for (long field : fields) {
            buffer.putLong(field);
        }
    }

    private void beginCommand(byte type, int bodyLength) {
        int requiredBytes = buffer.position() + CommandCursor.COMMAND_HEADER_BYTES + bodyLength;
        if (requiredBytes > buffer.capacity()) {
            buffer = LittleEndian.wrap(new byte[Math.max(requiredBytes, 2 * buffer.capacity())])
                    .put(buffer.flip());
        }
        buffer.put(type).putInt(bodyLength);
    }

    private static boolean hasValidBody(CommandCursor command, RecordBatch batch) {
        if (command.getType() != CommandCursor.BATCH_TYPE) {
            return (command.getType() == START_STREAM || command.getType() == SKIP || command.getType() == DISPUTE)
                    && command.getBodyLength() == 3 * Long.BYTES;
        }
        batch.wrap(command.getData(), command.getBodyIndex());
        Limits.checkRange("recordCount", batch.getRecordCount(), 1, RecordBatch.MAX_RECORDS);
        while (batch.next()) {
            Limits.checkRecord(batch.getKeyLength(), batch.getPayloadLength());
        }
        return batch.hasSession(SessionId.of(getStream(command)))
                && batch.getPayloadIndex() + batch.getPayloadLength() + Long.BYTES
                        == command.getBodyIndex() + command.getBodyLength();
    }
}
