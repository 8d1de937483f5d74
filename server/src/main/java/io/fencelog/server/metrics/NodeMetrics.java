package io.fencelog.server.metrics;

import io.fencelog.protocol.Request;
import io.fencelog.replica.core.ReplicaMetrics;
import io.fencelog.replica.core.StageTimer;
import io.fencelog.server.net.LoopTimes;
import io.fencelog.storage.file.DiskMeter;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;

/** The counters and histograms of one node. Thread-safe; recording takes no lock, and allocates only the timers of sampled appends. */
@SuppressWarnings("EnumOrdinal") // Ordinals index an array in memory only.
public final class NodeMetrics implements ReplicaMetrics {
    private final AtomicLongArray eventCounts = new AtomicLongArray(Event.values().length);
    private final LatencyHistogram commitLatency = new LatencyHistogram();
    private final LatencyHistogram syncLatency = new LatencyHistogram();
    private final TimeBreakdownCollector timeBreakdown = new TimeBreakdownCollector();
    private volatile @Nullable DiskMeter diskMeter;

    @Override
    public void count(Event event, long amount) {
        eventCounts.addAndGet(event.ordinal(), amount);
    }

    @Override
    public void recordCommitLatency(long nanos) {
        commitLatency.record(nanos);
    }

    @Override
    public StageTimer startTimer(Request request) {
        return timeBreakdown.startTimer(request);
    }

    public void setLoopTimes(LoopTimes loopTimes, List<LoopTimes> ioThreadTimes) {
        timeBreakdown.setLoopTimes(loopTimes, ioThreadTimes);
    }

    /** Records the duration of one durable write to the write-ahead log. */
    public void recordSyncLatency(long nanos) {
        syncLatency.record(nanos);
    }

    public void setDiskMeter(DiskMeter meter) {
        diskMeter = meter;
    }

    /** Returns null until the data directory is open. */
    @Nullable
    DiskMeter getDiskMeter() {
        return diskMeter;
    }

    /** Returns a copy of the counters. */
    public Map<Event, Long> getEventCounts() {
        Map<Event, Long> counts = new EnumMap<>(Event.class);
        for (Event event : Event.values()) {
            counts.put(event, eventCounts.get(event.ordinal()));
        }
        return counts;
    }

    TimeBreakdownCollector getTimeBreakdown() {
        return timeBreakdown;
    }

    LatencyHistogram getCommitLatency() {
        return commitLatency;
    }

    LatencyHistogram getSyncLatency() {
        return syncLatency;
    }
}
