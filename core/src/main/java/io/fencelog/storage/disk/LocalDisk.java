package io.fencelog.storage.disk;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/** A directory of the local file system. */
public final class LocalDisk implements Disk {
    public static final String LOCK_FILE = "lock";
    private static final Set<PosixFilePermission> FILE_PERMISSIONS = PosixFilePermissions.fromString("rw-------");
    private static final Set<PosixFilePermission> DIRECTORY_PERMISSIONS = PosixFilePermissions.fromString("rwx------");
    private static final OpenOption DIRECT = loadDirectOption();

    /** Closing any descriptor of a file releases the process's lock on it, so a held lock file is never reopened. */
    private static final Set<Path> LOCKED_DIRECTORIES = ConcurrentHashMap.newKeySet();

    private final Path directory;

    /** Touches nothing; {@link #lock} creates a missing directory. */
    public LocalDisk(Path directory) {
        this.directory = directory;
    }

    @Override
    public Closeable lock() throws IOException {
        return acquireLocks(true);
    }

    /** As {@link #lock}, but needs no native library, and does not outlast a deletion of the lock file. */
    public Closeable acquireFileLock() throws IOException {
        return acquireLocks(false);
    }

    private Closeable acquireLocks(boolean locksDirectory) throws IOException {
        createDurableDirectory(directory.toAbsolutePath(), PosixFilePermissions.asFileAttribute(DIRECTORY_PERMISSIONS));
        Path realPath = directory.toRealPath();
        if (!LOCKED_DIRECTORIES.add(realPath)) {
            throw createLockedError();
        }
        try {
            // The directory's lock outlasts a deletion of the file. The file's lock excludes earlier releases and other
            // hosts.
            Closeable directoryLock = locksDirectory ? LinuxFiles.tryLockDirectory(realPath) : () -> {};
            if (directoryLock == null) {
                throw createLockedError();
            }
            try {
                FileChannel channel = openLockedChannel();
                return () -> {
                    if (channel.isOpen()) {
                        channel.close();
                        directoryLock.close();
                        LOCKED_DIRECTORIES.remove(realPath);
                    }
                };
            } catch (IOException e) {
                directoryLock.close();
                throw e;
            }
        } catch (IOException e) {
            LOCKED_DIRECTORIES.remove(realPath);
            throw e;
        }
    }

    /** A new directory survives a power loss only once its parent is fsynced, and so does each new ancestor. */
    private static void createDurableDirectory(Path path, FileAttribute<?>... attributes) throws IOException {
        Path parent = path.getParent();
        if (parent != null && !Files.isDirectory(path)) {
            createDurableDirectory(parent);
            Files.createDirectories(path, attributes);
            syncDirectory(parent);
        }
    }

    private FileChannel openLockedChannel() throws IOException {
        FileChannel channel = openChannel(LOCK_FILE, Set.of(StandardOpenOption.CREATE, StandardOpenOption.WRITE));
        if (channel.tryLock() == null) {
            channel.close();
            throw createLockedError();
        }
        return channel;
    }

    private FileChannel openChannel(String name, Set<OpenOption> options) throws IOException {
        return FileChannel.open(
                directory.resolve(name), options, PosixFilePermissions.asFileAttribute(FILE_PERMISSIONS));
    }

    private IOException createLockedError() {
        return new DirectoryLockedException(directory);
    }

    @Override
    public List<String> listFiles() throws IOException {
        try (Stream<Path> paths = Files.list(directory)) {
            return paths.filter(path -> !Files.isDirectory(path))
                    .map(path -> path.getFileName().toString())
                    .filter(name -> !name.equals(LOCK_FILE))
                    .sorted()
                    .toList();
        }
    }

    @Override
    public DiskFile open(String name, Mode mode) throws IOException {
        Set<OpenOption> options = new HashSet<>(Set.of(StandardOpenOption.READ));
        if (mode.isWritable()) {
            options.add(StandardOpenOption.WRITE);
            options.add(StandardOpenOption.CREATE);
        }
        if (mode.isDirect()) {
            options.add(DIRECT);
        }
        try {
            return new LocalFile(name, openChannel(name, options), mode);
        } catch (IOException e) {
            throw mode.isWritable() ? classifyAllocationError(name, e) : e;
        }
    }

    @Override
    public void rename(String sourceName, String targetName) throws IOException {
        try {
            Files.move(directory.resolve(sourceName), directory.resolve(targetName), StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            throw classifyAllocationError(targetName, e);
        }
    }

    @Override
    public void delete(String name) throws IOException {
        Files.deleteIfExists(directory.resolve(name));
    }

    @Override
    public void syncDirectory() throws IOException {
        syncDirectory(directory);
    }

    private static void syncDirectory(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            channel.force(true);
        }
    }

    @Override
    public long getVolumeId() throws IOException {
        return (Long) Files.getAttribute(directory, "unix:dev");
    }

    @Override
    public long getFreeBytes() {
        return directory.toFile().getUsableSpace();
    }

    @Override
    public InodeStatus readInodeStatus(String name) throws IOException {
        return LinuxFiles.readInodeStatus(directory.resolve(name));
    }

    /** Returns whether a direct write stays in the page cache, as it does where no device is below the file system. */
    public boolean isDirectWriteCached() throws IOException {
        Set<OpenOption> options = Set.of(
                StandardOpenOption.CREATE_NEW,
                StandardOpenOption.DELETE_ON_CLOSE,
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                DIRECT);
        try (FileChannel channel = openChannel("probe-" + UUID.randomUUID(), options)) {
            channel.write(allocateBuffer(PAGE_BYTES));
            return channel.map(FileChannel.MapMode.READ_ONLY, 0, PAGE_BYTES).isLoaded();
        }
    }

    @Override
    public void restrictAccess(List<String> names) {
        setPermissions(directory, DIRECTORY_PERMISSIONS);
        setPermissions(directory.resolve(LOCK_FILE), FILE_PERMISSIONS);
        names.forEach(name -> setPermissions(directory.resolve(name), FILE_PERMISSIONS));
    }

    /** Only the owner may do this, and the root of a container's volume often belongs to another user. */
    private static void setPermissions(Path path, Set<PosixFilePermission> permissions) {
        try {
            if (!Files.getPosixFilePermissions(path).equals(permissions)) {
                Files.setPosixFilePermissions(path, permissions);
            }
        } catch (IOException e) {
            LoggerFactory.getLogger(LocalDisk.class).warn("cannot restrict {} to its owner: {}", path, e.toString());
        }
    }

    @Override
    public ByteBuffer allocateBuffer(int capacity) {
        return ByteBuffer.allocateDirect(capacity + PAGE_BYTES)
                .alignedSlice(PAGE_BYTES)
                .slice(0, capacity)
                .order(ByteOrder.LITTLE_ENDIAN);
    }

    @Override
    public String toString() {
        return directory.toString();
    }

    static IOException classifyAllocationError(String name, IOException error) {
        return LinuxFiles.isOutOfSpace(error) ? new DiskFullException(name, error) : error;
    }

    /** Uses reflection because javac 25 warns about the class, and that warning cannot be suppressed. */
    private static OpenOption loadDirectOption() {
        try {
            return (OpenOption) Class.forName("com.sun.nio.file.ExtendedOpenOption")
                    .getField("DIRECT")
                    .get(null);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("direct I/O needs the module jdk.unsupported", e);
        }
    }

    private static final class LocalFile implements DiskFile {
        private final String name;
        private final FileChannel channel;
        private final Mode mode;

        LocalFile(String name, FileChannel channel, Mode mode) {
            this.mode = mode;
            this.name = name;
            this.channel = channel;
        }

        @Override
        public void read(ByteBuffer destination, long position) throws IOException {
            long origin = position - destination.position();
            int readBytes = 0;
            // A direct read ends inside a page only at the end of the file, and cannot continue from there.
            while (destination.hasRemaining() && readBytes >= 0 && (!mode.isDirect() || readBytes % PAGE_BYTES == 0)) {
                readBytes = channel.read(destination, origin + destination.position());
            }
        }

        @Override
        public void write(ByteBuffer source, long position) throws IOException {
            long origin = position - source.position();
            try {
                while (source.hasRemaining()) {
                    channel.write(source, origin + source.position());
                }
            } catch (IOException e) {
                throw classifyAllocationError(name, e);
            }
        }

        @Override
        public void sync() throws IOException {
            channel.force(false);
        }

        @Override
        public void syncMetadata() throws IOException {
            channel.force(true);
        }

        @Override
        public long getSize() throws IOException {
            return channel.size();
        }

        @Override
        public void truncate(long size) throws IOException {
            channel.truncate(size);
        }

        @Override
        public void close() throws IOException {
            channel.close();
        }
    }
}
