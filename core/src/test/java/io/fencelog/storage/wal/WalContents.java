package io.fencelog.storage.wal;

import io.fencelog.protocol.LittleEndian;
import io.fencelog.protocol.LogEntry;
import io.fencelog.storage.disk.Disk;
import io.fencelog.storage.file.DamagedFileException;
import io.fencelog.storage.file.FileName;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.function.LongFunction;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** Decodes the entries that begin in the valid frames of one WAL file, whether or not a replay would use them. */
public final class WalContents {
    private final FrameFormat format;
    private final ObjIntConsumer<LogEntry> visitor;
    private @Nullable WalRecord incompleteRecord;
    private int copiedBytes;

    /** {@code visitor} receives each entry and its shard. */
    public WalContents(FrameFormat format, ObjIntConsumer<LogEntry> visitor) {
        this.format = format;
        this.visitor = visitor;
    }

    /** The last entry may end in a later file, whose contents {@code bytesByFileId} returns. */
    public void visitEntries(long fileId, byte[] bytes, LongFunction<byte[]> bytesByFileId)
            throws DamagedFileException {
        long nextFileId = visitFrames(fileId, bytes, true);
        while (incompleteRecord != null && nextFileId != 0) {
            nextFileId = visitFrames(nextFileId, bytesByFileId.apply(nextFileId), false);
        }
    }

    /** Returns the ID of the next file, or 0. */
    private long visitFrames(long fileId, byte[] bytes, boolean beginsRecords) throws DamagedFileException {
        FrameFormat fileFormat = format.forFile(FileName.of(FileName.Kind.RESERVE_WAL, fileId));
        int position = 0;
        while (position + Disk.PAGE_BYTES <= bytes.length && (beginsRecords || incompleteRecord != null)) {
            ByteBuffer frame =
                    LittleEndian.wrap(bytes).position(position).slice().order(ByteOrder.LITTLE_ENDIAN);
            FrameFormat.Header header = fileFormat.decodeHeader(frame, position);
            if (header == null
                    || header.getEndPosition() > bytes.length
                    || !FrameFormat.hasValidChecksum(frame.limit(FrameFormat.HEADER_BYTES + header.payloadBytes()))) {
                incompleteRecord = null;
                position += Disk.PAGE_BYTES;
                continue;
            }
            visitRecords(frame, header.continuedBytes(), beginsRecords);
            if (header.nextFileId() != 0) {
                return header.nextFileId();
            }
            position = header.getEndPosition();
        }
        return 0;
    }

    private void visitRecords(ByteBuffer frame, int continuedBytes, boolean beginsRecords) throws DamagedFileException {
        if (incompleteRecord != null && continuedBytes > 0) {
            copyData(incompleteRecord, frame.position(FrameFormat.HEADER_BYTES));
        } else {
            incompleteRecord = null;
        }
        frame.position(FrameFormat.HEADER_BYTES + continuedBytes);
        while (beginsRecords && frame.hasRemaining()) {
            copiedBytes = 0;
            copyData(WalRecord.decodeHeader(frame), frame);
        }
    }

    private void copyData(WalRecord record, ByteBuffer frame) {
        int length = Math.min(frame.remaining(), record.body().length() - copiedBytes);
        frame.get(record.body().array(), copiedBytes, length);
        copiedBytes += length;
        incompleteRecord = copiedBytes < record.body().length() ? record : null;
        if (incompleteRecord == null
                && (record.type() == WalRecord.Type.ENTRY || record.type() == WalRecord.Type.REWRITTEN_ENTRY)) {
            visitor.accept(record.body(), record.key());
        }
    }
}
