package io.fencelog.replica.core;

import io.fencelog.api.StateMachine;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.Generation;
import io.fencelog.protocol.Membership;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.raft.HardState;
import io.fencelog.raft.Leadership;
import io.fencelog.raft.LogBase;
import io.fencelog.raft.LogStatus;
import io.fencelog.raft.Raft;
import io.fencelog.raft.RaftLog;
import io.fencelog.raft.RaftOwner;
import io.fencelog.replica.state.RecordReader;
import io.fencelog.replica.state.RecoveryStage;
import io.fencelog.replica.state.ShardState;
import io.fencelog.storage.ReserveLevel;
import io.fencelog.storage.ShardStore;
import io.fencelog.storage.keys.KeyIndex;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * What the parts of a replica share: its log, consensus, store and applied state. The parts hold this class and never its subclass, which
 * composes them, so the abstract methods are their only calls back to it.
 */
public abstract class ReplicaCore {
    protected final int shard;
    protected final ReplicaContext context;
    protected final ShardStore store;
    protected final RaftLog log;
    protected final Raft raft;
    protected final Applier applier;
    protected final QueryRunner queryRunner;
    protected final SnapshotSaver snapshots;

    /** Set when the state machine fails. A halted replica takes no further part in its shard. */
    protected @Nullable String haltReason;

    private IntPredicate stoppedPairs = destinationShard -> false;

    /** If {@code stored}, blocks while it loads the snapshot and replays the log. */
    protected ReplicaCore(
            int shard, long bootId, ReplicaContext context, ShardStore store, boolean stored, QueryRunner queryRunner) {
        this.shard = shard;
        this.context = context;
        this.store = store;
        this.queryRunner = queryRunner;
        log = new RaftLog(store);
        applier = new Applier(shard, context, store, log, queryRunner);
        HardState hardState = stored ? applier.recover() : HardState.EMPTY;
        raft = new Raft(shard, bootId, context.raft(), createRaftOwner(), store, log, hardState);
        snapshots = new SnapshotSaver(shard, context, store, log, applier);
        haltReason = applier.getFailure();
    }

    /** Called by the constructor, before the subclass has initialized its fields. */
    protected abstract RaftOwner createRaftOwner();

    /** Schedules a flush for the end of this loop iteration. */
    public abstract void requestFlush();

    /** Has every tick visit this replica until it is steady. */
    public abstract void requestTick();

    /** Has the node replace this replica and all of its stored data with an empty, untrusted replica. */
    public abstract void requestReset();

    /** Returns whether this replica leads and has applied its term fence. A failed apply ends that before the flush does. */
    public abstract boolean isServing();

    /** Returns null unless {@link #isServing}. */
    public abstract @Nullable Leadership findLeadership();

    /** Serves a client's request. Requires {@link #isServing}. */
    public abstract void serve(Request request, Consumer<Reply> callback);

    /** Proposes a command of the node's own, whose reply is not needed. Requires {@link #isServing}. */
    public abstract void propose(Command command);

    /** See {@link Raft#observeGeneration}. */
    public abstract void observeGeneration(long generation);

    /** Continues from the received snapshot, whose state is {@code loaded}, unless {@link Raft#installSnapshot} refuses it. */
    public abstract void installSnapshot(LogBase base, long donorTerm, AppliedState loaded);

    public final int getShard() {
        return shard;
    }

    /** Returns the consensus state, for the replica's parts and for checkers. {@code ArchitectureTest} keeps nodes off it. */
    public final Raft getRaft() {
        return raft;
    }

    public final long getTerm() {
        return raft.getTerm();
    }

    /** Returns the leader that this replica is in contact with, or {@link NodeInfo#NO_NODE}. */
    public final int getLeaderId() {
        return raft.getLeaderId();
    }

    /** Returns the latest membership in the log, committed or not. */
    public final Membership getMembership() {
        return log.getMembership();
    }

    /** Returns an index from which {@link #getMembership} is in effect. */
    public final long getMembershipIndex() {
        return log.getMembershipIndex();
    }

    public final LogBase getCommittedPrefix() {
        return log.getBaseAt(log.getCommitIndex());
    }

    /** See {@link RaftLog#restoreCommitIndex}. */
    public final void restoreCommitIndex(long index, long term) {
        log.restoreCommitIndex(index, term);
    }

    public final boolean isLogEmpty() {
        return log.getLastIndex() == 0;
    }

    public final boolean isRecovering() {
        return raft.isRecovering();
    }

    /** See {@link Raft#isAwaitingAdmission}. */
    public final boolean isAwaitingAdmission() {
        return raft.isAwaitingAdmission();
    }

    /** Returns whether this replica has recovered, or does not trust its disk. */
    public final boolean isDiskVerified() {
        return !raft.isRecovering() || !raft.getDiskTrust().isTrusted();
    }

    public final LogStatus getLogStatus() {
        return raft.getLogStatus();
    }

    public final boolean isLeading() {
        return haltReason == null && raft.getLeader() != null;
    }

    public final @Nullable String getHaltReason() {
        return haltReason;
    }

    public final ShardState getState() {
        return applier.getApplied().state;
    }

    public final StateMachine getMachine() {
        return applier.getApplied().machine;
    }

    public final long getAppliedIndex() {
        return applier.getAppliedIndex();
    }

    public final RecordReader getRecordReader() {
        return applier.getApplied().reader;
    }

    /** Returns whether the generation of the term is not applied yet. Until it is, a leader refuses every request. */
    public final boolean isAwaitingGeneration() {
        return Generation.of(getTerm()) > getState().getLostGeneration();
    }

    /** Returns whether this replica serves an open shard. A closed one needs its records and keys for the recovery. */
    public final boolean canEnforceRetention() {
        return isServing() && !isAwaitingGeneration() && getState().getRecoveryStage() == RecoveryStage.OPEN;
    }

    /** See {@link StateVerifier#isTied}. A tied leader refuses every request. */
    public final boolean isTied() {
        return context.host().getStateVerifier().isTied(shard);
    }

    /** See {@link StateVerifier#hasDisputedResults}. Such a replica gives no records or keys to peers. */
    public final boolean hasDisputedResults() {
        return context.host().getStateVerifier().hasDisputedResults(shard);
    }

    /** See {@link StateVerifier#isStateCopied}. */
    public final boolean isStateCopied() {
        return context.host().getStateVerifier().isStateCopied(shard);
    }

    public final ShardStore getStore() {
        return store;
    }

    public final KeyIndex getKeyIndex() {
        return store.getKeyIndex();
    }

    public final boolean hasAllKeys() {
        return getKeyIndex().getGaps().isEmpty();
    }

    public final long countMissingKeys() {
        return getKeyIndex().getGaps().stream()
                .mapToLong(gap -> gap.endOrdinal() - gap.fromOrdinal())
                .sum();
    }

    public final boolean isHistoryComplete() {
        return store.getGaps().isEmpty() && hasAllKeys();
    }

    public final SnapshotSaver getSnapshots() {
        return snapshots;
    }

    /** Starts a snapshot that something waits for. */
    public final void saveSnapshot() {
        saveSnapshot(/* isUrgent= */ true);
    }

    /** Starts to write a snapshot of the applied state, unless one is being written. If {@code isUrgent}, neither is paced. */
    public final void saveSnapshot(boolean isUrgent) {
        if (haltReason == null) {
            snapshots.save(isUrgent);
        }
    }

    /** Returns {@code DISK_FULL} if this node, or a node that a majority needs, has no space for {@code level}; otherwise null. */
    public final Reply.@Nullable Failure findDiskRefusal(ReserveLevel level) {
        return context.admission().findDiskRefusal(getMembership(), level);
    }

    /** See {@link Admission#tryClaimSpace}. */
    public final boolean tryClaimSpace(ReserveLevel level, long bytes) {
        return context.admission().tryClaimSpace(getMembership(), level, bytes);
    }

    /** Returns {@code failure}, with any {@link #findDiskRefusal} at the start of its message. */
    public final Reply.Failure addDiskCause(ReserveLevel level, Reply.Failure failure) {
        Reply.Failure refusal = findDiskRefusal(level);
        return refusal == null
                ? failure
                : new Reply.Failure(failure.code(), refusal.message() + "; " + failure.message());
    }

    /** Sets what tells whether the pair with a destination has stopped. */
    public final void setStoppedPairs(IntPredicate stoppedPairs) {
        this.stoppedPairs = stoppedPairs;
    }

    public final boolean isPairStopped(int destinationShard) {
        return stoppedPairs.test(destinationShard);
    }

    public final int countLiveOtherVoters() {
        return (int) findLivePeerIds().stream()
                .filter(getMembership().voters()::contains)
                .count();
    }

    public final List<Integer> findLivePeerIds() {
        return getMembership().getMembers().stream()
                .filter(nodeId -> nodeId != context.raft().nodeId()
                        && context.raft().peers().isAlive(nodeId))
                .toList();
    }

    /** As {@link ReplicaHost#callShard}. {@code callback} may use the state, also after this replica has stopped leading. */
    public final void callShard(int otherShard, Request request, Consumer<Reply> callback) {
        context.host().callShard(otherShard, request, reply -> {
            applier.recallState();
            callback.accept(reply);
        });
    }

    /** As {@link ReplicaHost#readMetadata}, but {@code callback} may use the state. */
    public final void readMetadata(Consumer<@Nullable ClusterMetadata> callback) {
        context.host().readMetadata(metadata -> {
            applier.recallState();
            callback.accept(metadata);
        });
    }
}
