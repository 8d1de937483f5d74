import io.fencelog.api.RecordView;
import io.fencelog.api.StateMachine;
import io.fencelog.api.table.LongTable;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;

/**
 * A record is (int64 account, int64 amount), and a query is an int64 account. Both return (account, balance) in one buffer
 * per instance. With the environment variable COPY_QUERY_RESULT, query returns a copy of that buffer.
 */
public final class BalanceMachine implements StateMachine {
    private static final boolean COPIES_QUERY_RESULT = System.getenv("COPY_QUERY_RESULT") != null;

    private final ByteBuffer resultBuffer = ByteBuffer.allocate(2 * Long.BYTES);
    private LongTable balances = new LongTable();

    @Override
    public byte[] apply(RecordView record) {
        ByteBuffer payload = ByteBuffer.wrap(record.copyPayload());
        long account = payload.getLong();
        balances.put(account, balances.get(account) + payload.getLong());
        return encodeBalance(account);
    }

    @Override
    public byte[] query(byte[] query) {
        byte[] result = encodeBalance(ByteBuffer.wrap(query).getLong());
        return COPIES_QUERY_RESULT ? result.clone() : result;
    }

    @Override
    public Snapshot snapshot() {
        return balances.snapshot();
    }

    @Override
    public void restore(InputStream input) throws IOException {
        balances = LongTable.restore(new DataInputStream(input));
    }

    private byte[] encodeBalance(long account) {
        return resultBuffer.clear().putLong(account).putLong(balances.get(account)).array();
    }
}
