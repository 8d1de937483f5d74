package io.fencelog.replica.state;

import io.fencelog.api.MigrationHooks;
import io.fencelog.api.StateMachine;
import io.fencelog.api.table.Hashing;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.ReplicatedFormat;
import io.fencelog.protocol.Reply;
import io.fencelog.replica.messages.Outbox;
import java.io.DataInputStream;
import java.io.IOException;

/** Applies trims and checkpoints to the {@link Retention}. No trim passes an unacknowledged message. */
final class RetentionSection implements StateSection {
    private final Retention retention;
    private final Versions versions;
    private final LogPosition position;
    private final Outbox outbox;
    private final MigrationHooks migration;

    RetentionSection(
            Retention retention, Versions versions, LogPosition position, Outbox outbox, MigrationHooks migration) {
        this.retention = retention;
        this.versions = versions;
        this.position = position;
        this.outbox = outbox;
        this.migration = migration;
    }

    @Override
    public StateMachine.Snapshot snapshot() {
        return retention.snapshot();
    }

    @Override
    public void restore(DataInputStream input) throws IOException {
        retention.restore(input, versions.getFormatVersion());
    }

    @Override
    public long extendHash(long hash) {
        return Hashing.combine(hash, retention.getContentHash());
    }

    @Override
    public void addCommands(CommandTable commands) {
        commands.add(Command.Trim.class, this::trim);
        commands.add(Command.SetCheckpoint.class, this::setCheckpoint);
        commands.add(Command.ResumeMessages.class, this::resumeMessages);
    }

    @Override
    public void onVersionsRaised(int previousFormatVersion, int previousMachineVersion) {
        retention.raiseFormat(versions.getFormatVersion());
        if (previousFormatVersion == ReplicatedFormat.V1 && versions.hasFormat(ReplicatedFormat.V2)) {
            retention.removeConsumers(migration.getRetiredConsumers());
        }
    }

    private Reply trim(Command.Trim trim) {
        return retention.trim(trim.beforeOffset(), position.getEndOffset(), outbox.getRetainedOffset());
    }

    private Reply setCheckpoint(Command.SetCheckpoint change) {
        return isRetired(change.consumer())
                ? retention.describe(position.getEndOffset())
                : retention.setCheckpoint(change, position.getEndOffset());
    }

    /** Formats 2 and 3 acknowledged and ignored such a checkpoint. */
    private boolean isRetired(String consumer) {
        return versions.getFormatVersion() > ReplicatedFormat.V1
                && versions.getFormatVersion() < ReplicatedFormat.V4
                && migration.getRetiredConsumers().contains(consumer);
    }

    private Reply resumeMessages(Command.ResumeMessages resume) {
        Reply reply = retention.trim(resume.trimBeforeOffset(), position.getEndOffset(), Long.MAX_VALUE);
        if (reply instanceof Reply.ShardInfo info) {
            outbox.resumeStreams(info.trimOffset());
        }
        return reply;
    }
}
