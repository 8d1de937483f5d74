package io.fencelog.node.balance;

import io.fencelog.node.core.LoopClock;
import io.fencelog.node.core.MetadataStore;
import io.fencelog.node.core.NodeContext;
import io.fencelog.protocol.Health;
import io.fencelog.protocol.LoadReport;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.function.IntPredicate;

/**
 * Decides which shards this node accepts after it has given up leaders. A node that is slow only while it leads would
 * gain and lose them every few seconds, so each loss that follows their return lengthens a backoff. After a backlog,
 * the node then requests one shard at a time, for as long as it answers as fast as its peers.
 */
final class Headroom {
    private static final long RECURRENCE_WINDOW_MILLIS = 30_000;
    private static final long MAX_BACKOFF_MILLIS = 256_000;

    /** For how many periods the node must keep up with its peers, with its current shards, before it requests another. */
    private static final int SHORT_MEASUREMENT_PERIODS = 15;

    /** The same for a shard that takes it beyond half of {@link #capacityRate}, which needs a node that has recovered. */
    private static final int LONG_MEASUREMENT_PERIODS = DelayHistory.MAX_PERIOD_COUNT;

    private final int localNodeId;
    private final int warmUpMillis;
    private final MetadataStore metadataStore;
    private final LoopClock clock;
    private final LoadMeter meter;
    private final LeaderOrder order;
    private final DelayHistory history = new DelayHistory();

    private Health health = Health.STARTING;
    private boolean hasLostLeaders;
    private long backoffMillis;
    private long backoffEndMillis;

    /** The rate that the node reached during its backlog, or infinity once all of its shards may return. */
    private double capacityRate = Double.POSITIVE_INFINITY;

    private long measuredGainMillis;
    private int requestedShard = LoadReport.NO_SHARD;

    private record Candidate(int shard, long rate, long leaderRate, boolean isFirstChoice, boolean entersZone) {
        boolean isPreferred() {
            return isFirstChoice || entersZone;
        }
    }

    Headroom(NodeContext context, LoadMeter meter, LeaderOrder order) {
        localNodeId = context.nodeId();
        warmUpMillis = context.tuning().warmUpMillis();
        metadataStore = context.metadataStore();
        clock = context.clock();
        this.meter = meter;
        this.order = order;
    }

    /** Returns the value for {@link LoadReport#requestedShard}. */
    int getRequestedShard() {
        if (clock.getNowMillis() < backoffEndMillis) {
            return LoadReport.NO_SHARD;
        }
        return Double.isInfinite(capacityRate) ? LoadReport.ANY_SHARD : requestedShard;
    }

    /** Called at each tick. The backoff starts when the health is normal again. */
    void setHealth(Health nextHealth) {
        if (health == Health.NORMAL && !nextHealth.isReliable()) {
            recordLoss(meter.hasRecentDelay());
        }
        health = nextHealth;
        if (health != Health.NORMAL) {
            backoffEndMillis = Math.max(backoffEndMillis, clock.getNowMillis() + backoffMillis);
        }
    }

    void recordHandover() {
        recordLoss(true);
        backoffMillis = Math.max(backoffMillis, warmUpMillis);
        backoffEndMillis = clock.getNowMillis() + backoffMillis;
    }

    /** Called at the end of each period, with the reports of the live peers. */
    void update(SortedMap<Integer, LoadReport> peerReports, IntPredicate isNormalPeer) {
        long nowMillis = clock.getNowMillis();
        int previousShard = requestedShard;
        requestedShard = LoadReport.NO_SHARD;
        // The end of a peak also ends a longer backoff.
        if (Double.isInfinite(capacityRate)
                || nowMillis < backoffEndMillis - Math.max(0, backoffMillis - warmUpMillis)) {
            history.clear();
            return;
        }
        List<Candidate> candidates = findCandidates(peerReports, isNormalPeer);
        double ownRate = meter.getTotalRate();
        List<Candidate> missing =
                candidates.stream().filter(Candidate::isPreferred).toList();
        if (missing.isEmpty()
                || isFarBelowCapacity(
                        ownRate + missing.stream().mapToLong(Candidate::rate).sum())) {
            capacityRate = Double.POSITIVE_INFINITY;
            backoffEndMillis = Math.min(backoffEndMillis, nowMillis);
        }
        if (Double.isInfinite(capacityRate) || nowMillis < backoffEndMillis) {
            history.clear();
            return;
        }
        AppendDelay ownDelay = meter.getDelay(LoadMeter.PERIOD_COUNT);
        AppendDelay peerDelay = AppendDelay.findMedian(peerReports.values(), 0).orElse(ownDelay);
        boolean isDelayed = ownDelay.isNoticeable() && ownDelay.isMuchSlowerThan(peerDelay, false);
        // After a request, the transfer may have begun, and a request for another shard would bring both at once.
        if (previousShard != LoadReport.NO_SHARD || measuredGainMillis != meter.getLastGainMillis() || isDelayed) {
            measuredGainMillis = meter.getLastGainMillis();
            history.clear();
        }
        history.addPeriod(meter.getDelay(1), peerDelay);
        requestedShard = candidates.stream()
                .filter(candidate ->
                        (candidate.shard() == previousShard && !isDelayed) || hasRoomFor(candidate, ownRate))
                .min(Comparator.comparing((Candidate candidate) -> candidate.entersZone() && !candidate.isFirstChoice())
                        .thenComparingLong(Candidate::rate))
                .map(Candidate::shard)
                .orElse(LoadReport.NO_SHARD);
    }

    private boolean hasRoomFor(Candidate candidate, double ownRate) {
        double nextRate = ownRate + candidate.rate();
        int periodCount = isFarBelowCapacity(nextRate) ? SHORT_MEASUREMENT_PERIODS : LONG_MEASUREMENT_PERIODS;
        boolean keepsUp = history.keepsUpWithPeers(periodCount, ownRate > candidate.rate() ? nextRate / ownRate : 2);
        if (candidate.entersZone()) {
            // A node of the preferred zone leads more than its peers, and is slower for that.
            return mayLeadInZone(nextRate) && (keepsUp || history.hasNegligibleDelay(periodCount));
        }
        // A return that leaves the rates of the two nodes no closer could only bring the backlog back.
        return (isFarBelowCapacity(nextRate) || ownRate + 1.5 * candidate.rate() <= candidate.leaderRate()) && keepsUp;
    }

    /**
     * The backlog may have had a cause that has ended, such as cold code, and only a trial shows that. Once two trials have
     * failed, the node stays below the rate of its backlog.
     */
    private boolean mayLeadInZone(double rate) {
        return backoffMillis <= 5L * warmUpMillis || rate <= 0.75 * capacityRate;
    }

    /** A loss during the backoff is not caused by returning leaders, and does not lengthen it. */
    private void recordLoss(boolean hasBacklog) {
        long nowMillis = clock.getNowMillis();
        if (nowMillis < backoffEndMillis) {
            return;
        }
        long returnMillis = Math.max(backoffEndMillis, meter.getLastGainMillis());
        boolean isRecurrence = Double.isFinite(capacityRate)
                || (hasLostLeaders && nowMillis - returnMillis < RECURRENCE_WINDOW_MILLIS);
        backoffMillis = isRecurrence ? Math.min(4 * backoffMillis + warmUpMillis, MAX_BACKOFF_MILLIS) : 0;
        hasLostLeaders = true;
        if (hasBacklog) {
            capacityRate = meter.getTotalRate();
        }
    }

    private boolean isFarBelowCapacity(double rate) {
        return 2 * rate <= capacityRate;
    }

    /** Returns the shards that prefer this node or its zone, and those of backlogged peers of which it has a replica. */
    private List<Candidate> findCandidates(SortedMap<Integer, LoadReport> peerReports, IntPredicate isNormalPeer) {
        List<Candidate> candidates = new ArrayList<>();
        peerReports.forEach((leaderId, report) -> {
            long leaderRate = report.getTotalRate();
            boolean isBacklogged = AppendDelay.of(report).isBacklogged();
            boolean entersZone = order.entersPreferredZone(leaderId, localNodeId);
            for (LoadReport.ShardRate rate : report.rates()) {
                if (!metadataStore.getMetadata().getPlacement(rate.shard()).contains(localNodeId)) {
                    continue;
                }
                boolean isFirstChoice = isFirstChoice(order.getNodeIds(rate.shard()), isNormalPeer);
                if (isFirstChoice || entersZone || isBacklogged) {
                    candidates.add(
                            new Candidate(rate.shard(), rate.bytesPerSecond(), leaderRate, isFirstChoice, entersZone));
                }
            }
        });
        return candidates;
    }

    /** Returns whether every node that precedes this one in {@code nodeIds} is unfit to lead. */
    private boolean isFirstChoice(List<Integer> nodeIds, IntPredicate isNormalPeer) {
        return nodeIds.stream().takeWhile(nodeId -> nodeId != localNodeId).noneMatch(isNormalPeer::test);
    }
}
