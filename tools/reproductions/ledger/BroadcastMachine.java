import io.fencelog.api.RecordView;
import io.fencelog.api.StateMachine;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;

/**
 * A client's payload is int32 shardCount, messageCount and messageBytes. Each shard gets messageCount messages of that size. All
 * results are empty. A query returns the number of received messages.
 */
public final class BroadcastMachine implements StateMachine {
    private long receivedCount;

    @Override
    public byte[] apply(RecordView record) {
        if (record.isMessage()) {
            receivedCount++;
            return new byte[0];
        }
        ByteBuffer input = ByteBuffer.wrap(record.copyPayload());
        int shardCount = input.getInt();
        int messageCount = input.getInt();
        byte[] payload = new byte[input.getInt()];
        for (int shard = 0; shard < shardCount; shard++) {
            for (int index = 0; index < messageCount; index++) {
                record.sendMessage(shard, new byte[0], payload);
            }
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
