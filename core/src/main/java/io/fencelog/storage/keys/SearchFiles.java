package io.fencelog.storage.keys;

import io.fencelog.storage.disk.Disk;
import io.fencelog.storage.disk.DiskFile;
import io.fencelog.storage.file.DamagedFileException;
import io.fencelog.storage.file.FileBytes;
import io.fencelog.storage.file.FileName;
import io.fencelog.storage.file.StorageContext;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The open files that all key readers share. Thread-safe. Every method blocks. */
final class SearchFiles {
    /** Beyond this many open files, a run is opened for each search. */
    private static final int MAX_OPEN_FILES = 512;

    private final StorageContext context;
    private final Map<Long, DiskFile> filesById = new ConcurrentHashMap<>();

    /** A search in one run. */
    @FunctionalInterface
    interface RunRead {
        KeyLookup.@Nullable Settled findVerdict(DiskFile file) throws IOException;
    }

    SearchFiles(StorageContext context) {
        this.context = context;
    }

    /** The file stays open until {@link #closeFile}. */
    DiskFile getOpenFile(FileName name) throws IOException {
        Long fileId = name.getFileId();
        DiskFile file = filesById.get(fileId);
        if (file != null) {
            return file;
        }
        try {
            file = context.openFiles.openFile(name, Disk.Mode.READ);
        } catch (NoSuchFileException e) {
            throw new DamagedFileException("the file is missing", e);
        }
        DiskFile other = filesById.putIfAbsent(fileId, file);
        if (other != null) {
            context.openFiles.closeFile(file);
        }
        return other == null ? file : other;
    }

    KeyLookup.@Nullable Settled readFile(FileName name, RunRead read) throws IOException {
        if (filesById.size() < MAX_OPEN_FILES || filesById.containsKey(name.getFileId())) {
            return read.findVerdict(getOpenFile(name));
        }
        try (DiskFile file = FileBytes.openExisting(context.disk, name)) {
            return read.findVerdict(file);
        }
    }

    /** No search may use the file meanwhile. */
    void closeFile(FileName name) throws IOException {
        DiskFile file = filesById.remove(name.getFileId());
        if (file != null) {
            context.openFiles.closeFile(file);
        }
    }
}
