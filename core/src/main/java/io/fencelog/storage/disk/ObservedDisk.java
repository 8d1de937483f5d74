package io.fencelog.storage.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.Function;

/** Reports what each file sends to the device: a direct write at once, and buffered writes at the next sync or at the close. */
public final class ObservedDisk extends ForwardingDisk {
    private final Function<String, Listener> listeners;

    /** Runs on the writing thread, after the operation. */
    @FunctionalInterface
    public interface Listener {
        void onDeviceWrite(long bytes, boolean isSync) throws IOException;
    }

    /** {@code listeners} receives the name of each file that is opened for writing, or an empty one for the directory. */
    public ObservedDisk(Disk disk, Function<String, Listener> listeners) {
        super(disk);
        this.listeners = listeners;
    }

    @Override
    public DiskFile open(String name, Mode mode) throws IOException {
        DiskFile file = super.open(name, mode);
        return mode.isWritable() ? new ObservedFile(file, mode.isDirect(), listeners.apply(name)) : file;
    }

    @Override
    public void syncDirectory() throws IOException {
        super.syncDirectory();
        listeners.apply("").onDeviceWrite(0, true);
    }

    private static final class ObservedFile extends ForwardingFile {
        private final boolean isDirect;
        private final Listener listener;
        private long unreportedBytes;

        ObservedFile(DiskFile file, boolean isDirect, Listener listener) {
            super(file);
            this.isDirect = isDirect;
            this.listener = listener;
        }

        @Override
        public void write(ByteBuffer source, long position) throws IOException {
            int length = source.remaining();
            super.write(source, position);
            unreportedBytes += length;
            if (isDirect) {
                reportBytes(false);
            }
        }

        @Override
        public void sync() throws IOException {
            super.sync();
            reportBytes(true);
        }

        @Override
        public void syncMetadata() throws IOException {
            super.syncMetadata();
            reportBytes(true);
        }

        @Override
        public void close() throws IOException {
            super.close();
            if (unreportedBytes > 0) {
                reportBytes(false);
            }
        }

        private void reportBytes(boolean isSync) throws IOException {
            long bytes = unreportedBytes;
            unreportedBytes = 0;
            listener.onDeviceWrite(bytes, isSync);
        }
    }
}
