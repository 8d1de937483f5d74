package io.fencelog.replica.state;

import io.fencelog.api.StateMachine;
import io.fencelog.api.table.Hashing;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.ReplicatedFormat;
import io.fencelog.protocol.Reply;
import java.io.DataInputStream;
import java.io.IOException;

/** The {@link KeyState}, and the count of the keys that predate normalization. */
final class KeySection implements StateSection {
    private final KeyState keys;
    private final Versions versions;

    /** The number of keys that were settled in format 2, or -1 unless the shard has left that format. */
    private long caseSensitiveKeyCount = -1;

    KeySection(KeyState keys, Versions versions) {
        this.keys = keys;
        this.versions = versions;
    }

    long getCaseSensitiveKeyCount() {
        return caseSensitiveKeyCount;
    }

    @Override
    public boolean existsIn(int formatVersion) {
        return formatVersion >= ReplicatedFormat.V2;
    }

    @Override
    public StateMachine.Snapshot snapshot() {
        return normalizesKeys()
                ? StateMachine.Snapshot.concat(keys.snapshot(), StateMachine.Snapshot.ofLongs(caseSensitiveKeyCount))
                : keys.snapshot();
    }

    @Override
    public void restore(DataInputStream input) throws IOException {
        keys.restore(input, versions.getFormatVersion());
        if (normalizesKeys()) {
            caseSensitiveKeyCount = input.readLong();
        }
    }

    @Override
    public long extendHash(long hash) {
        long keysHash = Hashing.combine(hash, keys.getContentHash());
        return normalizesKeys() ? Hashing.combine(keysHash, caseSensitiveKeyCount) : keysHash;
    }

    @Override
    public void addCommands(CommandTable commands) {
        commands.add(Command.ExpireKeys.class, keys::expireKeys);
        commands.add(Command.StoreKey.class, keys::storeKey);
        commands.add(Command.StoreLostKey.class, command -> keys.storeLostKey(command.id()));
        commands.add(Command.AdvanceSpellingScan.class, keys::advanceSpellingScan);
        // The leader then fills the gaps of its key index, which is no part of this state.
        commands.add(Command.AbandonKeys.class, command -> new Reply.Done());
    }

    @Override
    public void onVersionsRaised(int previousFormatVersion, int previousMachineVersion) {
        keys.raiseFormat(versions.getFormatVersion());
        if (previousFormatVersion == ReplicatedFormat.V2 && normalizesKeys()) {
            caseSensitiveKeyCount = keys.getCount();
        }
    }

    private boolean normalizesKeys() {
        return versions.hasFormat(ReplicatedFormat.V3);
    }
}
