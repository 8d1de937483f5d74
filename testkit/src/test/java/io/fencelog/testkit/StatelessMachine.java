package io.fencelog.testkit;

import io.fencelog.api.StateMachine;
import java.io.InputStream;

/** The base of test machines that only compute results. */
public abstract class StatelessMachine implements StateMachine {
    @Override
    public final byte[] query(byte[] query) {
        return query;
    }

    @Override
    public final Snapshot snapshot() {
        return Snapshot.ofLongs();
    }

    @Override
    public final void restore(InputStream input) {}
}
