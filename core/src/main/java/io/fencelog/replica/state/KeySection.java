package io.fencelog.replica.state;

import io.fencelog.api.StateMachine;
import io.fencelog.api.table.Hashing;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.ReplicatedFormat;
import io.fencelog.protocol.Reply;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.stream.LongStream;

/** The {@link KeyState}, and the points at which the rules for letter case changed. */
final class KeySection implements StateSection {
    private final KeyState keys;
    private final Versions versions;
    private final LogPosition position;

    /** The number of keys that were settled in format 2, or -1 unless the shard has left that format. */
    private long caseSensitiveKeyCount = -1;

    /** The end of the records that an earlier format has applied. Those may have a look-alike of a ULID in lower case. */
    private long format5Offset = Long.MAX_VALUE;

    KeySection(KeyState keys, Versions versions, LogPosition position) {
        this.position = position;
        this.keys = keys;
        this.versions = versions;
    }

    long getCaseSensitiveKeyCount() {
        return caseSensitiveKeyCount;
    }

    long getFormat5Offset() {
        return format5Offset;
    }

    @Override
    public boolean existsIn(int formatVersion) {
        return formatVersion >= ReplicatedFormat.V2;
    }

    @Override
    public StateMachine.Snapshot snapshot() {
        return StateMachine.Snapshot.concat(keys.snapshot(), StateMachine.Snapshot.ofLongs(getFields()));
    }

    @Override
    public void restore(DataInputStream input) throws IOException {
        keys.restore(input, versions.getFormatVersion());
        if (normalizesKeys()) {
            caseSensitiveKeyCount = input.readLong();
        }
        if (versions.hasFormat(ReplicatedFormat.V5)) {
            format5Offset = input.readLong();
            keys.getTimes().restore(input);
        }
    }

    @Override
    public long extendHash(long hash) {
        return Arrays.stream(getFields()).reduce(Hashing.combine(hash, keys.getContentHash()), Hashing::combine);
    }

    @Override
    public void addCommands(CommandTable commands) {
        commands.add(Command.ExpireKeys.class, keys::expireKeys);
        commands.add(Command.StoreKey.class, keys::storeKey);
        commands.add(Command.StoreTimedKey.class, keys::storeTimedKey);
        commands.add(Command.FenceKey.class, fence -> keys.fenceKey(fence, position.getTimestampMillis()));
        commands.add(
                Command.RequireKeyTime.class,
                command -> keys.getTimes().setRequirement(command, position.getEndOffset()));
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
        if (previousFormatVersion < ReplicatedFormat.V5 && versions.hasFormat(ReplicatedFormat.V5)) {
            format5Offset = position.getEndOffset();
        }
    }

    private long[] getFields() {
        if (versions.hasFormat(ReplicatedFormat.V5)) {
            return LongStream.concat(
                            LongStream.of(caseSensitiveKeyCount, format5Offset),
                            keys.getTimes().getFields())
                    .toArray();
        }
        return normalizesKeys() ? new long[] {caseSensitiveKeyCount} : new long[0];
    }

    private boolean normalizesKeys() {
        return versions.hasFormat(ReplicatedFormat.V3);
    }
}
