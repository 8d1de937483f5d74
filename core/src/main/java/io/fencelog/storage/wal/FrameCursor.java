package io.fencelog.storage.wal;

import io.fencelog.storage.disk.Disk;
import io.fencelog.storage.disk.DiskFile;
import io.fencelog.storage.file.DamagedFileException;
import io.fencelog.storage.file.FileBytes;
import io.fencelog.storage.file.FileName;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.BitSet;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** Iterates over the valid frames of the latest use of one file, also those after an invalid page. */
final class FrameCursor implements Closeable {
    private static final int READ_BYTES = 1 << 20;

    private final DiskFile file;
    private final FrameFormat format;
    private final int fileBytes;
    private final IntConsumer readErrorListener;
    private final BitSet unreadablePages = new BitSet();
    private ByteBuffer window = ByteBuffer.allocate(0);
    private int windowPosition;
    private FrameFormat.@Nullable Header current;

    /** {@code readErrorListener} receives the positions of unreadable pages that may belong to a frame. */
    FrameCursor(Disk disk, FileName name, FrameFormat format, IntConsumer readErrorListener) throws IOException {
        this.readErrorListener = readErrorListener;
        this.format = format.forFile(name);
        file = FileBytes.openExisting(disk, name);
        fileBytes = WalFile.getUsableBytes(file);
    }

    int getFileBytes() {
        return fileBytes;
    }

    /** Returns the next valid frame, or null. Frames from before the file was recycled have a lower sequence. */
    FrameFormat.@Nullable Header findNextFrame() throws IOException {
        return findNextFrame(fileBytes);
    }

    /** Like {@link #findNextFrame()}, for a frame that starts at or before {@code maxPosition}. */
    FrameFormat.@Nullable Header findNextFrame(int maxPosition) throws IOException {
        FrameFormat.Header previous = current;
        for (int position = previous == null ? 0 : previous.getEndPosition();
                position < fileBytes && position <= maxPosition;
                position += Disk.PAGE_BYTES) {
            FrameFormat.Header header = format.decodeHeader(readRange(position, FrameFormat.HEADER_BYTES), position);
            if (header != null
                    && header.getEndPosition() <= fileBytes
                    && (previous == null
                            || (header.sequence() == previous.sequence()
                                    && header.generation() >= previous.generation()))
                    && FrameFormat.hasValidChecksum(
                            readRange(position, FrameFormat.HEADER_BYTES + header.payloadBytes()))) {
                current = header;
                return header;
            }
        }
        return null;
    }

    /** Returns whether a header with {@code sequence} starts at {@code position}, whatever the checksum of its frame. */
    boolean hasHeaderAt(int position, long sequence) throws IOException {
        FrameFormat.Header header = position < fileBytes
                ? format.decodeHeader(readRange(position, FrameFormat.HEADER_BYTES), position)
                : null;
        return header != null && header.sequence() == sequence;
    }

    /** The result is valid until the next call on this cursor. */
    ByteBuffer readPayload(FrameFormat.Header header) throws IOException {
        return readRange(header.position(), FrameFormat.HEADER_BYTES + header.payloadBytes())
                .slice(FrameFormat.HEADER_BYTES, header.payloadBytes())
                .order(ByteOrder.LITTLE_ENDIAN);
    }

    private ByteBuffer readRange(int position, int length) throws IOException {
        if (position < windowPosition || position + length > windowPosition + window.limit()) {
            int windowBytes = Math.min(fileBytes - position, Math.max(length, READ_BYTES));
            if (window.capacity() < windowBytes) {
                window = ByteBuffer.allocate(windowBytes);
            }
            windowPosition = position;
            try {
                file.read(window.clear().limit(windowBytes), position);
            } catch (IOException e) {
                readWindowByPage();
            }
        }
        int unreadablePosition = unreadablePages.nextSetBit(position / Disk.PAGE_BYTES) * Disk.PAGE_BYTES;
        if (unreadablePosition >= 0 && unreadablePosition < position + length) {
            readErrorListener.accept(unreadablePosition);
        }
        return window.slice(position - windowPosition, length).order(ByteOrder.LITTLE_ENDIAN);
    }

    /** An unreadable page becomes zeros, so the frames around it are still found. */
    private void readWindowByPage() throws IOException {
        for (int start = 0; start < window.limit(); start += Disk.PAGE_BYTES) {
            int length = Math.min(Disk.PAGE_BYTES, window.limit() - start);
            try {
                window.put(
                        start,
                        FileBytes.readExactly(file, (long) windowPosition + start, length)
                                .array());
            } catch (DamagedFileException e) {
                window.put(start, new byte[length]);
                unreadablePages.set((windowPosition + start) / Disk.PAGE_BYTES);
            }
        }
    }

    @Override
    public void close() throws IOException {
        file.close();
    }
}
