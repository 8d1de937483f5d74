package io.fencelog.replica.state;

import io.fencelog.api.Limits;
import io.fencelog.api.MessageStream;
import io.fencelog.api.RecordView;
import io.fencelog.protocol.KeyId;
import io.fencelog.protocol.KeyedBatch;
import io.fencelog.protocol.LinkBuffer;
import io.fencelog.protocol.LittleEndian;
import io.fencelog.protocol.RecordBatch;
import io.fencelog.protocol.ReplicatedFormat;
import io.fencelog.protocol.SessionId;
import io.fencelog.replica.messages.Outbox;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** The one {@link RecordView} of a shard, which is moved from record to record. */
public final class MutableRecordView implements RecordView {
    private static final byte[] NO_BYTES = new byte[0];

    private final LinkBuffer links = new LinkBuffer();
    private byte[] array = NO_BYTES;
    private long timestampMillis;
    private int machineVersion;
    private boolean machineVersionRead;
    private long offset;
    private int keyLength;
    private int payloadIndex;
    private int payloadLength;
    private long epoch;
    private long sequence;
    private int clientIdIndex;
    private int clientIdLength;
    private int formatVersion = ReplicatedFormat.V1;
    private @Nullable Outbox outbox;
    private long recordSentBytes;
    private long entrySentBytes;

    public int getFormatVersion() {
        return formatVersion;
    }

    void setFormatVersion(int formatVersion) {
        this.formatVersion = formatVersion;
    }

    LinkBuffer getLinks() {
        return links;
    }

    /** Sets where messages go during apply, and null at other times. */
    void setOutbox(@Nullable Outbox outbox) {
        this.outbox = outbox;
        entrySentBytes = 0;
    }

    /** Returns the size of the messages since {@link #setOutbox}. Formats before 3 do not limit it, and count nothing. */
    long getEntrySentBytes() {
        return entrySentBytes;
    }

    void setContext(byte[] array, long timestampMillis, int machineVersion) {
        this.array = array;
        this.timestampMillis = timestampMillis;
        this.machineVersion = machineVersion;
        machineVersionRead = false;
    }

    void releaseArray() {
        array = NO_BYTES;
    }

    /** Returns whether {@link #getMachineVersion} was called since {@link #setContext}. */
    boolean wasMachineVersionRead() {
        return machineVersionRead;
    }

    /** Moves this view to the current record of {@code batch}. */
    MutableRecordView setRecord(long offset, RecordBatch batch) {
        setRecord(offset, batch.getKeyLength(), batch.getPayloadIndex(), batch.getPayloadLength());
        epoch = batch.getEpoch();
        sequence = batch.getSequence();
        clientIdIndex = batch.getClientIdIndex();
        clientIdLength = batch.getClientIdLength();
        return this;
    }

    /** Moves this view to a record whose key directly precedes its payload. */
    MutableRecordView setRecord(long offset, int keyLength, int payloadIndex, int payloadLength) {
        this.offset = offset;
        this.keyLength = keyLength;
        this.payloadIndex = payloadIndex;
        this.payloadLength = payloadLength;
        epoch = 0;
        recordSentBytes = 0;
        return this;
    }

    @Override
    public long getOffset() {
        return offset;
    }

    @Override
    public long getTimestampMillis() {
        return timestampMillis;
    }

    @Override
    public int getMachineVersion() {
        machineVersionRead = true;
        return machineVersion;
    }

    @Override
    public byte[] getArray() {
        return array;
    }

    @Override
    public int getKeyIndex() {
        return payloadIndex - keyLength;
    }

    @Override
    public int getKeyLength() {
        return keyLength;
    }

    @Override
    public int getPayloadIndex() {
        return payloadIndex;
    }

    @Override
    public int getPayloadLength() {
        return payloadLength;
    }

    @Override
    public int encodeRequestId(byte[] output, int startIndex) {
        if (formatVersion < ReplicatedFormat.V3 || epoch == 0) {
            return 0;
        }
        LittleEndian.putLong(output, startIndex, epoch);
        LittleEndian.putLong(output, startIndex + Long.BYTES, sequence);
        System.arraycopy(array, clientIdIndex, output, startIndex + 2 * Long.BYTES, clientIdLength);
        return 2 * Long.BYTES + clientIdLength;
    }

    @Override
    public int encodeRequestId(String idempotencyKey, byte[] output, int startIndex) {
        KeyId id = KeyId.of(copyKey(), idempotencyKey);
        SessionId session = id.getSession();
        return LittleEndian.wrap(output)
                        .position(startIndex)
                        .putLong(session.epoch())
                        .putLong(id.getSequence())
                        .put(session.clientId().getBytes(StandardCharsets.US_ASCII))
                        .position()
                - startIndex;
    }

    @Override
    public int encodeIdempotencyKey(byte[] output, int startIndex) {
        return KeyId.isKeyEpoch(epoch)
                ? KeyedBatch.copyIdempotencyKey(array, payloadIndex + payloadLength, output, startIndex)
                : 0;
    }

    @Override
    public void addLink(long chainId, long previousOffset, long value) {
        // An administrator's change has no epoch and no record.
        if (outbox != null && epoch != 0) {
            links.addLink(offset, chainId, previousOffset, value);
        }
    }

    @Override
    public int getSourceShard() {
        return isMessage() ? MessageStream.ofEpoch(epoch).sourceShard() : -1;
    }

    @Override
    public long getPairNumber() {
        return isMessage() ? sequence : 0;
    }

    @Override
    public boolean isMessage() {
        return MessageStream.isStreamEpoch(epoch);
    }

    @Override
    public boolean canSendMessages() {
        return formatVersion >= ReplicatedFormat.V2;
    }

    @Override
    public long sendMessage(int destinationShard, byte[] key, int keyLength, byte[] payload, int payloadLength) {
        if (outbox == null || !canSendMessages()) {
            throw new IllegalStateException(
                    "cannot send to shard=" + destinationShard + " outside apply, or while canSendMessages() is false");
        }
        long messageBytes = formatVersion < ReplicatedFormat.V3
                ? 0
                : (long) Limits.MESSAGE_OVERHEAD_BYTES + keyLength + payloadLength;
        Limits.checkRange(
                "bytes sent by one record", recordSentBytes + messageBytes, 0, Limits.MAX_SENT_BYTES_PER_RECORD);
        long pairNumber = outbox.send(destinationShard, key, keyLength, payload, payloadLength, timestampMillis);
        recordSentBytes += messageBytes;
        entrySentBytes += messageBytes;
        return pairNumber;
    }
}
