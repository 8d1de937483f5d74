import io.fencelog.api.RecordView;
import io.fencelog.api.StateMachine;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;

/** A query is an int32, the length of its result. */
public final class ReportMachine implements StateMachine {
    @Override
    public byte[] apply(RecordView record) {
        return new byte[0];
    }

    @Override
    public byte[] query(byte[] query) {
        return new byte[ByteBuffer.wrap(query).getInt()];
    }

    @Override
    public Snapshot snapshot() {
        return Snapshot.ofLongs(0);
    }

    @Override
    public void restore(InputStream stream) throws IOException {
        new DataInputStream(stream).readLong();
    }
}
