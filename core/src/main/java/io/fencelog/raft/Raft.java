package io.fencelog.raft;

import io.fencelog.protocol.LogEntry;
import io.fencelog.protocol.Membership;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.protocol.RaftMessage;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One replica's consensus: its term, its vote and its role. Inputs are messages, ticks and the durable write ID. */
public final class Raft {
    /** The term of the membership entry that creates a shard. No leader is elected in it. */
    private static final long FOUNDING_TERM = 1;

    private static final Logger LOG = LoggerFactory.getLogger(Raft.class);

    final int shard;
    final RaftContext context;
    final RaftOwner owner;
    final RaftLog log;
    final RivalCandidates rivals = new RivalCandidates(this);
    /** Random per instance, not per process: a replica can be deleted and created again without a restart. */
    final long bootId;

    private final RaftStore store;
    private final Queue<DeferredMessage> deferredMessages = new ArrayDeque<>();
    private HardState hardState;
    private Role role;
    private @Nullable Recovery recovery;
    /** Invariant: no message leaves before this write is durable, so no peer sees a term or vote that a crash undoes. */
    private long requiredWriteId;

    private long durableWriteId;
    /** An earlier boot may have voted in terms through this one, on a disk that has since been lost or rolled back. */
    private long abstainThroughTerm;

    private int failedElectionCount;

    /** Until {@code withdrawalEndMillis}, only a heartbeat restores the leader of this term. */
    private long withdrawnTerm;

    private long withdrawalEndMillis;

    private record DeferredMessage(int nodeId, RaftMessage message, long writeId) {}

    /** Creates a recovering follower. {@code log} must write to {@code store}. */
    public Raft(
            int shard,
            long bootId,
            RaftContext context,
            RaftOwner owner,
            RaftStore store,
            RaftLog log,
            HardState stored) {
        this.shard = shard;
        this.context = context;
        this.owner = owner;
        this.store = store;
        this.log = log;
        this.bootId = bootId;
        // Only a damaged disk holds entries of a later term than its hard state.
        hardState = new HardState(Math.max(stored.term(), log.getLastTerm()), stored.votedFor(), stored.trust());
        role = new Follower(this);
        recovery = new Recovery(this);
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
        observeTerm(message.term());
        boolean currentTerm = message.term() == getTerm();
        if (message instanceof RaftMessage.AppendEntries append) {
            Follower follower = follow(senderId, append.term());
            if (follower != null) {
                follower.onAppendEntries(append);
            }
        } else if (message instanceof RaftMessage.AppendReply reply) {
            if (currentTerm && role instanceof Leader leader) {
                leader.onAppendReply(senderId, reply);
            }
        } else if (message instanceof RaftMessage.SnapshotRequired required) {
            Follower follower = follow(senderId, required.term());
            if (follower != null) {
                follower.onSnapshotRequired(required);
            }
        } else if (message instanceof RaftMessage.VoteRequest request) {
            boolean granted = currentTerm && decideVote(senderId, request);
            send(senderId, new RaftMessage.VoteReply(shard, getTerm(), request.nonce(), granted));
        } else if (message instanceof RaftMessage.VoteReply reply) {
            if (currentTerm && role instanceof Candidate candidate) {
                candidate.onVoteReply(senderId, reply);
            }
        } else if (message instanceof RaftMessage.TimeoutNow) {
            if (currentTerm && canCampaign()) {
                startElection(true);
            }
        } else if (message instanceof RaftMessage.Probe probe) {
            send(senderId, RecoveryDonor.answerProbe(this, senderId, probe));
            if (role instanceof Leader leader) {
                leader.requestReply(senderId);
            }
        } else if (message instanceof RaftMessage.LogFetch fetch) {
            send(senderId, RecoveryDonor.answerLogFetch(this, fetch));
        } else if (recovery != null) {
            recovery.onMessage(senderId, message);
        }
    }

    /** Handles the answer to a probe that this process sent {@code ageMillis} ago, while it loaded this replica. */
    public void onStartupAnswer(int senderId, RaftMessage.ProbeReply answer, long ageMillis) {
        observeTerm(answer.term());
        if (recovery != null) {
            recovery.addAnswer(senderId, answer, context.getNowMillis() - ageMillis);
        }
    }

    /** Handles a node heartbeat in which {@code leaderId} lists this shard. */
    public void onLeaderHeartbeat(int leaderId, long term) {
        observeTerm(term);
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
        if (term == getTerm() && role instanceof Follower follower && follower.getLeaderId() != NodeInfo.NO_NODE) {
            withdrawnTerm = term;
            withdrawalEndMillis = context.getNowMillis() + context.quorumTimeoutMillis();
            follower.dropLeader("its heartbeat no longer lists this shard");
        }
    }

    public void onPeerDisconnected(int nodeId) {
        if (role instanceof Follower follower && follower.getLeaderId() == nodeId) {
            follower.dropLeader("its connection closed");
        }
    }

    public void tick() {
        role.tick();
        if (recovery != null) {
            recovery.tick();
        }
    }

    /** Sends what is due. Returns whether writes are pending, in which case the caller flushes again later. */
    public boolean flush(long durableWriteId) {
        this.durableWriteId = durableWriteId;
        log.markDurable(durableWriteId);
        while (!deferredMessages.isEmpty() && deferredMessages.element().writeId() <= durableWriteId) {
            DeferredMessage deferred = deferredMessages.remove();
            context.peers().send(deferred.nodeId(), deferred.message());
        }
        role.flush();
        return isAwaitingHardState() || log.getDurableIndex() < log.getLastIndex();
    }

    /**
     * Replaces the log with a peer's snapshot, unless the log already contains {@code base}: the entries after it may
     * have been acknowledged and must stay.
     *
     * @param donorTerm adopted first, so that an older leader cannot count this replica as matching its own entries
     * @param installer stores the snapshot and returns the write ID
     * @return whether {@code installer} ran
     */
    public boolean installSnapshot(LogBase base, long donorTerm, LongSupplier installer) {
        observeTerm(donorTerm);
        if (log.contains(base.index(), base.term())) {
            log.commitThrough(base.index());
            return false;
        }
        if (role instanceof Leader) {
            throw new InvariantViolationError(
                    "installSnapshot: the leader of shard=" + shard + " lacks committed " + base);
        }
        requiredWriteId = installer.getAsLong();
        log.reset(base);
        if (role instanceof Candidate) {
            role = new Follower(this);
        }
        return true;
    }

    /** Records evidence that the disk was rolled back. A replica that has recovered since is not affected. */
    public void recordLoss() {
        if (isRecovering()) {
            saveHardState(getTerm(), hardState.votedFor(), DiskTrust.LOST);
        }
    }

    public long getTerm() {
        return hardState.term();
    }

    public DiskTrust getDiskTrust() {
        return hardState.trust();
    }

    public RaftLog getLog() {
        return log;
    }

    /** Returns the leader that this replica is in contact with, or {@link NodeInfo#NO_NODE}. */
    public int getLeaderId() {
        return role.getLeaderId();
    }

    /** Returns this replica's leader role, or null if it does not lead. */
    public @Nullable Leader getLeader() {
        return role instanceof Leader leader ? leader : null;
    }

    public boolean isCandidate() {
        return role instanceof Candidate;
    }

    public boolean isRecovering() {
        return recovery != null;
    }

    boolean isRejoinRequested() {
        return recovery != null && recovery.isRejoinRequested();
    }

    boolean isAwaitingHardState() {
        return requiredWriteId > durableWriteId;
    }

    /** A replica whose removal is uncommitted still campaigns: it may hold the only log that can win. */
    boolean canCampaign() {
        return !isRecovering()
                && (log.getMembership().voters().contains(context.nodeId())
                        || log.getMembershipAt(log.getCommitIndex()).voters().contains(context.nodeId()));
    }

    boolean canVoteIn(long term) {
        return term > abstainThroughTerm;
    }

    /** Returns a random timeout from {@code millis} to twice that, scaled up after each failed election. */
    long drawTimeoutMillis(long millis) {
        long scaledMillis = Math.min(millis << Math.min(failedElectionCount, 8), context.quorumTimeoutMillis());
        return scaledMillis + context.random().nextLong(scaledMillis);
    }

    void send(int nodeId, RaftMessage message) {
        if (owner.isDiskStalled()) {
            // Replies would satisfy the CheckQuorum of a leader that cannot commit, or offer a donor that cannot read.
            return;
        }
        if (isAwaitingHardState()) {
            deferredMessages.add(new DeferredMessage(nodeId, message, requiredWriteId));
            // The queue is bounded while the disk hangs. Peers tolerate the loss of any message.
            if (deferredMessages.size() > 256) {
                deferredMessages.remove();
            }
        } else {
            context.peers().send(nodeId, message);
        }
    }

    void startPreVote(boolean afterFailedElection) {
        if (afterFailedElection) {
            failedElectionCount++;
        }
        campaign(new Candidate(this, true, false));
    }

    void startElection(boolean transfer) {
        saveHardState(getTerm() + 1, context.nodeId(), hardState.trust());
        campaign(new Candidate(this, false, transfer));
    }

    void becomeLeader(boolean transfer) {
        LOG.info("shard={} term={}: leading after {}", shard, getTerm(), transfer ? "a transfer" : "an election");
        failedElectionCount = 0;
        role = new Leader(this, transfer);
    }

    void stepDown(String reason) {
        LOG.info("shard={} term={}: no longer leading because {}", shard, getTerm(), reason);
        Follower follower = new Follower(this);
        // Its log is the longest, so it would win again although its own links may be the cause.
        follower.deferElection(2L * context.electionTimeoutMillis());
        role = follower;
    }

    /** Moves to the next term and uses up this replica's vote in it. */
    void skipTerm() {
        saveHardState(getTerm() + 1, context.nodeId(), hardState.trust());
        role = new Follower(this);
    }

    void finishRecovery(boolean rejoined, long abstainThroughTerm) {
        LOG.info(
                "shard={} term={}: recovered {} at index={}",
                shard,
                getTerm(),
                rejoined ? "through a Rejoin" : "from peers",
                log.getLastIndex());
        this.abstainThroughTerm = abstainThroughTerm;
        recovery = null;
        // Writes are ordered, so this one also holds back votes until the copied entries are durable.
        saveHardState(getTerm(), hardState.votedFor(), DiskTrust.INTACT);
        if (role instanceof Follower follower) {
            follower.onRecovered();
        }
        owner.onRecovered(rejoined);
    }

    private void campaign(Candidate candidate) {
        role = candidate;
        candidate.requestVotes();
    }

    private void observeTerm(long term) {
        if (term > getTerm()) {
            if (role instanceof Leader) {
                stepDown("a peer has a higher term");
            }
            saveHardState(term, NodeInfo.NO_NODE, hardState.trust());
            Follower follower = new Follower(this);
            follower.deferElection(Candidate.SPLIT_VOTE_MILLIS);
            role = follower;
        }
    }

    /** Accepts {@code leaderId} as the leader of the current term, or tells it that {@code term} is over. */
    private @Nullable Follower follow(int leaderId, long term) {
        if (term < getTerm()) {
            send(leaderId, new RaftMessage.VoteReply(shard, getTerm(), 0, false));
            return null;
        }
        if (role instanceof Leader) {
            throw new InvariantViolationError("follow: nodes %d and %d both lead shard=%d in term=%d"
                    .formatted(leaderId, context.nodeId(), shard, term));
        }
        if (term == withdrawnTerm && context.getNowMillis() < withdrawalEndMillis) {
            return null;
        }
        Follower follower = role instanceof Follower current ? current : new Follower(this);
        role = follower;
        failedElectionCount = 0;
        follower.onLeaderContact(leaderId);
        if (recovery != null) {
            recovery.onLeaderContact();
        }
        return follower;
    }

    private boolean decideVote(int candidateId, RaftMessage.VoteRequest request) {
        if (isRecovering() || log.compareEnd(request.lastIndex(), request.lastTerm()) > 0) {
            return false;
        }
        if (request.preVote()) {
            if (getLeaderId() != NodeInfo.NO_NODE) {
                return false;
            }
            rivals.onPreVoteGranted(candidateId, request);
        } else if (canVoteIn(getTerm()) && hardState.votedFor() == NodeInfo.NO_NODE) {
            saveHardState(getTerm(), candidateId, hardState.trust());
        } else {
            return hardState.votedFor() == candidateId;
        }
        if (role instanceof Follower follower) {
            follower.onVoteGranted(request.preVote());
        }
        return true;
    }

    private void saveHardState(long term, int votedFor, DiskTrust trust) {
        hardState = new HardState(term, votedFor, trust);
        requiredWriteId = store.saveHardState(hardState);
    }
}
