import io.fencelog.api.RecordView;
import io.fencelog.api.ShardMessage;
import io.fencelog.api.StateMachine;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * A record is an int64 amount, which is paid to shard 0 as a message. Version 2 deducts a fee of 10%, gated by
 * getMachineVersion() as docs/state-machines.md prescribes. The environment variable SUPPORTED_VERSION stands for the jar's
 * release. A result is (pairNumber, machineVersion), and a query returns the total received.
 */
public final class FeeMachine implements StateMachine {
    private long receivedTotal;

    @Override
    public int getSupportedVersion() {
        return Integer.parseInt(System.getenv("SUPPORTED_VERSION"));
    }

    @Override
    public byte[] apply(RecordView record) {
        if (record.isMessage()) {
            receivedTotal += ByteBuffer.wrap(record.copyPayload()).getLong();
            return encodeLongs(0, record.getMachineVersion());
        }
        return encodeLongs(record.sendMessage(0, record.copyKey(), createPayment(record)), record.getMachineVersion());
    }

    @Override
    public List<ShardMessage> recoverMessages(RecordView record, byte[] result) {
        return record.isMessage()
                ? List.of()
                : List.of(new ShardMessage(0, ByteBuffer.wrap(result).getLong(), record.copyKey(), createPayment(record)));
    }

    @Override
    public byte[] query(byte[] query) {
        return encodeLongs(receivedTotal);
    }

    @Override
    public long getStateHash() {
        return receivedTotal;
    }

    @Override
    public Snapshot snapshot() {
        return Snapshot.ofLongs(receivedTotal);
    }

    @Override
    public void restore(InputStream input) throws IOException {
        receivedTotal = new DataInputStream(input).readLong();
    }

    private static byte[] createPayment(RecordView record) {
        long amount = ByteBuffer.wrap(record.copyPayload()).getLong();
        return encodeLongs(record.getMachineVersion() >= 2 ? amount - amount / 10 : amount);
    }

    private static byte[] encodeLongs(long... values) {
        ByteBuffer buffer = ByteBuffer.allocate(values.length * Long.BYTES);
        buffer.asLongBuffer().put(values);
        return buffer.array();
    }
}
