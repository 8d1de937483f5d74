package io.fencelog.replica.state;

import io.fencelog.api.MigrationHooks;
import io.fencelog.api.StateMachine;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.ReplicatedFormat;
import io.fencelog.protocol.Reply;
import java.io.DataInputStream;
import java.io.IOException;

/** The replicated versions of a shard. A replica halts instead of applying entries under a version that it lacks. */
final class Versions implements StateSection {
    private final int supportedMachineVersion;
    private final MigrationHooks migration;
    private final Listener listener;
    private int formatVersion = ReplicatedFormat.V1;
    private int machineVersion = 1;

    @FunctionalInterface
    interface Listener {
        /** See {@link StateSection#onVersionsRaised}. */
        void onVersionsRaised(int previousFormatVersion, int previousMachineVersion);
    }

    Versions(int supportedMachineVersion, MigrationHooks migration, Listener listener) {
        this.migration = migration;
        this.listener = listener;
        this.supportedMachineVersion = supportedMachineVersion;
    }

    int getFormatVersion() {
        return formatVersion;
    }

    int getMachineVersion() {
        return machineVersion;
    }

    boolean hasFormat(int minFormatVersion) {
        return formatVersion >= minFormatVersion;
    }

    @Override
    public void addCommands(CommandTable commands) {
        commands.add(Command.RaiseVersion.class, this::applyRaise);
    }

    private Reply applyRaise(Command.RaiseVersion command) {
        int previousFormatVersion = formatVersion;
        int previousMachineVersion = machineVersion;
        raise(
                command.formatVersion(),
                Math.max(command.machineVersion(), migration.getMinimumVersion(command.formatVersion())));
        listener.onVersionsRaised(previousFormatVersion, previousMachineVersion);
        return new Reply.Done();
    }

    private void raise(long newFormatVersion, long newMachineVersion) {
        checkSupported("formatVersion", newFormatVersion, ReplicatedFormat.CURRENT);
        checkSupported("machineVersion", newMachineVersion, supportedMachineVersion);
        formatVersion = (int) Math.max(formatVersion, newFormatVersion);
        machineVersion = (int) Math.max(machineVersion, newMachineVersion);
    }

    @Override
    public StateMachine.Snapshot snapshot() {
        return StateMachine.Snapshot.ofLongs(formatVersion, machineVersion);
    }

    @Override
    public void restore(DataInputStream input) throws IOException {
        raise(input.readLong(), input.readLong());
    }

    private static void checkSupported(String field, long version, int supportedVersion) {
        if (version > supportedVersion) {
            throw new IllegalStateException("the shard has " + field + "=" + version
                    + ", but this node supports at most " + supportedVersion + "; upgrade the node");
        }
    }
}
