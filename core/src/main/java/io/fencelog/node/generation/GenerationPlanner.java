package io.fencelog.node.generation;

import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.Generation;
import io.fencelog.raft.Survivor;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/** Decides which shards an operator's recovery affects, and from which replica each continues. */
public final class GenerationPlanner {
    /** A longer log of an earlier term ends in a tail that a later leader has fenced (Raft section 5.4.1). */
    private static final Comparator<Survivor> COMPLETENESS = Comparator.<Survivor>comparingLong(
                    survivor -> survivor.log().lastTerm())
            .thenComparingLong(survivor -> survivor.log().lastIndex())
            .thenComparingLong(Survivor::commitIndex);

    private final Set<Integer> surveyedNodeIds;
    private final List<Integer> registeredNodeIds;
    private final Map<Integer, List<Integer>> placement;
    private final SortedMap<Integer, List<Survivor>> survivorsByShard = new TreeMap<>();
    private final List<Long> sortedNodeWallMillis;
    private long previousGeneration;

    /**
     * What the operator has decided.
     *
     * @param shards empty for every shard without a trusted majority
     * @param lostNodeIds the nodes whose logs need not be compared
     * @param wholeCopy whether the shards open only once their other replicas vote again
     */
    public record Decision(Set<Integer> shards, Set<Integer> lostNodeIds, boolean wholeCopy) {}

    /**
     * The start of one generation.
     *
     * @param waitMillis how long to wait before the start, so that a later plan has a higher generation
     * @param chosen the sole voter of each affected shard, in shard order
     * @param keptIndexByShard the last entry of each chosen log that the generation keeps; see {@link KeptPrefix}
     * @param rejected the other replicas of those shards
     */
    public record Plan(
            long generation,
            long waitMillis,
            boolean wholeCopy,
            List<Survivor> chosen,
            Map<Integer, Long> keptIndexByShard,
            List<Survivor> rejected) {
        public long getKeptIndex(int shard) {
            return Objects.requireNonNull(keptIndexByShard.get(shard));
        }
    }

    /**
     * {@code metadataVersion}, {@code registeredNodeIds} and {@code placement} come from the newest metadata among
     * {@code surveyedNodeIds}, and {@code nodeWallMillis} has the clocks of the running nodes.
     */
    public GenerationPlanner(
            Set<Integer> surveyedNodeIds,
            List<Survivor> survivors,
            long metadataVersion,
            List<Integer> registeredNodeIds,
            Map<Integer, List<Integer>> placement,
            List<Long> nodeWallMillis) {
        sortedNodeWallMillis = nodeWallMillis.stream().sorted().toList();
        this.surveyedNodeIds = surveyedNodeIds;
        this.registeredNodeIds = registeredNodeIds;
        this.placement = placement;
        previousGeneration = Generation.of(metadataVersion);
        placement.keySet().forEach(shard -> survivorsByShard.put(shard, new ArrayList<>()));
        for (Survivor survivor : survivors) {
            survivorsByShard
                    .computeIfAbsent(survivor.shard(), shard -> new ArrayList<>())
                    .add(survivor);
            previousGeneration = Math.max(previousGeneration, Generation.of(survivor.term()));
        }
    }

    /** Throws {@link IllegalArgumentException} with the next step if {@code decision} could lose data needlessly. */
    public Plan createPlan(Decision decision, long operatorWallMillis) {
        List<Survivor> chosen = new ArrayList<>();
        Map<Integer, Long> keptIndexByShard = new TreeMap<>();
        List<Survivor> rejected = new ArrayList<>();
        SortedSet<Integer> shards = selectShards(decision);
        for (int shard : shards) {
            Survivor best = chooseSurvivor(shard, decision, shards.contains(ClusterMetadata.METADATA_SHARD));
            chosen.add(best);
            keptIndexByShard.put(shard, KeptPrefix.findKeptIndex(best, getSurvivors(shard)));
            getSurvivors(shard).stream()
                    .filter(other -> other.nodeId() != best.nodeId())
                    .forEach(rejected::add);
        }
        long wallMillis = selectWallMillis(operatorWallMillis);
        return new Plan(
                Generation.chooseNext(previousGeneration, wallMillis),
                Generation.getWaitMillis(wallMillis),
                decision.wholeCopy(),
                chosen,
                keptIndexByShard,
                rejected);
    }

    public SortedSet<Integer> findShardsWithoutTrustedMajority() {
        SortedSet<Integer> shards = new TreeSet<>(survivorsByShard.keySet());
        shards.removeIf(shard -> hasTrustedMajority(shard, nodeId -> false));
        return shards;
    }

    /**
     * A generation that started before the loss would make lost idempotency keys count as new. So the median of the nodes'
     * clocks corrects an operator's clock that is behind, unless they differ so much that the nodes refuse the generation.
     */
    private long selectWallMillis(long operatorWallMillis) {
        if (sortedNodeWallMillis.isEmpty()) {
            return operatorWallMillis;
        }
        long lagMillis = sortedNodeWallMillis.get(sortedNodeWallMillis.size() / 2) - operatorWallMillis;
        long maxLagMillis = 2 * TimeUnit.SECONDS.toMillis(GenerationStarter.MAX_CLOCK_DIFFERENCE_SECONDS);
        return operatorWallMillis + (lagMillis > 0 && lagMillis <= maxLagMillis ? lagMillis : 0);
    }

    private SortedSet<Integer> selectShards(Decision decision) {
        for (int shard : decision.shards()) {
            if (!survivorsByShard.containsKey(shard)) {
                throw new IllegalArgumentException("shard=" + shard + " does not exist");
            }
            // An interrupted run of the same command has left some of its shards in a later generation.
            if (hasTrustedMajority(shard, nodeId -> false)
                    && Generation.of(findMostComplete(shard).term()) == 0) {
                throw new IllegalArgumentException("shard=" + shard + " has a trusted majority, and needs no recovery");
            }
        }

        SortedSet<Integer> shards = new TreeSet<>(decision.shards());
        shards.retainAll(findShardsWithoutTrustedMajority());
        if (decision.shards().isEmpty()) {
            shards.addAll(findShardsWithoutTrustedMajority());
        } else if (!hasTrustedMajority(ClusterMetadata.METADATA_SHARD, nodeId -> mayReturn(nodeId, decision))) {
            // No affected shard serves until the metadata shard has committed the generation.
            shards.add(ClusterMetadata.METADATA_SHARD);
        }
        return shards;
    }

    private Survivor chooseSurvivor(int shard, Decision decision, boolean mayPlacementBeStale) {
        SortedSet<Integer> missingIds = new TreeSet<>(getVoters(shard));
        missingIds.addAll(getPlacement(shard));
        if (mayPlacementBeStale || !hasReachedPlacement(shard)) {
            // No survivor can tell which nodes the shard has moved from or to.
            missingIds.addAll(registeredNodeIds);
        }
        missingIds.removeIf(nodeId -> !mayReturn(nodeId, decision));
        if (!missingIds.isEmpty()) {
            throw new IllegalArgumentException(
                    "nodes %s may hold a more complete log of shard=%d; include them, or name them with --lost if their data is gone"
                            .formatted(missingIds, shard));
        }
        if (getSurvivors(shard).isEmpty()) {
            throw new IllegalArgumentException(
                    "shard=%d has no replica; start one of the nodes %s on an empty directory"
                            .formatted(shard, getPlacement(shard)));
        }
        if (decision.wholeCopy()
                && !hasMajority(shard, survivor -> survivor.log().lastIndex() > 0, nodeId -> false)) {
            throw new IllegalArgumentException(
                    "no majority of the voters %s has a copy of shard=%d; see `fencelog unsafe-recover`"
                            .formatted(getVoters(shard), shard));
        }
        return findMostComplete(shard);
    }

    private boolean hasReachedPlacement(int shard) {
        return !getSurvivors(shard).isEmpty()
                && Set.copyOf(findMostComplete(shard).voters()).equals(Set.copyOf(getPlacement(shard)));
    }

    private boolean mayReturn(int nodeId, Decision decision) {
        return !surveyedNodeIds.contains(nodeId) && !decision.lostNodeIds().contains(nodeId);
    }

    /** A shard that is still opening may wait for replicas that have failed since, so it can be recovered again. */
    private boolean hasTrustedMajority(int shard, Predicate<Integer> isAssumedTrusted) {
        return getSurvivors(shard).stream().noneMatch(Survivor::opening)
                && (hasMajority(shard, survivor -> survivor.log().trusted(), isAssumedTrusted)
                        || hasRecoveredQuorum(shard));
    }

    /** The common voters of a swap can end it, but one that has restarted recovers only with a majority of all voters. */
    private boolean hasRecoveredQuorum(int shard) {
        List<Integer> recoveredIds = getSurvivors(shard).stream()
                .filter(survivor -> survivor.recovered() && survivor.log().trusted())
                .map(Survivor::nodeId)
                .toList();
        return !recoveredIds.isEmpty()
                && findMostComplete(shard).getMembership().isQuorum(recoveredIds::contains);
    }

    private boolean hasMajority(int shard, Predicate<Survivor> qualifies, Predicate<Integer> isAssumedToQualify) {
        List<Integer> qualifiedIds = getSurvivors(shard).stream()
                .filter(qualifies)
                .map(Survivor::nodeId)
                .toList();
        List<Integer> voters = getVoters(shard);
        return 2
                        * voters.stream()
                                .filter(isAssumedToQualify.or(qualifiedIds::contains))
                                .count()
                > voters.size();
    }

    private List<Integer> getVoters(int shard) {
        List<Integer> voters = getSurvivors(shard).isEmpty()
                ? List.of()
                : findMostComplete(shard).voters();
        return voters.isEmpty() ? getPlacement(shard) : voters;
    }

    /** Among equal logs, the preferred leader is chosen, so that the shards spread over the nodes. */
    private Survivor findMostComplete(int shard) {
        return Collections.max(
                getSurvivors(shard),
                COMPLETENESS.thenComparing(survivor -> getPlacement(shard).indexOf(survivor.nodeId()) == 0));
    }

    private List<Survivor> getSurvivors(int shard) {
        return survivorsByShard.getOrDefault(shard, List.of());
    }

    private List<Integer> getPlacement(int shard) {
        return placement.getOrDefault(shard, List.of());
    }
}
