import io.fencelog.api.RecordView;
import io.fencelog.api.StateMachine;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;

/**
 * A client's payload is int32 destinationShard, messageCount and resultBytes. Each message has a payload of 4 bytes, and a
 * result of resultBytes. A query returns the number of received messages.
 */
public final class ReceiptMachine implements StateMachine {
    private long receivedCount;

    @Override
    public byte[] apply(RecordView record) {
        ByteBuffer input = ByteBuffer.wrap(record.copyPayload());
        if (record.isMessage()) {
            receivedCount++;
            return new byte[input.getInt()];
        }
        int destinationShard = input.getInt();
        int messageCount = input.getInt();
        byte[] payload = ByteBuffer.allocate(Integer.BYTES).putInt(input.getInt()).array();
        for (int index = 0; index < messageCount; index++) {
            record.sendMessage(destinationShard, new byte[0], payload);
        }
        return new byte[0];
    }

    @Override
    public byte[] query(byte[] query) {
        return ByteBuffer.allocate(Long.BYTES).putLong(receivedCount).array();
    }

    @Override
    public long getHeapBytes() {
        return Long.BYTES;
    }

    @Override
    public Snapshot snapshot() {
        return Snapshot.ofLongs(receivedCount);
    }

    @Override
    public void restore(InputStream stream) throws IOException {
        receivedCount = new DataInputStream(stream).readLong();
    }
}
