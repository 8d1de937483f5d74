package io.fencelog.node.metadata;

import io.fencelog.protocol.NodeInfo;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Orders the replicas of each shard. Nodes are first in equal numbers of shards, and shards with the same first choices
 * differ in the next one, so the leaders of a failed node move to many nodes instead of one. A node of the
 * preferred zone changes ranks only with another node of that zone.
 */
public final class LeaderPreference {
    private final int rank;
    private final Set<Integer> preferredIds;

    /** The number of shards whose order starts with each list of {@code rank + 1} nodes. */
    private final Map<List<Integer>, Integer> shardCountByPrefix = new HashMap<>();

    private final Map<Integer, Integer> shardCountByNode = new HashMap<>();

    private LeaderPreference(int rank, Set<Integer> preferredIds) {
        this.rank = rank;
        this.preferredIds = preferredIds;
    }

    /**
     * Reorders each list in place. An order that is already balanced is unchanged.
     *
     * @param machineCounts empty counts with which to balance the first rank over machines too; null to ignore machines
     */
    static void balanceRanks(
            Collection<List<Integer>> shards,
            int replicaCount,
            Set<Integer> preferredIds,
            @Nullable LeaderCounts machineCounts) {
        for (int rank = 0; rank < replicaCount - 1; rank++) {
            LeaderPreference preference = new LeaderPreference(rank, preferredIds);
            preference.balanceRank(shards);
            if (rank == 0 && machineCounts != null) {
                preference.balanceMachines(shards, machineCounts);
            }
        }
    }

    /**
     * Reorders each list of {@code candidatesByShard} in place, so that its first node evens out the leaders of {@code nodes}
     * and of their machines.
     *
     * @param fixedLeaderIds the leader of each other shard
     */
    public static void chooseLeaders(
            Collection<List<Integer>> candidatesByShard, List<Integer> fixedLeaderIds, Collection<NodeInfo> nodes) {
        LeaderPreference preference = new LeaderPreference(0, Set.of());
        LeaderCounts counts = new LeaderCounts(nodes);
        for (int nodeId : fixedLeaderIds) {
            preference.addCount(List.of(nodeId), 1);
            counts.addLeaders(nodeId, 1);
        }
        preference.balanceRank(candidatesByShard);
        preference.balanceMachines(candidatesByShard, counts);
    }

    /** With few shards per node, the nodes that lead one more than others must not share a machine. */
    private void balanceMachines(Collection<List<Integer>> shards, LeaderCounts counts) {
        shards.forEach(replicas -> counts.addLeaders(replicas.get(0), 1));
        boolean changed;
        do {
            changed = false;
            for (int sourceId : new TreeSet<>(shardCountByNode.keySet())) {
                counts.addLeaders(sourceId, -1);
                int sourceCount = shardCountByNode.getOrDefault(sourceId, 0);
                int targetId = shiftLeader(
                        shards,
                        sourceId,
                        nodeId -> shardCountByNode.getOrDefault(nodeId, 0) < sourceCount
                                && counts.getCostOfLeader(nodeId) < counts.getCostOfLeader(sourceId),
                        new HashSet<>());
                changed |= targetId != NodeInfo.NO_NODE;
                counts.addLeaders(targetId == NodeInfo.NO_NODE ? sourceId : targetId, 1);
            }
        } while (changed);
    }

    private void balanceRank(Collection<List<Integer>> shards) {
        shards.forEach(replicas -> addCount(replicas, 1));
        boolean changed;
        do {
            changed = false;
            for (List<Integer> replicas : shards) {
                changed |= improveChoice(replicas);
            }
        } while (changed || (rank == 0 && shiftAnyLeader(shards)));
    }

    /** Single swaps stop short when a node with too many leaders shares no shard with a node that has too few. */
    private boolean shiftAnyLeader(Collection<List<Integer>> shards) {
        for (Map.Entry<Integer, Integer> source : new TreeMap<>(shardCountByNode).entrySet()) {
            IntPredicate hasFewerLeaders = nodeId -> shardCountByNode.getOrDefault(nodeId, 0) <= source.getValue() - 2;
            if (shiftLeader(shards, source.getKey(), hasFewerLeaders, new HashSet<>()) != NodeInfo.NO_NODE) {
                return true;
            }
        }
        return false;
    }

    /** Moves one leader along a path of shards, from {@code sourceId} to a target. Returns that, or {@link NodeInfo#NO_NODE}. */
    private int shiftLeader(
            Collection<List<Integer>> shards, int sourceId, IntPredicate isTarget, Set<Integer> visitedIds) {
        visitedIds.add(sourceId);
        for (List<Integer> replicas : shards) {
            if (replicas.get(0) != sourceId) {
                continue;
            }
            for (int nodeId : findCandidates(replicas)) {
                int targetId = isTarget.test(nodeId) ? nodeId : NodeInfo.NO_NODE;
                if (targetId == NodeInfo.NO_NODE && !visitedIds.contains(nodeId)) {
                    targetId = shiftLeader(shards, nodeId, isTarget, visitedIds);
                }
                if (targetId != NodeInfo.NO_NODE) {
                    addCount(replicas, -1);
                    Collections.swap(replicas, 0, replicas.indexOf(nodeId));
                    addCount(replicas, 1);
                    return targetId;
                }
            }
        }
        return NodeInfo.NO_NODE;
    }

    /** Each swap lowers the sum of the squared counts, so repeated calls terminate. */
    private boolean improveChoice(List<Integer> replicas) {
        addCount(replicas, -1);
        Comparator<Integer> byShardCount = Comparator.<Integer>comparingInt(
                        nodeId -> shardCountByPrefix.getOrDefault(createPrefix(replicas, nodeId), 0))
                .thenComparingInt(nodeId -> shardCountByNode.getOrDefault(nodeId, 0));
        Integer best = Collections.min(findCandidates(replicas), byShardCount);
        boolean improves = byShardCount.compare(best, replicas.get(rank)) < 0;
        if (improves) {
            Collections.swap(replicas, rank, replicas.indexOf(best));
        }
        addCount(replicas, 1);
        return improves;
    }

    /** Returns the nodes that may take this rank. */
    private List<Integer> findCandidates(List<Integer> replicas) {
        boolean isPreferred = preferredIds.contains(replicas.get(rank));
        return replicas.subList(rank, replicas.size()).stream()
                .filter(nodeId -> preferredIds.contains(nodeId) == isPreferred)
                .toList();
    }

    private void addCount(List<Integer> replicas, int amount) {
        shardCountByPrefix.merge(createPrefix(replicas, replicas.get(rank)), amount, Integer::sum);
        shardCountByNode.merge(replicas.get(rank), amount, Integer::sum);
    }

    private List<Integer> createPrefix(List<Integer> replicas, int nodeId) {
        List<Integer> prefix = new ArrayList<>(replicas.subList(0, rank));
        prefix.add(nodeId);
        return prefix;
    }
}
