import io.fencelog.api.RecordView;
import io.fencelog.api.StateMachine;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;

/** Nondeterministic: the payload "probe" makes the state wrong in a process with $IS_SKEWED. Its hash and queries show that, but no result. */
public final class SkewedStateMachine implements StateMachine {
    private int errorCount;

    @Override
    public byte[] apply(RecordView record) {
        if (new String(record.copyPayload(), StandardCharsets.ISO_8859_1).equals("probe") && System.getenv("IS_SKEWED") != null) {
            errorCount++;
        }
        return new byte[0];
    }

    @Override
    public byte[] query(byte[] query) {
        return (errorCount > 0 ? "wrong" : "right").getBytes(StandardCharsets.UTF_8);
    }

    @Override
    public long getStateHash() {
        return errorCount;
    }

    @Override
    public Snapshot snapshot() {
        int count = errorCount;
        return output -> output.write(count);
    }

    @Override
    public void restore(InputStream input) throws IOException {
        errorCount = input.read();
    }
}
