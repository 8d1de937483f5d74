package io.fencelog.replica;

import io.fencelog.raft.Raft;
import io.fencelog.replica.confirm.Confirmation;
import io.fencelog.replica.core.Applier;
import java.util.function.BooleanSupplier;

/** Turns a replica's inputs of one loop iteration into entries, messages and replies. A replica without input is not flushed. */
public final class ReplicaFlusher {
    private final Replica replica;
    private final ReplicaOwner owner;
    private final Raft raft;
    private final Applier applier;
    private final ApplyDriver applyDriver;
    private final Confirmation confirmation;
    private boolean isFlushRequested;
    private boolean hasPendingWrites;
    private boolean isAwaitingFsync;

    /** When a replica needs its next flush, unless it requests an earlier one. */
    public enum NextFlush {
        NOW,
        NEXT_ITERATION,

        /** The caller calls {@link #onFsync} after the next one, and is not told this again until then. */
        AFTER_FSYNC,
        ON_REQUEST
    }

    ReplicaFlusher(Replica replica, ReplicaOwner owner, Applier applier) {
        this.replica = replica;
        this.owner = owner;
        this.applier = applier;
        raft = replica.getRaft();
        applyDriver = replica.getApplyDriver();
        confirmation = replica.getConfirmation();
    }

    /** Begins a flush: proposes and sends what is due. */
    public void beginFlush(long durableWriteId) {
        if (isHalted()) {
            return;
        }
        LeaderService service = replica.getService();
        long previousIndex = raft.getLog().getLastIndex();
        if (service != null) {
            service.pacer.beginFlush();
            if (!service.pacer.isHolding()) {
                service.proposals.proposeQueued();
            }
        }
        hasPendingWrites = raft.flush(durableWriteId);
        if (service != null) {
            service.pacer.timeCommit(previousIndex);
        }
    }

    /** Ends a flush: a leader applies entries until {@code isOver}, and answers the requests that waited for them. */
    public NextFlush finishFlush(BooleanSupplier isOver) {
        confirmation.flushIfSaturated();
        boolean canApply = applyDriver.applyDuringFlush(isOver);
        if (!isHalted() && applier.getFailure() != null) {
            replica.halt(applier.getFailure());
        }
        if (isHalted()) {
            isFlushRequested = false;
            return NextFlush.ON_REQUEST;
        }

        confirmation.reportQueryAnswers();
        boolean isDue = replica.tryStartService();
        LeaderService service = replica.getService();
        boolean isPaced = service != null && service.pacer.isHolding();
        if (service != null) {
            isDue |= serveReads(service, isPaced);
            if (replica.isServing() && service.proposals.getWaitingCount() > 0) {
                confirmation.requestEarlyReports(service.leader, service.pacer.getCommitNanos());
            }
        }
        confirmation.flush();
        // Replies can produce new requests for this shard, such as the append that waited for an Open.
        isDue |= service != null && !isPaced && service.proposals.isProposalDue();
        if (isDue || (canApply && !isOver.getAsBoolean())) {
            return NextFlush.NOW;
        }
        return scheduleLaterFlush(isPaced
                || canApply
                || hasReadBacklog()
                || (applier.isStateLent() && applyDriver.isAwaitedForResults()));
    }

    /** Follows {@link NextFlush#AFTER_FSYNC}. */
    public void onFsync() {
        isAwaitingFsync = false;
        requestFlush();
    }

    /** Returns whether the last flush left reads for the next one, which no event will announce. */
    public boolean hasReadBacklog() {
        LeaderService service = replica.getService();
        return service != null && service.reads.hasBacklog() && !confirmation.isSaturated();
    }

    void requestFlush() {
        if (!isFlushRequested) {
            isFlushRequested = true;
            owner.requestFlush(replica);
        }
    }

    /** Returns whether polls became due. */
    private boolean serveReads(LeaderService service, boolean isPaced) {
        boolean arePollsDue = !confirmation.isSaturated()
                && service.reads.serveConfirmed(
                        confirmation::isSaturated, () -> isPaced || confirmation.areQueriesSaturated());
        service.deliveryWaits.serveDelivered();
        return arePollsDue;
    }

    private NextFlush scheduleLaterFlush(boolean hasWork) {
        isFlushRequested = hasWork;
        if (hasWork) {
            return NextFlush.NEXT_ITERATION;
        }
        if (hasPendingWrites && !isAwaitingFsync) {
            isAwaitingFsync = true;
            return NextFlush.AFTER_FSYNC;
        }
        return NextFlush.ON_REQUEST;
    }

    private boolean isHalted() {
        return replica.getHaltReason() != null;
    }
}
