package io.fencelog.storage;

import io.fencelog.protocol.AppliedEntry;
import io.fencelog.protocol.LittleEndian;
import io.fencelog.storage.disk.Disk;
import io.fencelog.storage.disk.DiskFile;
import io.fencelog.storage.file.DamagedFileException;
import io.fencelog.storage.file.FileBytes;
import io.fencelog.storage.file.FileHeader;
import io.fencelog.storage.segment.HistoryChunk;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A file of the entries from {@code fromIndex} through {@code toIndex} that a replica held and its shard lost.
 * They were committed, or may have been. It refers to no other file, so an operator can move it anywhere. Storage never deletes one.
 *
 * <pre>
 * per {@link HistoryChunk}: int32 length, chunk          (little-endian)
 * int32 0
 * </pre>
 *
 * @param savedMillis the wall-clock time at which the loss was found
 */
public record LostHistoryFile(int shard, long fromIndex, long toIndex, long savedMillis) {
    private static final Pattern NAME =
            Pattern.compile("lost-history_(-?\\d{1,9})_(\\d{1,18})_(\\d{1,18})_(-?\\d{1,18})");

    /** The entries of one chunk, and the position of the next, which is 0 at the end of the file. */
    public record Entries(List<AppliedEntry> entries, long nextPosition) {
        public boolean isLast() {
            return nextPosition == 0;
        }
    }

    public static Optional<LostHistoryFile> parseName(String name) {
        Matcher fields = NAME.matcher(name);
        if (!fields.matches()) {
            return Optional.empty();
        }
        return Optional.of(new LostHistoryFile(
                        Integer.parseInt(fields.group(1)),
                        Long.parseLong(fields.group(2)),
                        Long.parseLong(fields.group(3)),
                        Long.parseLong(fields.group(4))))
                .filter(file -> file.getName().equals(name));
    }

    public static List<LostHistoryFile> listFiles(Disk disk) throws IOException {
        return disk.listFiles().stream()
                .flatMap(name -> parseName(name).stream())
                .toList();
    }

    public String getName() {
        return "lost-history_" + shard + "_" + fromIndex + "_" + toIndex + "_" + savedMillis;
    }

    /** Passes the entries to {@code visitor} in log order. Throws {@link DamagedFileException} at the first damage. */
    public void readEntries(Disk disk, Consumer<AppliedEntry> visitor) throws IOException {
        long position = 0;
        do {
            Entries chunk = readChunk(disk, position);
            chunk.entries().forEach(visitor);
            position = chunk.nextPosition();
        } while (position != 0);
    }

    Entries readChunk(Disk disk, long position) throws IOException {
        try (DiskFile file = disk.open(getName(), Disk.Mode.READ)) {
            int length = FileBytes.readExactly(file, position, Integer.BYTES).getInt();
            long chunkPosition = position + Integer.BYTES;
            if (length == 0 && chunkPosition == file.getSize()) {
                return new Entries(List.of(), 0);
            }
            if (length < FileHeader.BYTES || length > file.getSize() - chunkPosition) {
                throw new DamagedFileException(
                        "the chunk at position=" + chunkPosition + " has invalid length=" + length);
            }
            byte[] chunk = new byte[length];
            FileBytes.readExactly(file, chunkPosition, length).get(chunk);
            return new Entries(
                    HistoryChunk.decode(FileHeader.readCluster(LittleEndian.wrap(chunk)), shard, chunk).stream()
                            .filter(applied -> applied.entry().index() >= fromIndex)
                            .toList(),
                    chunkPosition + length);
        } catch (DamagedFileException e) {
            throw new DamagedFileException(getName() + " is damaged: " + e.getMessage(), e);
        }
    }
}
