package io.fencelog.replica.state;

import io.fencelog.api.StateMachine;
import io.fencelog.protocol.Command;
import java.io.DataInputStream;
import java.io.IOException;

/**
 * One part of a {@link ShardState}, with its bytes in a snapshot, its share of the state hash, and its commands.
 *
 * <p>A section may use those that precede it in a snapshot from {@link #restore} on, and any other in a command.
 */
interface StateSection {
    /** Returns whether snapshots and the state hash of {@code formatVersion} have this section. */
    default boolean existsIn(int formatVersion) {
        return true;
    }

    /** Returns a frozen view, which any thread may write. */
    StateMachine.Snapshot snapshot();

    /** Reverses {@link #snapshot} in a section of an empty log. */
    void restore(DataInputStream input) throws IOException;

    /** Returns {@code hash} combined with this section's content. It scans no table. */
    default long extendHash(long hash) {
        return hash;
    }

    default void addCommands(CommandTable commands) {}

    /** Follows each {@link Command.RaiseVersion}, also one that changed nothing, and also if the section does not exist yet. */
    default void onVersionsRaised(int previousFormatVersion, int previousMachineVersion) {}
}
