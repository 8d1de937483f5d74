package io.fencelog.replica.state;

import io.fencelog.api.RecordView;
import io.fencelog.api.StateMachine;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.CommandCursor;
import io.fencelog.protocol.CommandType;
import io.fencelog.protocol.LogEntry;
import io.fencelog.protocol.codec.MetadataCodec;
import io.fencelog.raft.LogBase;
import io.fencelog.storage.RequiredData;
import io.fencelog.storage.segment.HistoryGap;
import java.io.IOException;
import java.io.InputStream;
import java.util.Set;

/** Reads {@link RequiredData} without the shard's state machine. Each trim after the snapshot counts as if nothing had limited it. */
public final class SnapshotRequirements implements RequiredData {
    private static final Set<CommandType> RELEASING_TYPES =
            Set.of(CommandType.TRIM, CommandType.RESUME_MESSAGES, CommandType.ABANDON_RECORDS);

    private final int shard;
    private final int shardCount;
    private long keyCount;
    private long maxTrimOffset;
    private AbandonedRecords abandoned = AbandonedRecords.NONE;

    /** See {@link RequiredData.Factory}. */
    public SnapshotRequirements(int shard, byte[] metadata) {
        this.shard = shard;
        shardCount = MetadataCodec.decode(metadata).shardCount();
    }

    @Override
    public void load(LogBase base, InputStream input) throws IOException {
        ShardState state = ShardState.restore(shard, shardCount, new StatelessMachine(), input);
        keyCount = state.getKeys().getCount();
        maxTrimOffset = state.getTrimOffset();
        abandoned = state.getAbandonedRecords();
    }

    @Override
    public void addEntry(LogEntry entry) {
        for (CommandCursor commands = new CommandCursor(entry); commands.next(); ) {
            CommandType type = CommandType.findById(commands.getType());
            if (type != null && RELEASING_TYPES.contains(type)) {
                addCommand(type.decodeBody(commands.getData(), commands.getBodyIndex(), commands.getBodyLength()));
            }
        }
    }

    @Override
    public long getKeyCount() {
        return keyCount;
    }

    @Override
    public long findRequiredOffset(long fromOffset) {
        return abandoned.findNextOffset(Math.max(fromOffset, maxTrimOffset));
    }

    private void addCommand(Command command) {
        if (command instanceof Command.Trim trim) {
            maxTrimOffset = Math.max(maxTrimOffset, trim.beforeOffset());
        } else if (command instanceof Command.ResumeMessages resume) {
            maxTrimOffset = Math.max(maxTrimOffset, resume.trimBeforeOffset());
        } else if (command instanceof Command.AbandonRecords abandonment) {
            abandoned = abandoned.withGap(HistoryGap.of(abandonment));
        }
    }

    /** Leaves the machine's part of a snapshot unread, which is the last. */
    private static final class StatelessMachine implements StateMachine {
        @Override
        public byte[] apply(RecordView record) {
            throw new UnsupportedOperationException("an inspection applies no record");
        }

        @Override
        public byte[] query(byte[] query) {
            throw new UnsupportedOperationException("an inspection answers no query");
        }

        @Override
        public StateMachine.Snapshot snapshot() {
            return StateMachine.Snapshot.ofLongs();
        }

        @Override
        public void restore(InputStream input) {}

        @Override
        public int getSupportedVersion() {
            return Integer.MAX_VALUE;
        }
    }
}
