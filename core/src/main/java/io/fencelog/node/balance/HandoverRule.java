package io.fencelog.node.balance;

import io.fencelog.node.core.LoopClock;
import io.fencelog.node.core.NodeContext;
import io.fencelog.protocol.LoadReport;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Predicts whether a peer would lead a shard of this node so much faster that it is worth a transfer. A peer with few
 * shards has a short delay because it has few shards. So a handover must either even out the rates of the two nodes, or
 * leave a node that is slower than those which lead as much. See journal/leaders-follow-backlog.md.
 */
final class HandoverRule {
    /** Nodes recover from a burst or a cold start at different times, and the last one is not slow for that. */
    private static final long SHARED_BACKLOG_MILLIS = 3000;

    /** Halves {@link #provenRate} in about a minute. */
    private static final double PROVEN_RATE_DECAY_PER_PERIOD = 0.999;

    /** A backlogged node answers in bursts, so only this share of its rate is proven. On scarce processors, no other report exists. */
    private static final double BACKLOGGED_RATE_SHARE = 0.8;

    /** A transfer stops its shard for about five round trips, so the further the peers are, the longer a mild delay must last. */
    private static final double SMOOTHING_PERIODS_PER_ROUND_TRIP_MILLI = 2;

    private static final double MIN_SMOOTHING_PERIODS = 5;

    private static final double MIN_GAIN_MILLIS = 10;

    /** In one step, a target gets about this share of this node's rate at most, or one shard. */
    private static final double MAX_TARGET_SHARE = 0.25;

    private final LoopClock clock;
    private final LoadMeter meter;
    private final LeaderGains gains = new LeaderGains();
    private final Map<Integer, Backlog> backlogsByPeer = new HashMap<>();

    /** The rates that this period's handovers add to each target. No report shows them yet. */
    private final Map<Integer, Double> movedRatesByPeer = new HashMap<>();

    private SortedMap<Integer, LoadReport> peerReports = new TreeMap<>();
    private double smoothedDelayMillis;

    /** The highest recent rate that this node or a peer has led. */
    private double provenRate;

    private record Backlog(double delayMillis, long timeMillis) {}

    HandoverRule(NodeContext context, LoadMeter meter) {
        clock = context.clock();
        this.meter = meter;
    }

    /** Called at the end of each period, with the reports of the live peers. */
    void update(
            LoadReport ownReport,
            SortedMap<Integer, LoadReport> livePeerReports,
            Map<Integer, Integer> leaderCountsByPeer) {
        gains.addPeriod(leaderCountsByPeer);
        peerReports = livePeerReports;
        movedRatesByPeer.clear();
        double periodCount =
                MIN_SMOOTHING_PERIODS + SMOOTHING_PERIODS_PER_ROUND_TRIP_MILLI * meter.getRoundTripMillis();
        smoothedDelayMillis += (meter.getDelay(1).getTotalMillis() - smoothedDelayMillis) / periodCount;
        provenRate *= PROVEN_RATE_DECAY_PER_PERIOD;
        raiseProvenRate(ownReport);
        peerReports.forEach((nodeId, report) -> {
            raiseProvenRate(report);
            AppendDelay delay = AppendDelay.of(report);
            if (delay.isBacklogged() && delay.getTotalMillis() >= 0.75 * getRecentBacklogMillis(nodeId)) {
                backlogsByPeer.put(nodeId, new Backlog(delay.getTotalMillis(), clock.getNowMillis()));
            }
        });
    }

    void recordHandover(int targetId, double shardRate) {
        movedRatesByPeer.merge(targetId, shardRate, Double::sum);
    }

    /** Returns the rate that this node has handed over in this period. */
    double getMovedRate() {
        return movedRatesByPeer.values().stream()
                .mapToDouble(Double::doubleValue)
                .sum();
    }

    /** Returns whether this step has given {@code targetId} so much that a further shard must wait for the next. */
    boolean hasFullStep(int targetId, double shardRate) {
        double movedRate = movedRatesByPeer.getOrDefault(targetId, 0.0);
        return movedRate > 0 && movedRate + shardRate / 2 > MAX_TARGET_SHARE * meter.getTotalRate();
    }

    double getPeerRate(int nodeId) {
        return peerReports.getOrDefault(nodeId, LoadReport.IDLE).getTotalRate() + getUnreportedRate(nodeId);
    }

    /** A shard from another node is assumed to be as busy as this node's mean one. */
    private double getUnreportedRate(int nodeId) {
        double meanShardRate =
                meter.getTotalRate() / Math.max(1, meter.getShardLoads().size());
        return gains.countRecentGains(nodeId) * meanShardRate + movedRatesByPeer.getOrDefault(nodeId, 0.0);
    }

    /**
     * @param isBareMajority whether the shard needs every live voter, so that this node delays the peer's appends too
     * @param isContinuing whether this node has just handed a shard over
     */
    boolean isWorthwhile(int targetId, double shardRate, boolean isBareMajority, boolean isContinuing) {
        LoadReport target = peerReports.getOrDefault(targetId, LoadReport.IDLE);
        if (!isSlowerThan(AppendDelay.of(target), isBareMajority, isContinuing)
                || (!isBareMajority && !isContinuing && hasSharedBacklog(targetId))) {
            return false;
        }
        double ownRate = meter.getTotalRate() - getMovedRate();
        if (getPeerRate(targetId) + 1.25 * shardRate <= ownRate) {
            return true;
        }
        // A shard with most of the load would take the backlog from node to node, unless a node is known to lead more.
        return (2 * shardRate <= ownRate || 1.25 * shardRate < provenRate)
                && AppendDelay.findMedian(peerReports.values(), 0.75 * ownRate)
                        .map(peerDelay -> isSlowerThan(peerDelay, isBareMajority, isContinuing))
                        .orElse(!isContinuing && movedRatesByPeer.isEmpty());
    }

    /** A report covers all periods, so the first handover needs all of them too: a delay of all nodes shows later in it. */
    private boolean isSlowerThan(AppendDelay peerDelay, boolean isBareMajority, boolean isContinuing) {
        AppendDelay freshDelay = meter.getDelay(LoadMeter.FRESH_PERIOD_COUNT);
        AppendDelay delay = isContinuing ? freshDelay : meter.getDelay(LoadMeter.PERIOD_COUNT);
        double lastingMillis =
                Math.min(freshDelay.getTotalMillis(), isContinuing ? Double.MAX_VALUE : smoothedDelayMillis);
        // A gain of less than a round trip is not worth the transfer, and callers near this node would lose it again.
        double minMillis = meter.getRoundTripMillis() + (isContinuing ? MIN_GAIN_MILLIS / 2 : MIN_GAIN_MILLIS);
        if (isBareMajority) {
            return lastingMillis > minMillis
                    && freshDelay.hasMuchSlowerLoopThan(peerDelay, isContinuing)
                    && delay.hasMuchSlowerLoopThan(peerDelay, isContinuing);
        }
        return lastingMillis > peerDelay.getTotalMillis() + minMillis
                && freshDelay.isMuchSlowerThan(peerDelay, isContinuing)
                && delay.isMuchSlowerThan(peerDelay, isContinuing);
    }

    private void raiseProvenRate(LoadReport report) {
        double share = AppendDelay.of(report).isBacklogged() ? BACKLOGGED_RATE_SHARE : 1;
        provenRate = Math.max(provenRate, share * report.getTotalRate());
    }

    /** On scarce processors every peer has some backlog. One far below this node's shows no common cause. */
    private boolean hasSharedBacklog(int nodeId) {
        return 3 * getRecentBacklogMillis(nodeId)
                > meter.getDelay(LoadMeter.PERIOD_COUNT).getTotalMillis();
    }

    /** Returns about the longest delay with which {@code nodeId} was backlogged in {@link #SHARED_BACKLOG_MILLIS}, or 0. */
    private double getRecentBacklogMillis(int nodeId) {
        Backlog backlog = backlogsByPeer.get(nodeId);
        return backlog == null || clock.getNowMillis() - backlog.timeMillis >= SHARED_BACKLOG_MILLIS
                ? 0
                : backlog.delayMillis;
    }
}
