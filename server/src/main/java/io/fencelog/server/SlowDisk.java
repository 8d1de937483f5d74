package io.fencelog.server;

import io.fencelog.server.config.NodeConfig;
import io.fencelog.storage.disk.Disk;
import io.fencelog.storage.disk.DiskFile;
import io.fencelog.storage.disk.ForwardingDisk;
import io.fencelog.storage.disk.ObservedDisk;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fault injection: delays every write and sync by the milliseconds in one control file, and passes the written bytes through a queue with
 * the bandwidth in another. Thread-safe.
 */
final class SlowDisk extends ForwardingDisk {
    static final int POLL_MILLIS = 20;

    private static final Logger LOG = LoggerFactory.getLogger(SlowDisk.class);

    private final Throttle throttle;

    private SlowDisk(Disk disk, Throttle throttle) {
        super(new ObservedDisk(disk, name -> (bytes, isSync) -> throttle.awaitTransfer(bytes)));
        this.throttle = throttle;
    }

    SlowDisk(Disk disk, NodeConfig node) {
        this(
                disk,
                new Throttle(
                        new Control(node.getDiskDelayFile(), "delay", "ms"),
                        new Control(node.getDiskBandwidthFile(), "bandwidth", "bytes/s")));
    }

    /** Reads the control files. A new delay applies to waiting writes too. */
    void reloadControls() {
        throttle.delayMillis.reloadValue();
        throttle.bytesPerSecond.reloadValue();
    }

    /** Ends all waits, so that the node can stop. */
    void disableFaults() {
        throttle.isDisabled = true;
    }

    @Override
    public DiskFile open(String name, Mode mode) throws IOException {
        return new ForwardingFile(super.open(name, mode)) {
            @Override
            public void write(ByteBuffer source, long position) throws IOException {
                throttle.awaitDelay();
                super.write(source, position);
            }

            @Override
            public void sync() throws IOException {
                throttle.awaitDelay();
                super.sync();
            }

            @Override
            public void syncMetadata() throws IOException {
                throttle.awaitDelay();
                super.syncMetadata();
            }
        };
    }

    @Override
    public void syncDirectory() throws IOException {
        throttle.awaitDelay();
        super.syncDirectory();
    }

    /** The number in a file. It is 0, which means no fault, if the file is missing or empty. */
    private static final class Control {
        private final Path file;
        private final String name;
        private final String unit;
        private volatile long value;
        private String lastError = "";

        Control(Path file, String name, String unit) {
            this.file = file;
            this.name = name;
            this.unit = unit;
        }

        void reloadValue() {
            try {
                // The file is usually missing, and an exception on every poll took 1% of a core.
                String text = Files.exists(file) ? Files.readString(file).strip() : "";
                setValue(text.isEmpty() ? 0 : Long.parseLong(text));
            } catch (NoSuchFileException e) {
                setValue(0);
            } catch (IOException | NumberFormatException e) {
                if (!lastError.equals(e.toString())) {
                    lastError = e.toString();
                    LOG.warn("ignoring {}, which must hold a whole number: {}", file, lastError);
                }
            }
        }

        private void setValue(long newValue) {
            if (newValue != value) {
                value = newValue;
                LOG.warn("fault injection: {} sets the disk {} to {} {}", file, name, newValue, unit);
            }
        }
    }

    private static final class Throttle {
        final Control delayMillis;
        final Control bytesPerSecond;
        volatile boolean isDisabled;
        private long queueEndNanos = System.nanoTime();

        Throttle(Control delayMillis, Control bytesPerSecond) {
            this.delayMillis = delayMillis;
            this.bytesPerSecond = bytesPerSecond;
        }

        void awaitDelay() throws InterruptedIOException {
            if (delayMillis.value > 0) {
                awaitDuration(() -> TimeUnit.MILLISECONDS.toNanos(delayMillis.value));
            }
        }

        void awaitTransfer(long bytes) throws InterruptedIOException {
            long limit = bytesPerSecond.value;
            if (limit > 0) {
                long waitNanos = queueTransfer((long) (1e9 * bytes / limit));
                awaitDuration(() -> waitNanos);
            }
        }

        /** Returns the time until the transfer ends. */
        private synchronized long queueTransfer(long durationNanos) {
            long nowNanos = System.nanoTime();
            long waitNanos = Math.max(0, queueEndNanos - nowNanos) + durationNanos;
            queueEndNanos = nowNanos + waitNanos;
            return waitNanos;
        }

        private void awaitDuration(LongSupplier durationNanos) throws InterruptedIOException {
            long startNanos = System.nanoTime();
            for (long remainingNanos = durationNanos.getAsLong();
                    remainingNanos > 0 && !isDisabled;
                    remainingNanos = durationNanos.getAsLong() - (System.nanoTime() - startNanos)) {
                LockSupport.parkNanos(Math.min(remainingNanos, TimeUnit.MILLISECONDS.toNanos(POLL_MILLIS)));
                if (Thread.currentThread().isInterrupted()) {
                    throw new InterruptedIOException("interrupted during an injected disk delay");
                }
            }
        }
    }
}
