package io.fencelog.replica.serve;

import io.fencelog.api.ErrorCode;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.Generation;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Setting;
import io.fencelog.replica.core.ReplicaContext;
import io.fencelog.replica.core.ReplicaCore;
import io.fencelog.replica.core.TimestampSource;
import io.fencelog.replica.state.ShardState;
import java.util.function.Consumer;

/**
 * Advances a shard's key clock while it leads. The clock starts at the logged time at which the retention was set, and then gains no
 * more than the loop time for which leaders have run. So no jump of any clock expires a key.
 */
public final class KeyExpiry implements LeaderTask {
    /** Bounds the time that the clock loses at a change of leader. */
    private static final long MAX_INTERVAL_MILLIS = 60_000;

    private static final int INTERVALS_PER_RETENTION = 16;

    private final ReplicaCore replica;
    private final ReplicaContext context;
    private final ShardState state;
    private final ProposalQueue proposals;
    private final long term;

    /** The start of the clock for a retention that an earlier release has set, which recorded no time. */
    private final long defaultStartMillis;

    private long proposalMillis;
    private long nextCheckMillis;

    public KeyExpiry(ReplicaCore replica, ReplicaContext context, ProposalQueue proposals) {
        this.replica = replica;
        this.context = context;
        this.proposals = proposals;
        state = replica.getState();
        term = replica.getTerm();
        defaultStartMillis = state.getTimestampMillis() == 0 ? Long.MAX_VALUE : state.getTimestampMillis();
        proposalMillis = context.getNowMillis();
    }

    @Override
    public void tick() {
        if (context.getNowMillis() < nextCheckMillis || !canExpireKeys()) {
            return;
        }
        nextCheckMillis = context.getNowMillis() + context.tuning().quorumTimeoutMillis() / 2;
        long retentionMillis = context.host().getMetadata().getSetting(Setting.KEY_RETENTION_MILLIS);
        long clockMillis = state.getKeys().getClockMillis();
        if (retentionMillis == 0 || !state.hasKeys()) {
            if (clockMillis != 0) {
                proposeExpiry(new Command.ExpireKeys(0, 0));
            }
            return;
        }
        long nowMillis = context.getNowMillis();
        long wallMillis = context.host().getTimestampSource().findTimestampMillis(replica.getMembership());
        long elapsedMillis = nowMillis - proposalMillis;
        if (wallMillis != TimestampSource.UNKNOWN
                && (clockMillis == 0
                        || elapsedMillis >= Math.min(MAX_INTERVAL_MILLIS, retentionMillis / INTERVALS_PER_RETENTION))) {
            long limitMillis =
                    clockMillis == 0 ? getStartMillis(context.host().getMetadata()) : clockMillis + elapsedMillis;
            proposeExpiry(
                    new Command.ExpireKeys(Math.max(clockMillis, Math.min(wallMillis, limitMillis)), retentionMillis));
        }
    }

    /**
     * Runs {@code opening} once the current retention is applied through the start of the generation. The logged retention is
     * not used, because the lost history may have changed it; {@code KeyState.findPossibleLoss} refuses the keys that expired
     * under a shorter one. A failure goes to {@code callback}.
     */
    public void restoreHorizon(long requestedGeneration, Consumer<Reply> callback, Runnable opening) {
        long generation = state.getLostGeneration();
        if (canExpireKeys() || requestedGeneration != generation) {
            opening.run();
            return;
        }
        context.host().readMetadata(metadata -> {
            long wallMillis = context.host().getTimestampSource().findTimestampMillis(replica.getMembership());
            if (metadata == null
                    || wallMillis == TimestampSource.UNKNOWN
                    || replica.getTerm() != term
                    || !replica.isServing()) {
                callback.accept(
                        new Reply.Failure(
                                ErrorCode.UNAVAILABLE,
                                "shard=" + replica.getShard()
                                        + " opens only after its leader has read idempotencyKeyRetentionMillis from the metadata shard"));
                return;
            }
            long clockMillis = Math.max(
                    state.getKeys().getClockMillis(), Math.min(wallMillis, Generation.getStartMillis(generation)));
            long retentionMillis = metadata.getSetting(Setting.KEY_RETENTION_MILLIS);
            if (retentionMillis > 0) {
                replica.propose(new Command.ExpireKeys(clockMillis, retentionMillis));
            }
            opening.run();
            replica.requestFlush();
        });
    }

    /** Until a loss of history is reconciled, a lost key must stay valid for its replay. */
    private boolean canExpireKeys() {
        return replica.canEnforceRetention() && state.getKeys().isReconciled(state.getLostGeneration());
    }

    private long getStartMillis(ClusterMetadata metadata) {
        return metadata.settings().getOrDefault(ClusterMetadata.KEY_CLOCK_START_KEY, defaultStartMillis);
    }

    /**
     * Proposes {@code expiry} if a linearizable read, which starts after its clock was taken, confirms its retention and the
     * cached start of the clock.
     */
    private void proposeExpiry(Command.ExpireKeys expiry) {
        long dueMillis = nextCheckMillis;
        long requestMillis = context.getNowMillis();
        long startMillis = getStartMillis(context.host().getMetadata());
        nextCheckMillis = Long.MAX_VALUE;
        context.host().readMetadata(metadata -> {
            if (metadata == null
                    || metadata.getSetting(Setting.KEY_RETENTION_MILLIS) != expiry.retentionMillis()
                    || getStartMillis(metadata) != startMillis
                    || replica.getTerm() != term
                    || !canExpireKeys()) {
                nextCheckMillis = dueMillis;
                return;
            }
            proposalMillis = requestMillis;
            proposals.add(expiry, reply -> nextCheckMillis = dueMillis);
            replica.requestFlush();
        });
    }
}
