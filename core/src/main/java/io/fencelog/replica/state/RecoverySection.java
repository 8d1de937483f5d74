package io.fencelog.replica.state;

import io.fencelog.api.ErrorCode;
import io.fencelog.api.StateMachine;
import io.fencelog.api.table.Hashing;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.ReplicatedFormat;
import io.fencelog.protocol.Reply;
import java.io.DataInputStream;
import java.io.IOException;

/** The replicated {@link RecoveryStage} of a data shard. Snapshots and the state hash hold its ordinal. */
@SuppressWarnings("EnumOrdinal")
final class RecoverySection implements StateSection {
    private final boolean isDataShard;
    private final Versions versions;
    private final GenerationHistory generations;
    private final KeyState keys;
    private final OrphanState orphans;
    private RecoveryStage stage = RecoveryStage.OPEN;

    RecoverySection(
            boolean isDataShard, Versions versions, GenerationHistory generations, KeyState keys, OrphanState orphans) {
        this.isDataShard = isDataShard;
        this.versions = versions;
        this.generations = generations;
        this.keys = keys;
        this.orphans = orphans;
    }

    RecoveryStage getStage() {
        return stage;
    }

    /** Follows each loss of history, in any stage. */
    void closeShard() {
        if (stage == RecoveryStage.OPEN) {
            orphans.clearSkippedShards();
        }
        if (existsIn(versions.getFormatVersion())) {
            stage = RecoveryStage.ORPHANS;
        }
    }

    @Override
    public boolean existsIn(int formatVersion) {
        return isDataShard && formatVersion >= ReplicatedFormat.V3;
    }

    @Override
    public StateMachine.Snapshot snapshot() {
        return StateMachine.Snapshot.ofLongs(stage.ordinal());
    }

    @Override
    public void restore(DataInputStream input) throws IOException {
        stage = RecoveryStage.values()[(int) input.readLong()];
    }

    @Override
    public long extendHash(long hash) {
        return Hashing.combine(hash, stage.ordinal());
    }

    @Override
    public void addCommands(CommandTable commands) {
        commands.add(Command.FinishOrphans.class, finish -> finishOrphans(finish.generation()));
        commands.add(Command.ReconcileKeys.class, this::reconcileKeys);
        commands.add(Command.OpenShard.class, this::openShard);
    }

    private Reply finishOrphans(long generation) {
        if (generation != generations.getLostGeneration()) {
            return new Reply.Failure(
                    ErrorCode.INVALID_REQUEST,
                    "generation=" + generation + " is not the shard's generation=" + generations.getLostGeneration());
        }
        if (stage == RecoveryStage.ORPHANS) {
            stage = RecoveryStage.REPLAYS;
        }
        return new Reply.Done();
    }

    private Reply reconcileKeys(Command.ReconcileKeys reconciliation) {
        // The abandoned keys have yet to be replayed.
        boolean opensShard = reconciliation.abandonedCount() == 0;
        if (opensShard && stage == RecoveryStage.ORPHANS) {
            return new Reply.Failure(
                    ErrorCode.UNAVAILABLE,
                    "the shard has yet to identify the orphaned credits of generation="
                            + generations.getLostGeneration());
        }
        Reply reply = keys.reconcileKeys(reconciliation, generations.getLostGeneration());
        if (opensShard && reply instanceof Reply.Done) {
            stage = RecoveryStage.OPEN;
        }
        return reply;
    }

    private Reply openShard(Command.OpenShard opening) {
        Reply reply = reconcileKeys(new Command.ReconcileKeys(opening.generation(), 0));
        if (reply instanceof Reply.Done && generations.getLostGeneration() != 0) {
            keys.acceptKeysSince(opening.newKeysSinceMillis());
        }
        return reply;
    }
}
