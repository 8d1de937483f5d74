package io.fencelog.replica.serve;

import io.fencelog.protocol.Command;
import io.fencelog.replica.core.ReplicaContext;
import io.fencelog.replica.core.ReplicaCore;
import io.fencelog.replica.core.TimestampSource;
import io.fencelog.replica.state.ShardState;

/** Logs the time once the state machine's next deadline has passed, since the logged time of an idle shard stands still. */
public final class MachineDeadlines implements LeaderTask {
    private final ReplicaCore replica;
    private final ReplicaContext context;
    private final ProposalQueue proposals;
    private boolean isProposed;

    public MachineDeadlines(ReplicaCore replica, ReplicaContext context, ProposalQueue proposals) {
        this.replica = replica;
        this.context = context;
        this.proposals = proposals;
    }

    @Override
    public void tick() {
        ShardState state = replica.getState();
        long deadlineMillis = state.getMachineDeadlineMillis();
        if (isProposed || deadlineMillis == Long.MAX_VALUE || !replica.canEnforceRetention()) {
            return;
        }
        long wallMillis = context.host().getTimestampSource().findTimestampMillis(replica.getMembership());
        if (wallMillis != TimestampSource.UNKNOWN
                && deadlineMillis <= Math.max(wallMillis, state.getTimestampMillis())) {
            isProposed = true;
            proposals.add(new Command.AdvanceTime(), reply -> isProposed = false);
            replica.requestFlush();
        }
    }
}
