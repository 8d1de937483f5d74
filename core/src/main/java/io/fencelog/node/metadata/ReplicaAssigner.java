package io.fencelog.node.metadata;

import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.NodeInfo;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Chooses the nodes of each shard. In order of priority: no zone holds more replicas of a shard than the shard can
 * lose, replicas of a shard share as few machines as possible, the preferred zone has its share of each shard, and nodes
 * hold equal numbers of data replicas. An existing replica moves only if that improves one of the four, which also bounds the number of moves.
 */
final class ReplicaAssigner {
    /** The nodes of the preferred zone may hold this multiple of the mean number of replicas. */
    private static final double MAX_PREFERRED_LOAD_FACTOR = 1.5;

    private final List<Candidate> candidates;
    private final int preferredNodeCount;
    private final SortedMap<Integer, List<Candidate>> replicasByShard = new TreeMap<>();

    /** Keeps the replicas of {@code current} that are on {@code activeNodes}. */
    ReplicaAssigner(List<NodeInfo> activeNodes, Set<Integer> preferredIds, SortedMap<Integer, List<Integer>> current) {
        candidates = activeNodes.stream()
                .map(node -> new Candidate(node, preferredIds.contains(node.id())))
                .toList();
        preferredNodeCount = preferredIds.size();
        Map<Integer, Candidate> candidateById =
                candidates.stream().collect(Collectors.toMap(candidate -> candidate.node.id(), Function.identity()));
        current.forEach((shard, nodeIds) -> {
            List<Candidate> replicas = nodeIds.stream()
                    .map(candidateById::get)
                    .filter(Objects::nonNull)
                    .collect(Collectors.toCollection(ArrayList::new));
            replicas.forEach(replica -> replica.load += getWeight(shard));
            replicasByShard.put(shard, replicas);
        });
    }

    /** Returns mutable lists of {@code replicaCount} node IDs by shard. */
    SortedMap<Integer, List<Integer>> assignReplicas(int replicaCount) {
        replicasByShard.forEach((shard, replicas) -> {
            while (replicas.size() < replicaCount) {
                Candidate target = findBestCandidate(replicas, replicaCount);
                target.load += getWeight(shard);
                replicas.add(target);
            }
        });
        replicasByShard.forEach((shard, replicas) -> indexMoves(shard, replicas, true));
        boolean moved;
        do {
            moved = moveOneReplica();
        } while (moved);
        SortedMap<Integer, List<Integer>> placement = new TreeMap<>();
        replicasByShard.forEach((shard, replicas) -> placement.put(
                shard,
                replicas.stream().map(replica -> replica.node.id()).collect(Collectors.toCollection(ArrayList::new))));
        return placement;
    }

    /** Takes from the most loaded node first, so that no node loses a replica and then receives another. */
    private boolean moveOneReplica() {
        List<Candidate> sources = new ArrayList<>(candidates);
        sources.sort(Comparator.comparingInt(candidate -> -candidate.load));
        for (Candidate source : sources) {
            int position = source.findFirstMovablePosition();
            if (position >= 0) {
                moveReplica(source, position + ClusterMetadata.METADATA_SHARD);
                return true;
            }
        }
        return false;
    }

    private void moveReplica(Candidate source, int shard) {
        List<Candidate> replicas = Objects.requireNonNull(replicasByShard.get(shard));
        indexMoves(shard, replicas, false);
        Candidate target = findBestCandidate(copyWithout(replicas, source), replicas.size());
        replicas.set(replicas.indexOf(source), target);
        source.load -= getWeight(shard);
        target.load += getWeight(shard);
        indexMoves(shard, replicas, true);
    }

    /** Adds or removes the moves of one shard. They do not depend on loads, so no other shard's move changes them. */
    private void indexMoves(int shard, List<Candidate> replicas, boolean isPossible) {
        int position = shard - ClusterMetadata.METADATA_SHARD;
        for (Candidate source : replicas) {
            List<Candidate> others = copyWithout(replicas, source);
            int minOverlap = getOverlap(findBestCandidate(others, replicas.size()), others, replicas.size());
            if (minOverlap < getOverlap(source, others, replicas.size())) {
                source.overlappingShards.set(position, isPossible);
            }
            for (Candidate target : candidates) {
                if (getWeight(shard) > 0
                        && !others.contains(target)
                        && getOverlap(target, others, replicas.size()) == minOverlap) {
                    source.shardsByTarget
                            .computeIfAbsent(target, unused -> new BitSet())
                            .set(position, isPossible);
                }
            }
        }
    }

    private static List<Candidate> copyWithout(List<Candidate> replicas, Candidate source) {
        List<Candidate> others = new ArrayList<>(replicas);
        others.remove(source);
        return others;
    }

    private Candidate findBestCandidate(List<Candidate> others, int replicaCount) {
        return candidates.stream()
                .filter(candidate -> !others.contains(candidate))
                .min(Comparator.<Candidate>comparingInt(candidate -> getOverlap(candidate, others, replicaCount))
                        .thenComparingInt(candidate -> candidate.load))
                .orElseThrow();
    }

    /**
     * Returns the cost of sharing failure domains with {@code others}. Any excess in a zone outweighs all machines, and any
     * machine outweighs a replica that the preferred zone lacks.
     */
    private int getOverlap(Candidate candidate, List<Candidate> others, int replicaCount) {
        int sameZoneCount = 0;
        int sameMachineCount = 0;
        int preferredCount = 0;
        for (Candidate other : others) {
            sameZoneCount += other.node.zone().equals(candidate.node.zone()) ? 1 : 0;
            sameMachineCount += other.node.resolveMachine().equals(candidate.node.resolveMachine()) ? 1 : 0;
            preferredCount += other.isPreferred ? 1 : 0;
        }
        int toleratedFailures = (replicaCount - 1) / 2;
        int preferredShare = Math.min(Math.max(1, toleratedFailures), (int)
                (MAX_PREFERRED_LOAD_FACTOR * replicaCount * preferredNodeCount / candidates.size()));
        return 2 * (Math.max(0, sameZoneCount + 1 - toleratedFailures) * replicaCount + sameMachineCount)
                + (!candidate.isPreferred && preferredCount < preferredShare ? 1 : 0);
    }

    /** The metadata shard is nearly idle, so it adds no load. */
    private static int getWeight(int shard) {
        return shard == ClusterMetadata.METADATA_SHARD ? 0 : 1;
    }

    /** A node and its number of data replicas. In its bit sets, the metadata shard has position 0. */
    private static final class Candidate {
        final NodeInfo node;
        final boolean isPreferred;

        /** The shards that would share fewer failure domains without this node. */
        final BitSet overlappingShards = new BitSet();

        /** The data shards in which each node is among the best replacements for this one. */
        final Map<Candidate, BitSet> shardsByTarget = new LinkedHashMap<>();

        int load;

        Candidate(NodeInfo node, boolean isPreferred) {
            this.node = node;
            this.isPreferred = isPreferred;
        }

        /** Returns -1 if no move off this node improves the spread or the balance. */
        int findFirstMovablePosition() {
            BitSet positions = (BitSet) overlappingShards.clone();
            shardsByTarget.forEach((target, shards) -> {
                if (target.load + 1 < load) {
                    positions.or(shards);
                }
            });
            return positions.nextSetBit(0);
        }
    }
}
