package io.fencelog.raft;

import io.fencelog.protocol.Membership;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.protocol.RaftMessage;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The state of a replica from its start until it may vote. A replica cannot always know that its disk is old, so it
 * first obtains whatever an earlier boot may have acknowledged, in one of two ways.
 *
 * <ol>
 *   <li>Rejoin: a leader commits an entry without this replica's help, and this replica stores the log through it.
 *   <li>From peers, when there is no leader and no evidence of loss: it skips a term, and copies the most up-to-date
 *       log among the answers of enough peers.
 * </ol>
 */
final class Recovery {
    private static final long PROBE_INTERVAL_MILLIS = 100;
    private static final long LEADER_WAIT_MILLIS = 1000;
    /** A peer that is silent for this long counts as a fault. */
    private static final long ALL_PEERS_WAIT_MILLIS = 2000;

    /** Nodes that start together load at different speeds, so the faster ones wait for the others even after that. */
    private static final long STARTING_PEER_WAIT_MILLIS = 1000;

    /** A chunk is overdue once its donor answers a probe that was sent this long after the fetch, however slow the link. */
    private static final long DONOR_TIMEOUT_MILLIS = 1000;

    /** Round trips are compared in these units, so that jitter does not select the donor. */
    private static final long ROUND_TRIP_UNIT_MILLIS = 50;

    private static final Comparator<RaftMessage.ProbeReply> LOG_END_ORDER = Comparator.comparingLong(
                    RaftMessage.ProbeReply::lastTerm)
            .thenComparingLong(RaftMessage.ProbeReply::lastIndex);

    private final Raft raft;
    private final RaftLog log;
    private final SortedMap<Integer, RaftMessage.ProbeReply> answers = new TreeMap<>();
    private final Map<Integer, Long> answerMillisByPeer = new HashMap<>();
    private final Map<Integer, Long> roundTripMillisByPeer = new HashMap<>();
    private final long startMillis;
    private long leaderContactMillis;
    private long nextProbeMillis;

    /** Before this time, the answers of a mere majority are not enough. */
    private long allPeersDeadlineMillis;
    /** The voters whose answers the last skipped term was based on; empty if a leader has been seen since. */
    private List<Integer> termSkippedFor = List.of();

    private long leaderContactTerm;
    private @Nullable Copy copy;

    private record Copy(int donorId, RaftMessage.LogFetch fetch, long sendMillis) {}

    Recovery(Raft raft) {
        this.raft = raft;
        log = raft.log;
        startMillis = raft.context.getNowMillis();
        leaderContactMillis = startMillis;
        allPeersDeadlineMillis = startMillis + ALL_PEERS_WAIT_MILLIS;
    }

    /** A replica that lost data fetches every retained record first. Any other only gives its probes time to return. */
    boolean isRejoinRequested() {
        return (raft.getDiskTrust() != DiskTrust.LOST || (log.getLastIndex() > 0 && raft.owner.isHistoryComplete()))
                && (haveAllAnswered(findMembership())
                        || raft.context.getNowMillis() - startMillis >= 3 * PROBE_INTERVAL_MILLIS);
    }

    void onLeaderContact() {
        leaderContactMillis = raft.context.getNowMillis();
        leaderContactTerm = raft.getTerm();
        termSkippedFor = List.of();
        copy = null;
    }

    void onMessage(int senderId, RaftMessage message) {
        if (message instanceof RaftMessage.ProbeReply answer) {
            onProbeReply(senderId, answer);
        } else if (message instanceof RaftMessage.LogChunk chunk
                && copy != null
                && chunk.nonce() == copy.fetch().nonce()) {
            onLogChunk(copy, chunk);
        } else if (message instanceof RaftMessage.RejoinGranted grant
                && grant.bootId() == raft.bootId
                && isRejoinRequested()) {
            // A majority was in the grant's term after this boot, and PreVote keeps every candidate within one term of
            // a majority. A forgotten vote in the next term is ruled out only if no peer has reached that term.
            boolean nextTermUnused = haveAllAnswered(findMembership()) && raft.getTerm() == grant.term();
            raft.finishRecovery(true, nextTermUnused ? grant.term() : grant.term() + 1);
        }
    }

    void tick() {
        long nowMillis = raft.context.getNowMillis();
        Membership membership = findMembership();
        if (nowMillis >= nextProbeMillis) {
            nextProbeMillis = nowMillis + PROBE_INTERVAL_MILLIS;
            sendProbes(membership);
            if (copy != null) {
                raft.send(copy.donorId(), copy.fetch());
            }
        }
        if (copy != null) {
            if (getAnswerMillis(copy.donorId()) >= copy.sendMillis() + DONOR_TIMEOUT_MILLIS
                    || nowMillis >= getSilenceDeadlineMillis(copy.donorId())) {
                abandonDonor(copy.donorId());
            } else if (isDonorSuperseded(copy)) {
                copy = null;
            }
        } else if (canRecoverFromPeers(membership)) {
            recoverFromPeers(membership);
        } else if (canCopyWithoutQuorum(membership)) {
            findDonor().ifPresent(this::copyWithoutQuorum);
        }
    }

    /** A nonce is the boot ID plus the send time, so a delayed answer cannot make a failed donor look alive. */
    private void onProbeReply(int senderId, RaftMessage.ProbeReply answer) {
        long probeMillis = answer.nonce() - raft.bootId;
        if (probeMillis > answerMillisByPeer.getOrDefault(senderId, -1L)
                && probeMillis <= raft.context.getNowMillis()) {
            addAnswer(senderId, answer, probeMillis);
        }
    }

    /** Requires that the probe was sent by this boot, at {@code probeMillis}. */
    void addAnswer(int senderId, RaftMessage.ProbeReply answer, long probeMillis) {
        answers.put(senderId, answer);
        answerMillisByPeer.put(senderId, probeMillis);
        roundTripMillisByPeer.put(senderId, raft.context.getNowMillis() - probeMillis);
    }

    private void sendProbes(Membership membership) {
        Set<Integer> peerIds = new TreeSet<>(membership.getMembers());
        peerIds.addAll(raft.owner.getPlacement());
        peerIds.remove(raft.context.nodeId());
        for (int peerId : peerIds) {
            raft.send(
                    peerId,
                    new RaftMessage.Probe(raft.shard, raft.getTerm(), raft.bootId + raft.context.getNowMillis()));
        }
    }

    private boolean canRecoverFromPeers(Membership membership) {
        if (raft.getDiskTrust() == DiskTrust.LOST
                || membership.voters().isEmpty()
                || raft.getLeaderId() != NodeInfo.NO_NODE) {
            return false;
        }
        if (isLeaderReported() && !isLeaderWaitOver()) {
            return false;
        }
        return haveAllAnswered(membership)
                || (raft.getDiskTrust() == DiskTrust.INTACT
                        && countAnswers(membership) >= membership.getMajority()
                        && membership.voters().stream().allMatch(voterId -> hasAnswered(voterId) || isFaulty(voterId)));
    }

    private boolean isLeaderWaitOver() {
        return raft.context.getNowMillis() - leaderContactMillis >= LEADER_WAIT_MILLIS;
    }

    /** The silence of a node includes the time for which this one polled it while loading its replicas. */
    private boolean isFaulty(int voterId) {
        long nowMillis = raft.context.getNowMillis();
        Peers peers = raft.context.peers();
        return nowMillis >= allPeersDeadlineMillis
                || (peers.getSilenceMillis(voterId) >= ALL_PEERS_WAIT_MILLIS
                        && (!peers.isStarting(voterId) || nowMillis - startMillis >= STARTING_PEER_WAIT_MILLIS));
    }

    private void recoverFromPeers(Membership membership) {
        if (!termSkippedFor.equals(membership.voters())) {
            // The current term is the highest reported one, and a forgotten vote is at most one term above it.
            termSkippedFor = membership.voters();
            raft.skipTerm();
        }
        findDonor().ifPresentOrElse(this::startCopy, () -> raft.finishRecovery(false, 0));
    }

    /** Unless this boot has had a leader, the copy overlaps the wait for silent peers. */
    private boolean canCopyWithoutQuorum(Membership membership) {
        return raft.getDiskTrust() != DiskTrust.LOST
                && raft.getLeaderId() == NodeInfo.NO_NODE
                && (isLeaderWaitOver()
                        || (leaderContactTerm == 0 && countAnswers(membership) >= membership.getMajority()))
                && !isLeaderReported();
    }

    /**
     * The donor's tail may hold a membership of which the answers are a majority, while a voter of the known one has
     * deleted its replica and never answers. The copy alone does not end recovery.
     */
    private void copyWithoutQuorum(Map.Entry<Integer, RaftMessage.ProbeReply> donor) {
        if (leaderContactTerm == raft.getTerm()) {
            // The copy may replace entries that this boot has acknowledged to the leader of this term.
            raft.skipTerm();
        }
        startCopy(donor);
    }

    private boolean isLeaderReported() {
        return answers.entrySet().stream()
                .anyMatch(answer -> answer.getValue().leaderKnown() && !hasStoppedAnswering(answer.getKey()));
    }

    /** Compares with the other peers, so that a delay of all answers does not count. */
    private boolean hasStoppedAnswering(int peerId) {
        return Collections.max(answerMillisByPeer.values()) - getAnswerMillis(peerId) >= 3 * PROBE_INTERVAL_MILLIS;
    }

    /**
     * Returns the fastest peer whose log is ahead of this one. Recovery ends only when there is none, so a slow peer
     * supplies just the entries that no faster one holds.
     */
    private Optional<Map.Entry<Integer, RaftMessage.ProbeReply>> findDonor() {
        return answers.entrySet().stream()
                .filter(answer -> log.compareEnd(
                                answer.getValue().lastIndex(), answer.getValue().lastTerm())
                        < 0)
                .max(Map.Entry.<Integer, RaftMessage.ProbeReply>comparingByKey(
                                Comparator.comparingLong(this::getLatencyRank).reversed())
                        .thenComparing(Map.Entry.comparingByValue(LOG_END_ORDER))
                        .thenComparingLong(answer -> getSilenceDeadlineMillis(answer.getKey())));
    }

    private long getLatencyRank(int peerId) {
        return hasStoppedAnswering(peerId) ? Long.MAX_VALUE : getRoundTripMillis(peerId) / ROUND_TRIP_UNIT_MILLIS;
    }

    /** Returns the send time of the latest probe that {@code peerId} answered. */
    private long getAnswerMillis(int peerId) {
        return answerMillisByPeer.getOrDefault(peerId, startMillis);
    }

    private long getRoundTripMillis(int peerId) {
        return roundTripMillisByPeer.getOrDefault(peerId, 0L);
    }

    /**
     * An overdue chunk need not be awaited if a faster peer is ahead too. One with an earlier last term does not
     * qualify, because the two copies could truncate each other forever.
     */
    private boolean isDonorSuperseded(Copy current) {
        long waitedMillis = raft.context.getNowMillis() - current.sendMillis();
        return findDonor()
                .filter(best -> getLatencyRank(best.getKey()) < getLatencyRank(current.donorId())
                        && best.getValue().lastTerm() >= current.fetch().lastTerm()
                        && waitedMillis >= 2 * getRoundTripMillis(best.getKey()) + PROBE_INTERVAL_MILLIS)
                .isPresent();
    }

    private void startCopy(Map.Entry<Integer, RaftMessage.ProbeReply> donor) {
        RaftMessage.ProbeReply answer = donor.getValue();
        // After a crash, logs usually differ in their last few entries only.
        long guessIndex = Math.min(log.getLastIndex(), answer.lastIndex() - 1);
        fetchAfter(donor.getKey(), Math.max(log.getCommitIndex(), guessIndex), answer.lastIndex(), answer.lastTerm());
    }

    private void onLogChunk(Copy current, RaftMessage.LogChunk chunk) {
        if (chunk.snapshotRequired()) {
            raft.owner.fetchSnapshot(current.donorId());
            copy = null;
        } else if (chunk.entries().isEmpty() || chunk.previousIndex() < log.getCommitIndex()) {
            abandonDonor(current.donorId());
        } else if (!log.contains(chunk.previousIndex(), chunk.previousTerm())) {
            if (chunk.previousIndex() == log.getCommitIndex()) {
                abandonDonor(current.donorId());
            } else {
                fetchAfter(
                        current.donorId(),
                        log.getCommitIndex(),
                        current.fetch().lastIndex(),
                        current.fetch().lastTerm());
            }
        } else {
            raft.owner.onTruncated(log.merge(chunk.entries()));
            copy = null;
            long copiedIndex = chunk.previousIndex() + chunk.entries().size();
            if (copiedIndex < current.fetch().lastIndex()) {
                fetchAfter(
                        current.donorId(),
                        copiedIndex,
                        current.fetch().lastIndex(),
                        current.fetch().lastTerm());
            }
        }
    }

    private void fetchAfter(int donorId, long previousIndex, long lastIndex, long lastTerm) {
        RaftMessage.LogFetch fetch = new RaftMessage.LogFetch(
                raft.shard, raft.getTerm(), raft.context.random().nextLong(), previousIndex, lastIndex, lastTerm);
        copy = new Copy(donorId, fetch, raft.context.getNowMillis());
        raft.send(donorId, fetch);
    }

    /** Returns when {@code peerId} counts as a fault unless it answers again. */
    private long getSilenceDeadlineMillis(int peerId) {
        return getAnswerMillis(peerId) + ALL_PEERS_WAIT_MILLIS;
    }

    /** The donor gets time to answer again: the remaining answers may lack what an old disk has lost. */
    private void abandonDonor(int donorId) {
        allPeersDeadlineMillis = Math.max(allPeersDeadlineMillis, getSilenceDeadlineMillis(donorId));
        answers.remove(donorId);
        copy = null;
    }

    /** Returns this log's membership, unless a peer has committed a later one. */
    private Membership findMembership() {
        Membership membership = log.getMembership();
        long index = Math.max(log.getMembershipIndex(), log.getCommitIndex());
        for (RaftMessage.ProbeReply answer : answers.values()) {
            if (answer.commitIndex() > index) {
                index = answer.commitIndex();
                membership = answer.committedMembership();
            }
        }
        return membership;
    }

    private boolean haveAllAnswered(Membership membership) {
        return countAnswers(membership) == membership.voters().size();
    }

    private long countAnswers(Membership membership) {
        return membership.voters().stream().filter(this::hasAnswered).count();
    }

    private boolean hasAnswered(int voterId) {
        return voterId == raft.context.nodeId() || answers.containsKey(voterId);
    }
}
