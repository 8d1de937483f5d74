package io.fencelog.server.security;

import io.fencelog.protocol.TimeSource;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** Logs events that a remote side can cause at will, at a rate that cannot fill a disk. Thread-safe. */
public final class LimitedLogger {
    static final int MAX_LINES_PER_WINDOW = 100;
    private static final long WINDOW_MILLIS = 60_000;

    private final Consumer<String> output;
    private final LongSupplier clockMillis;
    private final AtomicLong currentWindow = new AtomicLong();
    private final AtomicLong eventCount = new AtomicLong();

    public LimitedLogger(Consumer<String> output) {
        this(output, TimeSource.SYSTEM::getMonotonicMillis);
    }

    LimitedLogger(Consumer<String> output, LongSupplier clockMillis) {
        this.output = output;
        this.clockMillis = clockMillis;
    }

    /** Writes or counts a line. The first line of a later minute follows the number of omitted ones. */
    public void logLine(String line) {
        long window = clockMillis.getAsLong() / WINDOW_MILLIS;
        if (currentWindow.getAndSet(window) != window) {
            long omittedCount = eventCount.getAndSet(0) - MAX_LINES_PER_WINDOW;
            if (omittedCount > 0) {
                output.accept("omitted " + omittedCount + " lines of this kind");
            }
        }
        if (eventCount.incrementAndGet() <= MAX_LINES_PER_WINDOW) {
            output.accept(line);
        }
    }
}
