package io.fencelog.backup;

import io.fencelog.api.Limits;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.LittleEndian;
import io.fencelog.protocol.codec.MetadataCodec;
import io.fencelog.replica.state.AbandonedRecords;
import io.fencelog.storage.file.DamagedFileException;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Completes one backup of a directory.
 *
 * <pre>
 * int64 number, int64 timeMillis, int32 metadata length, metadata, then per shard the int64 fields of its cut,
 * and from format version 2 on int8 keepsCheckpoint     (little-endian),
 * then per shard its {@link AbandonedRecords},
 * and from format version 3 on per shard int64 survivingOffset,
 * then for each {@link RegainedRecords} int32 shard, int64 backupNumber, int64 endOffset     (little-endian)
 * </pre>
 *
 * @param timeMillis a time on the clock of the backup's machine; every record that was acknowledged before it is included
 * @param keepsCheckpoint whether the cluster was to keep the later records for the next backup; false in format version 1
 * @param survivingOffsets per shard, the end of the previous backup's records that its history has not lost; empty before format version 3
 */
public record BackupManifest(
        long number,
        long timeMillis,
        ClusterMetadata metadata,
        List<ShardCut> cuts,
        boolean keepsCheckpoint,
        List<Long> survivingOffsets,
        List<RegainedRecords> regainedRecords) {
    private static final int CUT_BYTES = 8 * Long.BYTES;
    private static final int REGAINED_BYTES = Integer.BYTES + 2 * Long.BYTES;

    /** The history of {@code shard} shares the records below {@code endOffset} with an earlier backup, but not all of them with the previous one. */
    public record RegainedRecords(int shard, long backupNumber, long endOffset) {}

    boolean hasSameGenerations(BackupManifest other) {
        return IntStream.range(0, cuts.size())
                .allMatch(shard ->
                        cuts.get(shard).generation() == other.cuts.get(shard).generation());
    }

    @Nullable
    RegainedRecords findRegainedRecords(int shard) {
        return regainedRecords.stream()
                .filter(regained -> regained.shard() == shard)
                .findFirst()
                .orElse(null);
    }

    /**
     * The state of one shard after the entry at {@code index}, as a snapshot and the entries that follow it.
     *
     * @param keyCount the stored idempotency keys, which include those of the snapshot
     * @param filesChecksum covers the names, and with them the contents, of the files that a restore reads; or {@link #ANY_FILES}
     * @param archivedRecordCount the records of {@code generation} below {@code endOffset} that the directory holds or has pruned
     * @param abandoned the retained records that the shard itself lacks
     * @param keyChainId the {@link KeyChain} that has those keys
     */
    public record ShardCut(
            long generation,
            long index,
            long trimOffset,
            long endOffset,
            long snapshotIndex,
            long keyCount,
            long filesChecksum,
            long archivedRecordCount,
            AbandonedRecords abandoned,
            long keyChainId) {
        /** A merge or a second writer may change which files hold the entries of the cut. */
        static final long ANY_FILES = -1;

        boolean hasFixedFiles() {
            return filesChecksum != ANY_FILES;
        }

        ShardCut withFiles(long checksum, long recordCount) {
            return new ShardCut(
                    generation,
                    index,
                    trimOffset,
                    endOffset,
                    snapshotIndex,
                    keyCount,
                    checksum,
                    recordCount,
                    abandoned,
                    keyChainId);
        }

        ShardCut withKeyChain(long id) {
            return new ShardCut(
                    generation,
                    index,
                    trimOffset,
                    endOffset,
                    snapshotIndex,
                    keyCount,
                    filesChecksum,
                    archivedRecordCount,
                    abandoned,
                    id);
        }
    }

    /** Reverses {@link #encode}. */
    static BackupManifest decode(byte[] bytes) throws DamagedFileException {
        try {
            ByteBuffer input = LittleEndian.wrap(bytes);
            long number = input.getLong();
            long timeMillis = input.getLong();
            int metadataLength = input.getInt();
            Limits.checkRange("metadata length", metadataLength, 1, input.remaining());
            byte[] encodedMetadata = new byte[metadataLength];
            input.get(encodedMetadata);
            ClusterMetadata metadata = MetadataCodec.decode(encodedMetadata);
            long cutBytes = (long) metadata.shardCount() * CUT_BYTES;
            Limits.checkRange("length of the cuts", input.remaining(), cutBytes, bytes.length);
            int trailerIndex = input.position() + (int) cutBytes;
            boolean hasTrailer = trailerIndex < bytes.length;
            DataInputStream trailer =
                    new DataInputStream(new ByteArrayInputStream(bytes, trailerIndex, bytes.length - trailerIndex));
            boolean keepsCheckpoint = hasTrailer && trailer.readBoolean();
            List<ShardCut> cuts = new ArrayList<>();
            while (input.position() < trailerIndex) {
                cuts.add(new ShardCut(
                        input.getLong(),
                        input.getLong(),
                        input.getLong(),
                        input.getLong(),
                        input.getLong(),
                        input.getLong(),
                        input.getLong(),
                        input.getLong(),
                        hasTrailer ? AbandonedRecords.decode(trailer) : AbandonedRecords.NONE,
                        0));
            }
            ByteBuffer offsets = LittleEndian.wrap(trailer.readAllBytes());
            List<Long> survivingOffsets = Stream.generate(offsets::getLong)
                    .limit(offsets.hasRemaining() ? cuts.size() : 0)
                    .toList();
            List<RegainedRecords> regainedRecords = new ArrayList<>();
            while (offsets.hasRemaining()) {
                RegainedRecords regained = new RegainedRecords(offsets.getInt(), offsets.getLong(), offsets.getLong());
                Limits.checkRange("backupNumber", regained.backupNumber(), 1, number - 1);
                regainedRecords.add(regained);
            }
            return new BackupManifest(
                    number,
                    timeMillis,
                    metadata,
                    List.copyOf(cuts),
                    keepsCheckpoint,
                    survivingOffsets,
                    List.copyOf(regainedRecords));
        } catch (BufferUnderflowException | IOException | IllegalArgumentException e) {
            throw new DamagedFileException("the manifest is malformed: " + e, e);
        }
    }

    byte[] encode() {
        byte[] encodedMetadata = MetadataCodec.encode(metadata);
        List<byte[]> abandoned =
                cuts.stream().map(cut -> cut.abandoned().encode()).toList();
        int trailerBytes = 1
                + abandoned.stream().mapToInt(encoded -> encoded.length).sum()
                + survivingOffsets.size() * Long.BYTES
                + regainedRecords.size() * REGAINED_BYTES;
        byte[] bytes = new byte
                [2 * Long.BYTES + Integer.BYTES + encodedMetadata.length + cuts.size() * CUT_BYTES + trailerBytes];
        ByteBuffer output = LittleEndian.wrap(bytes).putLong(number).putLong(timeMillis);
        output.putInt(encodedMetadata.length).put(encodedMetadata);
        for (ShardCut cut : cuts) {
            LongStream.of(
                            cut.generation(),
                            cut.index(),
                            cut.trimOffset(),
                            cut.endOffset(),
                            cut.snapshotIndex(),
                            cut.keyCount(),
                            cut.filesChecksum(),
                            cut.archivedRecordCount())
                    .forEach(output::putLong);
        }
        output.put((byte) (keepsCheckpoint ? 1 : 0));
        abandoned.forEach(output::put);
        survivingOffsets.forEach(output::putLong);
        regainedRecords.forEach(regained ->
                output.putInt(regained.shard()).putLong(regained.backupNumber()).putLong(regained.endOffset()));
        return bytes;
    }

    /** Returns the frames that follow the {@link BackupLineage}: none, or one with an int64 for each shard. */
    List<byte[]> encodeKeyChains() {
        byte[] frame = new byte[cuts.size() * Long.BYTES];
        ByteBuffer output = LittleEndian.wrap(frame);
        cuts.forEach(cut -> output.putLong(cut.keyChainId()));
        return cuts.stream().allMatch(cut -> cut.keyChainId() == 0) ? List.of() : List.of(frame);
    }

    /** Reverses {@link #encodeKeyChains}. */
    BackupManifest decodeKeyChains(byte[] frame) throws DamagedFileException {
        if (frame.length != cuts.size() * Long.BYTES) {
            throw new DamagedFileException("the manifest has key chains of length=" + frame.length);
        }
        ByteBuffer input = LittleEndian.wrap(frame);
        return new BackupManifest(
                number,
                timeMillis,
                metadata,
                cuts.stream().map(cut -> cut.withKeyChain(input.getLong())).toList(),
                keepsCheckpoint,
                survivingOffsets,
                regainedRecords);
    }
}
