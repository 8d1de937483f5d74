package io.fencelog.node.balance;

import io.fencelog.node.core.LoopClock;
import io.fencelog.node.core.MetadataStore;
import io.fencelog.node.core.NodeContext;
import io.fencelog.protocol.Health;
import io.fencelog.protocol.LoadReport;
import java.util.Comparator;
import java.util.List;

/**
 * Decides which shards this node accepts after it has given up leaders. A node that is slow only while it leads would
 * gain and lose them every few seconds, so each loss that follows their return lengthens a backoff. After a backlog,
 * the node then requests one shard at a time, for as long as it answers as fast as its peers.
 */
final class Headroom {
    private static final long RECURRENCE_WINDOW_MILLIS = 30_000;
    private static final long MAX_BACKOFF_MILLIS = 256_000;

    /** How long the node must keep up with its peers, with its current shards, before it requests another. */
    private static final long SHORT_MEASUREMENT_MILLIS = 1000;

    /** The same for a shard that takes it beyond half of {@link #capacityRate}, which needs a node that has recovered. */
    private static final long LONG_MEASUREMENT_MILLIS = 3000;

    private final int localNodeId;
    private final int warmUpMillis;
    private final MetadataStore metadataStore;
    private final LoopClock clock;
    private final LoadMeter meter;

    private Health health = Health.STARTING;
    private boolean hasLostLeaders;
    private long backoffMillis;
    private long backoffEndMillis;

    /** The rate that the node reached during its backlog, or infinity once all of its shards may return. */
    private double capacityRate = Double.POSITIVE_INFINITY;

    private long measurementStartMillis;
    private int requestedShard = LoadReport.NO_SHARD;

    private record Candidate(int shard, long rate, long leaderRate, boolean isPreferred) {}

    Headroom(NodeContext context, LoadMeter meter) {
        localNodeId = context.nodeId();
        warmUpMillis = context.tuning().warmUpMillis();
        metadataStore = context.metadataStore();
        clock = context.clock();
        this.meter = meter;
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
            recordLoss(meter.hasLastingDelay());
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
    void update(List<LoadReport> peerReports) {
        long nowMillis = clock.getNowMillis();
        int previousShard = requestedShard;
        requestedShard = LoadReport.NO_SHARD;
        if (Double.isInfinite(capacityRate) || nowMillis < backoffEndMillis) {
            return;
        }
        List<Candidate> candidates = findCandidates(peerReports);
        double ownRate = meter.getTotalRate();
        List<Candidate> missing =
                candidates.stream().filter(Candidate::isPreferred).toList();
        if (missing.isEmpty()
                || isFarBelowCapacity(
                        ownRate + missing.stream().mapToLong(Candidate::rate).sum())) {
            capacityRate = Double.POSITIVE_INFINITY;
        } else if (!keepsUpWithPeers(peerReports)) {
            measurementStartMillis = nowMillis;
        } else if (previousShard != LoadReport.NO_SHARD) {
            // The transfer may have begun, and a request for another shard would bring both at once.
            measurementStartMillis = nowMillis;
            if (candidates.stream().anyMatch(candidate -> candidate.shard() == previousShard)) {
                requestedShard = previousShard;
            }
        } else {
            requestedShard = candidates.stream()
                    .filter(candidate -> hasRoomFor(candidate, ownRate))
                    .min(Comparator.comparingLong(Candidate::rate))
                    .map(Candidate::shard)
                    .orElse(LoadReport.NO_SHARD);
        }
    }

    private boolean hasRoomFor(Candidate candidate, double ownRate) {
        long measuredMillis = clock.getNowMillis() - Math.max(measurementStartMillis, meter.getLastGainMillis());
        if (isFarBelowCapacity(ownRate + candidate.rate())) {
            return measuredMillis >= SHORT_MEASUREMENT_MILLIS;
        }
        // A return that leaves the rates of the two nodes no closer could only bring the backlog back.
        return measuredMillis >= LONG_MEASUREMENT_MILLIS && ownRate + 1.5 * candidate.rate() <= candidate.leaderRate();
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

    /** Returns the shards that prefer this node, and those of backlogged peers of which it has a replica. */
    private List<Candidate> findCandidates(List<LoadReport> peerReports) {
        return peerReports.stream()
                .flatMap(report -> {
                    long leaderRate = report.getTotalRate();
                    boolean isBacklogged = AppendDelay.of(report).isBacklogged();
                    return report.rates().stream()
                            .filter(rate -> getRank(rate.shard()) == 0 || (isBacklogged && getRank(rate.shard()) > 0))
                            .map(rate -> new Candidate(
                                    rate.shard(), rate.bytesPerSecond(), leaderRate, getRank(rate.shard()) == 0));
                })
                .toList();
    }

    private int getRank(int shard) {
        return metadataStore.getMetadata().getPlacement(shard).indexOf(localNodeId);
    }

    private boolean keepsUpWithPeers(List<LoadReport> peerReports) {
        AppendDelay ownDelay = meter.getDelay(LoadMeter.PERIOD_COUNT);
        List<AppendDelay> peerDelays = peerReports.stream()
                .filter(report -> report.getTotalRate() > 0)
                .map(AppendDelay::of)
                .sorted(Comparator.comparingDouble(AppendDelay::serviceMillis))
                .toList();
        return ownDelay.keepsUpWith(peerDelays.isEmpty() ? ownDelay : peerDelays.get(peerDelays.size() / 2));
    }
}
