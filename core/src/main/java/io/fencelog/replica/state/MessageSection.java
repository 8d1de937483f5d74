package io.fencelog.replica.state;

import io.fencelog.api.MigrationHooks;
import io.fencelog.api.StateMachine;
import io.fencelog.api.table.Hashing;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.ReplicatedFormat;
import io.fencelog.replica.messages.MessageCommands;
import io.fencelog.replica.messages.ShardMessages;
import java.io.DataInputStream;
import java.io.IOException;

/** The messages between shards. {@link RecordApplier} applies the {@link MessageCommands}, which are no requests. */
final class MessageSection implements StateSection {
    private final ShardMessages messages;
    private final Versions versions;
    private final MigrationHooks migration;

    MessageSection(ShardMessages messages, Versions versions, MigrationHooks migration) {
        this.messages = messages;
        this.versions = versions;
        this.migration = migration;
    }

    @Override
    public boolean existsIn(int formatVersion) {
        return formatVersion >= ReplicatedFormat.V2;
    }

    @Override
    public StateMachine.Snapshot snapshot() {
        return messages.snapshot();
    }

    @Override
    public void restore(DataInputStream input) throws IOException {
        updateFormatVersion();
        messages.restore(input);
    }

    @Override
    public long extendHash(long hash) {
        return Hashing.combine(hash, messages.getContentHash());
    }

    @Override
    public void addCommands(CommandTable commands) {
        commands.add(Command.CloseStreams.class, messages::closeStreams);
        commands.add(Command.RestartStream.class, messages::restartStream);
    }

    @Override
    public void onVersionsRaised(int previousFormatVersion, int previousMachineVersion) {
        updateFormatVersion();
        if (!existsIn(previousFormatVersion) && existsIn(versions.getFormatVersion())) {
            messages.initialize();
            migration.onMessagesEnabled();
        }
    }

    private void updateFormatVersion() {
        messages.getInbox().setFormatVersion(versions.getFormatVersion());
        messages.getOutbox().setFormatVersion(versions.getFormatVersion());
    }
}
