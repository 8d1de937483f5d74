package io.fencelog.storage.keys;

import io.fencelog.storage.disk.Disk;
import io.fencelog.storage.disk.DiskFile;
import io.fencelog.storage.file.DamagedFileException;
import io.fencelog.storage.file.StorageContext;
import io.fencelog.storage.file.TaskRunner;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Searches runs on one key reader, which keeps the files that it used last open. */
final class RunSearcher {
    private static final int MAX_OPEN_FILES = 48;

    private final StorageContext context;
    private final TaskRunner reader;

    /** In order of use. Key reader only. */
    private final Map<KeyRun, DiskFile> openFiles = new LinkedHashMap<>(16, 0.75f, true);

    RunSearcher(StorageContext context, TaskRunner reader) {
        this.reader = reader;
        this.context = context;
    }

    /** {@code callback} receives {@code fallback} if every search is intact and finds nothing. */
    void findVerdict(
            RunSet runs, List<KeyRun.Search> searches, byte[] id, KeyLookup fallback, Consumer<KeyLookup> callback) {
        reader.submit(
                () -> {
                    KeyLookup answer = fallback;
                    for (KeyRun.Search search : searches) {
                        try {
                            KeyLookup verdict = search.run().findVerdict(openFile(search.run()), search, id);
                            if (verdict != null) {
                                return verdict;
                            }
                        } catch (DamagedFileException e) {
                            runs.reportDamage(search.run(), e);
                            answer = KeyLookup.Missing.UNKNOWN;
                        }
                    }
                    return answer;
                },
                callback);
    }

    /** Runs {@code callback} once the searches that were started before have ended. */
    void closeFile(KeyRun run, Runnable callback) {
        reader.execute(() -> closeIfOpen(run), callback);
    }

    private DiskFile openFile(KeyRun run) throws IOException {
        DiskFile file = openFiles.get(run);
        if (file == null) {
            if (openFiles.size() == MAX_OPEN_FILES) {
                closeIfOpen(openFiles.keySet().iterator().next());
            }
            try {
                file = context.openFiles.openFile(run.name, Disk.Mode.READ);
            } catch (NoSuchFileException e) {
                throw new DamagedFileException("the file is missing", e);
            }
            openFiles.put(run, file);
        }
        return file;
    }

    private void closeIfOpen(KeyRun run) throws IOException {
        DiskFile file = openFiles.remove(run);
        if (file != null) {
            context.openFiles.closeFile(file);
        }
    }
}
