package io.fencelog.storage.objects;

import io.fencelog.storage.disk.DirectoryLockedException;
import io.fencelog.storage.disk.Disk;
import io.fencelog.storage.disk.DiskFile;
import io.fencelog.storage.disk.LocalDisk;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Stores each object as a file. A file is written under a temporary name, sequentially, through one descriptor and with one
 * fsync: a mounted bucket cannot reopen an object for appending, and uploads all of it at each fsync.
 */
public final class DirectoryStore implements ObjectStore {
    private static final String PARTIAL_PREFIX = "partial_";
    private static final Pattern PARTIAL_NAME = Pattern.compile(PARTIAL_PREFIX + "[a-z]+_\\d+");
    private static final String PRUNER_DIRECTORY = "pruner";

    private final Disk disk;
    private final Locker locker;
    private final Lister lister;
    private final AtomicLong startedCount = new AtomicLong();

    @FunctionalInterface
    private interface Locker {
        Closeable acquireLock(Role role) throws IOException;
    }

    @FunctionalInterface
    private interface Lister {
        void visitFiles(Predicate<String> filter, Consumer<String> visitor) throws IOException;
    }

    /** Touches nothing; {@link #acquireLock} creates a missing directory. */
    public DirectoryStore(Path directory) {
        disk = new LocalDisk(directory);
        locker = role ->
                new LocalDisk(role == Role.WRITER ? directory : directory.resolve(PRUNER_DIRECTORY)).acquireFileLock();
        lister = (filter, visitor) -> visitFiles(directory, filter, visitor);
    }

    /** Both roles share the lock of {@code disk}. */
    public DirectoryStore(Disk disk) {
        this.disk = disk;
        locker = role -> disk.lock();
        lister = (filter, visitor) -> disk.listFiles().stream().filter(filter).forEach(visitor);
    }

    /** Unlike {@link LocalDisk#listFiles}, this keeps no names, and examines only the files that pass {@code filter}. */
    private static void visitFiles(Path directory, Predicate<String> filter, Consumer<String> visitor)
            throws IOException {
        try (DirectoryStream<Path> paths = Files.newDirectoryStream(directory)) {
            for (Path path : paths) {
                String name = path.getFileName().toString();
                if (filter.test(name) && !name.equals(LocalDisk.LOCK_FILE) && !Files.isDirectory(path)) {
                    visitor.accept(name);
                }
            }
        } catch (DirectoryIteratorException e) {
            throw e.getCause();
        }
    }

    @Override
    public void visitNames(List<String> prefixes, Consumer<String> visitor) throws IOException {
        lister.visitFiles(
                name -> prefixes.stream().anyMatch(name::startsWith)
                        && !PARTIAL_NAME.matcher(name).matches(),
                visitor);
    }

    @Override
    public @Nullable Range readRange(String name, long position, int maxBytes) throws IOException {
        try (DiskFile file = disk.openForReading(name)) {
            long fileBytes = file.getSize();
            byte[] bytes = new byte[(int) Math.max(0, Math.min(maxBytes, fileBytes - position))];
            file.read(ByteBuffer.wrap(bytes), position);
            return new Range(bytes, fileBytes);
        } catch (NoSuchFileException e) {
            return null;
        }
    }

    @Override
    public ObjectWriter startObject(String label) throws IOException {
        return new PartialFile(PARTIAL_PREFIX + label + "_" + startedCount.incrementAndGet());
    }

    @Override
    public void deleteObjects(List<String> names) throws IOException {
        for (String name : names) {
            disk.delete(name);
        }
    }

    @Override
    public boolean hasLocks() {
        return true;
    }

    @Override
    public Closeable acquireLock(Role role) throws IOException {
        try {
            return locker.acquireLock(role);
        } catch (FileSystemException e) {
            throw new IOException("cannot write to backupDirectory=" + disk + ": " + e, e);
        } catch (DirectoryLockedException e) {
            throw new IOException(
                    "cannot lock backupDirectory=%s; %s is using it"
                            .formatted(disk, role == Role.WRITER ? "another backup or a node" : "another prune"),
                    e);
        } catch (IOException e) {
            throw new IOException("cannot lock backupDirectory=" + disk + ": " + e, e);
        }
    }

    /** Deletes the partial files of a killed writer, and makes its last rename durable. */
    @Override
    public void prepareWrites(boolean isEmpty) throws IOException {
        if (isEmpty) {
            disk.restrictAccess(List.of());
        }
        List<String> partialNames = new ArrayList<>();
        lister.visitFiles(PARTIAL_NAME.asMatchPredicate(), partialNames::add);
        deleteObjects(partialNames);
        disk.syncDirectory();
    }

    @Override
    public void close() {}

    @Override
    public String toString() {
        return disk.toString();
    }

    private final class PartialFile implements ObjectWriter {
        private final String partialName;
        private final DiskFile file;
        private long fileBytes;
        private boolean isRenamed;

        PartialFile(String partialName) throws IOException {
            this.partialName = partialName;
            file = disk.open(partialName, Disk.Mode.WRITE);
        }

        @Override
        public void appendBytes(ByteBuffer bytes) throws IOException {
            int length = bytes.remaining();
            file.write(bytes, fileBytes);
            fileBytes += length;
        }

        /** The fsync precedes the rename, and the rename is durable before any later one, so a crash leaves a prefix of the files. */
        @Override
        public void publish(String name) throws IOException {
            // A killed pruner may have left a longer file.
            if (file.getSize() > fileBytes) {
                file.truncate(fileBytes);
            }
            file.sync();
            file.close();
            disk.rename(partialName, name);
            isRenamed = true;
            disk.syncDirectory();
        }

        /** The caller's lock makes the check and the rename atomic. */
        @Override
        public boolean publishIfAbsent(String name) throws IOException {
            boolean isAbsent = readRange(name, 0, 1) == null;
            if (isAbsent) {
                publish(name);
            }
            return isAbsent;
        }

        @Override
        public void close() throws IOException {
            if (!isRenamed) {
                file.close();
                disk.delete(partialName);
            }
        }
    }
}
