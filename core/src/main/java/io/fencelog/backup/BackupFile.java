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
 * CRC32C of the contents followed by the fields. A file that only one writer may create has a fixed name, with 0 for both
 * numbers, and ends with its checksum as an int32.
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
        /** Fixed name; one frame with the directory ID and the owner for the instance file. Only in a store without locks. */
        CLAIM(0),
        /** Fixed name; no frame. A follower has started on the directory, so no backup deletes its checkpoint. */
        FOLLOWED(0),
        /** Fixed name with a sequence number; one frame with a {@link Pruning}. */
        PRUNING(1),
        /** Backup number; one frame with a {@link BackupManifest}. From format version 4 on: fixed name, a {@link BackupLineage}, and the IDs of the shards' key chains unless all are 0. */
        MANIFEST(1),
        /** Backup number; no frame. Follows the manifest, and tells its loss from an unfinished backup. */
        COMPLETION(1),
        /** Shard, generation and index; the frames hold the pages of a snapshot. */
        STATE(3),
        /** Shard, generation, first and end ordinal; each frame is a chunk of the index of idempotency keys. */
        KEYS(4),
        /** As {@link #KEYS}, with the ID of a later {@link KeyChain} as a fifth field. */
        KEYSET(5),
        /** Shard, generation, the fields of an {@link Extent} and a digest of its last entry; each frame is a history chunk. */
        RECORDS(7),
        /** As {@link #RECORDS}, but small. A follower merges such files into one of that kind, and then deletes them. */
        TAIL(7);

        private final int fieldCount;

        Kind(int fieldCount) {
            this.fieldCount = fieldCount;
        }

        String getLabel() {
            return name().toLowerCase(Locale.ROOT);
        }

        String getPrefix() {
            return getLabel() + "_";
        }

        boolean belongsToShard() {
            return this == STATE || this == KEYS || this == KEYSET || holdsRecords();
        }

        boolean holdsRecords() {
            return this == RECORDS || this == TAIL;
        }
    }

    static BackupFile withFixedName(Kind kind, Long... fields) {
        return new BackupFile(kind, List.of(fields), 0, 0);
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

    boolean hasFixedName() {
        return fileBytes == 0;
    }

    /** Returns the number of a manifest, a completion or a pruning. */
    long getNumber() {
        return fields.get(0);
    }

    /** Returns whether this file of records has every entry of {@code other}, which is from the same shard and generation. */
    boolean contains(BackupFile other) {
        return getStart() <= other.getStart()
                && getExtent().lastIndex() >= other.getExtent().lastIndex();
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

    long getKeyChainId() {
        return kind == Kind.KEYSET ? fields.get(4) : 0;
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
