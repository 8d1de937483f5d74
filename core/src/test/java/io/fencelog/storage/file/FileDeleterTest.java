package io.fencelog.storage.file;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.storage.disk.Disk;
import io.fencelog.storage.disk.DiskFile;
import io.fencelog.storage.disk.MemoryDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class FileDeleterTest {
    private static final FileName SNAPSHOT = new ReplicaId(0, 1).getFileName(FileName.Kind.SNAPSHOT, 2);

    @Test
    void freesLargeSnapshotInStepsAndDurablyBeforeCallback() throws IOException {
        MemoryDisk disk = new MemoryDisk();
        try (DiskFile file = disk.open(SNAPSHOT.toString(), Disk.Mode.WRITE)) {
            file.write(ByteBuffer.allocate(100), 0);
        }
        disk.syncDirectory();
        Queue<Runnable> completions = new ArrayDeque<>();
        TaskRunner reader = new TaskRunner(Runnable::run, completions::add);
        TaskRunner writer = new TaskRunner(Runnable::run, completions::add);
        DiskSchedulerTest.ManualTime time = new DiskSchedulerTest.ManualTime();
        DiskScheduler scheduler = new DiskScheduler(time, 1, 1);
        FileDeleter deleter = new FileDeleter(disk, reader, writer, scheduler, 1);
        AtomicBoolean isDone = new AtomicBoolean();
        deleter.deleteLater(SNAPSHOT);
        deleter.deleteLater(SNAPSHOT);
        deleter.runAfterDeletions(() -> isDone.set(true));

        Set<Long> usedBytes = new LinkedHashSet<>(Set.of(disk.getUsedBytes()));
        for (long nowMillis = 0; nowMillis < 10_000 && !isDone.get(); nowMillis++) {
            time.nowMillis++;
            if (!completions.isEmpty()) {
                completions.remove().run();
            }
            scheduler.tick();
            deleter.tick();
            usedBytes.add(disk.getUsedBytes());
        }

        assertThat(isDone).isTrue();
        assertThat(usedBytes).containsExactly(100L, 68L, 36L, 4L, 0L);
        disk.crash(() -> 0L);
        assertThat(disk.listFiles()).isEmpty();
    }
}
