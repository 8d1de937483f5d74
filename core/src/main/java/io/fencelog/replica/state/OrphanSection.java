package io.fencelog.replica.state;

import io.fencelog.api.StateMachine;
import io.fencelog.api.table.Hashing;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.ReplicatedFormat;
import io.fencelog.replica.messages.OutboundPair;
import io.fencelog.replica.messages.Outbox;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.stream.IntStream;

/** Applies the results of searches for orphans to the {@link OrphanState}. */
final class OrphanSection implements StateSection {
    private final OrphanState orphans;
    private final int shardCount;
    private final Versions versions;
    private final GenerationHistory generations;
    private final RecoverySection recovery;
    private final Outbox outbox;

    OrphanSection(
            OrphanState orphans,
            int shardCount,
            Versions versions,
            GenerationHistory generations,
            RecoverySection recovery,
            Outbox outbox) {
        this.orphans = orphans;
        this.shardCount = shardCount;
        this.versions = versions;
        this.generations = generations;
        this.recovery = recovery;
        this.outbox = outbox;
    }

    @Override
    public boolean existsIn(int formatVersion) {
        return formatVersion >= ReplicatedFormat.V4;
    }

    @Override
    public StateMachine.Snapshot snapshot() {
        return orphans.snapshot();
    }

    @Override
    public void restore(DataInputStream input) throws IOException {
        orphans.restore(input);
    }

    @Override
    public long extendHash(long hash) {
        return Hashing.combine(hash, orphans.getContentHash());
    }

    @Override
    public void addCommands(CommandTable commands) {
        commands.add(Command.SettleOrphans.class, orphans::settleOrphans);
        commands.add(Command.SkipOrphans.class, orphans::skipOrphans);
        commands.add(Command.MatchOrphans.class, orphans::matchOrphans);
        commands.add(Command.RecordRepair.class, orphans::recordRepair);
        commands.add(Command.RecordKeyLoss.class, orphans::recordKeyLoss);
    }

    @Override
    public void onVersionsRaised(int previousFormatVersion, int previousMachineVersion) {
        if (!existsIn(previousFormatVersion)
                && existsIn(versions.getFormatVersion())
                && recovery.existsIn(versions.getFormatVersion())
                && generations.getLostGeneration() > 0
                && recovery.getStage() != RecoveryStage.ORPHANS) {
            orphans.recordUpgrade(
                    generations.getLostGeneration(),
                    generations.getGeneration(),
                    IntStream.range(0, shardCount).filter(this::hasBacklog));
        }
    }

    private boolean hasBacklog(int destinationShard) {
        OutboundPair pair = outbox.getPair(destinationShard);
        return pair.getAcknowledgedCount() < pair.getSentCount();
    }
}
