package io.fencelog.replica;

import io.fencelog.api.ErrorCode;
import io.fencelog.api.StateMachine;
import io.fencelog.protocol.AppliedEntry;
import io.fencelog.protocol.CatchUpMessage;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.Generation;
import io.fencelog.protocol.LogEntry;
import io.fencelog.protocol.Membership;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.protocol.RaftMessage;
import io.fencelog.protocol.ReplicatedFormat;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.raft.HardState;
import io.fencelog.raft.Leader;
import io.fencelog.raft.Leadership;
import io.fencelog.raft.LogBase;
import io.fencelog.raft.LogStatus;
import io.fencelog.raft.PeerProbes;
import io.fencelog.raft.Raft;
import io.fencelog.raft.RaftLog;
import io.fencelog.replica.messages.MessageCommands;
import io.fencelog.replica.state.EntryBuilder;
import io.fencelog.replica.state.RecordReader;
import io.fencelog.replica.state.RecoveryStage;
import io.fencelog.replica.state.ShardState;
import io.fencelog.storage.ReserveLevel;
import io.fencelog.storage.ShardStore;
import io.fencelog.storage.keys.KeyIndex;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One shard on one node. It feeds {@link Raft}, applies what commits, and serves requests while it leads. */
public final class Replica {
    private static final Logger LOG = LoggerFactory.getLogger(Replica.class);

    /** A follower applies this much on the event loop while its leader's replies wait. A worker takes up to two ticks. */
    private static final int MAX_IMMEDIATE_APPLY_BYTES = 16 << 10;

    private final int shard;
    private final ReplicaContext context;
    private final ShardStore store;
    private final RaftLog log;
    private final UncommittedRecordCounter uncommitted;
    private final Raft raft;
    private final Applier applier;
    private final SnapshotSaver snapshots;
    private final CatchUp catchUp;
    private final UnconfirmedReplies unconfirmedReplies;
    private final ResultReporter resultReporter;
    private final ConfirmationQuorum quorum;
    private final UnconfirmedQueries unconfirmedQueries;
    private final QueryRunner queryRunner;

    private @Nullable LeaderService service;
    /** Set when the state machine fails. A halted replica takes no further part in its shard. */
    private @Nullable String haltReason;

    private int reportedLeaderId = NodeInfo.NO_NODE;
    private long reportedTerm;
    private @Nullable IntConsumer sendListener;
    private IntPredicate stoppedPairs = destinationShard -> false;
    private boolean tickRequested;
    private boolean flushRequested;
    private boolean applyRequested;
    private boolean hasInputSinceReplication;
    private boolean writesPending;

    /** When a replica needs its next flush. */
    public enum NextFlush {
        NOW,
        NEXT_ITERATION,
        ON_REQUEST
    }

    /** Creates a replica. If {@code stored}, blocks while it loads the snapshot and replays the log. */
    public Replica(int shard, long bootId, ReplicaContext context, ShardStore store, boolean stored) {
        this.shard = shard;
        this.context = context;
        this.store = store;
        log = new RaftLog(store);
        uncommitted = new UncommittedRecordCounter(log);
        // Twice the window leaves room for repeated checks.
        queryRunner =
                new QueryRunner(2 * UnconfirmedQueries.computeWindowBytes(context), context.time()::getMonotonicMillis);
        applier = new Applier(shard, context, store, log, queryRunner);

        HardState hardState = stored ? applier.recover() : HardState.EMPTY;
        raft = new Raft(
                shard, bootId, context.raft(), new ReplicaRaftOwner(this, context, store), store, log, hardState);
        snapshots = new SnapshotSaver(shard, context, store, log, applier);
        catchUp = new CatchUp(this, context, store);
        quorum = new ConfirmationQuorum(this, context);
        unconfirmedQueries = new UnconfirmedQueries(this, context, quorum);
        unconfirmedReplies = new UnconfirmedReplies(this, context, applier, quorum);
        resultReporter = new ResultReporter(this, context, applier);
        applier.setHashListener(unconfirmedReplies::onEntryApplied);
        haltReason = applier.getFailure();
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
        boolean dropped = entryCount > 0 && (context.admission().isStorageSaturated() || isApplySaturated());
        if (message instanceof RaftMessage.ResultReport report) {
            quorum.setCopied(senderId, report.copied());
            unconfirmedReplies.onReport(senderId, report);
            requestFlush();
        } else if (message instanceof RaftMessage.QueryReport report) {
            quorum.setCopied(senderId, report.copied());
            unconfirmedQueries.onReport(senderId, report);
            requestFlush();
        } else if (haltReason == null && !dropped) {
            if (message instanceof RaftMessage.ResultQuery query) {
                resultReporter.onQuery(senderId, query);
            }
            raft.onMessage(senderId, message);
            onRaftInput();
            if (message instanceof RaftMessage.QueryCheck check && senderId == getLeaderId()) {
                addQueryCheck(check);
            }
        }
    }

    public void onMessage(int senderId, CatchUpMessage message) {
        requestTick();
        catchUp.onMessage(senderId, message);
        if (service != null && message instanceof CatchUpMessage.ChunkReply reply) {
            service.lostKeys.onReply(senderId, reply);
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

    public void requestTick() {
        if (!tickRequested) {
            tickRequested = true;
            context.host().requestTick(this);
        }
    }

    /** Returns whether this replica is steady: it has halted, or it follows a leader and lacks nothing. */
    public boolean tryEndTickRequest() {
        tickRequested = sendListener != null
                || (haltReason == null
                        && (raft.getLeader() != null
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
            service.reads.servePolls();
            unconfirmedQueries.tick();
            service.deliveryWaits.serveWaits();
            service.keyExpiry.tick();
            service.keyAbandonment.tick();
            service.spellingScan.tick();
            service.lostKeys.tick();
            service.orphans.tick();
            service.openingReport.tick();
            service.backupCuts.tick();
        }
        snapshots.tick();
        catchUp.tick();
    }

    /** Begins a flush: proposes and sends what is due. */
    public void beginFlush(long durableWriteId) {
        if (haltReason != null) {
            return;
        }
        if (service != null) {
            service.proposals.proposeQueued();
        }
        writesPending = raft.flush(durableWriteId);
        hasInputSinceReplication = false;
    }

    /** Applies at least one committed entry on the event loop, and more until {@code isOver}. Returns whether more can follow at once. */
    public boolean applyEntries(BooleanSupplier isOver) {
        if (haltReason != null) {
            return false;
        }
        applier.applyEntries(service == null ? null : service.proposals, isOver);
        if (sendListener != null) {
            getState().getMessages().getOutbox().drainRecentDestinations(sendListener);
        }
        return applier.canApply();
    }

    /** Returns whether nothing that a former term as leader has started still refers to the state. */
    public boolean canLendState() {
        return haltReason == null && raft.getLeader() == null && sendListener == null && !applier.hasPendingReads();
    }

    /** See {@link Applier#lendState}. Requires {@link #canLendState}. */
    public void lendState(ApplyWorkers workers) {
        applier.lendState(workers);
    }

    /** Returns whether {@link #getState} would interrupt a worker. */
    public boolean isStateLent() {
        return applier.isStateLent();
    }

    /** Returns false while a {@link ReplicaHost#requestApply} has entries left. */
    public boolean tryEndApplyRequest() {
        if (applier.getFailure() != null || isAwaitedForResults()) {
            requestFlush();
        }
        applyRequested = hasUnappliedEntries();
        return !applyRequested;
    }

    /** Returns the size of the committed entries that are not applied. */
    public long getUnappliedBytes() {
        return hasUnappliedEntries() ? log.getBytesBetween(getAppliedIndex(), log.getCommitIndex()) : 0;
    }

    /** Ends a flush: a leader applies entries until {@code isOver}, and answers the requests that waited for them. */
    public NextFlush finishFlush(BooleanSupplier isOver) {
        if (unconfirmedReplies.isSaturated()) {
            unconfirmedReplies.flush();
        }
        boolean canApply = false;
        if (isAwaitedForResults()) {
            applier.recallFinishedState();
        }
        if (hasUnappliedEntries()) {
            if (raft.getLeader() != null || shard == ClusterMetadata.METADATA_SHARD || canReportAtOnce(isOver)) {
                canApply = unconfirmedReplies.permitsApply() && applyEntries(isOver);
            } else if (!applyRequested) {
                applyRequested = true;
                context.host().requestApply(this);
            }
        }
        if (haltReason == null && applier.getFailure() != null) {
            halt(applier.getFailure());
        }

        if (haltReason == null && queryRunner.hasChecks()) {
            reportQueryAnswers();
        }
        boolean due = haltReason == null && tryStartService();
        if (service != null) {
            due |= !unconfirmedReplies.isSaturated()
                    && service.reads.serveConfirmed(unconfirmedReplies::isSaturated, unconfirmedQueries::isSaturated);
            service.deliveryWaits.serveDelivered();
        }
        if (haltReason == null) {
            unconfirmedReplies.flush();
            resultReporter.flush();
        }
        if (service != null) {
            // Replies can produce new requests for this shard, such as the append that waited for an Open.
            due |= service.proposals.isProposalDue();
        }
        if (haltReason == null && (due || hasInputSinceReplication || (canApply && !isOver.getAsBoolean()))) {
            return NextFlush.NOW;
        }
        flushRequested = haltReason == null && (writesPending || canApply || hasReadBacklog());
        return flushRequested ? NextFlush.NEXT_ITERATION : NextFlush.ON_REQUEST;
    }

    /** Returns whether the last flush left reads for the next one, which no event will announce. */
    public boolean hasReadBacklog() {
        return service != null && service.reads.hasBacklog() && !unconfirmedReplies.isSaturated();
    }

    /** Serves a client's request. Requires {@link #isServing}. */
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
        Objects.requireNonNull(service).serve(request, reply -> {
            if (request instanceof Request.Query query && UnconfirmedQueries.isOutcome(reply)) {
                unconfirmedQueries.addQuery(false, query.query(), reply, callback);
            } else {
                timer.endStage(StageTimer.Stage.COMMIT);
                unconfirmedReplies.addReply(reply, timer.endStageAtReply(StageTimer.Stage.CONFIRMATION, callback));
            }
        });
        requestFlush();
    }

    /** Proposes a command of the node's own, whose reply is not needed. Requires {@link #isServing}. */
    public void propose(Command command) {
        Objects.requireNonNull(service).proposals.add(command, reply -> {});
        requestFlush();
    }

    /** Returns whether this replica serves, in a format with messages, and has logged any loss of history before its term. */
    public boolean canExchangeMessages() {
        return isServing() && getState().hasMessages() && !isAwaitingGeneration();
    }

    /** Returns whether this replica serves an open shard. A closed one needs its records and keys for the recovery. */
    public boolean canEnforceRetention() {
        return isServing() && !isAwaitingGeneration() && getState().getRecoveryStage() == RecoveryStage.OPEN;
    }

    /** Examines the orphans at {@code destinationShard}, and then restarts the pair's stream. Only a serving leader does so. */
    public void reviewPair(int destinationShard) {
        if (service != null) {
            service.orphans.reviewPair(destinationShard);
        }
    }

    /** Sets what tells whether the pair with a destination has stopped. */
    public void setStoppedPairs(IntPredicate stoppedPairs) {
        this.stoppedPairs = stoppedPairs;
    }

    boolean isPairStopped(int destinationShard) {
        return stoppedPairs.test(destinationShard);
    }

    /** Sets what receives the destinations of the messages that each flush has sent. */
    public void setSendListener(@Nullable IntConsumer listener) {
        sendListener = listener;
    }

    /** Tells {@code callback} whether a majority has computed this leader's results and messages so far, within a timeout. */
    public void confirmResults(Consumer<Boolean> callback) {
        if (isServing()) {
            unconfirmedReplies.addBarrier(reply -> callback.accept(reply instanceof Reply.Done));
        } else {
            callback.accept(false);
        }
    }

    /**
     * Tells {@code callback} whether a majority has the same results as this leader, and rebuilds messages with the same
     * {@code hash} from {@code entries}. If it rebuilds others, another voter must deliver them, so this one transfers its role.
     */
    public void confirmRecovery(List<AppliedEntry> entries, byte[] hash, Consumer<Boolean> callback) {
        confirmRecovery(MessageRecovery.encodePage(entries), hash, callback);
    }

    /** As {@link #confirmRecovery(List, byte[], Consumer)}, for an input of {@link MessageRecovery#runCheck}. */
    void confirmRecovery(byte[] check, byte[] hash, Consumer<Boolean> callback) {
        confirmResults(isConfirmed -> {
            LeaderService current = service;
            if (!isConfirmed || current == null || hasDisputedResults()) {
                callback.accept(false);
                return;
            }
            Reply.Value answer = new Reply.Value(hash);
            unconfirmedQueries.addQuery(true, check, answer, reply -> {
                boolean isMatch = reply instanceof Reply.Value value && Arrays.equals(value.bytes(), hash);
                if (!isMatch && reply instanceof Reply.Value) {
                    boolean unused = getMembership().voters().stream().anyMatch(current.leader::transferTo);
                }
                callback.accept(isMatch);
            });
        });
    }

    /** Returns the message commands that join this leader's next entry. Requires {@link #canExchangeMessages}. */
    public MessageCommands openMessageCommands() {
        return Objects.requireNonNull(service).proposals.getMessageCommands();
    }

    /** Proposes the message commands that no entry has taken yet. */
    public void proposeMessageCommands() {
        if (service != null && service.proposals.requestMessageEntry()) {
            requestFlush();
        }
    }

    /** Returns {@code DISK_FULL} if this node, or a node that a majority needs, has no space for {@code level}; otherwise null. */
    public Reply.@Nullable Failure findDiskRefusal(ReserveLevel level) {
        return context.admission().findDiskRefusal(getMembership(), level);
    }

    /** See {@link Admission#tryClaimSpace}. */
    public boolean tryClaimSpace(ReserveLevel level, long bytes) {
        return context.admission().tryClaimSpace(getMembership(), level, bytes);
    }

    /** Returns {@code failure}, with any {@link #findDiskRefusal} at the start of its message. */
    public Reply.Failure addDiskCause(ReserveLevel level, Reply.Failure failure) {
        Reply.Failure refusal = findDiskRefusal(level);
        return refusal == null
                ? failure
                : new Reply.Failure(failure.code(), refusal.message() + "; " + failure.message());
    }

    public long getUnappliedMessageBytes() {
        return service == null ? 0 : service.proposals.getUnappliedMessageBytes();
    }

    public RecordReader getRecordReader() {
        return applier.getApplied().reader;
    }

    /** Starts to write a snapshot of the applied state, unless one is being written. */
    public void saveSnapshot() {
        if (haltReason == null) {
            snapshots.save();
        }
    }

    /** Drops about {@code bytes} of applied entries from memory. Only with {@code overridePin} may that end a pin. */
    public void evictLog(long bytes, boolean overridePin) {
        long pinnedIndex =
                overridePin ? Long.MAX_VALUE : Math.min(snapshots.getPinnedIndex(), catchUp.getPinnedIndex());
        applier.evictLog(bytes, Math.min(getAppliedIndex(), pinnedIndex));
    }

    /** See {@link ConflictResolver#prepareRemoval}. */
    public void prepareRemoval(int leaderId, Runnable callback) {
        requestTick();
        catchUp.prepareRemoval(leaderId, callback);
    }

    /** Ends all activity, and answers waiting requests with {@code SHARD_HALTED}. */
    public void halt(String reason) {
        applier.recallState();
        haltReason = reason;
        catchUp.stopSnapshotTransfers();
        unconfirmedReplies.failAll();
        stopService(new Reply.Failure(ErrorCode.SHARD_HALTED, reason));
    }

    public int getShard() {
        return shard;
    }

    /** Returns the consensus state, for this package and for checkers. {@code ArchitectureTest} keeps nodes off it. */
    public Raft getRaft() {
        return raft;
    }

    public long getTerm() {
        return raft.getTerm();
    }

    /** Returns the leader that this replica is in contact with, or {@link NodeInfo#NO_NODE}. */
    public int getLeaderId() {
        return raft.getLeaderId();
    }

    /** Returns the latest membership in the log, committed or not. */
    public Membership getMembership() {
        return log.getMembership();
    }

    /** Returns an index from which {@link #getMembership} is in effect. */
    public long getMembershipIndex() {
        return log.getMembershipIndex();
    }

    public LogBase getCommittedPrefix() {
        return log.getBaseAt(log.getCommitIndex());
    }

    /** See {@link RaftLog#restoreCommitIndex}. */
    public void restoreCommitIndex(long index, long term) {
        log.restoreCommitIndex(index, term);
    }

    public boolean isLogEmpty() {
        return log.getLastIndex() == 0;
    }

    public boolean isRecovering() {
        return raft.isRecovering();
    }

    /** Returns whether this replica has recovered, or does not trust its disk. */
    public boolean isDiskVerified() {
        return !raft.isRecovering() || !raft.getDiskTrust().isTrusted();
    }

    /** Records evidence that the disk was rolled back. */
    public void recordLoss() {
        raft.recordLoss();
    }

    /** See {@link Raft#observeGeneration}. */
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

    /** Returns whether the generation of the term is not applied yet. Until it is, a leader refuses every request. */
    public boolean isAwaitingGeneration() {
        return Generation.of(getTerm()) > getState().getLostGeneration();
    }

    public LogStatus getLogStatus() {
        return raft.getLogStatus();
    }

    /** Returns null unless {@link #isServing}. */
    public @Nullable Leadership findLeadership() {
        return service == null ? null : service.leader;
    }

    public ShardState getState() {
        return applier.getApplied().state;
    }

    public StateMachine getMachine() {
        return applier.getApplied().machine;
    }

    public long getAppliedIndex() {
        return applier.getAppliedIndex();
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

    /** See {@link StateVerifier#isTied}. A tied leader refuses every request. */
    public boolean isTied() {
        return context.host().getStateVerifier().isTied(shard);
    }

    /** See {@link StateVerifier#hasDisputedResults}. Such a replica gives no records or keys to peers. */
    public boolean hasDisputedResults() {
        return context.host().getStateVerifier().hasDisputedResults(shard);
    }

    public @Nullable String getHaltReason() {
        return haltReason;
    }

    /** Returns whether this replica leads and has applied its term fence. A failed apply ends that before the flush does. */
    public boolean isServing() {
        return service != null && applier.getFailure() == null;
    }

    public boolean isLeading() {
        return haltReason == null && raft.getLeader() != null;
    }

    /** Returns whether the shard's next write waits for this replica to apply its log, as its new or likely leader. */
    public boolean isAwaitedAsLeader() {
        return getLeaderId() == NodeInfo.NO_NODE
                ? context.host().getElectionDelayMillis(shard) == 0
                : isLeading() && service == null;
    }

    public SnapshotSaver getSnapshots() {
        return snapshots;
    }

    public ReplicaStatus getStatus() {
        return ReplicaStatusCollector.collectStatus(context.raft().nodeId(), this, uncommitted.countRecords());
    }

    /** Returns the heap size of the applied entries in memory. */
    public long getCachedBytes() {
        return haltReason == null ? applier.getCachedBytes(getAppliedIndex()) : 0;
    }

    public boolean isHistoryComplete() {
        return store.getGaps().isEmpty() && hasAllKeys();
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

    public boolean hasAllKeys() {
        return getKeyIndex().getGaps().isEmpty();
    }

    long countMissingKeys() {
        return getKeyIndex().getGaps().stream()
                .mapToLong(gap -> gap.endOrdinal() - gap.fromOrdinal())
                .sum();
    }

    KeyIndex getKeyIndex() {
        return store.getKeyIndex();
    }

    public long countMissingRecords() {
        return catchUp.countMissingRecords();
    }

    ShardStore getStore() {
        return store;
    }

    List<Integer> findLivePeerIds() {
        return getMembership().getMembers().stream()
                .filter(nodeId -> nodeId != context.raft().nodeId()
                        && context.raft().peers().isAlive(nodeId))
                .toList();
    }

    CatchUp getCatchUp() {
        return catchUp;
    }

    @Nullable
    OrphanStatus findOrphanStatus() {
        return service == null ? null : service.orphans.findStatus();
    }

    int countWaitingRequests() {
        return service == null
                ? 0
                : service.proposals.getWaitingCount()
                        + service.reads.getWaitingCount()
                        + unconfirmedReplies.getCount()
                        + unconfirmedQueries.getCount();
    }

    /** As {@link ReplicaHost#callShard}. {@code callback} may use the state, also after this replica has stopped leading. */
    void callShard(int otherShard, Request request, Consumer<Reply> callback) {
        context.host().callShard(otherShard, request, reply -> {
            applier.recallState();
            callback.accept(reply);
        });
    }

    /** As {@link ReplicaHost#readMetadata}, but {@code callback} may use the state. */
    void readMetadata(Consumer<@Nullable ClusterMetadata> callback) {
        context.host().readMetadata(metadata -> {
            applier.recallState();
            callback.accept(metadata);
        });
    }

    void addQueryCheck(RaftMessage.QueryCheck check) {
        queryRunner.addCheck(check);
        requestFlush();
    }

    /** See {@link StateVerifier#isStateCopied}. */
    boolean isStateCopied() {
        return context.host().getStateVerifier().isStateCopied(shard);
    }

    void requestFlush() {
        if (!flushRequested) {
            flushRequested = true;
            context.host().requestFlush(this);
        }
    }

    void installSnapshot(LogBase base, long donorTerm, AppliedState loaded) {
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
            unconfirmedReplies.failAll();
            applier.replaceState(loaded);
            snapshots.onSnapshotInstalled();
            catchUp.onSnapshotInstalled();
            context.metrics().count(ReplicaMetrics.Event.SNAPSHOTS_INSTALLED, 1);
        }
        onRaftInput();
    }

    private boolean hasLeaderChanged() {
        return raft.getLeaderId() != reportedLeaderId || raft.getTerm() != reportedTerm;
    }

    /** Returns whether a leader's replies wait for this replica to apply its log. */
    public boolean isAwaitedForResults() {
        return resultReporter.hasOpenQuery() || queryRunner.hasChecks();
    }

    /** See {@link UnconfirmedReplies#getBacklogDelayMillis}. */
    public long getConfirmationDelayMillis() {
        return unconfirmedReplies.getBacklogDelayMillis();
    }

    private void reportQueryAnswers() {
        applier.runQueryChecks();
        for (QueryRunner.Answer answer : queryRunner.takeAnswers()) {
            RaftMessage.QueryReport report = new RaftMessage.QueryReport(
                    shard,
                    0,
                    answer.check().term(),
                    answer.check().checkId(),
                    answer.index(),
                    answer.hash(),
                    isStateCopied(),
                    answer.bytes());
            if (isLeading()) {
                unconfirmedQueries.onReport(context.raft().nodeId(), report);
            } else if (getLeaderId() != NodeInfo.NO_NODE) {
                context.raft().peers().send(getLeaderId(), report);
            }
        }
    }

    private boolean canReportAtOnce(BooleanSupplier isOver) {
        return isAwaitedForResults()
                && !isStateLent()
                && getUnappliedBytes() <= MAX_IMMEDIATE_APPLY_BYTES
                && !isOver.getAsBoolean();
    }

    private boolean hasUnappliedEntries() {
        return haltReason == null && getAppliedIndex() < log.getCommitIndex();
    }

    /** A follower that applies more slowly than its leader drops entries, which the leader sends again. */
    private boolean isApplySaturated() {
        return applyRequested
                && context.host().getUnappliedBytes() > 3 * context.tuning().maxUncommittedBytes();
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
            context.host().onLeaderChanged(this);
        }
    }

    /**
     * Returns whether this replica started to serve, or proposed the current format. Invariant: a leader serves only in that
     * format, so earlier rules apply only to entries that earlier releases logged.
     */
    private boolean tryStartService() {
        Leader leader = raft.getLeader();
        if (service != null || leader == null || getAppliedIndex() < leader.getFenceIndex()) {
            return false;
        }
        if (getState().getFormatVersion() < context.formatVersion()) {
            if (log.getLastIndex() > getAppliedIndex()) {
                return false;
            }
            leader.propose(EntryBuilder.encode(
                    getState().getTimestampMillis(), List.of(new Command.RaiseVersion(context.formatVersion(), 1))));
            return true;
        }
        service = new LeaderService(this, context, applier.getApplied(), leader);
        context.metrics()
                .count(
                        leader.isTransferred() ? ReplicaMetrics.Event.LEADER_TRANSFERS : ReplicaMetrics.Event.ELECTIONS,
                        1);
        context.host().onLeaderChanged(this);
        return true;
    }

    private void stopService(Reply.Failure failure) {
        LeaderService stopped = service;
        service = null;
        if (stopped != null) {
            stopped.stop(failure);
            unconfirmedQueries.failAll(failure);
        }
    }
}
