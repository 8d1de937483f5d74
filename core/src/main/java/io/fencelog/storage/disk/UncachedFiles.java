package io.fencelog.storage.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.NonWritableChannelException;
import org.jspecify.annotations.Nullable;

/**
 * Reads any range of a file from the device, because the page cache hides damage until the next reboot. All files share
 * one buffer, so one thread at a time uses them.
 */
public final class UncachedFiles implements FileSource {
    private final Disk disk;
    private final ByteBuffer pages;
    private @Nullable UncachedFile bufferedFile;
    private long bufferedPosition;

    /** {@code bufferBytes} is a multiple of the page size. */
    public UncachedFiles(Disk disk, int bufferBytes) {
        this.disk = disk;
        pages = disk.allocateBuffer(bufferBytes);
    }

    @Override
    public DiskFile openForReading(String name) throws IOException {
        return new UncachedFile(disk.open(name, Disk.Mode.READ_DIRECT));
    }

    private final class UncachedFile implements DiskFile {
        private final DiskFile file;

        UncachedFile(DiskFile file) {
            this.file = file;
        }

        @Override
        public void read(ByteBuffer destination, long position) throws IOException {
            long nextPosition = position;
            while (destination.hasRemaining()
                    && (isBuffered(nextPosition) || readPages(nextPosition, destination.remaining()))) {
                int start = (int) (nextPosition - bufferedPosition);
                int length = Math.min(destination.remaining(), pages.limit() - start);
                destination.put(pages.slice(start, length));
                nextPosition += length;
            }
        }

        private boolean isBuffered(long position) {
            return bufferedFile == this && position >= bufferedPosition && position < bufferedPosition + pages.limit();
        }

        /** Returns false if the file ends before {@code position}. */
        private boolean readPages(long position, int length) throws IOException {
            bufferedFile = null;
            bufferedPosition = position & -Disk.PAGE_BYTES;
            pages.clear()
                    .limit((int) Math.min(pages.capacity(), Disk.alignToPage(position + length) - bufferedPosition));
            file.read(pages, bufferedPosition);
            pages.flip();
            bufferedFile = this;
            return isBuffered(position);
        }

        @Override
        public long getSize() throws IOException {
            return file.getSize();
        }

        @Override
        public void close() throws IOException {
            file.close();
        }

        @Override
        public void write(ByteBuffer source, long position) {
            throw new NonWritableChannelException();
        }

        @Override
        public void sync() {
            throw new NonWritableChannelException();
        }

        @Override
        public void truncate(long size) {
            throw new NonWritableChannelException();
        }
    }
}
