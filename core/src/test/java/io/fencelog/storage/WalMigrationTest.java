package io.fencelog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.raft.DiskTrust;
import io.fencelog.storage.disk.MemoryDisk;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.zip.ZipFile;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Release 0.3.0 wrote each directory through {@link StorageFixture}: 200 entries, a snapshot at 100, and then a kill. */
class WalMigrationTest {
    private static final int STORED_INDEX = 200;
    private static final int LAST_INDEX = 270;

    /** Format 1 has the same files as format 2 without archives. */
    @ParameterizedTest
    @CsvSource({"recycled-wal-0.3.0.zip,1", "archives-0.3.0.zip,2"})
    void filesJoinThePoolThroughCrashAtEveryPoint(String resource, int formatVersion) throws IOException {
        MemoryDisk disk = loadDirectory(resource, formatVersion);
        boolean hasCrashed = true;
        for (int crashPoint = 0; hasCrashed; crashPoint++) {
            StorageFixture node = new StorageFixture(disk.copy(true), crashPoint);
            AtomicLong acknowledgedIndex = new AtomicLong(STORED_INDEX);
            hasCrashed = node.crashesAt(crashPoint, () -> continueLog(node, acknowledgedIndex));
            node.disk.crash(node.random);

            continueLog(node, acknowledgedIndex);
            node.assertHistory(1, LAST_INDEX);
            if (!hasCrashed) {
                node.saveSnapshot(LAST_INDEX);
                node.getStore().setTrimOffset(TestEntries.getEndOffset(LAST_INDEX));
                node.applyEntries(LAST_INDEX + 1, 2 * LAST_INDEX);
                node.runUntil(() -> node.listFiles("archive_").isEmpty()
                        && node.listFiles("wal_").isEmpty());
            }
        }
    }

    private static void continueLog(StorageFixture node, AtomicLong acknowledgedIndex) throws IOException {
        StorageFixture.Recovered recovered = node.start();
        assertThat(recovered.hardState().trust()).isEqualTo(DiskTrust.INTACT);
        assertThat(recovered.getLastIndex()).isGreaterThanOrEqualTo(acknowledgedIndex.get());
        for (long index = recovered.appliedIndex() + 1; index <= LAST_INDEX; index++) {
            if (index <= recovered.getLastIndex()) {
                node.getStore().appendApplied(node.createApplied(index, 1));
            } else {
                node.applyEntries(index, index);
                acknowledgedIndex.set(index);
            }
        }
    }

    /** The comment of each ZIP entry is the fingerprint of its file. */
    private static MemoryDisk loadDirectory(String resource, int formatVersion) throws IOException {
        MemoryDisk disk = DiskArchives.readArchive(resource);
        try (ZipFile zip = DiskArchives.openArchive(resource)) {
            for (int copy = 0; copy <= 1; copy++) {
                Identity stored = Identity.read(disk, copy).orElseThrow();
                new Identity(stored.clusterId(), stored.nodeId(), stored.generation(), stored.salt(), formatVersion)
                        .write(disk, copy);
                String name = Identity.getFileName(copy);
                disk.setFingerprint(name, Long.parseLong(zip.getEntry(name).getComment()));
            }
        }
        return disk;
    }
}
