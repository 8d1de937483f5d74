package io.fencelog.node.flow;

/** Sums over answered appends. */
public final class AppendTotals {
    private long callCount;
    private long costBytes;
    private long queueNanos;
    private long serviceNanos;

    void addCall(int callBytes, long callQueueNanos, long callServiceNanos) {
        callCount++;
        costBytes += callBytes;
        queueNanos += callQueueNanos;
        serviceNanos += callServiceNanos;
    }

    public void addTotals(AppendTotals other) {
        callCount += other.callCount;
        costBytes += other.costBytes;
        queueNanos += other.queueNanos;
        serviceNanos += other.serviceNanos;
    }

    public long getCostBytes() {
        return costBytes;
    }

    /** Returns the sum of the times from arrival to reply. */
    public long getTotalNanos() {
        return queueNanos + serviceNanos;
    }

    /** Returns the mean time from arrival to start, or 0 without calls. */
    public double getMeanQueueMillis() {
        return queueNanos / 1e6 / Math.max(1, callCount);
    }

    /** Returns the mean time from start to reply, or 0 without calls. */
    public double getMeanServiceMillis() {
        return serviceNanos / 1e6 / Math.max(1, callCount);
    }
}
