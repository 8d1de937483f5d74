package io.fencelog.storage.disk;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/** Passes each operation to another disk. A subclass overrides those that it observes or changes. */
public abstract class ForwardingDisk implements Disk {
    private final Disk disk;

    protected ForwardingDisk(Disk disk) {
        this.disk = disk;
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
    public DiskFile open(String name, Mode mode) throws IOException {
        return disk.open(name, mode);
    }

    /** Passes through {@link #open}, so that a subclass sees every file. */
    @Override
    public DiskFile openForReading(String name) throws IOException {
        return open(name, Mode.READ);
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
    public void syncDirectory() throws IOException {
        disk.syncDirectory();
    }

    @Override
    public long getFreeBytes() throws IOException {
        return disk.getFreeBytes();
    }

    @Override
    public long getVolumeId() throws IOException {
        return disk.getVolumeId();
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
    public ByteBuffer allocateBuffer(int capacity) {
        return disk.allocateBuffer(capacity);
    }

    @Override
    public String toString() {
        return disk.toString();
    }

    /** Passes each operation to another file. */
    protected abstract static class ForwardingFile implements DiskFile {
        private final DiskFile file;

        protected ForwardingFile(DiskFile file) {
            this.file = file;
        }

        @Override
        public void read(ByteBuffer destination, long position) throws IOException {
            file.read(destination, position);
        }

        @Override
        public void write(ByteBuffer source, long position) throws IOException {
            file.write(source, position);
        }

        @Override
        public void sync() throws IOException {
            file.sync();
        }

        @Override
        public void syncMetadata() throws IOException {
            file.syncMetadata();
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
