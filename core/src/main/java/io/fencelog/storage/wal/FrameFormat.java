package io.fencelog.storage.wal;

import io.fencelog.storage.disk.Disk;
import io.fencelog.storage.file.FileBytes;
import io.fencelog.storage.file.FileHeader;
import io.fencelog.storage.file.FileName;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The layout of a frame, the unit of one write and fsync. A frame starts on a page boundary and is padded to one, so
 * a torn write cannot damage an earlier frame.
 *
 * <pre>
 *  0 file header       12 int32 CRC32C of bytes 16 to the end of the payload       16 int64 salt
 * 24 int32 generation  28 int32 position    32 int64 sequence        40 int64 oldestSequence
 * 48 int64 nextFileId  56 int32 fileBytes   60 int32 payloadBytes    64 int32 continuedBytes    68 payload
 * </pre>
 *
 * @param salt a value of the directory that clients cannot know, so a payload in a recycled file cannot pass as a frame
 */
public record FrameFormat(FileHeader fileHeader, long salt) {
    static final int HEADER_BYTES = 68;
    static final int MAX_FRAME_BYTES = 4 << 20;

    private static final int CHECKSUM_FIELD = FileHeader.BYTES;
    private static final int SALT_FIELD = 16;
    private static final int GENERATION_FIELD = 24;

    /**
     * The variable fields of a frame.
     *
     * @param generation the boot that wrote it
     * @param sequence the position of its file in the log; new each time the file is recycled
     * @param oldestSequence the first file that recovery needs
     * @param nextFileId in the last frame of a file, the file that follows; otherwise 0
     * @param fileBytes the size of the file; in its last frame, the end of that frame
     * @param continuedBytes the leading payload bytes that belong to a record begun in an earlier frame
     */
    record Header(
            int generation,
            int position,
            long sequence,
            long oldestSequence,
            long nextFileId,
            int fileBytes,
            int payloadBytes,
            int continuedBytes) {
        int getEndPosition() {
            return position + (int) Disk.alignToPage((long) HEADER_BYTES + payloadBytes);
        }
    }

    /** A file adds its ID to the salt, so the frames that it held under an earlier name are invalid. */
    FrameFormat forFile(FileName name) {
        return name.kind() == FileName.Kind.RECYCLED_WAL ? this : new FrameFormat(fileHeader, salt + name.getFileId());
    }

    /** Completes the frame whose payload is in {@code frame}, and leaves the buffer ready to be written. */
    void encode(Header header, ByteBuffer frame) {
        int endIndex = HEADER_BYTES + header.payloadBytes;
        frame.clear().put(fileHeader.encode()).putInt(0).putLong(salt);
        frame.putInt(header.generation).putInt(header.position).putLong(header.sequence);
        frame.putLong(header.oldestSequence).putLong(header.nextFileId).putInt(header.fileBytes);
        frame.putInt(header.payloadBytes).putInt(header.continuedBytes);
        frame.putInt(CHECKSUM_FIELD, FileBytes.computeChecksum(frame, SALT_FIELD, endIndex));
        frame.position(0).limit(header.getEndPosition() - header.position);
    }

    /** Returns null unless {@code page} starts like a frame at {@code position}. The checksum is not yet verified. */
    @Nullable
    Header decodeHeader(ByteBuffer page, int position) {
        if (!fileHeader.isPrefixOf(page) || page.getLong(SALT_FIELD) != salt) {
            return null;
        }
        page.position(GENERATION_FIELD);
        Header header = new Header(
                page.getInt(),
                page.getInt(),
                page.getLong(),
                page.getLong(),
                page.getLong(),
                page.getInt(),
                page.getInt(),
                page.getInt());
        boolean isPlausible = header.position == position
                && header.continuedBytes >= 0
                && header.continuedBytes <= header.payloadBytes
                && header.payloadBytes <= MAX_FRAME_BYTES - HEADER_BYTES
                && header.oldestSequence <= header.sequence;
        return isPlausible ? header : null;
    }

    /** {@code frame} holds the header and the payload, without padding. */
    static boolean hasValidChecksum(ByteBuffer frame) {
        return frame.getInt(CHECKSUM_FIELD) == FileBytes.computeChecksum(frame, SALT_FIELD, frame.limit());
    }
}
