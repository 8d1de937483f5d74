package io.fencelog.server.affinity;

import java.util.Map;

/** Tells from the time that threads wait for a processor when they need more processors than their sets have. */
final class ContentionDetector {
    /** At peak, all threads of a node together wait for 0.1 to 0.2 s per second. */
    private static final long MAX_WAIT_NANOS_PER_SCAN = 500_000_000;

    static final int REQUIRED_QUIET_SCANS = 5;

    private Map<Integer, Long> previousWaitNanos = Map.of();
    private int quietScanCount;

    /** Takes each thread's total wait since it started. */
    void recordScan(Map<Integer, Long> waitNanosByThreadId) {
        long addedNanos = waitNanosByThreadId.entrySet().stream()
                .mapToLong(entry -> entry.getValue() - previousWaitNanos.getOrDefault(entry.getKey(), 0L))
                .sum();
        previousWaitNanos = waitNanosByThreadId;
        quietScanCount = addedNanos > MAX_WAIT_NANOS_PER_SCAN ? 0 : Math.min(REQUIRED_QUIET_SCANS, quietScanCount + 1);
    }

    /** True at first, when a new JVM compiles on every processor that it gets. */
    boolean isContended() {
        return quietScanCount < REQUIRED_QUIET_SCANS;
    }
}
