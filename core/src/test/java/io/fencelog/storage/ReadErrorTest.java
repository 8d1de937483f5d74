package io.fencelog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.protocol.KeyId;
import io.fencelog.raft.DiskTrust;
import io.fencelog.storage.disk.Disk;
import io.fencelog.storage.disk.MemoryDisk;
import io.fencelog.storage.file.DiskWork;
import io.fencelog.storage.keys.KeyIndex;
import io.fencelog.storage.keys.KeyLookup;
import java.io.IOException;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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

    @ParameterizedTest
    @CsvSource({"segment, false", "segment, true", "open, false", "open, true"})
    void recordsReturnOnceReadErrorsEnd(String fileKind, boolean restarts) throws IOException {
        node.applyEntries(41, 150);
        node.saveSnapshot(150);
        Runnable endReadErrors = node.disk.failReads(node.listFiles(fileKind).get(0), 0, Integer.MAX_VALUE, false);
        node.runUntil(() -> !node.getStore().getGaps().isEmpty());
        node.runMillis(10_000);
        assertThat(node.getStore().getGaps()).isNotEmpty();
        if (restarts) {
            node.stop();
            endReadErrors.run();
            node.start();
        } else {
            endReadErrors.run();
        }

        node.runUntil(() -> node.listFiles("damaged_").isEmpty());

        node.stop();
        assertThat(node.start().hardState().trust()).isEqualTo(DiskTrust.INTACT);
        node.assertHistory(1, 150);
    }

    @Test
    void keysReturnOnceReadErrorsEnd() {
        KeyIndex keys = node.getStore().getKeyIndex();
        KeyId id = new KeyId(1, 2, 3);
        keys.addKey(id, KeyLookup.Settled.FENCE);
        node.saveSnapshot(40);
        Runnable endReadErrors = node.disk.failReads(node.listFiles("keys").get(0), 0, Disk.PAGE_BYTES, false);
        node.runUntil(() -> !keys.getGaps().isEmpty());
        node.runMillis(10_000);
        assertThat(keys.getGaps()).isNotEmpty();
        endReadErrors.run();

        node.runUntil(() -> keys.getGaps().isEmpty());

        assertThat(node.<KeyLookup>awaitResult(callback -> keys.lookUpKey(id, callback)))
                .isInstanceOf(KeyLookup.Settled.class);
    }

    private void restartAndWrite() throws IOException {
        node.saveSnapshot(40);
        node.stop();
        node.start();
        node.applyEntries(41, 70);
    }
}
