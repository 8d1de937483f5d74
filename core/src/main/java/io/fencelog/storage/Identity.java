package io.fencelog.storage;

import io.fencelog.protocol.ClusterVersion;
import io.fencelog.protocol.LittleEndian;
import io.fencelog.storage.disk.Disk;
import io.fencelog.storage.disk.DiskFile;
import io.fencelog.storage.file.DamagedFileException;
import io.fencelog.storage.file.FileBytes;
import io.fencelog.storage.file.FileHeader;
import io.fencelog.storage.wal.FrameFormat;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.NoSuchFileException;
import java.util.Comparator;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * Whose data a directory holds. There are two copies, which each boot rewrites one after the other, so a crash at any point
 * leaves a valid one.
 *
 * <pre>
 * file header, int32 nodeId, int32 generation, int64 salt, clusterId (UTF-8), int32 CRC32C of all earlier bytes
 * </pre>
 *
 * Every format version keeps the header and the final checksum, so that a newer directory is never taken for damage.
 *
 * @param generation rises with each boot, before that boot creates a file
 * @param formatVersion the version of the whole directory. Its other files keep the version in {@link FileHeader}, because
 *     peers of any release exchange their contents
 */
record Identity(String clusterId, int nodeId, int generation, long salt, int formatVersion) {
    /** The highest version that this release opens. Each only adds to the previous one, so a migration rewrites only the identity. */
    static final int FORMAT_VERSION = ClusterVersion.LATEST.directoryFormat();

    private static final int FIXED_BYTES = FileHeader.BYTES + 20;
    private static final int MAX_BYTES = 1 << 16;

    /** A later format waits for its {@link ClusterVersion}, so that the previous release can open the directory until then. */
    Identity(String clusterId, int nodeId, int generation, long salt) {
        this(clusterId, nodeId, generation, salt, ClusterVersion.OLDEST.directoryFormat());
    }

    Identity withMinFormat(int minFormatVersion) {
        return new Identity(clusterId, nodeId, generation, salt, Math.max(formatVersion, minFormatVersion));
    }

    static String getFileName(int copy) {
        return "identity_" + copy;
    }

    /** Returns the valid copy with the highest generation. */
    static Optional<Identity> readLatest(Disk disk) throws IOException {
        return Stream.concat(read(disk, 0).stream(), read(disk, 1).stream())
                .max(Comparator.comparingInt(Identity::generation));
    }

    /** Returns nothing if the copy is missing or damaged. */
    static Optional<Identity> read(Disk disk, int copy) throws IOException {
        ByteBuffer input;
        try (DiskFile file = disk.open(getFileName(copy), Disk.Mode.READ)) {
            input = FileBytes.readExactly(file, 0, (int) Math.min(MAX_BYTES, file.getSize()));
        } catch (NoSuchFileException | DamagedFileException e) {
            return Optional.empty();
        }
        int checksumIndex = input.limit() - Integer.BYTES;
        if (input.limit() < FIXED_BYTES
                || input.getInt(checksumIndex) != FileBytes.computeChecksum(input, 0, checksumIndex)) {
            return Optional.empty();
        }
        int version = input.getInt(FileHeader.VERSION_FIELD);
        if (version < 1 || version > FORMAT_VERSION) {
            throw new IOException(
                    "cannot open dataDirectory=%s: expected formatVersion=1..%d, found %d; run the release that wrote it"
                            .formatted(disk, FORMAT_VERSION, version));
        }
        int nodeId = input.position(FileHeader.BYTES).getInt();
        int generation = input.getInt();
        long salt = input.getLong();
        return Optional.of(new Identity(
                StandardCharsets.UTF_8.decode(input.limit(checksumIndex)).toString(),
                nodeId,
                generation,
                salt,
                version));
    }

    /** Like {@link #readLatest}, for tools that need an existing data directory. */
    static Identity readRequired(Disk disk) throws IOException {
        return readLatest(disk)
                .orElseThrow(() -> new IOException(disk + " is not a data directory: it has no valid identity file"));
    }

    void checkOwner(Disk disk, String expectedClusterId, int expectedNodeId) throws IOException {
        String format = "cannot open dataDirectory=%s: expected %s=%s, found %s; check --config, --node and --data";
        if (!clusterId.equals(expectedClusterId)) {
            throw new IOException(format.formatted(disk, "clusterId", expectedClusterId, clusterId));
        }
        if (nodeId != expectedNodeId) {
            throw new IOException(format.formatted(disk, "nodeId", expectedNodeId, nodeId));
        }
    }

    /** Hashes the salt, which directories of every format have and which clients must not learn. */
    long getDirectoryId() {
        UUID hash = UUID.nameUUIDFromBytes((salt + "/" + nodeId).getBytes(StandardCharsets.UTF_8));
        return (hash.getMostSignificantBits() ^ hash.getLeastSignificantBits()) | 1;
    }

    FrameFormat getFrameFormat() {
        return new FrameFormat(FileHeader.of(clusterId), salt);
    }

    /** Overwrites one copy in place, which needs no free space. */
    void write(Disk disk, int copy) throws IOException {
        byte[] name = clusterId.getBytes(StandardCharsets.UTF_8);
        ByteBuffer output = LittleEndian.wrap(new byte[FIXED_BYTES + name.length]);
        output.put(FileHeader.of(clusterId).encode())
                .putInt(FileHeader.VERSION_FIELD, formatVersion)
                .putInt(nodeId)
                .putInt(generation)
                .putLong(salt)
                .put(name);
        output.putInt(FileBytes.computeChecksum(output, 0, output.position()));
        try (DiskFile file = disk.open(getFileName(copy), Disk.Mode.WRITE)) {
            file.write(output.flip(), 0);
            file.truncate(output.limit());
            file.syncMetadata();
        }
    }
}
