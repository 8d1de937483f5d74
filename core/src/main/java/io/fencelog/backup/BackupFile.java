package io.fencelog.backup;

import io.fencelog.protocol.LittleEndian;
import io.fencelog.storage.segment.Extent;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/**
 * A complete, immutable file of a backup directory. Its name is {@code KIND_FIELD..._BYTES_CHECKSUM}, where the checksum is the
 * CRC32C of the contents followed by the fields.
 *
 * <pre>
 * int32 magic FLBK, int32 format version, int64 instance ID, then frames: int32 length, bytes     (little-endian)
 * </pre>
 */
record BackupFile(Kind kind, List<Long> fields, long fileBytes, long checksum) {
    static final int MAGIC = 0x4B424C46;
    static final int FORMAT_VERSION = 4;
    static final int HEADER_BYTES = 16;
    static final int MAX_FRAME_BYTES = 64 << 20;

    enum Kind {
        /** Instance ID and directory ID; no frame. */
        INSTANCE(2),
        /** Backup number; one frame with a {@link BackupManifest}. */
        MANIFEST(1),
        /** Backup number; no frame. Follows the manifest, and tells its loss from an unfinished backup. */
        COMPLETION(1),
        /** Shard, generation and index; the frames hold the pages of a snapshot. */
        STATE(3),
        /** Shard, generation, first and end ordinal; each frame is a chunk of the index of idempotency keys. */
        KEYS(4),
        /** Shard, generation, the fields of an {@link Extent} and a digest of its last entry; each frame is a history chunk. */
        RECORDS(7);

        private final int fieldCount;

        Kind(int fieldCount) {
            this.fieldCount = fieldCount;
        }

        String getPrefix() {
            return name().toLowerCase(Locale.ROOT) + "_";
        }
    }

    /** Reverses {@link #toString}, or returns nothing. */
    static Optional<BackupFile> parseName(String name) {
        String[] parts = name.split("_", -1);
        try {
            Kind kind = Kind.valueOf(parts[0].toUpperCase(Locale.ROOT));
            List<Long> numbers = Arrays.stream(parts)
                    .skip(1)
                    .map(Long::valueOf)
                    .filter(number -> number >= 0)
                    .toList();
            int count = kind.fieldCount;
            return numbers.size() != count + 2
                    ? Optional.empty()
                    : Optional.of(new BackupFile(
                                    kind, numbers.subList(0, count), numbers.get(count), numbers.get(count + 1)))
                            .filter(file -> file.toString().equals(name));
        } catch (IllegalArgumentException otherFile) {
            return Optional.empty();
        }
    }

    /** Adds {@code fields} to the checksum of a file's contents, so that a renamed file counts as damaged. */
    static long finishChecksum(CRC32C checksum, List<Long> fields) {
        fields.forEach(field -> checksum.update(
                LittleEndian.wrap(new byte[Long.BYTES]).putLong(field).flip()));
        return checksum.getValue();
    }

    long getShard() {
        return fields.get(0);
    }

    long getGeneration() {
        return fields.get(1);
    }

    /** Returns the field that orders a shard's files of this kind, which for a snapshot is its index. */
    long getStart() {
        return fields.get(2);
    }

    long getEndOrdinal() {
        return fields.get(3);
    }

    Extent getExtent() {
        return new Extent(fields.get(2), fields.get(3), fields.get(4), fields.get(5));
    }

    long getLastDigest() {
        return fields.get(6);
    }

    @Override
    public String toString() {
        return Stream.concat(fields.stream(), Stream.of(fileBytes, checksum))
                .map(String::valueOf)
                .collect(Collectors.joining("_", kind.getPrefix(), ""));
    }
}
