package io.fencelog.node.metadata;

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

/**
 * Orders the replicas of each shard. Nodes are first in equal numbers of shards, and shards with the same first choices
 * differ in the next one, so the leaders of a failed node move to many nodes instead of one. A node of the
 * preferred zone changes ranks only with another node of that zone.
 */
final class LeaderPreference {
    private final int rank;
    private final Set<Integer> preferredIds;

    /** The number of shards whose order starts with each list of {@code rank + 1} nodes. */
    private final Map<List<Integer>, Integer> shardCountByPrefix = new HashMap<>();

    private final Map<Integer, Integer> shardCountByNode = new HashMap<>();

    private LeaderPreference(int rank, Set<Integer> preferredIds) {
        this.rank = rank;
        this.preferredIds = preferredIds;
    }

    /** Reorders each list in place. An order that is already balanced is unchanged. */
    static void balanceRanks(Collection<List<Integer>> shards, int replicaCount, Set<Integer> preferredIds) {
        for (int rank = 0; rank < replicaCount - 1; rank++) {
            new LeaderPreference(rank, preferredIds).balanceRank(shards);
        }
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
            if (shiftLeader(shards, source.getKey(), source.getValue() - 2, new HashSet<>())) {
                return true;
            }
        }
        return false;
    }

    /** Moves one leader along a path of shards, from {@code sourceId} to a node with at most {@code maxLeaderCount}. */
    private boolean shiftLeader(
            Collection<List<Integer>> shards, int sourceId, int maxLeaderCount, Set<Integer> visitedIds) {
        visitedIds.add(sourceId);
        for (List<Integer> replicas : shards) {
            if (replicas.get(0) != sourceId) {
                continue;
            }
            for (int nodeId : findCandidates(replicas)) {
                if (shardCountByNode.getOrDefault(nodeId, 0) <= maxLeaderCount
                        || (!visitedIds.contains(nodeId) && shiftLeader(shards, nodeId, maxLeaderCount, visitedIds))) {
                    addCount(replicas, -1);
                    Collections.swap(replicas, 0, replicas.indexOf(nodeId));
                    addCount(replicas, 1);
                    return true;
                }
            }
        }
        return false;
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
