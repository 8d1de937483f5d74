import io.fencelog.api.RecordView;
import io.fencelog.api.StateMachine;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;

/** Nondeterministic: a record sends shard 1 "wrong" in a process with $IS_SKEWED, and otherwise "right". A query returns the last message. */
public final class SkewedSenderMachine implements StateMachine {
    private byte[] lastMessage = new byte[0];

    @Override
    public byte[] apply(RecordView record) {
        if (record.isMessage()) {
            lastMessage = record.copyPayload();
        } else {
            String payload = System.getenv("IS_SKEWED") != null ? "wrong" : "right";
            record.sendMessage(1, new byte[] {'1'}, payload.getBytes(StandardCharsets.UTF_8));
        }
        return new byte[0];
    }

    @Override
    public byte[] query(byte[] query) {
        return lastMessage;
    }

    @Override
    public Snapshot snapshot() {
        byte[] message = lastMessage;
        return output -> output.write(message);
    }

    @Override
    public void restore(InputStream input) throws IOException {
        lastMessage = input.readAllBytes();
    }
}
