import io.fencelog.api.RecordView;
import io.fencelog.api.StateMachine;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.zip.CRC32C;

/** Returns a little-endian int64 of 100, or of 0 in a process with $IS_SKEWED. If the payload starts with 1, its CRC32C follows. */
public final class ChecksummedResultMachine implements StateMachine {
    @Override
    public byte[] apply(RecordView record) {
        ByteBuffer result = ByteBuffer.allocate(12).order(ByteOrder.LITTLE_ENDIAN).putLong(System.getenv("IS_SKEWED") != null ? 0 : 100);
        if (record.copyPayload()[0] == 1) {
            CRC32C checksum = new CRC32C();
            checksum.update(result.array(), 0, Long.BYTES);
            result.putInt((int) checksum.getValue());
        }
        return result.array();
    }

    @Override
    public byte[] query(byte[] query) {
        return new byte[0];
    }

    @Override
    public Snapshot snapshot() {
        return output -> {};
    }

    @Override
    public void restore(InputStream input) {}
}
