package io.fencelog.raft;

import io.fencelog.protocol.Generation;
import io.fencelog.protocol.LogEntry;
import io.fencelog.protocol.Membership;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.protocol.RaftMessage;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One replica's consensus: its term, its vote and its role. Inputs are messages, ticks and the durable write ID. */
public final class Raft {
    /** The term of the membership entry that creates a shard. No leader is elected in it. */
    private static final long FOUNDING_TERM = 1;

    private static final Logger LOG = LoggerFactory.getLogger(Raft.class);

    private final int shard;
    private final ShardContext context;
    private final RaftLog log;
    private final DurableState state;
    private final RoleTransitions roles;
    private final Recovery recovery;
    private final RecoveryDonor donor;

    /** Until {@code withdrawalEndMillis}, only a heartbeat restores the leader of this term. */
    private long withdrawnTerm;

    private long withdrawalEndMillis;

    /** Creates a recovering follower. {@code log} must write to {@code store}. */
    public Raft(
            int shard, long bootId, RaftContext node, RaftOwner owner, RaftStore store, RaftLog log, HardState stored) {
        this.shard = shard;
        this.log = log;
        // Only a damaged disk holds entries of a later term than its hard state.
        long term = Math.max(stored.term(), log.getLastTerm());
        state = new DurableState(store, node.peers(), stored.withVote(term, stored.votedFor()));
        context = new ShardContext(shard, bootId, node, owner, log, state, new LogConflicts(log));
        roles = new RoleTransitions(context);
        recovery = roles.getRecovery();
        donor = new RecoveryDonor(context);
    }

    /** Writes the first state of a founding member. */
    public static void bootstrap(RaftStore store, Membership membership, List<byte[]> commandEntries) {
        store.appendEntry(new LogEntry(1, FOUNDING_TERM, LogEntry.Kind.MEMBERSHIP, membership.encode()));
        long index = 1;
        for (byte[] commands : commandEntries) {
            store.appendEntry(new LogEntry(++index, FOUNDING_TERM, LogEntry.Kind.COMMANDS, commands));
        }
        store.saveHardState(new HardState(FOUNDING_TERM, NodeInfo.NO_NODE, DiskTrust.INTACT));
    }

    public void onMessage(int senderId, RaftMessage message) {
        roles.advanceTerm(message.term());
        boolean currentTerm = message.term() == getTerm();
        if (message instanceof RaftMessage.AppendEntries append) {
            Follower follower = follow(senderId, append.term());
            if (follower != null) {
                follower.onAppendEntries(append);
            }
        } else if (message instanceof RaftMessage.AppendReply reply) {
            if (currentTerm && roles.getRole() instanceof Leader leader) {
                leader.onAppendReply(senderId, reply);
            }
        } else if (message instanceof RaftMessage.ResultQuery query) {
            onCommitNotice(senderId, currentTerm, query.index());
        } else if (message instanceof RaftMessage.QueryCheck check) {
            onCommitNotice(senderId, currentTerm, check.commitIndex());
        } else if (message instanceof RaftMessage.CommitRequest request) {
            if (currentTerm && roles.getRole() instanceof Follower follower && follower.getLeaderId() == senderId) {
                follower.getDelegatedCommit().onRequest(senderId, request);
            }
        } else if (message instanceof RaftMessage.StoredNotice notice) {
            if (currentTerm && roles.getRole() instanceof Follower follower) {
                follower.getDelegatedCommit().onNotice(senderId, notice);
            }
        } else if (message instanceof RaftMessage.SnapshotRequired required) {
            Follower follower = follow(senderId, required.term());
            if (follower != null) {
                follower.onSnapshotRequired(required);
            }
        } else if (message instanceof RaftMessage.VoteRequest request) {
            boolean granted = currentTerm && decideVote(senderId, request);
            context.send(senderId, new RaftMessage.VoteReply(shard, getTerm(), request.nonce(), granted));
        } else if (message instanceof RaftMessage.VoteReply reply) {
            if (currentTerm && roles.getRole() instanceof Candidate candidate) {
                candidate.onVoteReply(senderId, reply);
            }
        } else if (message instanceof RaftMessage.TimeoutNow) {
            if (currentTerm && roles.canCampaign()) {
                roles.startElection(true);
            }
        } else if (message instanceof RaftMessage.Probe probe) {
            context.send(senderId, donor.answerProbe(senderId, probe, roles.getRole(), recovery.isFinished()));
            if (probe.term() > 0) {
                recovery.onPeerLoaded(senderId);
            }
            if (roles.getRole() instanceof Leader leader) {
                leader.requestReply(senderId);
            }
        } else if (message instanceof RaftMessage.LogFetch fetch) {
            donor.onLogFetch(senderId, fetch);
        } else if (!isOfEarlierGeneration(message.term())) {
            recovery.onMessage(senderId, message);
        }
    }

    /** Continues with the probes that this process sent while it loaded the replica. Precedes every other input. */
    public void adoptProbes(PeerProbes probes) {
        recovery.adoptProbes(probes);
    }

    /** Returns whether this replica follows {@code leaderId} in {@code term}, and can vouch that it has never been in a later term. */
    public boolean canConfirmLeader(int leaderId, long term) {
        return term == getTerm()
                && roles.getRole() instanceof Follower follower
                && follower.getLeaderId() == leaderId
                && follower.isCountedByLeader();
    }

    /** Reports that {@code nodeId} runs, but still loads its replicas. */
    public void onPeerLoading(int nodeId) {
        recovery.onPeerLoading(nodeId);
    }

    /** Handles a node heartbeat in which {@code leaderId} lists this shard. */
    public void onLeaderHeartbeat(int leaderId, long term) {
        roles.advanceTerm(term);
        if (term == withdrawnTerm) {
            withdrawalEndMillis = 0;
        }
        follow(leaderId, term);
    }

    /**
     * Handles a heartbeat in which the leader of {@code term} no longer lists this shard: it has stepped down, or receives
     * nothing from a majority. In the second case it still sends retries, which must not cancel the election.
     */
    public void onLeaderWithdrawn(long term) {
        if (term == getTerm()
                && roles.getRole() instanceof Follower follower
                && follower.getLeaderId() != NodeInfo.NO_NODE) {
            withdrawnTerm = term;
            withdrawalEndMillis = context.getNowMillis() + context.node().quorumTimeoutMillis();
            follower.dropLeader("its heartbeat no longer lists this shard");
        }
    }

    public void onPeerDisconnected(int nodeId) {
        if (roles.getRole() instanceof Follower follower && follower.getLeaderId() == nodeId) {
            follower.dropLeader("its connection closed");
        }
    }

    /** Replaces {@link #tick} while this replica must not recover, so that the timeout of silent voters already runs. */
    public void probePeers() {
        recovery.probePeers();
    }

    public void tick() {
        roles.getRole().tick();
        recovery.tick();
    }

    /** Sends what is due. Returns whether writes are pending, in which case the caller flushes again later. */
    public boolean flush(long durableWriteId) {
        log.markDurable(durableWriteId);
        state.markDurable(durableWriteId);
        roles.getRole().flush();
        return state.isAwaitingFsync() || log.getDurableIndex() < log.getLastIndex();
    }

    /**
     * Replaces the log with a peer's snapshot, unless the log already contains {@code base}: the entries after it may
     * have been acknowledged and must stay. The owner of a trusted replica must first have stored the records and keys of
     * every committed entry in the log.
     *
     * @param donorTerm adopted first, so that an older leader cannot count this replica as matching its own entries
     * @param installer stores the snapshot and returns the write ID
     * @return whether {@code installer} ran
     */
    public boolean installSnapshot(LogBase base, long donorTerm, LongSupplier installer) {
        roles.advanceTerm(donorTerm);
        if (isOfEarlierGeneration(donorTerm)) {
            return false;
        }
        if (log.contains(base.index(), base.term())) {
            log.commitThrough(base.index());
            return false;
        }
        if (base.index() <= log.getCommitIndex()) {
            // The snapshot is of another history, and the committed entries stay until the owner has saved them.
            return false;
        }
        if (roles.getRole() instanceof Leader) {
            throw new InvariantViolationError(
                    "installSnapshot: the leader of shard=" + shard + " lacks committed " + base);
        }
        state.requireWrite(installer.getAsLong());
        log.reset(base);
        if (roles.getRole() instanceof Candidate) {
            roles.becomeFollower();
        }
        return true;
    }

    /** Records evidence that the disk was rolled back. A replica that has recovered since is not affected, nor is one that an operator has just chosen. */
    public void recordLoss() {
        boolean chosen = getTerm() == log.getLastTerm() && getTerm() == Generation.getBase(Generation.of(getTerm()));
        if (isRecovering() && !chosen) {
            state.saveTrust(DiskTrust.LOST);
        }
    }

    /** Makes this replica untrusted, unless its term is of {@code generation} or a later one already. */
    public void observeGeneration(long generation) {
        roles.advanceTerm(Generation.getBase(generation));
    }

    /**
     * Continues the shard from this log through {@code keptIndex}, whatever that lacks. At most one replica may do so in
     * {@code generation}. The caller has saved the later entries, which must be uncommitted.
     */
    public void forceMembership(long generation, long keptIndex, Membership membership) {
        observeGeneration(generation);
        log.merge(List.of(new LogEntry(keptIndex + 1, getTerm(), LogEntry.Kind.MEMBERSHIP, membership.encode())));
        state.saveTrust(DiskTrust.INTACT);
    }

    public LogStatus getLogStatus() {
        return log.getStatus(state.getHardState());
    }

    public long getTerm() {
        return state.getTerm();
    }

    public DiskTrust getDiskTrust() {
        return state.getTrust();
    }

    public LogConflicts getConflicts() {
        return context.conflicts();
    }

    public RaftLog getLog() {
        return log;
    }

    /** Returns the leader that this replica is in contact with, or {@link NodeInfo#NO_NODE}. */
    public int getLeaderId() {
        return roles.getRole().getLeaderId();
    }

    /** Returns this replica's leader role, or null if it does not lead. */
    public @Nullable Leader getLeader() {
        return roles.getRole() instanceof Leader leader ? leader : null;
    }

    /** Returns whether this replica leads, or its committed entries are known to be those of its current leader. */
    public boolean hasCurrentHistory() {
        return roles.getRole() instanceof Follower follower ? follower.hasMatchedLeader() : getLeader() != null;
    }

    public boolean isCandidate() {
        return roles.getRole() instanceof Candidate;
    }

    /** Returns whether this replica is empty, and its peers report no membership with it. Its leader moves other shards first. */
    public boolean isAwaitingAdmission() {
        return recovery.isAwaitingAdmission();
    }

    public boolean isRecovering() {
        return !recovery.isFinished();
    }

    private boolean isOfEarlierGeneration(long term) {
        return Generation.of(term) < Generation.of(getTerm());
    }

    /** Accepts {@code leaderId} as the leader of the current term, or tells it that {@code term} is over. */
    private @Nullable Follower follow(int leaderId, long term) {
        if (term < getTerm()) {
            context.send(leaderId, new RaftMessage.VoteReply(shard, getTerm(), 0, false));
            return null;
        }
        if (getLeaderId() != NodeInfo.NO_NODE && getLeaderId() != leaderId) {
            // Votes were lost beyond the tolerated faults. The next leader's log decides which history survives.
            LOG.error(
                    "shard={} term={}: nodes {} and {} both lead; ending the term",
                    shard,
                    term,
                    leaderId,
                    getLeaderId());
            roles.advanceTerm(term + 1);
            return null;
        }
        if (term == withdrawnTerm && context.getNowMillis() < withdrawalEndMillis) {
            return null;
        }
        return roles.followLeader(leaderId);
    }

    private void onCommitNotice(int senderId, boolean isCurrentTerm, long commitIndex) {
        if (isCurrentTerm && roles.getRole() instanceof Follower follower && follower.getLeaderId() == senderId) {
            follower.onCommitNotice(commitIndex);
        }
    }

    private boolean decideVote(int candidateId, RaftMessage.VoteRequest request) {
        if (log.compareEnd(request.lastIndex(), request.lastTerm()) > 0) {
            if (request.preVote() && roles.getRole() instanceof Follower follower) {
                follower.onOutdatedCandidate();
            }
            return false;
        }
        if (isRecovering() || context.conflicts().contains(candidateId, request.lastTerm())) {
            return false;
        }
        if (request.preVote()) {
            if (getLeaderId() != NodeInfo.NO_NODE) {
                return false;
            }
            roles.getPreVoteGrants().onPreVoteGranted(candidateId, request);
        } else if (recovery.canVoteIn(getTerm()) && state.getVotedFor() == NodeInfo.NO_NODE) {
            state.saveVote(getTerm(), candidateId);
        } else {
            return state.getVotedFor() == candidateId;
        }
        if (roles.getRole() instanceof Follower follower) {
            follower.onVoteGranted(request.preVote());
        }
        return true;
    }
}
