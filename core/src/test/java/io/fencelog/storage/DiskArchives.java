package io.fencelog.storage;

import io.fencelog.storage.disk.Disk;
import io.fencelog.storage.disk.DiskFile;
import io.fencelog.storage.disk.MemoryDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import java.util.zip.ZipOutputStream;

/** Moves the files of a {@link MemoryDisk} to and from the ZIP files in this package's resources. */
final class DiskArchives {
    private DiskArchives() {}

    static ZipFile openArchive(String resource) throws IOException {
        return new ZipFile("src/test/resources/io/fencelog/storage/" + resource);
    }

    static MemoryDisk readArchive(String resource) throws IOException {
        MemoryDisk disk = new MemoryDisk();
        try (ZipFile zip = openArchive(resource)) {
            for (ZipEntry entry : Collections.list(zip.entries())) {
                try (DiskFile file = disk.open(entry.getName(), Disk.Mode.WRITE)) {
                    file.write(ByteBuffer.wrap(zip.getInputStream(entry).readAllBytes()), 0);
                }
            }
        }
        return disk;
    }

    static void writeArchive(MemoryDisk disk, Path archive) throws IOException {
        try (ZipOutputStream output = new ZipOutputStream(Files.newOutputStream(archive))) {
            for (String name : disk.listFiles()) {
                output.putNextEntry(new ZipEntry(name));
                output.write(disk.getDurableBytes(name));
            }
        }
    }
}
