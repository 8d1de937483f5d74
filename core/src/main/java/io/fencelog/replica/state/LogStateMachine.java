package io.fencelog.replica.state;

import io.fencelog.api.RecordView;
import io.fencelog.api.StateMachine;
import java.io.InputStream;

/** The {@code log} state machine: records are opaque, results are empty, and there is no state. */
public final class LogStateMachine implements StateMachine {
    private static final byte[] EMPTY_RESULT = new byte[0];

    @Override
    public boolean growsState(RecordView record) {
        return false;
    }

    @Override
    public byte[] apply(RecordView record) {
        return EMPTY_RESULT;
    }

    @Override
    public byte[] query(byte[] query) {
        throw new IllegalArgumentException("stateMachine=log has no state to query; read its records instead");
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
