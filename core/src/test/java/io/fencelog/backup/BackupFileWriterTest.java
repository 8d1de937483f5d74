package io.fencelog.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.storage.disk.Disk;
import io.fencelog.storage.disk.MemoryDisk;
import io.fencelog.storage.disk.MemoryDisk.Operation;
import io.fencelog.storage.objects.DirectoryStore;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class BackupFileWriterTest {
    private final MemoryDisk disk = new MemoryDisk();

    @Test
    void opensAndSyncsAFileOnce() {
        List<String> diskCalls = new ArrayList<>();
        Disk recordingDisk = (Disk) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Disk.class}, (proxy, method, arguments) -> {
                    diskCalls.add(method.getName());
                    return method.invoke(disk, arguments);
                });
        List<Operation> operations = new ArrayList<>();
        disk.setHook((operation, name) -> operations.add(operation));

        BackupFileWriter writer = new BackupFileWriter(new DirectoryStore(recordingDisk), 7, BackupFile.Kind.STATE);
        for (int count = 0; count < 5; count++) {
            writer.appendFrame(new byte[1 << 20]);
        }
        writer.finishFile(0L, 0L, 1L);

        assertThat(diskCalls).containsExactly("open", "rename", "syncDirectory");
        assertThat(operations)
                .filteredOn(operation -> operation != Operation.WRITE)
                .containsExactly(Operation.CREATE, Operation.SYNC, Operation.RENAME, Operation.SYNC_DIRECTORY);
    }

    @Test
    void replacesALongerUnfinishedFile() throws IOException {
        BackupDirectory directory =
                BackupTarget.prepareDirectory(new DirectoryStore(disk), 7, 1, BackupCheckpoints.NO_OWNER);
        PartialFiles partialFiles = new PartialFiles(directory);
        partialFiles.startFile(BackupFile.Kind.STATE, 0).appendFrame(new byte[100]);
        partialFiles.startFile(BackupFile.Kind.STATE, 1).appendFrame(new byte[100]);

        BackupFileWriter writer = partialFiles.startFile(BackupFile.Kind.STATE, 0);
        writer.appendFrame(new byte[3]);
        BackupFile file = writer.finishFile(0L, 0L, 1L);
        partialFiles.discardFiles();

        List<byte[]> frames = new ArrayList<>();
        directory.readFrames(file, frames::add);
        assertThat(frames).containsExactly(new byte[3]);
        assertThat(disk.listFiles()).noneMatch(name -> name.startsWith("partial_"));
    }
}
