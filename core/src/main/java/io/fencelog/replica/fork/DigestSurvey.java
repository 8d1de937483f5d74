package io.fencelog.replica.fork;

import io.fencelog.protocol.CatchUpMessage.DigestReply;
import io.fencelog.protocol.CatchUpMessage.LogExtent;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.Membership;
import io.fencelog.raft.RaftLog;
import io.fencelog.replica.core.ReplicaContext;
import io.fencelog.replica.core.ReplicaCore;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;

/** Asks a shard's other members for the digest of a committed entry, after the donor of a snapshot could give none. */
public final class DigestSurvey {
    /** A member whose disk hangs stays alive, and never answers. */
    private static final long ANSWER_TIMEOUT_MILLIS = 2000;

    public final long index;

    private final ReplicaContext context;
    private final RaftLog log;
    private final SortedSet<Integer> peerIds = new TreeSet<>();
    private final List<PendingDigest> unanswered = new ArrayList<>();
    private final List<DigestReply> replies = new ArrayList<>();
    private final long startMillis;

    public DigestSurvey(
            ReplicaCore replica,
            ReplicaContext context,
            Membership membership,
            PendingDigest donorFetch,
            DigestReply donorReply) {
        this.context = context;
        index = donorFetch.getIndex();
        log = replica.getRaft().getLog();
        startMillis = context.getNowMillis();
        replies.add(donorReply);
        ClusterMetadata metadata = context.host().getMetadata();
        peerIds.addAll(membership.getMembers());
        peerIds.addAll(metadata.getPlacement(replica.getShard()));
        peerIds.removeIf(peerId ->
                peerId == context.raft().nodeId() || metadata.findNode(peerId).isEmpty());
        peerIds.add(donorFetch.peerId);
        for (int peerId : peerIds) {
            if (peerId != donorFetch.peerId) {
                unanswered.add(new PendingDigest(replica, context, peerId, index, false));
            }
        }
    }

    /** Returns the nodes that this survey asks, the donor included. */
    public SortedSet<Integer> getPeerIds() {
        return peerIds;
    }

    /** Returns whether every member has answered. */
    public boolean hasAllAnswers() {
        return unanswered.isEmpty();
    }

    public void sendIfDue() {
        unanswered.forEach(PendingDigest::sendIfDue);
    }

    /** Returns false if {@code reply} answers no open fetch of this survey. */
    public boolean tryAddReply(DigestReply reply) {
        return unanswered.removeIf(pending -> pending.isAnsweredBy(reply)) && replies.add(reply);
    }

    public long getAgeMillis() {
        return context.getNowMillis() - startMillis;
    }

    /** A member that is down or does not answer is awaited only if the entry is retained, and no other member stores it. */
    public boolean isComplete() {
        return unanswered.isEmpty()
                || (findCommonGap().isEmpty()
                        && (getAgeMillis() >= ANSWER_TIMEOUT_MILLIS
                                || unanswered.stream()
                                        .noneMatch(pending ->
                                                context.raft().peers().isAlive(pending.peerId))));
    }

    /** Returns the gap that ends first, if the entry lies in a gap of every member that has committed it. */
    public Optional<LogExtent> findCommonGap() {
        return replies.stream()
                .map(DigestReply::extent)
                .filter(extent -> extent.commitIndex() >= index)
                .min(Comparator.comparingLong(LogExtent::gapToIndex))
                .filter(extent -> extent.gapToIndex() > 0);
    }

    /** Returns whether a member knows that an entry of {@code term} committed at or after the index (Raft section 5.3). */
    public boolean hasCommittedTerm(long term) {
        return replies.stream().anyMatch(reply -> reply.extent().committedTerm() == term);
    }

    /** Returns whether a member has an uncommitted entry at the index, in a log that is more up to date than this replica's. */
    public boolean hasLaterTail() {
        return replies.stream()
                .filter(reply -> reply.extent().commitIndex() < index
                        && index <= reply.extent().lastIndex())
                .anyMatch(reply -> reply.lastTerm() == log.getLastTerm()
                        ? reply.extent().lastIndex() > log.getLastIndex()
                        : reply.lastTerm() > log.getLastTerm());
    }
}
