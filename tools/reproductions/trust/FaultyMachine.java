import io.fencelog.api.RecordView;
import io.fencelog.api.StateMachine;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/** The payload "block" sleeps for 4 s, "grow" retains 1 MiB that getHeapBytes omits, and "send" sends 400 MB of messages. */
public final class FaultyMachine implements StateMachine {
    private final List<byte[]> retainedArrays = new ArrayList<>();

    @Override
    public byte[] apply(RecordView record) {
        String payload = new String(record.copyPayload(), StandardCharsets.ISO_8859_1);
        if (payload.equals("block")) {
            try {
                Thread.sleep(4000);
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
            }
        }
        for (int index = 0; payload.equals("grow") && index < 64; index++) {
            retainedArrays.add(new byte[16 << 10]);
        }
        for (int index = 0; payload.equals("send") && index < 200_000; index++) {
            record.sendMessage(1, new byte[0], new byte[2000]);
        }
        return new byte[0];
    }

    @Override
    public byte[] query(byte[] query) {
        return new byte[0];
    }

    @Override
    public long getHeapBytes() {
        return 0;
    }

    @Override
    public Snapshot snapshot() {
        return output -> {};
    }

    @Override
    public void restore(InputStream input) {}
}
