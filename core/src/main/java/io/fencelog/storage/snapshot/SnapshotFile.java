package io.fencelog.storage.snapshot;

import io.fencelog.api.StateMachine;
import io.fencelog.protocol.LittleEndian;
import io.fencelog.protocol.Membership;
import io.fencelog.raft.LogBase;
import io.fencelog.storage.disk.Disk;
import io.fencelog.storage.disk.DiskFile;
import io.fencelog.storage.disk.FileSource;
import io.fencelog.storage.file.DamagedFileException;
import io.fencelog.storage.file.FileBytes;
import io.fencelog.storage.file.FileHeader;
import io.fencelog.storage.file.FileName;
import io.fencelog.storage.file.StorageContext;
import io.fencelog.storage.file.WritePacer;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.Optional;

/**
 * A complete snapshot file. Its stream, within {@link SnapshotPages}, is:
 *
 * <pre>
 * file header, int32 shard, int64 index, int64 term, int64 endOffset, int32 membershipLength, membership, state
 * </pre>
 */
public record SnapshotFile(FileName name, LogBase base, long endOffset, long fileBytes) {
    private static final int FIXED_BYTES = FileHeader.BYTES + 32;

    /** Writes the file and makes it durable. Returns nothing if {@code state} fails by itself. Blocks. */
    static Optional<SnapshotFile> write(
            StorageContext context,
            FileName name,
            LogBase base,
            long endOffset,
            StateMachine.Snapshot state,
            WritePacer.Job job)
            throws IOException {
        byte[] membership = base.membership().encode();
        byte[] prefix = new byte[FIXED_BYTES + membership.length];
        ByteBuffer fields =
                LittleEndian.wrap(prefix).put(context.header.encode()).putInt(name.getShard());
        fields.putLong(base.index()).putLong(base.term()).putLong(endOffset);
        fields.putInt(membership.length).put(membership);
        // Direct writes reach the disk one at a time; the page cache would release the whole file at the fsync.
        try (DiskFile file = context.disk.open(name.toString(), Disk.Mode.WRITE_DIRECT)) {
            PageOutputStream output = new PageOutputStream(file, context.stateBuffer, job::awaitTurn);
            output.write(prefix);
            try {
                state.writeTo(output);
            } catch (IOException | UncheckedIOException e) {
                output.checkWrites();
                return Optional.empty();
            }
            long fileBytes = output.finish();
            file.sync();
            context.disk.syncDirectory();
            return Optional.of(new SnapshotFile(name, base, endOffset, fileBytes));
        }
    }

    /**
     * Verifies the whole file, then passes it to {@code loader}. Blocks.
     *
     * @throws DamagedFileException only before {@code loader} is called
     */
    public static SnapshotFile load(FileSource disk, FileHeader header, FileName name, SnapshotLoader loader)
            throws IOException {
        try (DiskFile file = FileBytes.openExisting(disk, name)) {
            InputStream input = PageInputStream.openVerified(file);
            ByteBuffer fields = LittleEndian.wrap(input.readNBytes(FIXED_BYTES));
            header.checkPrefixOf(fields);
            if (fields.limit() < FIXED_BYTES
                    || fields.position(FileHeader.BYTES).getInt() != name.getShard()) {
                throw new DamagedFileException("the file is not a snapshot of shard=" + name.getShard());
            }
            long index = fields.getLong();
            long term = fields.getLong();
            long endOffset = fields.getLong();
            LogBase base = new LogBase(index, term, readMembership(input, fields.getInt()));
            try {
                loader.load(base, input);
            } catch (DamagedFileException e) {
                throw new IOException(name + " changed after it was verified", e);
            }
            return new SnapshotFile(name, base, endOffset, file.getSize());
        }
    }

    /** Returns up to {@code maxBytes} of the file, after verifying the pages that hold them. Blocks. */
    byte[] readBytes(FileSource disk, long position, int maxBytes) throws IOException {
        if (position < 0 || position >= fileBytes) {
            return new byte[0];
        }
        byte[] bytes = new byte[(int) Math.min(maxBytes, fileBytes - position)];
        int skippedBytes = (int) (position % Disk.PAGE_BYTES);
        try (DiskFile file = FileBytes.openExisting(disk, name)) {
            SnapshotPages.readPages(file, position - skippedBytes, (long) skippedBytes + bytes.length)
                    .get(skippedBytes, bytes);
        }
        return bytes;
    }

    private static Membership readMembership(InputStream input, int length) throws IOException {
        try {
            return Membership.decode(input.readNBytes(length));
        } catch (BufferUnderflowException | IndexOutOfBoundsException | IllegalArgumentException e) {
            throw new DamagedFileException("invalid membership of length=" + length, e);
        }
    }
}
