package io.fencelog.storage.file;

import io.fencelog.storage.disk.Disk;
import io.fencelog.storage.disk.DiskFile;
import io.fencelog.storage.disk.DiskFullException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.LoggerFactory;

/**
 * Takes files out of service that may hold the only copy of acknowledged records or keys. Such a file is first set aside
 * with the generation of its history, and then either deleted as redundant or preserved for an operator. Thread-safe.
 * Every method that changes the directory blocks, is durable on return, and may be repeated after a {@link DiskFullException}.
 *
 * <pre>
 * set aside: leftover_NAME.GENERATION.NUMBER or damaged_NAME.GENERATION.NUMBER
 * preserved: preserved_NAME.NUMBER
 * </pre>
 */
public final class PreservedFiles {
    /** No replica becomes complete in this generation, so a file that is set aside with it is preserved. */
    public static final long NO_GENERATION = -1;

    private static final String LEFTOVER_PREFIX = "leftover_";
    private static final String DAMAGED_PREFIX = "damaged_";
    private static final String PRESERVED_PREFIX = "preserved_";
    private static final Pattern LEFTOVER_NAME =
            Pattern.compile("(?:leftover|damaged)_([a-z-]+_[-_\\d]+)(?:\\.(-?\\d{1,18})\\.\\d+)?");

    private final Disk disk;
    private final AtomicLong changeCount = new AtomicLong();

    /**
     * A file that is set aside.
     *
     * @param generation {@link #NO_GENERATION} for a file of directory format 4, which did not record it
     */
    public record Leftover(String name, String originalName, long generation) {
        /** Returns whether the file was set aside because it failed verification. */
        public boolean isDamaged() {
            return name.startsWith(DAMAGED_PREFIX);
        }

        public static Optional<Leftover> parseName(String name) {
            Matcher fields = LEFTOVER_NAME.matcher(name);
            return fields.matches()
                    ? Optional.of(new Leftover(
                            name,
                            fields.group(1),
                            fields.group(2) == null ? NO_GENERATION : Long.parseLong(fields.group(2))))
                    : Optional.empty();
        }
    }

    PreservedFiles(Disk disk) {
        this.disk = disk;
    }

    /** Returns whether only an operator removes the file {@code name}. */
    public static boolean isPreserved(String name) {
        return name.startsWith(PRESERVED_PREFIX);
    }

    /** Returns a number that rises after each change. */
    public long getChangeCount() {
        return changeCount.get();
    }

    /** Skips the {@code names} that are missing. */
    public void setAside(Collection<FileName> names, long generation) throws IOException {
        renameFiles(names, LEFTOVER_PREFIX, "." + generation);
    }

    /** Like {@link #setAside}, for a file that failed verification. */
    public void setAsideDamaged(FileName name, long generation) throws IOException {
        renameFiles(List.of(name), DAMAGED_PREFIX, "." + generation);
    }

    /** Sets aside a copy of the bytes of {@code name} from {@code fromPosition} on, if there are any. */
    public void setAsideSuffix(FileName name, long fromPosition, long generation) throws IOException {
        try (DiskFile source = FileBytes.openExisting(disk, name)) {
            if (fromPosition < source.getSize()) {
                String copyName = createLeftoverName(name.toString(), generation);
                try (DiskFile copy = disk.open(copyName, Disk.Mode.WRITE)) {
                    FileBytes.copyBytes(source, fromPosition, copy);
                } catch (DiskFullException e) {
                    disk.delete(copyName);
                    throw e;
                }
                syncChanges();
            }
        }
    }

    /** Returns an unused name for a new file that is set aside. {@link #syncChanges} must follow its creation. */
    public String createLeftoverName(String originalName, long generation) throws IOException {
        return findUnusedName(LEFTOVER_PREFIX + originalName + "." + generation);
    }

    public void syncChanges() throws IOException {
        disk.syncDirectory();
        changeCount.incrementAndGet();
    }

    /** Skips the {@code names} that are missing. */
    public void preserveFiles(Collection<FileName> names) throws IOException {
        renameFiles(names, PRESERVED_PREFIX, "");
    }

    public void preserveLeftover(Leftover file) throws IOException {
        renameIfPresent(file.name(), findUnusedName(PRESERVED_PREFIX + file.originalName()));
        syncChanges();
    }

    /** For a file whose original name already reserves it for an operator. */
    public void restoreOriginalName(Leftover file) throws IOException {
        renameIfPresent(file.name(), file.originalName());
        syncChanges();
    }

    private void renameFiles(Collection<FileName> names, String prefix, String suffix) throws IOException {
        for (FileName name : names) {
            if (name.isKeyFilter()) {
                disk.delete(name.toString());
            } else {
                renameIfPresent(name.toString(), findUnusedName(prefix + name + suffix));
            }
        }
        if (!names.isEmpty()) {
            syncChanges();
        }
    }

    private void renameIfPresent(String sourceName, String targetName) throws IOException {
        try {
            disk.rename(sourceName, targetName);
            LoggerFactory.getLogger(PreservedFiles.class)
                    .warn("{} may hold the only copy of records or keys", targetName);
        } catch (NoSuchFileException e) {
            // A missing file holds nothing to keep.
        }
    }

    /** A restore can bring back a name that was set aside before, with other contents. */
    private String findUnusedName(String stem) throws IOException {
        for (int number = 0; ; number++) {
            try {
                disk.openForReading(stem + "." + number).close();
            } catch (NoSuchFileException e) {
                return stem + "." + number;
            }
        }
    }
}
