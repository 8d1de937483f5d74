import io.fencelog.api.RecordView;
import io.fencelog.api.StateMachine;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.concurrent.locks.LockSupport;

/**
 * Counts records. A query is an int32 duration in microseconds, an int32 result length and padding. The duration stands for a scan
 * of the state; the thread is parked, so that the nodes do not compete for the CPUs of one machine.
 */
public final class CostlyQueryMachine implements StateMachine {
    private long recordCount;

    @Override
    public byte[] apply(RecordView record) {
        recordCount++;
        return new byte[0];
    }

    @Override
    public byte[] query(byte[] query) {
        ByteBuffer input = ByteBuffer.wrap(query);
        long endNanos = System.nanoTime() + 1000L * input.getInt();
        while (System.nanoTime() < endNanos) {
            LockSupport.parkNanos(endNanos - System.nanoTime());
        }
        return ByteBuffer.allocate(input.getInt()).putLong(recordCount).array();
    }

    @Override
    public Snapshot snapshot() {
        return Snapshot.ofLongs(recordCount);
    }

    @Override
    public void restore(InputStream stream) throws IOException {
        recordCount = new DataInputStream(stream).readLong();
    }
}
