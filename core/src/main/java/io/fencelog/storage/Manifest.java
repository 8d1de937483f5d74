package io.fencelog.storage;

import io.fencelog.protocol.EntryDigest;
import io.fencelog.protocol.Generation;
import io.fencelog.protocol.LittleEndian;
import io.fencelog.raft.DiskTrust;
import io.fencelog.raft.HardState;
import io.fencelog.storage.file.DamagedFileException;
import io.fencelog.storage.segment.SyncPoint;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Everything about a replica except its entries. The latest one in the WAL decides what recovery uses: the Raft log is
 * the named snapshot, then segments through {@code syncPoint.index()}, then the WAL's later entries. A manifest is
 * ordered with all other writes, so a file never takes effect before an earlier write is durable.
 *
 * <pre>
 * int64 incarnation, int64 term, int32 votedFor, int8 trust, int64 snapshotFileId, int64 syncedIndex,
 * per open segment (appended, imported): int64 fileId, int64 length; int64 unverifiedIndex,
 * per late suffix: int64 term, int64 firstIndex; if syncedDigest is known: int64 term, int32 checksum   (little-endian)
 * </pre>
 *
 * @param snapshotFileId 0 if there is no snapshot
 * @param unverifiedIndex the segments through this index await a comparison with a peer's history; otherwise 0
 * @param syncedDigest of the entry at {@code syncPoint.index()}; unknown unless this WAL has held that entry
 */
record Manifest(
        long incarnation,
        HardState hardState,
        long snapshotFileId,
        SyncPoint syncPoint,
        long unverifiedIndex,
        EntryDigest syncedDigest) {
    private static final int FORMAT_2_BYTES = 69;
    private static final int BYTES = FORMAT_2_BYTES + Long.BYTES;
    private static final int LATE_SUFFIX_BYTES = 2 * Long.BYTES;
    private static final int DIGEST_BYTES = Long.BYTES + Integer.BYTES;
    private static final List<DiskTrust> TRUST_CODES = List.of(DiskTrust.INTACT, DiskTrust.COPIED, DiskTrust.LOST);

    Manifest(long incarnation, HardState hardState, long snapshotFileId, SyncPoint syncPoint, long unverifiedIndex) {
        this(incarnation, hardState, snapshotFileId, syncPoint, unverifiedIndex, EntryDigest.UNKNOWN);
    }

    static Manifest decode(byte[] bytes) throws DamagedFileException {
        boolean hasDigest = (bytes.length - BYTES) % LATE_SUFFIX_BYTES == DIGEST_BYTES;
        int digestOffset = bytes.length - (hasDigest ? DIGEST_BYTES : 0);
        if (bytes.length != FORMAT_2_BYTES
                && (bytes.length < BYTES || (digestOffset - BYTES) % LATE_SUFFIX_BYTES != 0)) {
            throw new DamagedFileException("manifest length=" + bytes.length + "; expected " + BYTES
                    + " plus a multiple of " + LATE_SUFFIX_BYTES + ", and optionally " + DIGEST_BYTES);
        }
        ByteBuffer input = LittleEndian.wrap(bytes);
        long incarnation = input.getLong();
        long term = input.getLong();
        int votedFor = input.getInt();
        int trust = input.get();
        if (trust < 0 || trust >= TRUST_CODES.size()) {
            throw new DamagedFileException("a manifest has unknown trust=" + trust);
        }
        List<HardState.LateSuffix> lateSuffixes = new ArrayList<>();
        for (int offset = BYTES; offset < digestOffset; offset += LATE_SUFFIX_BYTES) {
            lateSuffixes.add(new HardState.LateSuffix(input.getLong(offset), input.getLong(offset + Long.BYTES)));
        }
        return new Manifest(
                incarnation,
                new HardState(term, votedFor, TRUST_CODES.get(trust), lateSuffixes),
                input.getLong(),
                new SyncPoint(
                        input.getLong(),
                        new SyncPoint.FilePrefix(input.getLong(), input.getLong()),
                        new SyncPoint.FilePrefix(input.getLong(), input.getLong())),
                input.hasRemaining() ? input.getLong() : 0,
                hasDigest
                        ? new EntryDigest(input.getLong(digestOffset), input.getInt(digestOffset + Long.BYTES))
                        : EntryDigest.UNKNOWN);
    }

    byte[] encode() {
        byte[] bytes = new byte
                [BYTES
                        + LATE_SUFFIX_BYTES * hardState.lateSuffixes().size()
                        + (syncedDigest.isKnown() ? DIGEST_BYTES : 0)];
        ByteBuffer output = LittleEndian.wrap(bytes).putLong(incarnation);
        output.putLong(hardState.term()).putInt(hardState.votedFor());
        output.put((byte) TRUST_CODES.indexOf(hardState.trust()));
        output.putLong(snapshotFileId).putLong(syncPoint.index());
        output.putLong(syncPoint.appended().fileId())
                .putLong(syncPoint.appended().length());
        output.putLong(syncPoint.imported().fileId())
                .putLong(syncPoint.imported().length());
        output.putLong(unverifiedIndex);
        hardState.lateSuffixes().forEach(suffix -> output.putLong(suffix.term()).putLong(suffix.firstIndex()));
        if (syncedDigest.isKnown()) {
            output.putLong(syncedDigest.term()).putInt(syncedDigest.checksum());
        }
        return bytes;
    }

    /** Returns the generation of the stored history, or 0 for an untrusted replica, whose term may be ahead of its log. */
    long getTrustedGeneration() {
        return hardState.trust().isTrusted() ? Generation.of(hardState.term()) : 0;
    }

    Manifest withHardState(HardState state) {
        return new Manifest(incarnation, state, snapshotFileId, syncPoint, unverifiedIndex, syncedDigest);
    }

    /** Returns this manifest with the worse of its trust and {@code limit}. */
    Manifest withTrustAtMost(DiskTrust limit) {
        return limit.compareTo(hardState.trust()) > 0 ? withHardState(hardState.withTrust(limit)) : this;
    }

    Manifest withSyncPoint(SyncPoint point) {
        EntryDigest digest = point.index() == syncPoint.index() ? syncedDigest : EntryDigest.UNKNOWN;
        return new Manifest(incarnation, hardState, snapshotFileId, point, unverifiedIndex, digest);
    }

    Manifest withSyncedDigest(EntryDigest digest) {
        return new Manifest(incarnation, hardState, snapshotFileId, syncPoint, unverifiedIndex, digest);
    }

    Manifest withSnapshot(long fileId, long syncedIndex) {
        return new Manifest(incarnation, hardState, fileId, syncPoint, unverifiedIndex, syncedDigest)
                .withSyncPoint(syncPoint.withIndex(syncedIndex));
    }

    Manifest withUnverifiedIndex(long index) {
        return new Manifest(incarnation, hardState, snapshotFileId, syncPoint, index, syncedDigest);
    }
}
