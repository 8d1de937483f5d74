package io.fencelog.server.affinity;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Tells from the time that threads wait for a processor when they need more processors than their sets have. */
final class ContentionDetector {
    /** Linux also counts the wake-up of an idle processor as waiting, which takes tens of microseconds on a virtual machine. */
    static final long WAKE_UP_NANOS = 100_000;

    private static final long MAX_WAIT_NANOS_PER_SCAN = 500_000_000;

    static final int REQUIRED_QUIET_SCANS = 5;

    private Map<Integer, Long> previousWaitNanos = Map.of();
    private int quietScanCount;

    void recordScan(List<NativeThread> threads) {
        Map<Integer, Long> waitNanosByThreadId = threads.stream()
                .collect(Collectors.toMap(
                        NativeThread::id, thread -> thread.waitNanos() - WAKE_UP_NANOS * thread.runCount()));
        long addedNanos = waitNanosByThreadId.entrySet().stream()
                .mapToLong(entry -> Math.max(0, entry.getValue() - previousWaitNanos.getOrDefault(entry.getKey(), 0L)))
                .sum();
        previousWaitNanos = waitNanosByThreadId;
        quietScanCount = addedNanos > MAX_WAIT_NANOS_PER_SCAN ? 0 : Math.min(REQUIRED_QUIET_SCANS, quietScanCount + 1);
    }

    /** True at first, when a new JVM compiles on every processor that it gets. */
    boolean isContended() {
        return quietScanCount < REQUIRED_QUIET_SCANS;
    }
}
