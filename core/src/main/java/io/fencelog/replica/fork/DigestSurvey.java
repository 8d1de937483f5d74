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
    public final long index;

    private final ReplicaContext context;
    private final RaftLog log;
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
        SortedSet<Integer> peerIds = new TreeSet<>(membership.getMembers());
        peerIds.addAll(metadata.getPlacement(replica.getShard()));
        for (int peerId : peerIds) {
            if (peerId != donorFetch.peerId
                    && peerId != context.raft().nodeId()
                    && metadata.findNode(peerId).isPresent()) {
                unanswered.add(new PendingDigest(replica, context, peerId, index, false));
            }
        }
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

    /** A member that is down is awaited only if the entry is retained, and no other member stores it. */
    public boolean isComplete() {
        return unanswered.isEmpty()
                || (findCommonGap().isEmpty()
                        && unanswered.stream()
                                .noneMatch(pending -> context.raft().peers().isAlive(pending.peerId)));
    }

    /** Returns the gap that ends first, if the entry lies in a gap of every member that has committed it. */
    public Optional<LogExtent> findCommonGap() {
        return replies.stream()
                .map(DigestReply::extent)
                .filter(extent -> extent.commitIndex() >= index)
                .min(Comparator.comparingLong(LogExtent::gapToIndex))
                .filter(extent -> extent.gapToIndex() > 0);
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
