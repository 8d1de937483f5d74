package io.fencelog.storage.disk;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A deterministic, single-threaded {@link Disk} that loses as much in a crash as the interface allows. */
public final class MemoryDisk implements Disk {
    private static final int SECTOR_BYTES = 512;
    private static final long FIRST_BIRTH_NANOS = 1_700_000_000_000_000_000L;

    private SortedMap<String, Inode> files = new TreeMap<>();
    private SortedMap<String, Inode> durableFiles = new TreeMap<>();
    private final List<Link> unsyncedLinks = new ArrayList<>();
    private Hook hook = (operation, name) -> {};
    private RemovalInterceptor removalInterceptor = (names, removal) -> removal.run();
    private long capacityBytes = Long.MAX_VALUE;
    private boolean isCapacityHidden;
    private long lastFingerprint;
    private int processId;
    private boolean isLocked;

    /** What a {@link Hook} is told about. */
    public enum Operation {
        READ,
        CREATE,
        WRITE,
        TRUNCATE,
        SYNC,
        RENAME,
        DELETE,
        SYNC_DIRECTORY
    }

    /** Runs before each operation. If it throws, the operation does not happen. */
    @FunctionalInterface
    public interface Hook {
        void beforeOperation(Operation operation, String name) throws IOException;
    }

    /** Runs each deletion, rename and truncation. {@code names} are the existing files that it affects. */
    @FunctionalInterface
    public interface RemovalInterceptor {
        void runRemoval(List<String> names, Runnable removal) throws IOException;
    }

    /** A directory change that gives {@code inode} a new name, or none. */
    private record Link(Inode inode, @Nullable String name) {}

    /** Bytes that the device cannot read. If {@code isCached}, only reads that bypass the page cache fail. */
    private record BadRange(int fromPosition, int endPosition, boolean isCached) {
        static final BadRange NONE = new BadRange(0, 0, false);

        boolean failsRead(long position, int length, Mode mode) {
            return position < endPosition && position + length > fromPosition && (!isCached || mode.isDirect());
        }
    }

    private static final class Inode {
        final BitSet dirtySectors = new BitSet();

        /** Pages that a write beyond the end skipped. They take no space. */
        final BitSet holes = new BitSet();

        final BitSet unsyncedFilledHoles = new BitSet();
        byte[] bytes = new byte[0];
        byte[] durableBytes = new byte[0];
        byte @Nullable [] durableCopy;
        int size;
        int durableSize;
        long fingerprint;
        long id;
        int lastWritePosition;
        BadRange badRange = BadRange.NONE;

        Inode copy() {
            Inode copy = new Inode();
            copy.bytes = bytes.clone();
            copy.durableBytes = bytes.clone();
            copy.holes.or(holes);
            copy.size = size;
            copy.durableSize = size;
            copy.fingerprint = fingerprint;
            copy.id = id;
            return copy;
        }

        void sync() {
            persistSectors(sector -> true);
            unsyncedFilledHoles.clear();
            durableSize = size;
        }

        void markDirty(int fromPosition, int endPosition) {
            int capacity = (int) Disk.alignToPage(endPosition);
            if (capacity > bytes.length) {
                bytes = Arrays.copyOf(bytes, Math.max(capacity, 2 * bytes.length));
                durableBytes = Arrays.copyOf(durableBytes, bytes.length);
            }
            dirtySectors.set(fromPosition / SECTOR_BYTES, (endPosition + SECTOR_BYTES - 1) / SECTOR_BYTES);
        }

        void truncate(int newSize) {
            markDirty(newSize, size);
            Arrays.fill(bytes, newSize, size, (byte) 0);
            size = newSize;
            durableCopy = null;
            removeHolesBeyondSize();
        }

        void persistSectors(IntPredicate filter) {
            durableCopy = null;
            for (int sector = dirtySectors.nextSetBit(0); sector >= 0; sector = dirtySectors.nextSetBit(sector + 1)) {
                if (filter.test(sector)) {
                    System.arraycopy(bytes, sector * SECTOR_BYTES, durableBytes, sector * SECTOR_BYTES, SECTOR_BYTES);
                }
            }
            dirtySectors.clear();
        }

        void crash(RandomGenerator random, double keptShare) {
            int tornSector = dirtySectors.nextSetBit(0);
            persistSectors(sector -> random.nextDouble() < keptShare);
            if (tornSector >= 0 && random.nextInt(4) == 0) {
                durableBytes[tornSector * SECTOR_BYTES / PAGE_BYTES * PAGE_BYTES + random.nextInt(PAGE_BYTES)] ^= 1;
            }
            if (random.nextDouble() < keptShare) {
                durableSize = size;
            }
            size = durableSize;
            Arrays.fill(durableBytes, size, durableBytes.length, (byte) 0);
            bytes = durableBytes.clone();
            unsyncedFilledHoles.stream()
                    .filter(page -> keptShare < 1 && isZeroPage(page))
                    .forEach(holes::set);
            unsyncedFilledHoles.clear();
            removeHolesBeyondSize();
        }

        void removeHolesBeyondSize() {
            holes.clear(size / PAGE_BYTES, Integer.MAX_VALUE);
        }

        /** Allocates from {@code start} towards {@code end}, and returns the position that {@code freeBytes} reach. */
        int allocateRange(int start, int end, long freeBytes) {
            int firstPage = start / PAGE_BYTES;
            long remainingBytes = Math.min(Integer.MAX_VALUE, freeBytes);
            for (int page = holes.nextSetBit(firstPage);
                    page >= 0 && page * PAGE_BYTES < end;
                    page = holes.nextSetBit(page)) {
                remainingBytes -= PAGE_BYTES;
                if (remainingBytes < 0) {
                    return page * PAGE_BYTES;
                }
                holes.clear(page);
                unsyncedFilledHoles.set(page);
            }
            int skippedCount = Math.max(0, firstPage - (int) (Disk.alignToPage(size) / PAGE_BYTES));
            int allocatedEnd = (int) Math.min(end, size + remainingBytes + (long) skippedCount * PAGE_BYTES);
            if (start < allocatedEnd) {
                holes.set(firstPage - skippedCount, firstPage);
            }
            return allocatedEnd;
        }

        private boolean isZeroPage(int page) {
            return Arrays.equals(
                    bytes, page * PAGE_BYTES, (page + 1) * PAGE_BYTES, new byte[PAGE_BYTES], 0, PAGE_BYTES);
        }
    }

    public void setHook(Hook hook) {
        this.hook = hook;
    }

    public void setRemovalInterceptor(RemovalInterceptor interceptor) {
        removalInterceptor = interceptor;
    }

    /** Returns the fsynced bytes of a file, without hooks or read errors. The array is the same until they change. */
    public byte[] getDurableBytes(String name) {
        Inode inode = files.get(name);
        if (inode.durableCopy == null) {
            inode.durableCopy = Arrays.copyOf(inode.durableBytes, Math.min(inode.size, inode.durableSize));
        }
        return inode.durableCopy;
    }

    /** Returns the names of all files, the most recently changed first. */
    public List<String> listFilesByChangeTime() {
        return files.entrySet().stream()
                .sorted(Comparator.comparingLong(file -> -file.getValue().fingerprint))
                .map(Map.Entry::getKey)
                .toList();
    }

    public void setCapacityBytes(long capacityBytes) {
        this.capacityBytes = capacityBytes;
    }

    public long getUsedBytes() {
        long usedBytes = 0;
        for (Inode inode : files.values()) {
            usedBytes += inode.size - (long) inode.holes.cardinality() * PAGE_BYTES;
        }
        return usedBytes;
    }

    public int getFileBytes(String name) {
        return files.get(name).size;
    }

    /** Ends the process: its lock and open files are gone. Unsynced changes stay visible, and unsynced. */
    public void killProcess() {
        processId++;
        isLocked = false;
    }

    /** Cuts the power: none, some or all of the unsynced sectors, sizes and directory changes survive. */
    public void crash(RandomGenerator random) {
        killProcess();
        double keptLinkShare = random.nextInt(3) / 2.0;
        for (Link link : unsyncedLinks) {
            if (random.nextDouble() < keptLinkShare) {
                applyLink(durableFiles, link);
            }
        }
        unsyncedLinks.clear();
        files = new TreeMap<>(durableFiles);
        for (Inode inode : files.values()) {
            if (!inode.dirtySectors.isEmpty()) {
                inode.crash(random, random.nextInt(3) / 2.0);
            }
        }
    }

    /** Returns a durable copy of what is visible: a volume snapshot if {@code keepInodes}, otherwise {@code cp}. */
    public MemoryDisk copy(boolean keepInodes) {
        MemoryDisk copy = new MemoryDisk();
        copy.lastFingerprint = lastFingerprint;
        if (keepInodes) {
            files.forEach((name, original) -> copy.putDurably(name, original.copy()));
        } else {
            files.keySet().forEach(name -> copy.copyFile(this, name, false));
        }
        return copy;
    }

    /** Returns an empty directory on the same volume, so its inodes differ from those of this one. */
    public MemoryDisk createEmptyDirectory() {
        MemoryDisk empty = new MemoryDisk();
        empty.lastFingerprint = lastFingerprint;
        return empty;
    }

    /** Does what {@code chmod -R} or {@code chown -R} does to the files' metadata. */
    public void changePermissions() {
        files.values().forEach(inode -> inode.fingerprint = ++lastFingerprint);
    }

    /**
     * Makes a range of a file unreadable until the result is run. If {@code isCached}, reads through the page cache
     * still succeed.
     */
    public Runnable failReads(String name, int fromPosition, int endPosition, boolean isCached) {
        Inode inode = files.get(name);
        inode.badRange = new BadRange(fromPosition, endPosition, isCached);
        return () -> inode.badRange = BadRange.NONE;
    }

    /** Makes the capacity a quota, which {@link #getFreeBytes} does not show. */
    public void hideCapacity() {
        isCapacityHidden = true;
    }

    public void setInodeId(String name, long inodeId) {
        files.get(name).id = inodeId;
    }

    public void setFingerprint(String name, long fingerprint) {
        files.get(name).fingerprint = fingerprint;
    }

    /** Returns where the latest write to a file began. */
    public int getLastWritePosition(String name) {
        return files.get(name).lastWritePosition;
    }

    /** Durably deletes all files but {@code names}. */
    public void retainFiles(List<String> names) {
        files.keySet().retainAll(names);
        durableFiles.keySet().retainAll(names);
    }

    void syncAll() {
        files.values().forEach(Inode::sync);
        persistLinks();
    }

    boolean hasEqualFile(MemoryDisk other, String name) {
        Inode own = files.get(name);
        Inode compared = other.files.get(name);
        return own != null && Arrays.equals(own.bytes, 0, own.size, compared.bytes, 0, compared.size);
    }

    /** Durably copies a file of {@code source}: into the existing inode if {@code inPlace}, otherwise to a new one. */
    void copyFile(MemoryDisk source, String name, boolean inPlace) {
        Inode inode = source.files.get(name).copy();
        lastFingerprint = Math.max(lastFingerprint, source.lastFingerprint) + 1;
        inode.fingerprint = lastFingerprint;
        inode.id = inPlace && files.containsKey(name) ? files.get(name).id : lastFingerprint;
        putDurably(name, inode);
    }

    private void putDurably(String name, Inode inode) {
        files.put(name, inode);
        durableFiles.put(name, inode);
    }

    public void flipBit(String name, long bitIndex) {
        Inode inode = files.get(name);
        int position = (int) (bitIndex / Byte.SIZE);
        byte mask = (byte) (1 << (bitIndex % Byte.SIZE));
        inode.bytes[position] ^= mask;
        inode.durableBytes[position] ^= mask;
        inode.durableCopy = null;
    }

    @Override
    public Closeable lock() throws IOException {
        if (isLocked) {
            throw new IOException("the directory is locked");
        }
        isLocked = true;
        int ownerId = processId;
        return () -> isLocked &= ownerId != processId;
    }

    @Override
    public List<String> listFiles() {
        return List.copyOf(files.keySet());
    }

    @Override
    public DiskFile open(String name, Mode mode) throws IOException {
        if (mode.isWritable() && !files.containsKey(name)) {
            hook.beforeOperation(Operation.CREATE, name);
            if (getUnusedBytes() == 0) {
                throw new DiskFullException(name, null);
            }
            Inode created = new Inode();
            created.id = ++lastFingerprint;
            changeLink(created, name);
        }
        return new MemoryFile(name, getInode(name), mode);
    }

    @Override
    public void rename(String sourceName, String targetName) throws IOException {
        hook.beforeOperation(Operation.RENAME, sourceName);
        Inode inode = getInode(sourceName);
        removalInterceptor.runRemoval(findExistingFiles(sourceName, targetName), () -> changeLink(inode, targetName));
    }

    @Override
    public void delete(String name) throws IOException {
        hook.beforeOperation(Operation.DELETE, name);
        if (files.containsKey(name)) {
            removalInterceptor.runRemoval(List.of(name), () -> changeLink(files.get(name), null));
        }
    }

    @Override
    public void syncDirectory() throws IOException {
        hook.beforeOperation(Operation.SYNC_DIRECTORY, "");
        persistLinks();
    }

    private void persistLinks() {
        durableFiles = new TreeMap<>(files);
        unsyncedLinks.clear();
    }

    @Override
    public long getVolumeId() {
        return 0;
    }

    @Override
    public long getFreeBytes() {
        return isCapacityHidden ? Long.MAX_VALUE : getUnusedBytes();
    }

    private long getUnusedBytes() {
        return capacityBytes == Long.MAX_VALUE ? capacityBytes : Math.max(0, capacityBytes - getUsedBytes());
    }

    /** Every file has the same inode number, so only its times tell a copy. */
    @Override
    public InodeStatus readInodeStatus(String name) throws IOException {
        Inode inode = getInode(name);
        long birthNanos = FIRST_BIRTH_NANOS + inode.id;
        return new InodeStatus(0, birthNanos, birthNanos, inode.fingerprint);
    }

    @Override
    public void restrictAccess(List<String> names) {
        changePermissions();
    }

    @Override
    public String toString() {
        return "memory";
    }

    private List<String> findExistingFiles(String... names) {
        return Arrays.stream(names).filter(name -> files.containsKey(name)).toList();
    }

    private Inode getInode(String name) throws NoSuchFileException {
        Inode inode = files.get(name);
        if (inode == null) {
            throw new NoSuchFileException(name);
        }
        return inode;
    }

    private void changeLink(Inode inode, @Nullable String name) {
        Link link = new Link(inode, name);
        inode.fingerprint = ++lastFingerprint;
        applyLink(files, link);
        unsyncedLinks.add(link);
    }

    private static void applyLink(SortedMap<String, Inode> directory, Link link) {
        directory.values().remove(link.inode);
        if (link.name != null) {
            directory.put(link.name, link.inode);
        }
    }

    private final class MemoryFile implements DiskFile {
        private final String name;
        private final Inode inode;
        private final Mode mode;
        private int ownerId = processId;

        MemoryFile(String name, Inode inode, Mode mode) {
            this.name = name;
            this.inode = inode;
            this.mode = mode;
        }

        @Override
        public void read(ByteBuffer destination, long position) throws IOException {
            beginOperation(Operation.READ);
            if (inode.badRange.failsRead(position, destination.remaining(), mode)) {
                throw new IOException("Input/output error");
            }
            if (position < inode.size) {
                destination.put(
                        inode.bytes, (int) position, (int) Math.min(destination.remaining(), inode.size - position));
            }
        }

        @Override
        public void write(ByteBuffer source, long position) throws IOException {
            beginOperation(Operation.WRITE);
            if (!mode.isWritable() || (mode.isDirect() && (position | source.remaining()) % PAGE_BYTES != 0)) {
                throw new IOException(
                        "invalid write: mode=%s, position=%d, length=%d".formatted(mode, position, source.remaining()));
            }
            int start = (int) position;
            int end = inode.allocateRange(start, start + source.remaining(), getUnusedBytes());
            if (start < end) {
                inode.markDirty(start, end);
                source.get(inode.bytes, start, end - start);
                inode.size = Math.max(inode.size, end);
                inode.lastWritePosition = start;
                inode.fingerprint = ++lastFingerprint;
            }
            if (source.hasRemaining()) {
                throw new DiskFullException(name, null);
            }
        }

        @Override
        public void sync() throws IOException {
            beginOperation(Operation.SYNC);
            inode.sync();
        }

        @Override
        public long getSize() {
            return inode.size;
        }

        @Override
        public void truncate(long size) throws IOException {
            beginOperation(Operation.TRUNCATE);
            if (size < inode.size) {
                removalInterceptor.runRemoval(findExistingFiles(name), () -> inode.truncate((int) size));
            }
        }

        @Override
        public void close() {
            ownerId = -1;
        }

        private void beginOperation(Operation operation) throws IOException {
            if (ownerId != processId) {
                throw new ClosedChannelException();
            }
            hook.beforeOperation(operation, name);
        }
    }
}
