package io.fencelog.node.balance;

import io.fencelog.node.core.NodeContext;
import io.fencelog.node.core.ReplicaSet;
import io.fencelog.node.flow.AppendTotals;
import io.fencelog.node.flow.CallScheduler;
import io.fencelog.node.peer.PeerTable;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.LoadReport;
import io.fencelog.protocol.TimeSource;
import io.fencelog.raft.Leadership;
import io.fencelog.replica.Replica;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** Measures the appends to the data shards that this node leads. */
final class LoadMeter {
    static final int PERIOD_COUNT = 6;

    /** After the period of a handover, these show its effect. */
    static final int FRESH_PERIOD_COUNT = 2;

    private static final long PERIOD_NANOS = 100_000_000;

    /** Replication and confirmation. Over a distance they overlap, which leaves room for the waits that distance lengthens. */
    private static final int ROUND_TRIPS_PER_APPEND = 2;

    private static final double MAX_IDLE_LOOP_MILLIS = 1;

    /** The time constant of the means of a shard. */
    private static final double SMOOTHING_SECONDS = 0.4;

    /** Fewer waiting calls are no backlog, however long they take. These fill a quarter of the base of the budget. */
    private static final int MIN_WAITING_CALLS = 256;

    /** A budget below its base lets fewer calls wait. */
    private static final int BUDGET_BYTES_PER_WAITING_CALL = 2048;

    private final long minWaitingCalls;
    private final ReplicaSet replicas;
    private final TimeSource time;
    private final CallScheduler scheduler;
    private final PeerTable peers;

    /** The latest comes first. */
    private final Deque<Period> periods = new ArrayDeque<>();

    private SortedMap<Integer, ShardLoad> loadsByShard = new TreeMap<>();
    private double totalRate;
    private long periodStartNanos;
    private long tickCount;
    private long tickDelayMicros;
    private double roundTripMillis;
    private int idlePeriodCount;

    private long lastGainMillis;

    private record Period(AppendTotals appends, double waitingCalls, double distanceMillis, double loopMillis) {}

    /** {@code waitingCalls} is the mean number of appends between their arrival and their reply. */
    record ShardLoad(int shard, double bytesPerSecond, double waitingCalls) {}

    LoadMeter(NodeContext context, CallScheduler scheduler, PeerTable peers) {
        minWaitingCalls =
                Math.min(MIN_WAITING_CALLS, context.tuning().maxUncommittedBytes() / BUDGET_BYTES_PER_WAITING_CALL);
        replicas = context.replicas();
        time = context.time();
        this.scheduler = scheduler;
        this.peers = peers;
        periodStartNanos = time.getMonotonicNanos();
    }

    /** Records a tick that was late by {@code delayMicros}, and returns whether it has ended a period. */
    boolean recordTick(long delayMicros) {
        tickCount++;
        tickDelayMicros += Math.max(0, delayMicros);
        // The loop's clock skips stalls, so it would overstate the rates of a node that stalls.
        long nowNanos = time.getMonotonicNanos();
        if (nowNanos - periodStartNanos < PERIOD_NANOS) {
            return false;
        }
        double seconds = (nowNanos - periodStartNanos) / 1e9;
        periodStartNanos = nowNanos;
        double loopMillis = tickDelayMicros / 1e3 / tickCount;
        updateRoundTrip(loopMillis);
        double distanceMillis = ROUND_TRIPS_PER_APPEND * roundTripMillis;
        Map<Integer, AppendTotals> totalsByShard = scheduler.takeAppendTotals();
        AppendTotals period = new AppendTotals();
        SortedMap<Integer, ShardLoad> nextLoads = new TreeMap<>();
        for (Replica replica : replicas.getAll()) {
            Leadership leader = replica.findLeadership();
            int shard = replica.getShard();
            if (leader != null && shard != ClusterMetadata.METADATA_SHARD) {
                AppendTotals totals = totalsByShard.getOrDefault(shard, new AppendTotals());
                ShardLoad load = loadsByShard.getOrDefault(shard, new ShardLoad(shard, 0, 0));
                period.addTotals(totals);
                nextLoads.put(
                        shard,
                        new ShardLoad(
                                shard,
                                smoothRate(load.bytesPerSecond(), (double) totals.getCostBytes(), seconds),
                                smoothRate(load.waitingCalls(), totals.getTotalNanos() / 1e9, seconds)));
                lastGainMillis = Math.max(lastGainMillis, leader.getStartMillis());
            }
        }
        loadsByShard = nextLoads;
        totalRate =
                getShardLoads().stream().mapToDouble(ShardLoad::bytesPerSecond).sum();
        periods.addFirst(new Period(period, period.getTotalNanos() / 1e9 / seconds, distanceMillis, loopMillis));
        tickCount = 0;
        tickDelayMicros = 0;
        if (periods.size() > PERIOD_COUNT) {
            periods.removeLast();
        }
        return true;
    }

    /** A busy loop lengthens even the shortest recent round trip, by an unknown amount. So only an idle one sees a longer distance at once. */
    private void updateRoundTrip(double loopMillis) {
        idlePeriodCount = loopMillis < MAX_IDLE_LOOP_MILLIS ? Math.min(idlePeriodCount + 1, PERIOD_COUNT) : 0;
        double recentMillis = peers.getMinRoundTripMillis();
        double knownMillis = Math.max(roundTripMillis, peers.getBaseRoundTripMillis());
        roundTripMillis = idlePeriodCount == PERIOD_COUNT ? recentMillis : Math.min(recentMillis, knownMillis);
    }

    /** Returns the part of the round trip to a majority that is distance. */
    double getRoundTripMillis() {
        return roundTripMillis;
    }

    /** Returns the mean over the appends of the latest {@code periodCount} periods. */
    AppendDelay getDelay(int periodCount) {
        return toDelay(periods.stream().limit(periodCount).toList());
    }

    /** Returns whether all periods but one had many calls with a noticeable delay. One stall affects fewer. */
    boolean hasLastingDelay() {
        return countDelayedPeriods() >= PERIOD_COUNT - 1;
    }

    /** Returns whether any period had many calls with a noticeable delay. */
    boolean hasRecentDelay() {
        return countDelayedPeriods() > 0;
    }

    private long countDelayedPeriods() {
        return periods.stream()
                .filter(period -> period.waitingCalls() >= minWaitingCalls)
                .map(period -> toDelay(List.of(period)))
                .filter(AppendDelay::isNoticeable)
                .count();
    }

    Collection<ShardLoad> getShardLoads() {
        return loadsByShard.values();
    }

    double getTotalRate() {
        return totalRate;
    }

    /** Returns when this node last became the leader of a data shard. */
    long getLastGainMillis() {
        return lastGainMillis;
    }

    List<LoadReport.ShardRate> getRates() {
        return getShardLoads().stream()
                .filter(load -> load.bytesPerSecond() >= 1)
                .map(load -> new LoadReport.ShardRate(load.shard(), (long) load.bytesPerSecond()))
                .toList();
    }

    private static AppendDelay toDelay(List<Period> periods) {
        AppendTotals totals = new AppendTotals();
        double distanceMillis = 0;
        double loopMillis = 0;
        for (Period period : periods) {
            totals.addTotals(period.appends());
            distanceMillis = Math.max(distanceMillis, period.distanceMillis());
            loopMillis += period.loopMillis() / periods.size();
        }
        return new AppendDelay(
                totals.getMeanQueueMillis(), Math.max(0, totals.getMeanServiceMillis() - distanceMillis), loopMillis);
    }

    private static double smoothRate(double rate, double amount, double seconds) {
        return (rate * SMOOTHING_SECONDS + amount) / (SMOOTHING_SECONDS + seconds);
    }
}
