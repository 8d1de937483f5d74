package io.fencelog.server;

import io.fencelog.storage.disk.Disk;
import io.fencelog.storage.disk.DiskFile;
import io.fencelog.storage.disk.InodeStatus;
import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Fault injection: delays every write and sync by the milliseconds in a control file. Thread-safe. */
final class DelayingDisk implements Disk {
    static final int POLL_MILLIS = 20;

    private static final Logger LOG = LoggerFactory.getLogger(DelayingDisk.class);

    private final Disk disk;
    private final Path controlFile;
    private volatile long delayMillis;
    private volatile boolean disabled;
    private String lastError = "";

    DelayingDisk(Disk disk, Path controlFile) {
        this.disk = disk;
        this.controlFile = controlFile;
    }

    /** Reads the control file; a missing or empty one means no delay. The value applies to waiting writes too. */
    void reloadDelay() {
        try {
            // The file is usually missing, and an exception on every poll took 1% of a core.
            String text =
                    Files.exists(controlFile) ? Files.readString(controlFile).strip() : "";
            setDelay(text.isEmpty() ? 0 : Long.parseLong(text));
        } catch (NoSuchFileException e) {
            setDelay(0);
        } catch (IOException | NumberFormatException e) {
            if (!lastError.equals(e.toString())) {
                lastError = e.toString();
                LOG.warn("ignoring {}, which must hold a number of milliseconds: {}", controlFile, lastError);
            }
        }
    }

    /** Ends all delays, so that the node can stop. */
    void disableDelay() {
        disabled = true;
    }

    @Override
    public DiskFile open(String name, Mode mode) throws IOException {
        return new DelayingFile(disk.open(name, mode));
    }

    @Override
    public void syncDirectory() throws IOException {
        awaitDelay();
        disk.syncDirectory();
    }

    @Override
    public DiskFile openForReading(String name) throws IOException {
        return open(name, Mode.READ);
    }

    @Override
    public ByteBuffer allocateBuffer(int byteCount) {
        return disk.allocateBuffer(byteCount);
    }

    @Override
    public Closeable lock() throws IOException {
        return disk.lock();
    }

    @Override
    public List<String> listFiles() throws IOException {
        return disk.listFiles();
    }

    @Override
    public void rename(String sourceName, String targetName) throws IOException {
        disk.rename(sourceName, targetName);
    }

    @Override
    public void delete(String name) throws IOException {
        disk.delete(name);
    }

    @Override
    public long getVolumeId() throws IOException {
        return disk.getVolumeId();
    }

    @Override
    public long getFreeBytes() throws IOException {
        return disk.getFreeBytes();
    }

    @Override
    public InodeStatus readInodeStatus(String name) throws IOException {
        return disk.readInodeStatus(name);
    }

    @Override
    public void restrictAccess(List<String> names) {
        disk.restrictAccess(names);
    }

    @Override
    public String toString() {
        return disk.toString();
    }

    private void setDelay(long millis) {
        if (millis != delayMillis) {
            delayMillis = millis;
            LOG.warn("fault injection: {} sets the disk delay to {} ms", controlFile, millis);
        }
    }

    private void awaitDelay() throws InterruptedIOException {
        long waitedMillis = 0;
        try {
            while (waitedMillis < delayMillis && !disabled) {
                long sleepMillis = Math.max(1, Math.min(POLL_MILLIS, delayMillis - waitedMillis));
                Thread.sleep(sleepMillis);
                waitedMillis += sleepMillis;
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted during an injected disk delay");
        }
    }

    private final class DelayingFile implements DiskFile {
        private final DiskFile file;

        DelayingFile(DiskFile file) {
            this.file = file;
        }

        @Override
        public void write(ByteBuffer source, long position) throws IOException {
            awaitDelay();
            file.write(source, position);
        }

        @Override
        public void sync() throws IOException {
            awaitDelay();
            file.sync();
        }

        @Override
        public void syncMetadata() throws IOException {
            awaitDelay();
            file.syncMetadata();
        }

        @Override
        public void read(ByteBuffer destination, long position) throws IOException {
            file.read(destination, position);
        }

        @Override
        public long getSize() throws IOException {
            return file.getSize();
        }

        @Override
        public void truncate(long size) throws IOException {
            file.truncate(size);
        }

        @Override
        public void close() throws IOException {
            file.close();
        }
    }
}
