package io.fencelog.server.net;

import io.fencelog.protocol.transport.SpinPolicy;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** How the thread of a {@link PollingLoop} has spent its time. Only that thread records, and any thread reads. */
public final class LoopTimes {
    /** Reading a thread's processor time is a system call. The interval is prime, so that it follows no cycle of the loop. */
    private static final int FLUSHES_PER_SAMPLE = 31;

    private final SpinPolicy spinPolicy;
    private final AtomicLong sendingNanos = new AtomicLong();
    private volatile @Nullable Path statisticsFile;

    /** Null until the first {@link #readTotals}, because loading its classes would delay the loop's start. */
    private volatile @Nullable ThreadMXBean threads;

    private int flushCount;

    /**
     * The totals since the thread started. In the remaining time it was blocked, or the host of a virtual machine withheld its processor.
     *
     * @param runningNanos on a processor, which includes sending and polling
     * @param runQueueNanos runnable without a processor
     * @param sendingNanos flushing connections, which without an I/O thread encrypts and writes; estimated from samples, since the totals were first read
     * @param pollingNanos polling for input in vain
     */
    public record Totals(long runningNanos, long runQueueNanos, long sendingNanos, long pollingNanos) {}

    LoopTimes(SpinPolicy spinPolicy) {
        this.spinPolicy = spinPolicy;
    }

    /** Returns nothing before the thread has started, and on a system other than Linux. */
    public Optional<Totals> readTotals() {
        threads = ManagementFactory.getThreadMXBean();
        Path file = statisticsFile;
        if (file == null) {
            return Optional.empty();
        }
        try {
            String[] fields = Files.readString(file).split(" ", -1);
            return Optional.of(new Totals(
                    Long.parseLong(fields[0]),
                    Long.parseLong(fields[1]),
                    sendingNanos.get(),
                    spinPolicy.getSpinNanos()));
        } catch (IOException threadEnded) {
            return Optional.empty();
        }
    }

    /** Called first on the loop's thread. */
    void attachThread() {
        try {
            statisticsFile = Path.of("/proc/thread-self/schedstat").toRealPath();
        } catch (IOException notLinux) {
            statisticsFile = null;
        }
    }

    /** Runs {@code flush}, which writes to sockets. A write often wakes a thread that takes the processor, so wall time would be too long. */
    void runFlush(Runnable flush) {
        ThreadMXBean clock = ++flushCount % FLUSHES_PER_SAMPLE == 0 ? threads : null;
        long startNanos = clock == null ? 0 : clock.getCurrentThreadCpuTime();
        flush.run();
        if (clock != null) {
            sendingNanos.addAndGet(FLUSHES_PER_SAMPLE * (clock.getCurrentThreadCpuTime() - startNanos));
        }
    }
}
