package io.fencelog.storage.file;

import io.fencelog.storage.disk.Disk;
import io.fencelog.storage.disk.DiskFile;
import java.io.Closeable;
import java.io.IOException;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** The files that outlive the task which opened them. Thread-safe. */
public final class OpenFiles implements Closeable {
    private final Disk disk;
    private final Set<DiskFile> files = ConcurrentHashMap.newKeySet();

    public OpenFiles(Disk disk) {
        this.disk = disk;
    }

    public DiskFile openFile(FileName name, Disk.Mode mode) throws IOException {
        DiskFile file = disk.open(name.toString(), mode);
        files.add(file);
        return file;
    }

    public void closeFile(DiskFile file) throws IOException {
        files.remove(file);
        file.close();
    }

    /** Called once no task runs any more. */
    @Override
    public void close() throws IOException {
        for (DiskFile file : files) {
            closeFile(file);
        }
    }
}
