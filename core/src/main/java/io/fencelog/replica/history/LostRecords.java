package io.fencelog.replica.history;

import io.fencelog.api.ErrorCode;
import io.fencelog.protocol.Reply;
import io.fencelog.replica.core.ReplicaContext;
import io.fencelog.replica.core.ReplicaCore;
import io.fencelog.storage.segment.HistoryGap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Decides from the donors' answers which gaps of one replica no node can fill. */
public final class LostRecords {
    private final ReplicaCore replica;
    private final ReplicaContext context;
    private final Map<HistoryGap, Set<Integer>> lackingIdsByGap = new HashMap<>();

    public LostRecords(ReplicaCore replica, ReplicaContext context) {
        this.replica = replica;
        this.context = context;
    }

    /** Notes whether {@code donorId} has applied the log through {@code gap} and stores none of its entries. */
    public void recordAnswer(HistoryGap gap, int donorId, boolean lacksEntries) {
        lackingIdsByGap.keySet().retainAll(replica.getStore().getGaps());
        Set<Integer> lackingIds = lackingIdsByGap.computeIfAbsent(gap, unused -> new HashSet<>());
        if (lacksEntries) {
            lackingIds.add(donorId);
        } else {
            lackingIds.remove(donorId);
        }
    }

    /** A restart cannot replay the log across a gap, so the state in memory must become a snapshot. */
    public void tick() {
        for (HistoryGap gap : replica.getStore().getGaps()) {
            if (isNeededForReplay(gap)
                    && isUnavailable(gap)
                    && replica.getSnapshots().getFailure() == null) {
                replica.saveSnapshot();
            }
        }
    }

    public List<HistoryGap> findLostGaps() {
        return replica.getStore().getGaps().stream()
                .filter(gap ->
                        !isNeededForReplay(gap) && findPossibleHolders(gap).isEmpty())
                .toList();
    }

    /** Returns why a leader must not abandon {@code gap}, or null. */
    public Reply.@Nullable Failure findRefusal(HistoryGap gap) {
        if (findLostGaps().contains(gap)
                || replica.getState().getAbandonedRecords().gaps().contains(gap)) {
            return null;
        }
        return new Reply.Failure(
                ErrorCode.INVALID_REQUEST,
                "shard=%d cannot abandon %s, because its leader has lostRecords=%s"
                        .formatted(replica.getShard(), gap, findLostGaps()));
    }

    /** Describes the first gap that no running node can fill, or returns null. */
    public @Nullable String findProblem() {
        return replica.getStore().getGaps().stream()
                .filter(gap -> !isNeededForReplay(gap) && isUnavailable(gap))
                .findFirst()
                .map(this::describeLoss)
                .orElse(null);
    }

    private String describeLoss(HistoryGap gap) {
        String range = "offsets %d through %d".formatted(gap.fromOffset(), gap.endOffset() - 1);
        Set<Integer> holderIds = findPossibleHolders(gap);
        return holderIds.isEmpty()
                ? "lost records: no voter has " + range
                        + "; repair any disk with read errors, whose damaged_ files then"
                        + " return to service; if the records stay lost, see `fencelog unsafe-recover --abandon-gaps`"
                : "no running node has " + range + "; start nodes " + holderIds
                        + ", on empty directories if their data is gone";
    }

    private boolean isNeededForReplay(HistoryGap gap) {
        return gap.toIndex() > replica.getSnapshots().getLatest().index();
    }

    private boolean isUnavailable(HistoryGap gap) {
        return findPossibleHolders(gap).stream().noneMatch(context.raft().peers()::isAlive);
    }

    private SortedSet<Integer> findPossibleHolders(HistoryGap gap) {
        return findPossibleHoldersExcept(lackingIdsByGap.getOrDefault(gap, Set.of()));
    }

    /** Includes the running nodes of the placement, because a generation starts without them as members. */
    public SortedSet<Integer> findPossibleHoldersExcept(Set<Integer> lackingIds) {
        SortedSet<Integer> nodeIds = new TreeSet<>(context.host().getMetadata().getPlacement(replica.getShard()));
        nodeIds.addAll(replica.getMembership().learners());
        nodeIds.removeIf(nodeId -> !context.raft().peers().isAlive(nodeId));
        nodeIds.addAll(replica.getMembership().voters());
        nodeIds.remove(context.raft().nodeId());
        nodeIds.removeAll(lackingIds);
        return nodeIds;
    }
}
