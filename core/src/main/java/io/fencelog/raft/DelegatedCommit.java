package io.fencelog.raft;

import io.fencelog.protocol.RaftMessage;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Lets a follower learn of a commit from other followers, one hop before its leader could tell it. See journal/delegated-commit.md.
 *
 * <p>Invariant: it commits only an entry of the current term that the leader and the required number of the followers of one {@link RaftMessage.CommitRequest} have
 * reported as fsynced, after they had recovered. The leader could have committed on the same reports.
 */
final class DelegatedCommit {
    /** For this long after a request, a follower announces its fsyncs without waiting for the next one. */
    private static final long STANDING_MILLIS = 50;

    /** Shorter round trips differ mostly by the delays of the event loops. */
    private static final double MIN_INTERREGIONAL_MILLIS = 3;

    private final ShardContext context;
    private final Int2ObjectHashMap<RaftMessage.StoredNotice> noticesBySender = new Int2ObjectHashMap<>();
    private RaftMessage.@Nullable CommitRequest request;

    /** What the other followers of {@link #request} have been told. */
    private long announcedIndex;

    private long requestMillis;
    private int leaderId;

    DelegatedCommit(ShardContext context) {
        this.context = context;
    }

    /** Returns whether a peer at {@code roundTripMillis} shares this node's region, if a peer at {@code distantMillis} does not. */
    static boolean isInRegion(double roundTripMillis, double distantMillis) {
        return distantMillis >= MIN_INTERREGIONAL_MILLIS && 2 * roundTripMillis < distantMillis;
    }

    void onRequest(int senderId, RaftMessage.CommitRequest received) {
        if (request == null
                || request.nearCount() != received.nearCount()
                || !request.followerIds().equals(received.followerIds())) {
            announcedIndex = 0;
        }
        request = received;
        leaderId = senderId;
        requestMillis = context.getNowMillis();
    }

    /** A notice may overtake its request. */
    void onNotice(int senderId, RaftMessage.StoredNotice notice) {
        noticesBySender.put(senderId, notice);
    }

    /** Sends the notices that are due, and commits. This replica has recovered, and has fsynced the leader's log through {@code storedIndex}. */
    void flush(long storedIndex) {
        if (request == null) {
            return;
        }
        boolean isStanding = context.getNowMillis() - requestMillis < STANDING_MILLIS;
        if (announcedIndex < storedIndex && (isStanding || announcedIndex < request.index())) {
            announcedIndex = storedIndex;
            RaftMessage notice =
                    new RaftMessage.StoredNotice(context.shard(), request.term(), request.leaderBootId(), storedIndex);
            for (int nodeId : selectReceivers(request)) {
                if (nodeId != context.getNodeId()) {
                    context.send(nodeId, notice);
                }
            }
        }
        RaftLog log = context.log();
        if (log.getCommitIndex() < request.index()) {
            long index = Math.min(request.index(), findMajorityIndex(request, storedIndex));
            // An entry of an older term is never committed by counting replicas (Raft section 5.4.2).
            if (index > log.getCommitIndex() && log.getTerm(index) == request.term()) {
                log.commitThrough(index);
            }
        }
    }

    /**
     * Returns the followers to which a notice is no detour, possibly with this one. A notice from the leader's region, or within another, arrives with
     * the request. Any other takes as long as an acknowledgement, and is sent only if those cannot complete a majority.
     */
    private List<Integer> selectReceivers(RaftMessage.CommitRequest request) {
        List<Integer> followerIds = request.followerIds();
        if (!request.hasSpareFollowers()) {
            return followerIds;
        }
        List<Integer> distantIds = followerIds.subList(request.nearCount(), followerIds.size());
        if (!distantIds.contains(context.getNodeId())) {
            return distantIds;
        }
        Peers peers = context.getPeers();
        double leaderRoundTripMillis = peers.getMinRoundTripMillis(leaderId);
        List<Integer> regionIds = new ArrayList<>(distantIds.size());
        for (int nodeId : distantIds) {
            if (nodeId == context.getNodeId()
                    || isInRegion(peers.getMinRoundTripMillis(nodeId), leaderRoundTripMillis)) {
                regionIds.add(nodeId);
            }
        }
        return request.nearCount() + regionIds.size() >= request.requiredCount() ? regionIds : distantIds;
    }

    /** Returns the highest index that this replica has fsynced, and enough other followers of {@code request} to reach its count. */
    private long findMajorityIndex(RaftMessage.CommitRequest request, long storedIndex) {
        long majorityIndex = 0;
        for (int candidateId : request.followerIds()) {
            long index = candidateId == context.getNodeId()
                    ? storedIndex
                    : Math.min(storedIndex, getStoredIndex(candidateId, request.leaderBootId()));
            int holderCount = 0;
            for (int nodeId : request.followerIds()) {
                boolean isHolder =
                        nodeId == context.getNodeId() || getStoredIndex(nodeId, request.leaderBootId()) >= index;
                holderCount += isHolder ? 1 : 0;
            }
            if (holderCount >= request.requiredCount()) {
                majorityIndex = Math.max(majorityIndex, index);
            }
        }
        return majorityIndex;
    }

    /** A shard that has lost history can use one term twice, with different logs. */
    private long getStoredIndex(int nodeId, long leaderBootId) {
        RaftMessage.StoredNotice notice = noticesBySender.get(nodeId);
        return notice != null && notice.leaderBootId() == leaderBootId ? notice.index() : 0;
    }
}
