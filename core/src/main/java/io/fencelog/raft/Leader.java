package io.fencelog.raft;

import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.LittleEndian;
import io.fencelog.protocol.LogEntry;
import io.fencelog.protocol.Membership;
import io.fencelog.protocol.RaftMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The leader of one term: it appends entries, commits them, confirms reads and transfers its role. */
public final class Leader implements Role, Leadership {
    /** A follower that stores what was committed this long ago counts as caught up. */
    private static final long CAUGHT_UP_MILLIS = 50;

    private static final long LAGGING_MILLIS = 1000;

    /** Exceeds the interval at which a membership change is attempted again. */
    private static final long DELEGATION_PAUSE_MILLIS = 500;

    private final ShardContext context;
    private final RoleTransitions roles;
    private final RaftLog log;
    private final boolean transferred;
    private final long startMillis;
    /** The term fence. Invariant: nothing is served before it commits, because older entries can still commit. */
    private final long fenceIndex;

    private final List<Progress> followers = new ArrayList<>();
    /** One element per voter; null stands for this replica. */
    private @Nullable Progress[] voters = new Progress[0];

    private long[] voterValues = new long[0];
    private long flushedIndex;
    private long readRound;
    private long confirmedReadRound;
    private boolean readRequested;
    private final DelayedIndex caughtUpIndex = new DelayedIndex(CAUGHT_UP_MILLIS);
    private final DelayedIndex laggingIndex = new DelayedIndex(LAGGING_MILLIS);
    private final AppendThrottle throttle;
    private @Nullable Progress transferTarget;
    private boolean timeoutNowSent;
    private long transferDeadlineMillis;
    private long nextTransferMillis;
    private boolean stepDownDue;
    private long delegatedIndex;
    private long nextDelegationMillis = Long.MIN_VALUE;

    Leader(ShardContext context, RoleTransitions roles, boolean transferred) {
        this.context = context;
        this.roles = roles;
        this.transferred = transferred;
        startMillis = context.getNowMillis();
        log = context.log();
        throttle = new AppendThrottle(context.node().chunkBytes());
        flushedIndex = log.getLastIndex();
        updateFollowers();
        fenceIndex = appendBarrier();
    }

    @Override
    public int getLeaderId() {
        return context.getNodeId();
    }

    /** Returns whether the previous leader transferred its role to this one. */
    public boolean isTransferred() {
        return transferred;
    }

    @Override
    public long getStartMillis() {
        return startMillis;
    }

    public long getFenceIndex() {
        return fenceIndex;
    }

    /** Returns whether a transfer is in progress, during which the caller holds back proposals. */
    public boolean isTransferring() {
        return transferTarget != null;
    }

    /** Returns whether the caller holds back proposals, so that a lagging follower can catch up. */
    public boolean isThrottled() {
        return throttle.isExceeded(context.getNowMillis());
    }

    /** Appends an entry of commands and returns its index. */
    public long propose(byte[] data) {
        throttle.addAppendedBytes(data.length);
        return append(LogEntry.Kind.COMMANDS, data);
    }

    /** Returns a round that starts after this call. Once it is confirmed, no newer leader had committed before the call. */
    public long requestReadRound() {
        readRequested = true;
        return readRound + 1;
    }

    /**
     * Lets the voters that keep up commit what this replica has fsynced, once a majority has. Returns those that learn of it without this
     * leader. Returns none, and sends nothing, if they are too few, or if a membership change is due or uncommitted.
     */
    public List<Integer> delegateCommit() {
        List<Integer> followerIds = new ArrayList<>(voters.length);
        int requiredCount = log.getMembership().getMajority();
        int nearCount = 0;
        double majorityRoundTripMillis =
                (double) -getMajorityValue(0, follower -> -(long) getMinRoundTripMillis(follower));
        for (Progress voter : voters) {
            if (voter == null) {
                requiredCount--;
            } else if (voter.getCountedIndex() >= Math.max(fenceIndex, caughtUpIndex.getIndex())
                    && context.getPeers().isAlive(voter.nodeId)) {
                boolean isNear = DelegatedCommit.isInRegion(getMinRoundTripMillis(voter), majorityRoundTripMillis);
                followerIds.add(isNear ? nearCount++ : followerIds.size(), voter.nodeId);
            }
        }
        if (context.getNowMillis() < nextDelegationMillis
                || log.getCommitIndex() < log.getMembershipIndex()
                || followerIds.size() < requiredCount) {
            return List.of();
        }
        delegatedIndex = log.getDurableIndex();
        RaftMessage.CommitRequest request = new RaftMessage.CommitRequest(
                context.shard(),
                context.getTerm(),
                context.bootId(),
                delegatedIndex,
                requiredCount,
                nearCount,
                followerIds);
        followerIds.forEach(nodeId -> context.send(nodeId, request));
        return request.hasSpareFollowers() ? followerIds.subList(nearCount, followerIds.size()) : followerIds;
    }

    /** Returns the index through which followers may commit without this leader, or 0. */
    public long getDelegatedIndex() {
        return delegatedIndex;
    }

    /** Returns whether every live majority has a voter whose recent round trips all took {@code roundTripMillis} or more. */
    public boolean isMajorityFartherThan(long roundTripMillis) {
        Peers peers = context.getPeers();
        return getMajorityValue(1, follower -> peers.isAlive(follower.nodeId) ? 1 : 0) == 1
                && getMajorityValue(
                                1,
                                follower -> peers.isAlive(follower.nodeId)
                                                && peers.getMinRoundTripMillis(follower.nodeId) < roundTripMillis
                                        ? 1
                                        : 0)
                        == 0;
    }

    /** See {@link ShardContext#getMajorityRoundTripMillis}. */
    public long getMajorityRoundTripMillis() {
        return context.getMajorityRoundTripMillis();
    }

    /** Returns the round trip within which a majority answers without congestion. It counts failed voters too. */
    public long getMajorityBaseRoundTripMillis() {
        return -getMajorityValue(0, follower -> -(long) context.getPeers().getBaseRoundTripMillis(follower.nodeId));
    }

    public long getConfirmedReadRound() {
        return confirmedReadRound;
    }

    @Override
    public boolean canChangeMembership() {
        return !isTransferring() && log.getCommitIndex() >= Math.max(fenceIndex, log.getMembershipIndex());
    }

    @Override
    public boolean tryEndDelegation() {
        nextDelegationMillis = context.getNowMillis() + DELEGATION_PAUSE_MILLIS;
        return log.getCommitIndex() >= delegatedIndex;
    }

    @Override
    public void changeMembership(Membership membership) {
        if (!canChangeMembership() || log.getCommitIndex() < delegatedIndex) {
            throw new InvariantViolationError(
                    "changeMembership: shard=" + context.shard() + " has a change or a delegated commit in progress");
        }
        append(LogEntry.Kind.MEMBERSHIP, membership.encode());
        updateFollowers();
    }

    @Override
    public boolean isCaughtUp(int nodeId) {
        return isCompleteThrough(nodeId, caughtUpIndex.getIndex());
    }

    private boolean isCompleteThrough(int nodeId, long index) {
        Progress follower = findFollower(nodeId);
        return follower != null
                && context.getPeers().isAlive(nodeId)
                && follower.isInContact()
                && follower.getCompleteIndex() >= Math.max(fenceIndex, index);
    }

    @Override
    public boolean hasCompleteMajority(List<Integer> voterIds) {
        long index = Math.max(log.getMembershipIndex(), caughtUpIndex.getIndex());
        long completeCount = voterIds.stream()
                .filter(nodeId -> nodeId == context.getNodeId()
                        ? context.owner().isHistoryComplete() && log.getDurableIndex() >= Math.max(fenceIndex, index)
                        : isCompleteThrough(nodeId, index))
                .count();
        return 2 * completeCount > voterIds.size();
    }

    @Override
    public List<Integer> findLaggingVoters() {
        long requiredIndex = Math.max(fenceIndex, laggingIndex.getIndex());
        List<Integer> laggingIds = new ArrayList<>();
        for (Progress voter : voters) {
            if (voter != null && (!voter.isInContact() || voter.getCountedIndex() < requiredIndex)) {
                laggingIds.add(voter.nodeId);
            }
        }
        return laggingIds;
    }

    @Override
    public List<Integer> findFollowersFallingBehind() {
        return followers.stream()
                .filter(Progress::isFallingBehind)
                .map(follower -> follower.nodeId)
                .toList();
    }

    @Override
    public boolean transferTo(int nodeId) {
        long nowMillis = context.getNowMillis();
        if (nowMillis < nextTransferMillis
                || isTransferring()
                || !isCaughtUp(nodeId)
                || !log.getMembership().voters().contains(nodeId)) {
            return false;
        }
        transferTarget = findFollower(nodeId);
        timeoutNowSent = false;
        transferDeadlineMillis = nowMillis + context.node().quorumTimeoutMillis();
        nextTransferMillis = nowMillis + 4L * context.node().quorumTimeoutMillis();
        return true;
    }

    @Override
    public void stepDownIfTransferFails(IntPredicate isHealthy) {
        boolean transferFailed = !isTransferring() && context.getNowMillis() < nextTransferMillis;
        if (transferFailed
                || 2 * context.getMajorityRoundTripMillis() >= context.node().quorumTimeoutMillis()) {
            stepDownDue |= getMajorityValue(
                            0,
                            follower -> follower.canStoreEntries() && isHealthy.test(follower.nodeId)
                                    ? follower.getCountedIndex()
                                    : 0)
                    > 0;
        }
    }

    @Override
    public long getLastLagMillis(int nodeId) {
        Progress follower = findFollower(nodeId);
        return follower == null ? 0 : follower.getLastLagMillis();
    }

    void onAppendReply(int senderId, RaftMessage.AppendReply reply) {
        Progress follower = findFollower(senderId);
        if (follower != null && reply.index() <= log.getLastIndex()) {
            follower.onReply(reply);
            follower.advanceRejoin(this);
        }
    }

    void requestReply(int nodeId) {
        Progress follower = findFollower(nodeId);
        if (follower != null) {
            follower.requestReply();
        }
    }

    /** The boot ID gives the entry another checksum than that of a leader whose term the shard has lost. */
    long appendBarrier() {
        return append(
                LogEntry.Kind.BARRIER,
                LittleEndian.wrap(new byte[Long.BYTES])
                        .putLong(context.bootId())
                        .array());
    }

    @Override
    public void tick() {
        long nowMillis = context.getNowMillis();
        boolean majorityBlocked = getMajorityValue(1, follower -> follower.canStoreEntries() ? 1 : 0) == 0;
        boolean needsThrottle = false;
        boolean isThrottleInsufficient = false;
        for (Progress follower : followers) {
            follower.setPaused(context.getPeers().isOutOfSpace(follower.nodeId) && canSpareFullFollowers());
            follower.tick(majorityBlocked);
            needsThrottle |= follower.needsThrottle();
            isThrottleInsufficient |= follower.needsThrottle() && follower.isFallingBehind();
        }
        throttle.tick(nowMillis, needsThrottle, isThrottleInsufficient);
        laggingIndex.addSample(log.getCommitIndex(), nowMillis);
        if (caughtUpIndex.addSample(log.getCommitIndex(), nowMillis)) {
            for (Progress follower : followers) {
                follower.sampleLag(caughtUpIndex.getIndex());
            }
        }
        // Proposals wait during a transfer, so a lost TimeoutNow is repeated in the next flush.
        timeoutNowSent = false;
        expireTransfer(nowMillis);
        if (majorityBlocked && getMajorityValue(1, follower -> follower.isInContact() ? 1 : 0) == 0) {
            roles.stepDown("a majority of the voters stopped replying");
        } else if (stepDownDue) {
            roles.stepDown("it is slower than its peers and cannot transfer its role");
        }
    }

    @Override
    public void flush() {
        if (log.getCommitIndex() < log.getLastIndex()) {
            long majorityIndex = getMajorityValue(log.getDurableIndex(), Progress::getCountedIndex);
            // An entry of an older term is never committed by counting replicas (Raft section 5.4.2).
            if (majorityIndex >= fenceIndex) {
                log.commitThrough(majorityIndex);
            }
        }
        confirmReadRound();
        if (readRequested && confirmedReadRound == readRound) {
            readRequested = false;
            readRound++;
            confirmReadRound();
        }
        // A lagging follower gains one chunk per flush, so its backlog never occupies the event loop for long.
        long budgetBytes = log.getBytesBetween(Math.max(flushedIndex, log.getBaseIndex()), log.getLastIndex())
                + context.node().chunkBytes();
        flushedIndex = log.getLastIndex();
        for (Progress follower : followers) {
            follower.flush(readRound, budgetBytes);
        }
        if (transferTarget != null
                && !timeoutNowSent
                && Math.min(transferTarget.getCountedIndex(), log.getCommitIndex()) == log.getLastIndex()) {
            timeoutNowSent = true;
            context.send(transferTarget.nodeId, new RaftMessage.TimeoutNow(context.shard(), context.getTerm()));
        }
    }

    /** The metadata takes little space, and a dispute needs the state of every replica. */
    private boolean canSpareFullFollowers() {
        return context.shard() != ClusterMetadata.METADATA_SHARD
                && !context.owner().isStateDisputed()
                && getMajorityValue(
                                1,
                                follower -> follower.canStoreEntries()
                                                && !context.getPeers().isOutOfSpace(follower.nodeId)
                                        ? 1
                                        : 0)
                        == 1;
    }

    /** The target's last acknowledgement takes one round trip, and its VoteRequest another. An entry in between could defeat it. */
    private void expireTransfer(long nowMillis) {
        Progress target = transferTarget;
        if (target == null || !context.getPeers().isAlive(target.nodeId)) {
            transferTarget = null;
        } else if (nowMillis >= transferDeadlineMillis + 2 * context.getMajorityRoundTripMillis()) {
            transferTarget = null;
            nextTransferMillis += nowMillis - transferDeadlineMillis;
        }
    }

    private double getMinRoundTripMillis(Progress follower) {
        return context.getPeers().getMinRoundTripMillis(follower.nodeId);
    }

    private void confirmReadRound() {
        if (confirmedReadRound < readRound) {
            confirmedReadRound =
                    Math.max(confirmedReadRound, getMajorityValue(readRound, Progress::getCountedReadRound));
        }
    }

    /** Returns the highest value that a majority of the voters has reached. */
    private long getMajorityValue(long ownValue, ToLongFunction<Progress> followerValue) {
        for (int i = 0; i < voters.length; i++) {
            Progress voter = voters[i];
            voterValues[i] = voter == null ? ownValue : followerValue.applyAsLong(voter);
        }
        return log.getMembership().selectQuorumValue(voterValues);
    }

    private long append(LogEntry.Kind kind, byte[] data) {
        log.append(new LogEntry(log.getLastIndex() + 1, context.getTerm(), kind, data));
        return log.getLastIndex();
    }

    private void updateFollowers() {
        List<Integer> members = log.getMembership().getMembers();
        List<Progress> retained = new ArrayList<>();
        voters = new Progress[log.getMembership().voters().size()];
        voterValues = new long[voters.length];
        for (int i = 0; i < members.size(); i++) {
            int nodeId = members.get(i);
            if (nodeId != context.getNodeId()) {
                Progress existing = findFollower(nodeId);
                Progress follower = existing == null ? new Progress(context, nodeId) : existing;
                retained.add(follower);
                if (i < voters.length) {
                    voters[i] = follower;
                }
            }
        }
        followers.clear();
        followers.addAll(retained);
    }

    private @Nullable Progress findFollower(int nodeId) {
        for (Progress follower : followers) {
            if (follower.nodeId == nodeId) {
                return follower;
            }
        }
        return null;
    }
}
