import io.fencelog.api.RecordView;
import io.fencelog.api.StateMachine;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.zip.CRC32C;

/**
 * Has a stock of 100, or of 0 in a process with $IS_SKEWED, as after a memory error. Query 0 returns the stock as a little-endian
 * int64, query 1 adds its CRC32C, and query 2 throws if the stock is 0.
 */
public final class SkewedStockMachine implements StateMachine {
    private final long stock = System.getenv("IS_SKEWED") != null ? 0 : 100;

    @Override
    public byte[] apply(RecordView record) {
        return new byte[0];
    }

    @Override
    public byte[] query(byte[] query) {
        if (query[0] == 2 && stock == 0) {
            throw new IllegalArgumentException("the item does not exist");
        }
        ByteBuffer result = ByteBuffer.allocate(12).order(ByteOrder.LITTLE_ENDIAN).putLong(stock);
        if (query[0] == 1) {
            CRC32C checksum = new CRC32C();
            checksum.update(result.array(), 0, Long.BYTES);
            result.putInt((int) checksum.getValue());
        }
        return result.array();
    }

    @Override
    public Snapshot snapshot() {
        return output -> {};
    }

    @Override
    public void restore(InputStream input) {}
}
