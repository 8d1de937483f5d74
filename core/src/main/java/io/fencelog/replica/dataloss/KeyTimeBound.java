package io.fencelog.replica.dataloss;

import io.fencelog.protocol.Command;
import io.fencelog.protocol.CommandType;
import io.fencelog.replica.core.ReplicaContext;
import io.fencelog.replica.core.ReplicaCore;
import io.fencelog.replica.serve.ProposalQueue;
import io.fencelog.replica.state.OrphanState;
import io.fencelog.replica.state.ShardState;

/**
 * Logs an upper bound of the times in a leader's keys once one is more than {@link #MAX_CLOCK_SKEW_MILLIS} ahead of the log. The
 * bound outlasts the key index, so that such a key does not count as new after a {@link KeyAbandonment}.
 */
final class KeyTimeBound {
    /** How far the time in a key may be ahead of the cluster's clocks without a logged bound. */
    static final long MAX_CLOCK_SKEW_MILLIS = 60_000;

    private static final long CHECK_INTERVAL_MILLIS = 100;

    private final ReplicaCore replica;
    private final ReplicaContext context;
    private final ShardState state;
    private final ProposalQueue proposals;
    private long nextCheckMillis = Long.MIN_VALUE;

    KeyTimeBound(ReplicaCore replica, ReplicaContext context, ProposalQueue proposals) {
        this.replica = replica;
        this.context = context;
        this.proposals = proposals;
        state = replica.getState();
    }

    void tick() {
        if (context.getNowMillis() < nextCheckMillis || !state.supports(CommandType.RECORD_KEY_LOSS)) {
            return;
        }
        nextCheckMillis = context.getNowMillis() + CHECK_INTERVAL_MILLIS;
        long maxTimeMillis = Math.max(
                replica.getKeyIndex().findMaxTimeMillis(),
                state.getKeys().getTimes().getMaxCreatedAtMillis());
        if (maxTimeMillis > state.getTimestampMillis() + MAX_CLOCK_SKEW_MILLIS
                && maxTimeMillis > state.getOrphans().getKeyTimeBoundMillis()) {
            nextCheckMillis = Long.MAX_VALUE;
            // With the margin, a caller whose clock stays ahead causes one entry per minute.
            proposals.add(
                    new Command.RecordKeyLoss(OrphanState.KEY_TIME_BOUND, maxTimeMillis + MAX_CLOCK_SKEW_MILLIS),
                    reply -> nextCheckMillis = Long.MIN_VALUE);
        }
    }
}
