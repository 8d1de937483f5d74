package io.fencelog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.storage.disk.Disk;
import io.fencelog.storage.disk.DiskFile;
import io.fencelog.storage.file.FileBytes;
import io.fencelog.storage.segment.HistoryReader;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class ScrubTest {
    private final StorageFixture node = StorageFixture.createWithEntries(100);

    ScrubTest() throws IOException {}

    @Test
    void passEndsWhileEntriesAreAppended() {
        HistoryReader reader = node.storage.shards.get(0).history.reader;
        boolean isComplete = false;
        for (long index = 101; index < 5000 && !isComplete; index += 50) {
            for (long next = index; next < index + 50; next++) {
                node.getStore().appendApplied(node.createApplied(next, 1));
            }
            node.<Boolean>awaitResult(node.getStore()::syncAppliedEntries);
            isComplete = node.<Boolean>awaitResult(reader::scrub);
        }
        assertThat(isComplete).isTrue();
    }

    @Test
    void findsMisplacedSnapshotPage() throws IOException {
        node.saveSnapshot(100);
        try (DiskFile file = node.disk.open(node.listFiles("snapshot").get(0), Disk.Mode.WRITE)) {
            file.write(FileBytes.readExactly(file, 0, Disk.PAGE_BYTES), Disk.PAGE_BYTES);
        }
        node.runUntil(() -> node.getStore().getSnapshot() == null);
    }

    @Test
    void restoresDeletedOpenSegment() throws IOException {
        node.saveSnapshot(100);
        String name = node.listFiles("open").get(0);
        node.disk.delete(name);
        node.runUntil(() -> node.listFiles("open").contains(name));
        node.stop();
        node.start();
        node.assertHistory(1, 100);
    }

    @Test
    void sealRestoresOpenSegmentThatNoScrubHasMissed() throws IOException {
        node.saveSnapshot(100);
        node.disk.delete(node.listFiles("open").get(0));
        for (long index = 101; index <= 200; index++) {
            node.getStore().appendApplied(node.createApplied(index, 1));
        }
        node.saveSnapshot(200);
        node.stop();
        node.start();
        node.assertHistory(1, 200);
    }
}
