package io.fencelog.replica.state;

import io.fencelog.api.StateMachine;
import io.fencelog.api.table.Hashing;
import io.fencelog.protocol.ReplicatedFormat;
import java.io.DataInputStream;
import java.io.IOException;

/** Adds each raise of the machine version to the {@link MachineVersionHistory}. */
final class MachineVersionSection implements StateSection {
    private final MachineVersionHistory history;
    private final Versions versions;
    private final LogPosition position;

    MachineVersionSection(MachineVersionHistory history, Versions versions, LogPosition position) {
        this.history = history;
        this.versions = versions;
        this.position = position;
    }

    @Override
    public boolean existsIn(int formatVersion) {
        return formatVersion >= ReplicatedFormat.V4;
    }

    @Override
    public StateMachine.Snapshot snapshot() {
        return history.snapshot();
    }

    @Override
    public void restore(DataInputStream input) throws IOException {
        history.restore(input);
    }

    @Override
    public long extendHash(long hash) {
        return Hashing.combine(hash, history.getContentHash());
    }

    @Override
    public void onVersionsRaised(int previousFormatVersion, int previousMachineVersion) {
        if (existsIn(versions.getFormatVersion())) {
            history.recordRaise(position.getEndOffset(), previousMachineVersion, versions.getMachineVersion());
        }
    }
}
