package io.fencelog.replica.state;

import io.fencelog.api.StateMachine;
import io.fencelog.api.table.Hashing;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.ReplicatedFormat;
import io.fencelog.protocol.Reply;
import io.fencelog.replica.messages.Outbox;
import java.io.DataInputStream;
import java.io.IOException;

/** Applies the start of a generation to the {@link GenerationHistory}, and to the parts that a loss of history affects. */
final class GenerationSection implements StateSection {
    private final GenerationHistory generations;
    private final LogPosition position;
    private final Retention retention;
    private final Outbox outbox;
    private final RecoverySection recovery;

    GenerationSection(
            GenerationHistory generations,
            LogPosition position,
            Retention retention,
            Outbox outbox,
            RecoverySection recovery) {
        this.generations = generations;
        this.position = position;
        this.retention = retention;
        this.outbox = outbox;
        this.recovery = recovery;
    }

    @Override
    public boolean existsIn(int formatVersion) {
        return formatVersion >= ReplicatedFormat.V2;
    }

    @Override
    public StateMachine.Snapshot snapshot() {
        return generations.snapshot();
    }

    @Override
    public void restore(DataInputStream input) throws IOException {
        generations.restore(input);
        retention.setGeneration(generations.getLostGeneration());
    }

    @Override
    public long extendHash(long hash) {
        return generations.getGeneration() > 0 ? Hashing.combine(hash, generations.getContentHash()) : hash;
    }

    @Override
    public void addCommands(CommandTable commands) {
        commands.add(Command.StartGeneration.class, this::startGeneration);
        commands.add(Command.MarkUncommitted.class, this::markUncommitted);
        commands.add(Command.RecordRecoveryTime.class, generations::recordRecoveryTime);
    }

    private Reply startGeneration(Command.StartGeneration start) {
        if (generations.startGeneration(start, position.getEndOffset())) {
            retention.setGeneration(start.generation());
            outbox.startGeneration(start.generation());
            recovery.closeShard();
        }
        return new Reply.Done();
    }

    private Reply markUncommitted(Command.MarkUncommitted mark) {
        return generations.limitSurvivingOffset(
                Math.max(retention.getTrimOffset(), position.getEndOffset() - mark.recordCount()));
    }
}
