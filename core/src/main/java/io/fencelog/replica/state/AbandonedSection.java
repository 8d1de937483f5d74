package io.fencelog.replica.state;

import io.fencelog.api.StateMachine;
import io.fencelog.api.table.Hashing;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.ReplicatedFormat;
import io.fencelog.protocol.Reply;
import io.fencelog.replica.messages.Outbox;
import io.fencelog.storage.segment.HistoryGap;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.Arrays;

/** The {@link AbandonedRecords} of a shard. */
final class AbandonedSection implements StateSection {
    private final Outbox outbox;
    private AbandonedRecords abandoned = AbandonedRecords.NONE;

    AbandonedSection(Outbox outbox) {
        this.outbox = outbox;
    }

    AbandonedRecords getRecords() {
        return abandoned;
    }

    @Override
    public boolean existsIn(int formatVersion) {
        return formatVersion >= ReplicatedFormat.V3;
    }

    @Override
    public StateMachine.Snapshot snapshot() {
        byte[] bytes = abandoned.encode();
        return output -> output.write(bytes);
    }

    @Override
    public void restore(DataInputStream input) throws IOException {
        abandoned = AbandonedRecords.decode(input);
    }

    @Override
    public long extendHash(long hash) {
        return abandoned.gaps().isEmpty() ? hash : Hashing.combine(hash, Arrays.hashCode(abandoned.encode()));
    }

    @Override
    public void addCommands(CommandTable commands) {
        commands.add(Command.AbandonRecords.class, this::abandonRecords);
    }

    private Reply abandonRecords(Command.AbandonRecords command) {
        abandoned = abandoned.withGap(HistoryGap.of(command));
        outbox.abandonChunks(command.fromOffset(), command.endOffset());
        return new Reply.Done();
    }
}
