package io.fencelog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.raft.DiskTrust;
import io.fencelog.storage.disk.Disk;
import io.fencelog.storage.disk.MemoryDisk;
import io.fencelog.storage.file.DiskWork;
import java.io.IOException;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReadErrorTest {
    private final StorageFixture node = StorageFixture.createWithEntries(40);

    ReadErrorTest() throws IOException {}

    @Test
    void unreadableSuffixOfAnyFileIsHarmlessOrReported() throws IOException {
        restartAndWrite();
        for (int lastIndex = 71; lastIndex <= 72; lastIndex++) {
            node.applyEntries(lastIndex, lastIndex);
            assertUnreadableSuffixesAreHarmlessOrReported(node.disk, disk -> new StorageFixture(disk, 0), lastIndex);
        }
    }

    static void assertUnreadableSuffixesAreHarmlessOrReported(
            MemoryDisk disk, Function<MemoryDisk, StorageFixture> fixtureFactory, int lastIndex) throws IOException {
        for (String name : disk.listFiles()) {
            for (int position = 0; position < disk.getFileBytes(name); position += Disk.PAGE_BYTES) {
                StorageFixture damaged = fixtureFactory.apply(disk.copy(true));
                damaged.disk.failReads(name, position, Integer.MAX_VALUE, false);

                DirectoryReport report = DirectoryInspector.inspectDirectory(damaged.disk);
                StorageFixture.Recovered recovered = damaged.start();
                if (recovered.hardState().trust() == DiskTrust.LOST) {
                    assertThat(report.damage()).isNotEmpty();
                } else {
                    assertThat(recovered.getLastIndex())
                            .as("%s from position=%d", name, position)
                            .isEqualTo(lastIndex);
                }
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"segment", "open", "snapshot"})
    void scrubFindsBadSectorBehindPageCache(String fileKind) throws IOException {
        restartAndWrite();
        node.applyEntries(71, 150);
        node.runMillis(1000);
        assertThat(node.listFiles(fileKind)).isNotEmpty();
        node.listFiles(fileKind).forEach(name -> node.disk.failReads(name, 0, Integer.MAX_VALUE, true));

        node.runUntil(() -> fileKind.equals("snapshot")
                ? node.getStore().getSnapshot() == null
                : !node.getStore().getGaps().isEmpty());
    }

    @Test
    void scrubReachesSegmentsWhileOtherWorkFillsTheDisk() throws IOException {
        restartAndWrite();
        node.storage.getScheduler().tryAcquire(DiskWork.HISTORY_FETCH, 1L << 40);
        node.runMillis(1000);
        node.listFiles("open").forEach(name -> node.disk.failReads(name, 0, Integer.MAX_VALUE, true));

        node.runUntil(() -> !node.getStore().getGaps().isEmpty());
        assertThat(node.storage.getScheduler().isDue(DiskWork.HISTORY_FETCH)).isFalse();
    }

    private void restartAndWrite() throws IOException {
        node.saveSnapshot(40);
        node.stop();
        node.start();
        node.applyEntries(41, 70);
    }
}
