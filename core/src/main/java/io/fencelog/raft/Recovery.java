package io.fencelog.raft;

import io.fencelog.protocol.Generation;
import io.fencelog.protocol.Membership;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.protocol.RaftMessage;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes a replica from its start until it may vote, through the {@link RecoveryState}s. A replica cannot always know that
 * its disk is old, so it first obtains whatever an earlier boot may have acknowledged, in one of two ways.
 *
 * <ol>
 *   <li>Rejoin: a leader commits an entry without this replica's help, and this replica stores the log through it.
 *   <li>From peers, when no leader commits and the replica is trusted: it skips a term, and copies the most up-to-date
 *       log that its peers report after they moved to that term.
 * </ol>
 */
final class Recovery {
    private static final Logger LOG = LoggerFactory.getLogger(Recovery.class);

    /** How long a leader that peers report may take to contact this replica. */
    private static final long LEADER_WAIT_MILLIS = 1000;

    /** A voter that answers no probe for this long, while a majority is in contact, counts as a fault. */
    private static final long VOTER_TIMEOUT_MILLIS = 1000;

    /** The timeout of a voter that was loading, or whose other messages arrive, so that its answer is probably only late. */
    private static final long SLOW_VOTER_TIMEOUT_MILLIS = 2000;

    /**
     * How long an {@linkplain #isUnverifiedBareMajority unverified bare majority} waits for the other voters, from its first contact. One old disk
     * in it can hide an acknowledged entry, so this is all of the 5 s until writes resume that the start and the election do not need.
     */
    private static final long BARE_MAJORITY_WAIT_MILLIS = 3000;

    private static final long PROBE_REPEAT_MILLIS = 10;

    /** Thousands of replicas may wait for minutes until their leaders add them. */
    private static final long ADMISSION_PROBE_MILLIS = 1000;

    private final ShardContext context;
    private final RaftLog log;
    private final RoleTransitions roles;
    private final LeaderStall leaderStall = new LeaderStall();
    private PeerProbes probes;
    private LogCopier copier;
    private RecoveryState state = RecoveryState.PROBING;
    private final long storedTerm;
    private long leaderContactMillis;
    private long leaderContactTerm;
    private boolean rejoined;
    private boolean isAwaitingAdmission;
    private long nextRepeatMillis;

    /** When this replica, once loaded, first had the answers of a majority. */
    private long majorityLoadedMillis = Long.MAX_VALUE;

    /**
     * Invariant: this and earlier boots acknowledged entries only in lower terms, and voted in no higher one. A majority
     * was in the term of each such leader, and PreVote keeps every candidate within one term of a majority.
     */
    private long skippedTerm;

    /** The voters from whose answers {@code skippedTerm} follows. */
    private List<Integer> probedVoters = List.of();

    /** An earlier boot may have voted in terms through this one, on a disk that has since been lost or rolled back. */
    private long abstainThroughTerm = Long.MAX_VALUE;

    Recovery(ShardContext context, RoleTransitions roles) {
        this.context = context;
        this.roles = roles;
        log = context.log();
        probes =
                new PeerProbes(context.shard(), context.bootId(), context.node().clock());
        copier = new LogCopier(context, probes);
        storedTerm = context.getTerm();
        nextRepeatMillis = context.getNowMillis() + PeerProbes.INTERVAL_MILLIS;
        leaderContactMillis = context.getNowMillis();
    }

    boolean isFinished() {
        return state == RecoveryState.RECOVERED;
    }

    boolean isAwaitingAdmission() {
        return isAwaitingAdmission && log.getLastIndex() == 0;
    }

    boolean canVoteIn(long term) {
        return term > abstainThroughTerm;
    }

    /** An untrusted replica fetches every retained record first. Any other only gives its probes time to return. */
    boolean isRejoinRequested() {
        return state == RecoveryState.REJOINING
                && (isTrusted() || (log.getLastIndex() > 0 && context.owner().isHistoryComplete()))
                && (probes.getElapsedMillis() >= 3 * PeerProbes.INTERVAL_MILLIS || haveAllAnswered());
    }

    /** Continues with the probes that the node sent while it loaded this replica. Precedes every other input. */
    void adoptProbes(PeerProbes startupProbes) {
        probes = startupProbes;
        probes.switchClock(context.node().clock());
        probes.requestRound();
        copier = new LogCopier(context, probes);
        probes.getAnswers().values().forEach(answer -> roles.advanceTerm(answer.term()));
    }

    void restartUntrusted() {
        context.state().saveTrust(DiskTrust.LOST);
        rejoined = false;
        abstainThroughTerm = Long.MAX_VALUE;
        copier.cancelFetch();
        if (state != RecoveryState.PROBING) {
            enterState(RecoveryState.PROBING);
        }
    }

    void onPeerLoading(int peerId) {
        probes.onPeerLoading(peerId);
    }

    void onPeerLoaded(int peerId) {
        probes.onPeerLoaded(peerId);
    }

    void onLeaderContact() {
        leaderContactMillis = context.getNowMillis();
        leaderContactTerm = context.getTerm();
        if (!isFinished() && state != RecoveryState.REJOINING) {
            enterState(RecoveryState.REJOINING);
        }
    }

    void onMessage(int senderId, RaftMessage message) {
        if (message instanceof RaftMessage.ProbeReply answer) {
            probes.onAnswer(senderId, answer);
        } else if (message instanceof RaftMessage.LogChunk chunk) {
            copier.onLogChunk(chunk);
        } else if (message instanceof RaftMessage.RejoinGranted grant
                && grant.bootId() == context.bootId()
                && isRejoinRequested()) {
            // A majority was in the grant's term after this boot, and PreVote keeps every candidate within one term of
            // a majority. A forgotten vote in the next term is ruled out only if no peer has reached that term.
            boolean nextTermUnused = haveAllAnswered() && context.getTerm() == grant.term();
            abstainThroughTerm = nextTermUnused ? grant.term() : grant.term() + 1;
            rejoined = true;
            enterState(RecoveryState.RECOVERED);
        }
    }

    void tick() {
        if (isFinished()) {
            return;
        }
        Membership membership = findMembership();
        recordMajorityContact(membership);
        copier.checkDonor();
        for (RecoveryState next = findNextState(membership); next != state; next = findNextState(membership)) {
            enterState(next);
        }
        // If the shard leaves all of its nodes, the placed peers are empty too, and only its leader's heartbeat shows
        // that it serves.
        isAwaitingAdmission = log.getLastIndex() == 0
                && (!membership.voters().isEmpty()
                        || (state == RecoveryState.REJOINING
                                && !probes.getAnswers().isEmpty()))
                && !membership.getMembers().contains(context.getNodeId());
        if (!isFinished() && probes.tryStartRound()) {
            if (isAwaitingAdmission) {
                probes.postponeRound(ADMISSION_PROBE_MILLIS);
            }
            sendProbes(membership);
            copier.probeDonor();
        }
        repeatUnansweredProbes(membership);
        if (canCopy(membership) && !copier.isComplete()) {
            // The copy may replace entries that this boot has acknowledged to a leader.
            roles.advanceTerm(leaderContactTerm + 1);
            copier.startFetch();
        }
    }

    /** Changes no state and copies no entry. */
    void probePeers() {
        Membership membership = findMembership();
        recordMajorityContact(membership);
        if (probes.tryStartRound()) {
            sendProbes(membership);
        }
    }

    private void recordMajorityContact(Membership membership) {
        if (hasMajorityAnswered(membership, 0)) {
            majorityLoadedMillis = Math.min(majorityLoadedMillis, context.getNowMillis());
        }
    }

    /** The transitions that no single message causes. Returns the current state if none is due. */
    private RecoveryState findNextState(Membership membership) {
        return switch (state) {
            case PROBING -> canSkipTerm(membership) ? RecoveryState.FENCING : state;
            case REJOINING -> findStateAfterRejoining(membership);
            case FENCING, COPYING -> {
                if (!membership.voters().equals(probedVoters) || !isTrusted()) {
                    yield RecoveryState.PROBING;
                }
                // A peer below skippedTerm can still accept an entry that an earlier boot acknowledged, and so commit
                // it.
                if (!areAnswersSufficient(membership, skippedTerm)) {
                    yield RecoveryState.FENCING;
                }
                yield state == RecoveryState.COPYING && copier.isComplete()
                        ? RecoveryState.RECOVERED
                        : RecoveryState.COPYING;
            }
            case RECOVERED -> state;
        };
    }

    /** A Rejoin needs a majority without this replica, which a leader may lack although it stays in contact with one. */
    private RecoveryState findStateAfterRejoining(Membership membership) {
        if (!(roles.getRole() instanceof Follower follower) || follower.getLeaderId() == NodeInfo.NO_NODE) {
            return RecoveryState.PROBING;
        }
        if (!isTrusted() || !membership.voters().contains(context.getNodeId())) {
            return state;
        }
        boolean isStalled = leaderStall.detectStall(probes, follower.getLeaderId(), context.getTerm());
        if (context.conflicts().contains(follower.getLeaderId(), context.getTerm())) {
            return state;
        }
        // A leader was elected after this replica had skipped a term, and has supplied the entries in place of a donor.
        if (membership.voters().equals(probedVoters) && follower.hasMatchedLeader() && copier.isComplete()) {
            return areAnswersSufficient(membership, skippedTerm) ? RecoveryState.RECOVERED : state;
        }
        return isStalled && areAnswersSufficient(membership, 0) ? RecoveryState.FENCING : state;
    }

    private void enterState(RecoveryState next) {
        RecoveryState previous = state;
        if (!previous.getSuccessors().contains(next)) {
            throw new InvariantViolationError("enterState: the recovery of shard=%d cannot change from %s to %s"
                    .formatted(context.shard(), previous, next));
        }
        state = next;
        if (next == RecoveryState.REJOINING) {
            copier.cancelFetch();
        } else if (next == RecoveryState.FENCING && previous != RecoveryState.COPYING) {
            skipTerm();
        } else if (next == RecoveryState.RECOVERED) {
            becomeVoter();
        }
    }

    private void skipTerm() {
        probedVoters = findMembership().voters();
        skippedTerm = Math.max(probes.getMaxFirstTerm(), Math.max(storedTerm, leaderContactTerm)) + 1;
        roles.advanceTerm(skippedTerm);
        probes.requestRound();
    }

    private void becomeVoter() {
        LOG.info(
                "shard={} term={}: recovered {} at index={}",
                context.shard(),
                context.getTerm(),
                rejoined ? "through a Rejoin" : "from peers",
                log.getLastIndex());
        if (!rejoined) {
            abstainThroughTerm = skippedTerm;
        }
        // Writes are ordered, so this one also holds back votes until the copied entries are durable.
        context.state().saveTrust(DiskTrust.INTACT);
        if (roles.getRole() instanceof Follower follower) {
            follower.onRecovered();
        }
        context.owner().onRecovered(rejoined);
    }

    private void sendProbes(Membership membership) {
        Set<Integer> peerIds = new TreeSet<>(membership.getMembers());
        peerIds.addAll(context.owner().getPlacement());
        peerIds.remove(context.getNodeId());
        probes.sendProbes(peerIds, context.getTerm(), context::send);
    }

    /**
     * A voter that loses most of its input answers often enough to be no fault, and so delays each step by up to its timeout.
     * More probes obtain its answer sooner.
     */
    private void repeatUnansweredProbes(Membership membership) {
        long nowMillis = context.getNowMillis();
        if (isFinished() || !isTrusted() || !hasMajorityAnswered(membership, skippedTerm)) {
            nextRepeatMillis = nowMillis + PeerProbes.INTERVAL_MILLIS;
        } else if (nowMillis >= nextRepeatMillis) {
            nextRepeatMillis = nowMillis + PROBE_REPEAT_MILLIS;
            List<Integer> voterIds = membership.voters().stream()
                    .filter(voterId -> !hasAnswered(voterId, skippedTerm)
                            && context.getPeers().isAlive(voterId)
                            && !probes.isLoading(voterId)
                            && !isFaulty(voterId, membership))
                    .toList();
            probes.sendProbes(voterIds, context.getTerm(), context::send);
            if (copier.isFetchUnanswered()) {
                copier.probeDonor();
            }
        }
    }

    private boolean canSkipTerm(Membership membership) {
        return isTrusted() && (!isLeaderReported() || isLeaderWaitOver()) && areAnswersSufficient(membership, 0);
    }

    /**
     * A copy while probing overlaps the wait for silent voters. It may also reveal a membership of which the answers are
     * a majority, while a voter of the known one has deleted its replica and never answers.
     */
    private boolean canCopy(Membership membership) {
        return switch (state) {
            case PROBING ->
                isTrusted()
                        && !isLeaderReported()
                        && (isLeaderWaitOver() || (leaderContactTerm == 0 && hasMajorityAnswered(membership, 0)));
            case FENCING, COPYING -> true;
            case REJOINING, RECOVERED -> false;
        };
    }

    private boolean isTrusted() {
        return context.state().getTrust().isTrusted();
    }

    private boolean isLeaderWaitOver() {
        return context.getNowMillis() - leaderContactMillis >= LEADER_WAIT_MILLIS;
    }

    private boolean isLeaderReported() {
        return probes.getAnswers().entrySet().stream()
                .anyMatch(answer -> answer.getValue().leaderKnown() && !probes.hasStoppedAnswering(answer.getKey()));
    }

    /** Returns whether a majority has answered in {@code minTerm} or later, and no other voter is awaited. */
    private boolean areAnswersSufficient(Membership membership, long minTerm) {
        return hasMajorityAnswered(membership, minTerm)
                && streamAwaitedPeers(membership)
                        .allMatch(voterId -> hasAnswered(voterId, minTerm)
                                || canRecoverDuringLoad(voterId)
                                || isFaulty(voterId, membership));
    }

    /**
     * A loading voter is no fault, so its log counts, however long the load takes. Its answer needs no particular term,
     * because it is in no majority until it has recovered itself. The wait lets a replica that is about to load take part.
     */
    private boolean canRecoverDuringLoad(int voterId) {
        RaftMessage.ProbeReply answer = probes.getAnswers().get(voterId);
        return answer != null
                && answer.isSenderLoading()
                && probes.isLoading(voterId)
                && context.getNowMillis() - majorityLoadedMillis >= VOTER_TIMEOUT_MILLIS;
    }

    /** The sole voter that starts a generation asks the placed nodes too, because its disk may predate their promotion. */
    private Stream<Integer> streamAwaitedPeers(Membership membership) {
        return Generation.of(log.getLastTerm()) == 0
                ? membership.voters().stream()
                : Stream.concat(membership.voters().stream(), context.owner().getPlacement().stream());
    }

    /**
     * Silence counts only while a majority is in contact, because otherwise the fault may be this replica's own. A voter
     * that reports that it is loading is not silent. One that still reads its WAL cannot answer, so only a bare majority
     * waits for it: any larger set of answers outlasts one old disk.
     */
    private boolean isFaulty(int voterId, Membership membership) {
        int peerCount = membership.getMajority() - (membership.voters().contains(context.getNodeId()) ? 1 : 0);
        boolean slow = context.getPeers().isAlive(voterId) || probes.isLoading(voterId);
        long timeoutMillis = Math.max(
                slow ? SLOW_VOTER_TIMEOUT_MILLIS : VOTER_TIMEOUT_MILLIS,
                context.getPeers().getFailureTimeoutMillis(voterId));
        return probes.getAnswerAgeMillis(voterId) >= timeoutMillis
                && probes.getContactMillis(membership.voters(), peerCount) >= timeoutMillis
                && probes.getLoadingAgeMillis(voterId) >= timeoutMillis
                && !(context.getPeers().isReadingWal(voterId)
                        && getVoterStates(membership).size() <= peerCount)
                && (probes.countContactsOlderThan(membership.voters(), BARE_MAJORITY_WAIT_MILLIS) >= peerCount
                        || !isUnverifiedBareMajority(membership, peerCount));
    }

    /**
     * Returns whether at most {@code peerCount} other voters have reported their logs, and either none of them has recovered
     * or this log is suspect. Any other restart omits the longer wait, because a chain of restarts would add those up.
     */
    private boolean isUnverifiedBareMajority(Membership membership, int peerCount) {
        List<RaftMessage.SenderState> states = getVoterStates(membership);
        return states.size() <= peerCount
                && (probes.isOwnLogSuspect() || !states.contains(RaftMessage.SenderState.RECOVERED));
    }

    private List<RaftMessage.SenderState> getVoterStates(Membership membership) {
        return probes.getAnswers().entrySet().stream()
                .filter(answer -> membership.voters().contains(answer.getKey()))
                .map(answer -> answer.getValue().senderState())
                .toList();
    }

    /** Returns this log's membership, unless a peer has committed a later one. */
    private Membership findMembership() {
        Membership membership = log.getMembership();
        long index = Math.max(log.getMembershipIndex(), log.getCommitIndex());
        for (RaftMessage.ProbeReply answer : probes.getAnswers().values()) {
            if (answer.commitIndex() > index && Generation.of(answer.lastTerm()) >= Generation.of(log.getLastTerm())) {
                index = answer.commitIndex();
                membership = answer.committedMembership();
            }
        }
        return membership;
    }

    private boolean haveAllAnswered() {
        return findMembership().voters().stream().allMatch(voterId -> hasAnswered(voterId, 0));
    }

    private boolean hasMajorityAnswered(Membership membership, long minTerm) {
        return membership.voters().stream()
                        .filter(voterId -> hasAnswered(voterId, minTerm))
                        .count()
                >= membership.getMajority();
    }

    private boolean hasAnswered(int voterId, long minTerm) {
        RaftMessage.ProbeReply answer = probes.getAnswers().get(voterId);
        return voterId == context.getNodeId() || (answer != null && answer.term() >= minTerm);
    }
}
