package io.fencelog.replica.state;

import io.fencelog.api.StateMachine;
import io.fencelog.protocol.ReplicatedFormat;
import java.io.DataInput;
import java.io.IOException;

/** The replicated versions of a shard. A replica halts instead of applying entries under a version that it lacks. */
final class Versions {
    private final int supportedMachineVersion;
    private int formatVersion = ReplicatedFormat.V1;
    private int machineVersion = 1;

    Versions(int supportedMachineVersion) {
        this.supportedMachineVersion = supportedMachineVersion;
    }

    int getFormatVersion() {
        return formatVersion;
    }

    int getMachineVersion() {
        return machineVersion;
    }

    void raise(long newFormatVersion, long newMachineVersion) {
        checkSupported("formatVersion", newFormatVersion, ReplicatedFormat.CURRENT);
        checkSupported("machineVersion", newMachineVersion, supportedMachineVersion);
        formatVersion = (int) Math.max(formatVersion, newFormatVersion);
        machineVersion = (int) Math.max(machineVersion, newMachineVersion);
    }

    StateMachine.Snapshot snapshot() {
        return StateMachine.Snapshot.ofLongs(formatVersion, machineVersion);
    }

    void restore(DataInput input) throws IOException {
        raise(input.readLong(), input.readLong());
    }

    private static void checkSupported(String field, long version, int supportedVersion) {
        if (version > supportedVersion) {
            throw new IllegalStateException("the shard has " + field + "=" + version
                    + ", but this node supports at most " + supportedVersion + "; upgrade the node");
        }
    }
}
