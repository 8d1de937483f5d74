package io.fencelog.replica.state;

import io.fencelog.api.StateMachine;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.EntryDigest;
import io.fencelog.protocol.LogEntry;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.StateDigest;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The state hash at the latest {@link Command.CheckHash}, which nodes compare outside the log. */
public final class HashCheck implements StateSection {
    private final LongSupplier stateHashSupplier;
    private StateDigest digest = new StateDigest(0, 0, EntryDigest.NO_CHECKSUM, 0);
    private boolean differsFromLoggedHash;

    HashCheck(LongSupplier stateHashSupplier) {
        this.stateHashSupplier = stateHashSupplier;
    }

    /** Returns null until this object has applied a check. The hash in a snapshot is no evidence about the restored state. */
    public @Nullable StateDigest findDigest() {
        return digest.term() == 0 ? null : digest;
    }

    /** Returns the index of the latest check, or 0. */
    public long getIndex() {
        return digest.index();
    }

    /** Returns whether a leader of release 0.3.0 logged another hash in the latest check. That leader may be the wrong one. */
    public boolean differsFromLoggedHash() {
        return differsFromLoggedHash;
    }

    @Override
    public void addCommands(CommandTable commands) {
        commands.addWithEntry(Command.CheckHash.class, this::recordHash);
    }

    private Reply recordHash(Command.CheckHash command, LogEntry entry) {
        differsFromLoggedHash = command.index() == digest.index() && command.stateHash() != digest.stateHash();
        digest = new StateDigest(
                entry.index(), entry.term(), EntryDigest.of(entry).checksum(), stateHashSupplier.getAsLong());
        return new Reply.Done();
    }

    @Override
    public StateMachine.Snapshot snapshot() {
        return StateMachine.Snapshot.ofLongs(digest.index(), digest.stateHash());
    }

    @Override
    public void restore(DataInputStream input) throws IOException {
        digest = new StateDigest(input.readLong(), 0, EntryDigest.NO_CHECKSUM, input.readLong());
    }
}
