package io.fencelog.replica;

import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.replica.core.Applier;
import io.fencelog.replica.core.ApplyWorkers;
import io.fencelog.replica.core.ReplicaContext;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Decides when, and on which thread, a replica applies its committed entries: during its flush, after the iteration's output, or on a worker. */
public final class ApplyDriver {
    /** A follower applies this much on the event loop ahead of the iteration's output, if its leader's replies wait and no worker takes it. */
    private static final int MAX_IMMEDIATE_APPLY_BYTES = 16 << 10;

    private final Replica replica;
    private final ReplicaOwner owner;
    private final ReplicaContext context;
    private final Applier applier;
    private @Nullable Runnable sendListener;
    private boolean applyRequested;

    ApplyDriver(Replica replica, ReplicaOwner owner, ReplicaContext context, Applier applier) {
        this.replica = replica;
        this.owner = owner;
        this.context = context;
        this.applier = applier;
    }

    /** Applies at least one committed entry on the event loop, and more until {@code isOver}. Returns whether more can follow at once. */
    public boolean applyEntries(BooleanSupplier isOver) {
        if (replica.getHaltReason() != null) {
            return false;
        }
        LeaderService service = replica.getService();
        applier.applyEntries(service == null ? null : service.proposals, isOver);
        if (sendListener != null) {
            sendListener.run();
        }
        return applier.canApply();
    }

    /** Returns whether nothing that a former term as leader has started still refers to the state. */
    public boolean canLendState() {
        return replica.getHaltReason() == null
                && replica.getRaft().getLeader() == null
                && sendListener == null
                && !applier.hasPendingReads();
    }

    /** See {@link Applier#lendState}. Requires {@link #canLendState}. */
    public void lendState(ApplyWorkers workers) {
        applier.lendState(workers, isAwaitedForResults());
    }

    /** Returns false while a {@link ReplicaOwner#requestApply} has entries left. */
    public boolean tryEndApplyRequest() {
        if (applier.getFailure() != null || isAwaitedForResults()) {
            replica.requestFlush();
        }
        applyRequested = replica.hasUnappliedEntries();
        return !applyRequested;
    }

    /** Returns whether a leader's replies wait for this replica to apply its log. */
    public boolean isAwaitedForResults() {
        return replica.getConfirmation().isAwaitedByLeader();
    }

    /** Returns whether the shard's next write waits for this replica to apply its log, as its new or likely leader. */
    public boolean isAwaitedAsLeader() {
        return replica.getLeaderId() == NodeInfo.NO_NODE
                ? context.host().getElectionDelayMillis(replica.getShard()) == 0
                : replica.isLeading() && replica.getService() == null;
    }

    /** Returns whether an entry of an earlier term is committed but not applied, as after a restart. */
    public boolean hasBacklogOfEarlierTerm() {
        return replica.getUnappliedBytes() > 0
                && replica.getRaft()
                                .getLog()
                                .getBaseAt(replica.getAppliedIndex() + 1)
                                .term()
                        < replica.getTerm();
    }

    /** Applies what a reply waits for, until {@code isOver}, and schedules the rest. Returns whether more can follow at once. */
    boolean applyDuringFlush(BooleanSupplier isOver) {
        if (isAwaitedForResults()) {
            applier.recallFinishedState();
            if (applier.canApply() && canLendState()) {
                owner.offerToWorkers(replica, isOver.getAsBoolean());
            }
        }
        if (!replica.hasUnappliedEntries()) {
            return false;
        }
        if (replica.isLeading() || replica.getShard() == ClusterMetadata.METADATA_SHARD || canReportAtOnce(isOver)) {
            return replica.getConfirmation().permitsApply() && applyEntries(isOver);
        }
        if (!applyRequested) {
            applyRequested = true;
            owner.requestApply(replica);
        }
        return false;
    }

    void setSendListener(@Nullable Runnable listener) {
        sendListener = listener;
    }

    boolean hasSendListener() {
        return sendListener != null;
    }

    /** A follower that applies more slowly than its leader drops entries, which the leader sends again. */
    boolean isSaturated() {
        return applyRequested
                && context.host().getUnappliedBytes() > 3 * context.tuning().maxUncommittedBytes();
    }

    private boolean canReportAtOnce(BooleanSupplier isOver) {
        return isAwaitedForResults()
                && !applier.isStateLent()
                && replica.getUnappliedBytes() <= MAX_IMMEDIATE_APPLY_BYTES
                && !isOver.getAsBoolean();
    }
}
