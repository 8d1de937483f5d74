package io.fencelog.storage.wal;

import io.fencelog.storage.disk.Disk;
import io.fencelog.storage.disk.DiskFile;
import io.fencelog.storage.file.FileName;
import io.fencelog.storage.file.StorageContext;
import java.io.IOException;

/** A file that is open for writing. Unless it is an archive, it is fully allocated, and recycled under its name. */
record WalFile(FileName name, DiskFile file, int fileBytes) {
    static final Disk.Mode MODE = Disk.Mode.WRITE_DIRECT;

    private static final int MAX_BYTES = 1 << 30;

    static WalFile open(StorageContext context, FileName name) throws IOException {
        DiskFile file = context.openFile(name, MODE);
        return new WalFile(name, file, getUsableBytes(file));
    }

    boolean isArchive() {
        return name.kind() == FileName.Kind.ARCHIVE;
    }

    static int getUsableBytes(DiskFile file) throws IOException {
        return (int) Math.min(MAX_BYTES, file.getSize()) & -Disk.PAGE_BYTES;
    }
}
