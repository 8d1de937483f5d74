package io.fencelog.replica;

import io.fencelog.api.ErrorCode;
import io.fencelog.protocol.CatchUpMessage;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.Generation;
import io.fencelog.protocol.LogEntry;
import io.fencelog.protocol.Membership;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.protocol.RaftMessage;
import io.fencelog.protocol.ReplicatedFormat;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.raft.Leader;
import io.fencelog.raft.Leadership;
import io.fencelog.raft.LogBase;
import io.fencelog.raft.PeerProbes;
import io.fencelog.raft.Raft;
import io.fencelog.raft.RaftOwner;
import io.fencelog.replica.confirm.Confirmation;
import io.fencelog.replica.core.AppliedState;
import io.fencelog.replica.core.IndexRange;
import io.fencelog.replica.core.ReplicaContext;
import io.fencelog.replica.core.ReplicaCore;
import io.fencelog.replica.core.ReplicaMetrics;
import io.fencelog.replica.core.StageTimer;
import io.fencelog.replica.dataloss.OrphanStatus;
import io.fencelog.replica.state.EntryBuilder;
import io.fencelog.replica.transfer.CatchUp;
import io.fencelog.storage.ShardStore;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One shard on one node. It composes the parts of a replica, passes them its inputs, and serves requests while it leads. */
public final class Replica extends ReplicaCore {
    private static final Logger LOG = LoggerFactory.getLogger(Replica.class);

    private final ReplicaOwner owner;
    private final UncommittedRecordCounter uncommitted;
    private final CatchUp catchUp;
    private final Confirmation confirmation;
    private final ApplyDriver applyDriver;
    private final ReplicaFlusher flusher;
    private final MessageEndpoint messageEndpoint;

    private @Nullable LeaderService service;
    private int reportedLeaderId = NodeInfo.NO_NODE;
    private long reportedTerm;
    private boolean tickRequested;

    /** Creates a replica. If {@code stored}, blocks while it loads the snapshot and replays the log. */
    public Replica(
            int shard, long bootId, ReplicaOwner owner, ReplicaContext context, ShardStore store, boolean stored) {
        super(shard, bootId, context, store, stored, Confirmation.createQueryRunner(context));
        this.owner = owner;
        uncommitted = new UncommittedRecordCounter(log);
        catchUp = new CatchUp(this, context, store);
        confirmation = new Confirmation(this, context, applier, queryRunner);
        applyDriver = new ApplyDriver(this, owner, context, applier);
        flusher = new ReplicaFlusher(this, owner, applier);
        messageEndpoint = new MessageEndpoint(this);
    }

    @Override
    protected RaftOwner createRaftOwner() {
        return new ReplicaRaftOwner(this, context, store);
    }

    /** Writes the first state of a founding member. */
    public static void bootstrap(ShardStore store, Membership membership, int formatVersion) {
        // Every founder must write the same entry, so it has no timestamp and does not depend on the machine's jar.
        byte[] raise = EntryBuilder.encode(0, List.of(new Command.RaiseVersion(formatVersion, 1)));
        Raft.bootstrap(store, membership, formatVersion == ReplicatedFormat.V1 ? List.of() : List.of(raise));
    }

    public void onMessage(int senderId, RaftMessage message) {
        int entryCount = message instanceof RaftMessage.AppendEntries append
                ? append.entries().size()
                : 0;
        boolean dropped = entryCount > 0 && (context.admission().isStorageSaturated() || applyDriver.isSaturated());
        if (message instanceof RaftMessage.ResultReport report) {
            confirmation.onReport(senderId, report);
            requestFlush();
        } else if (message instanceof RaftMessage.QueryReport report) {
            confirmation.onReport(senderId, report);
            requestFlush();
        } else if (haltReason == null && !dropped) {
            if (message instanceof RaftMessage.ResultQuery query) {
                confirmation.onResultQuery(senderId, query.index());
            } else if (message instanceof RaftMessage.CommitRequest request) {
                confirmation.onResultQuery(senderId, request.index());
            }
            raft.onMessage(senderId, message);
            onRaftInput();
            if (message instanceof RaftMessage.QueryCheck check && raft.canConfirmLeader(senderId, check.term())) {
                queryRunner.addCheck(check);
            }
        }
    }

    public void onMessage(int senderId, CatchUpMessage message) {
        requestTick();
        catchUp.onMessage(senderId, message);
        if (service != null && message instanceof CatchUpMessage.ChunkReply reply) {
            service.dataLoss.onReply(senderId, reply);
        }
    }

    /** Continues with the probes that this process sent while it loaded the replica. Precedes every other input. */
    public void adoptProbes(PeerProbes probes) {
        if (haltReason == null) {
            raft.adoptProbes(probes);
            onRaftInput();
        }
    }

    public void onPeerLoading(int nodeId) {
        raft.onPeerLoading(nodeId);
    }

    public void onLeaderHeartbeat(int leaderId, long term) {
        if (haltReason == null) {
            raft.onLeaderHeartbeat(leaderId, term);
            if (tickRequested || hasLeaderChanged()) {
                onRaftInput();
            }
        }
    }

    public void onLeaderWithdrawn(long term) {
        if (haltReason == null) {
            raft.onLeaderWithdrawn(term);
            onRaftInput();
        }
    }

    public void onPeerDisconnected(int nodeId) {
        if (haltReason == null) {
            raft.onPeerDisconnected(nodeId);
            onRaftInput();
        }
    }

    /** See {@link Raft#probePeers}. */
    public void probePeers() {
        raft.probePeers();
    }

    @Override
    public void requestTick() {
        if (!tickRequested) {
            tickRequested = true;
            owner.requestTick(this);
        }
    }

    /** Returns whether this replica is steady: it has halted, or it lacks nothing and follows a leader or is an idle one. */
    public boolean tryEndTickRequest(boolean isLeaderIdle) {
        boolean needsLeaderTicks = !(isLeaderIdle && isServing());
        tickRequested = (applyDriver.hasSendListener() && needsLeaderTicks)
                || (haltReason == null
                        && ((raft.getLeader() != null && needsLeaderTicks)
                                || !raft.hasCurrentHistory()
                                || raft.isRecovering()
                                || !isHistoryComplete()
                                || !catchUp.isIdle()));
        return !tickRequested;
    }

    public void tick() {
        if (haltReason != null) {
            return;
        }
        raft.tick();
        onRaftInput();
        if (service != null) {
            service.tick();
        }
        snapshots.tick();
        catchUp.tick();
    }

    /** Returns whether {@link #getState} would interrupt a worker. */
    public boolean isStateLent() {
        return applier.isStateLent();
    }

    /** Returns the size of the committed entries that are not applied. */
    public long getUnappliedBytes() {
        return hasUnappliedEntries() ? log.getBytesBetween(getAppliedIndex(), log.getCommitIndex()) : 0;
    }

    @Override
    public void serve(Request request, Consumer<Reply> callback) {
        if (isTied()) {
            callback.accept(
                    new Reply.Failure(
                            ErrorCode.UNAVAILABLE,
                            "the replicas of shard=" + shard
                                    + " have different states, and no majority decides; restart the wrong ones on empty directories"));
            return;
        }
        StageTimer timer = context.metrics().startTimer(request);
        Consumer<Reply> confirmed = timer.endStageAtReply(StageTimer.Stage.CONFIRMATION, callback);
        Consumer<Reply> applied = reply -> confirmation.holdReply(request, reply, confirmed);
        Objects.requireNonNull(service).serve(request, timer.endStageAtReply(StageTimer.Stage.COMMIT, applied));
        requestFlush();
    }

    @Override
    public void propose(Command command) {
        Objects.requireNonNull(service).proposals.add(command, reply -> {});
        requestFlush();
    }

    /** Drops about {@code bytes} of applied entries from memory. Only with {@code overridePin} may that end a pin. */
    public void evictLog(long bytes, boolean overridePin) {
        long pinnedIndex =
                overridePin ? Long.MAX_VALUE : Math.min(snapshots.getPinnedIndex(), catchUp.getPinnedIndex());
        applier.evictLog(bytes, Math.min(getAppliedIndex(), pinnedIndex));
    }

    /** See {@code ConflictResolver.prepareRemoval}. */
    public void prepareRemoval(int leaderId, Runnable callback) {
        requestTick();
        catchUp.prepareRemoval(leaderId, callback);
    }

    /** Ends all activity, and answers waiting requests with {@code SHARD_HALTED}. */
    public void halt(String reason) {
        applier.recallState();
        haltReason = reason;
        catchUp.stopSnapshotTransfers();
        confirmation.failReplies();
        stopService(new Reply.Failure(ErrorCode.SHARD_HALTED, reason));
        queryRunner.dropChecks();
    }

    /** Records evidence that the disk was rolled back. */
    public void recordLoss() {
        raft.recordLoss();
    }

    @Override
    public void observeGeneration(long generation) {
        if (haltReason == null && generation > Generation.of(getTerm())) {
            raft.observeGeneration(generation);
            onRaftInput();
        }
    }

    /** Requires that {@code previousIndex} is not below the commit index. */
    public List<LogEntry> getEntriesAfter(long previousIndex) {
        return log.getEntriesAfter(previousIndex);
    }

    /** See {@link Raft#forceMembership}. */
    public void forceMembership(long generation, long keptIndex, Membership membership) {
        LOG.warn(
                "shard={}: starting generation={} after keptIndex={} of {}",
                shard,
                generation,
                keptIndex,
                getLogStatus());
        raft.forceMembership(generation, keptIndex, membership);
        onRaftInput();
    }

    @Override
    public @Nullable Leadership findLeadership() {
        return service == null ? null : service.leader;
    }

    /** Returns whether the replay at start-up computed other results than the segments hold. */
    public boolean hasReplayMismatch() {
        return !getMismatchedIndexes().isEmpty();
    }

    /** Returns the entries whose stored results this boot has compared with their replay. */
    public IndexRange getReplayedIndexes() {
        return applier.getReplayedIndexes();
    }

    /** Returns the first and the last of {@link #getReplayedIndexes} whose results differed. */
    public IndexRange getMismatchedIndexes() {
        return applier.getMismatchedIndexes();
    }

    @Override
    public boolean isServing() {
        return service != null && applier.getFailure() == null;
    }

    public ReplicaStatus getStatus() {
        return ReplicaStatusCollector.collectStatus(context.raft().nodeId(), this, uncommitted.countRecords());
    }

    /** Returns the heap size of the applied entries in memory. */
    public long getCachedBytes() {
        return haltReason == null ? applier.getCachedBytes(getAppliedIndex()) : 0;
    }

    /** Returns whether this replica lacks entries, records or keys that a peer may have. */
    public boolean isCatchingUp() {
        return isLogEmpty()
                || !isDiskVerified()
                || (!isHistoryComplete() && getCatchUp().getLostRecords().findProblem() == null);
    }

    /** Returns whether this replica needs chunks of a snapshot, of history or of keys. */
    public boolean isFetching() {
        return !isHistoryComplete() || catchUp.isReceivingSnapshot();
    }

    /** Returns whether the records may be the only source of some idempotency keys. */
    public boolean needsRecordsForKeys() {
        return !hasAllKeys() || getKeyIndex().needsRestoration() || getState().needsSpellingScan();
    }

    public long countMissingRecords() {
        return catchUp.countMissingRecords();
    }

    public Confirmation getConfirmation() {
        return confirmation;
    }

    public ApplyDriver getApplyDriver() {
        return applyDriver;
    }

    public ReplicaFlusher getFlusher() {
        return flusher;
    }

    public MessageEndpoint getMessageEndpoint() {
        return messageEndpoint;
    }

    /** Returns null unless this replica leads and has applied its term fence. */
    @Nullable
    LeaderService getService() {
        return service;
    }

    CatchUp getCatchUp() {
        return catchUp;
    }

    @Nullable
    OrphanStatus findOrphanStatus() {
        return service == null ? null : service.dataLoss.findOrphanStatus();
    }

    public int countWaitingRequests() {
        return service == null
                ? 0
                : service.proposals.getWaitingCount()
                        + service.reads.getWaitingCount()
                        + confirmation.countHeldReplies();
    }

    @Override
    public void requestFlush() {
        flusher.requestFlush();
    }

    @Override
    public void installSnapshot(LogBase base, long donorTerm, AppliedState loaded) {
        if (haltReason != null) {
            return;
        }
        applier.recallState();
        if (raft.installSnapshot(base, donorTerm, () -> {
            context.host().getStateVerifier().markStateAsCopied(shard, base.index());
            return store.installReceivedSnapshot();
        })) {
            LOG.info(
                    "shard={}: installed a snapshot at index={} over appliedIndex={}",
                    shard,
                    base.index(),
                    getAppliedIndex());
            confirmation.failReplies();
            applier.replaceState(loaded);
            snapshots.onSnapshotInstalled();
            catchUp.onSnapshotInstalled();
            context.metrics().count(ReplicaMetrics.Event.SNAPSHOTS_INSTALLED, 1);
        }
        onRaftInput();
    }

    @Override
    public void requestReset() {
        owner.resetReplica(this);
    }

    private boolean hasLeaderChanged() {
        return raft.getLeaderId() != reportedLeaderId || raft.getTerm() != reportedTerm;
    }

    /** Has a serving leader follow a raise of the cluster version. Any other leader does so before it serves. */
    public void raiseFormat() {
        if (getState().getFormatVersion() < context.selectReplicatedFormat()) {
            propose(new Command.RaiseVersion(context.selectReplicatedFormat(), 1));
        }
    }

    boolean hasUnappliedEntries() {
        return haltReason == null && getAppliedIndex() < log.getCommitIndex();
    }

    /** Invariant: the service never outlives its {@link Leader}, which would append to the log of a later term. */
    private void onRaftInput() {
        requestFlush();
        queryRunner.setTerm(raft.getTerm());
        if (service != null && service.leader != raft.getLeader()) {
            stopService(
                    raft.getTerm() == reportedTerm
                            ? new Reply.Failure(ErrorCode.NO_QUORUM, "the leader lost contact with a majority")
                            : new Reply.Failure(ErrorCode.LEADER_CHANGED, "the leader's term ended"));
        }
        if (hasLeaderChanged()) {
            requestTick();
            reportedLeaderId = raft.getLeaderId();
            reportedTerm = raft.getTerm();
            owner.onLeaderChanged(this);
        }
    }

    /**
     * Returns whether this replica started to serve, or proposed the cluster version's format. Invariant: a leader starts to serve only in that
     * format, so the rules from before cluster version 1 apply only to entries that earlier releases logged.
     */
    boolean tryStartService() {
        Leader leader = raft.getLeader();
        if (service != null || leader == null || getAppliedIndex() < leader.getFenceIndex()) {
            return false;
        }
        if (getState().getFormatVersion() < context.selectReplicatedFormat()) {
            if (log.getLastIndex() > getAppliedIndex()) {
                return false;
            }
            leader.propose(EntryBuilder.encode(
                    getState().getTimestampMillis(),
                    List.of(new Command.RaiseVersion(context.selectReplicatedFormat(), 1))));
            return true;
        }
        service = new LeaderService(this, context, applier.getApplied(), leader, catchUp, confirmation);
        context.metrics()
                .count(
                        leader.isTransferred() ? ReplicaMetrics.Event.LEADER_TRANSFERS : ReplicaMetrics.Event.ELECTIONS,
                        1);
        owner.onLeaderChanged(this);
        return true;
    }

    private void stopService(Reply.Failure failure) {
        LeaderService stopped = service;
        service = null;
        if (stopped != null) {
            stopped.stop(failure);
            confirmation.failQueries(failure);
        }
    }
}
