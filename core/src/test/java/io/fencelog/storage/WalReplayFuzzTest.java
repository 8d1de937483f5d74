package io.fencelog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.api.FuzzedDataProvider;
import com.code_intelligence.jazzer.junit.FuzzTest;
import com.code_intelligence.jazzer.mutation.annotation.NotNull;
import io.fencelog.protocol.LogEntry;
import io.fencelog.raft.DiskTrust;
import io.fencelog.raft.HardState;
import io.fencelog.storage.disk.Disk;
import io.fencelog.storage.disk.InodeStatus;
import io.fencelog.storage.disk.MemoryDisk;
import io.fencelog.storage.file.DamagedFileException;
import io.fencelog.storage.file.FileName;
import io.fencelog.storage.segment.SyncPoint;
import io.fencelog.storage.wal.WalRecord;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;

/** The contents of WAL records whose checksums are valid, and the marker files that they name. */
class WalReplayFuzzTest {
    private static final Manifest MANIFEST = new Manifest(1, HardState.EMPTY, 0, SyncPoint.EMPTY, 0);

    static Stream<byte[]> listValidManifests() {
        return Stream.of(
                MANIFEST.encode(),
                Arrays.copyOf(MANIFEST.encode(), 69),
                MANIFEST.withHardState(new HardState(3, 1, DiskTrust.COPIED, List.of(new HardState.LateSuffix(2, 7))))
                        .encode());
    }

    @MethodSource("listValidManifests")
    @FuzzTest(maxDuration = "30s")
    void manifestRoundTripsOrIsReportedAsDamaged(byte @NotNull [] bytes) {
        try {
            assertThat(Manifest.decode(bytes).encode()).startsWith(bytes);
        } catch (DamagedFileException e) {
            assertThat(e.getMessage()).containsAnyOf("length=", "trust=");
        }
    }

    @FuzzTest(maxDuration = "30s")
    void replayOfAnyRecordsYieldsConsecutiveEntries(FuzzedDataProvider input) {
        WalReplay replay = new WalReplay();
        while (input.remainingBytes() > 0) {
            byte[] data = input.consumeBoolean() ? MANIFEST.encode() : input.consumeBytes(input.consumeInt(0, 100));
            long index = input.consumeBoolean() ? input.consumeInt(0, 8) : input.consumeLong();
            try {
                replay.onRecord(new WalRecord(
                        input.pickValue(WalRecord.Type.values()),
                        input.consumeInt(-1, 1),
                        new LogEntry(index, input.consumeInt(0, 3), LogEntry.Kind.BARRIER, data)));
            } catch (DamagedFileException e) {
                replay.onDamage(e.toString());
            }
        }
        for (int shard : replay.manifests.keySet()) {
            long expectedIndex = 3;
            for (LogEntry entry : replay.getTail(shard, expectedIndex).stream()
                    .map(ReplayedEntry::entry)
                    .toList()) {
                assertThat(entry.index()).isEqualTo(++expectedIndex);
            }
        }
    }

    @FuzzTest(maxDuration = "30s")
    void noMarkerOfAnotherInodePassesAsTheOriginal(FuzzedDataProvider input) throws IOException {
        MemoryDisk disk = new MemoryDisk();
        for (int remaining = input.consumeInt(0, 2); remaining > 0; remaining--) {
            disk.open(FileName.of(FileName.Kind.MARKER, input.consumeLong()).toString(), Disk.Mode.WRITE)
                    .close();
        }
        List<FileName> markers = FileName.listFiles(disk);
        long inodeId = input.consumeLong();
        if (!markers.isEmpty() && input.consumeBoolean()) {
            InodeStatus inode = disk.readInodeStatus(markers.get(0).toString());
            inodeId = MarkerFile.computeInodeId(inode, inode.birthNanos());
        }
        WalRecord record = input.consumeBoolean()
                ? WalRecord.ofNumber(WalRecord.Type.BOOT, input.consumeInt(), inodeId)
                : WalRecord.ofMarkerFile(input.consumeInt(), input.consumeLong(), inodeId, Set.of());

        if (MarkerFile.isOriginal(disk, markers, record)) {
            assertThat(markers).hasSize(1);
            // Directory format 3 stored microseconds, and each copy is born a nanosecond after its source.
            MemoryDisk copy = disk;
            for (int count = 0; count < 1000; count++) {
                copy = copy.copy(false);
            }
            assertThat(MarkerFile.isOriginal(copy, markers, record)).isFalse();
        }
    }
}
