package io.fencelog.storage.file;

import io.fencelog.protocol.TimeSource;
import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.function.LongConsumer;

/**
 * Divides the disk's time among commits and the kinds of {@link DiskWork} that are active, in proportion to their weights.
 * Each kind has a due time, which every step postpones by its cost divided by the kind's share, and which moves when
 * that share changes. Event loop only.
 */
public final class DiskScheduler {
    /** The assumed speed of the disk, in units of {@code ioBytes}. On a slower one, slow fsyncs raise the commits' weight. */
    private static final int WRITES_PER_SECOND = 4096;

    /** A backup follows the log, and deletion follows all writes. Neither would end below this multiple of that rate. */
    private static final int MIN_RATE_TO_FOLLOWED_RATIO = 2;

    /** A cold node with few processors writes up to three bytes of snapshots for each byte of log. */
    private static final int MIN_SNAPSHOT_TO_LOG_RATIO = 4;

    /** A kind may make up for this much unused time, because a tick may be as late. */
    private static final long BURST_NANOS = 10_000_000;

    private static final DiskWork[] KINDS = DiskWork.values();

    public final CommitLoad commits;
    private final ByteRate writeRate;
    private final TimeSource time;
    private final double diskBytesPerSecond;
    private final int diskNodeCount;
    private final Map<DiskWork, WorkQueue> queues = new EnumMap<>(DiskWork.class);
    private long transferBytesPerSecond = Long.MAX_VALUE;

    /** Asynchronous work, which passes the bytes that it moved to {@code completion}. */
    @FunctionalInterface
    public interface Step {
        void start(LongConsumer completion);
    }

    private static final class WorkQueue {
        final Queue<Step> steps = new ArrayDeque<>();
        long dueNanos;

        /** The rate from which {@link #dueNanos} was computed, or 0 if this kind has never been charged bytes. */
        double bytesPerSecond;

        boolean isRunning;

        /** Keeps a step that completes inside {@link Step#start} from starting its successor recursively. */
        boolean isStarting;
    }

    public DiskScheduler(TimeSource time, int ioBytes, int diskNodeCount) {
        this.time = time;
        this.diskNodeCount = diskNodeCount;
        commits = new CommitLoad(time, ioBytes);
        writeRate = new ByteRate(time);
        diskBytesPerSecond = (double) WRITES_PER_SECOND * ioBytes / diskNodeCount;
        for (DiskWork kind : KINDS) {
            queues.put(kind, new WorkQueue());
            getQueue(kind).dueNanos = time.getMonotonicNanos() - BURST_NANOS;
        }
    }

    /** Limits the total rate of fetches, and separately that of backups, to this node's share of the argument. A new limit cancels the waits that the old one caused. */
    public void setTransferLimit(long diskLimitBytesPerSecond) {
        long bytesPerSecond = Math.max(1, diskLimitBytesPerSecond / diskNodeCount);
        if (bytesPerSecond != transferBytesPerSecond) {
            transferBytesPerSecond = bytesPerSecond;
            for (DiskWork kind : KINDS) {
                if (kind.limit == DiskWork.Limit.TRANSFER) {
                    getQueue(kind).dueNanos = time.getMonotonicNanos();
                }
            }
        }
    }

    public long getTransferLimit() {
        return transferBytesPerSecond;
    }

    /** Returns the part of their rates that snapshots, merges and other deferrable work have now; 1 unless the disk is congested. Thread-safe. */
    public double getCongestionFactor() {
        return commits.congestion.getFactor();
    }

    /** See {@link CongestionDetector#getExcessWaitMillis}. Thread-safe. */
    public double getCongestionMillis() {
        return commits.congestion.getExcessWaitMillis();
    }

    /** Returns the rate of work that spaces its writes by itself, and counts that work as active until the next tick. */
    double claimRate(DiskWork kind) {
        getQueue(kind).dueNanos = time.getMonotonicNanos();
        return computeBytesPerSecond(kind);
    }

    /** Counts a write to any file. Thread-safe. */
    public void onBytesWritten(long bytes) {
        writeRate.addBytes(bytes);
    }

    public void tick() {
        commits.rate.takeSample();
        writeRate.takeSample();
        for (DiskWork kind : KINDS) {
            if (getQueue(kind).bytesPerSecond > 0 && !isDue(kind)) {
                chargeBytes(kind, 0);
            }
            startDueSteps(kind);
        }
    }

    /** Starts {@code step}, possibly at once. The steps of one kind run one at a time, and the callers bound their number. */
    public void submitStep(DiskWork kind, Step step) {
        getQueue(kind).steps.add(step);
        startDueSteps(kind);
    }

    /** Charges {@code bytes} and returns true if {@code kind} is due. For work that decides anew in each tick. */
    public boolean tryAcquire(DiskWork kind, long bytes) {
        boolean isDue = isDue(kind);
        if (isDue) {
            chargeBytes(kind, bytes);
        }
        return isDue;
    }

    private void startDueSteps(DiskWork kind) {
        WorkQueue queue = getQueue(kind);
        while (!queue.isStarting && !queue.isRunning && !queue.steps.isEmpty() && isDue(kind)) {
            queue.isStarting = true;
            queue.isRunning = true;
            queue.steps.remove().start(bytes -> {
                chargeBytes(kind, bytes);
                queue.isRunning = false;
                startDueSteps(kind);
            });
            queue.isStarting = false;
        }
    }

    public boolean isDue(DiskWork kind) {
        return getQueue(kind).dueNanos - time.getMonotonicNanos() <= 0;
    }

    /** Also converts the remaining wait to the current rate, so that a kind does not wait for work that has ended. */
    public void chargeBytes(DiskWork kind, long bytes) {
        WorkQueue queue = getQueue(kind);
        long waitNanos = Math.max(0, queue.dueNanos - time.getMonotonicNanos());
        double chargedBytes = bytes + waitNanos * queue.bytesPerSecond / 1e9;
        queue.bytesPerSecond = computeBytesPerSecond(kind);
        postponeWork(kind, chargedBytes * 1e9 / queue.bytesPerSecond - waitNanos);
    }

    private double computeBytesPerSecond(DiskWork kind) {
        ByteRate followedRate = kind == DiskWork.DELETION ? writeRate : commits.rate;
        int minRatio = kind == DiskWork.SNAPSHOT ? MIN_SNAPSHOT_TO_LOG_RATIO : MIN_RATE_TO_FOLLOWED_RATIO;
        double bytesPerSecond =
                Math.max(computeShare(kind) * diskBytesPerSecond, minRatio * followedRate.getBytesPerSecond());
        double limitShare = kind.isFetch() ? (double) kind.weight / sumActiveWeights(kind, true) : 1;
        return switch (kind.limit) {
            case NONE -> bytesPerSecond;
            case TRANSFER -> Math.min(bytesPerSecond, limitShare * transferBytesPerSecond);
            case CONGESTION ->
                Math.max(
                        bytesPerSecond * getCongestionFactor(),
                        kind == DiskWork.KEY_FLUSH ? followedRate.getBytesPerSecond() / 2 : 0);
        };
    }

    private void postponeWork(DiskWork kind, double costNanos) {
        WorkQueue queue = getQueue(kind);
        long nowNanos = time.getMonotonicNanos();
        long waitNanos = Math.max(queue.dueNanos - nowNanos, -BURST_NANOS);
        queue.dueNanos = nowNanos + waitNanos + (long) costNanos;
    }

    private double computeShare(DiskWork kind) {
        return kind.weight / (sumActiveWeights(kind, false) + commits.getWeight());
    }

    private int sumActiveWeights(DiskWork chargedKind, boolean isFetchesOnly) {
        long nowNanos = time.getMonotonicNanos();
        int weightSum = 0;
        for (DiskWork kind : KINDS) {
            boolean isActive = kind == chargedKind || getQueue(kind).dueNanos - nowNanos > -BURST_NANOS;
            weightSum += isActive && (kind.isFetch() || !isFetchesOnly) ? kind.weight : 0;
        }
        return weightSum;
    }

    private WorkQueue getQueue(DiskWork kind) {
        return Objects.requireNonNull(queues.get(kind));
    }
}
