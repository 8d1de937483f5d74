package io.fencelog.storage;

import io.fencelog.protocol.TimeSource;
import io.fencelog.raft.HardState;
import io.fencelog.raft.InvariantViolationError;
import io.fencelog.storage.disk.Disk;
import io.fencelog.storage.file.DiskMeter;
import io.fencelog.storage.file.DiskScheduler;
import io.fencelog.storage.file.FileHeader;
import io.fencelog.storage.file.FileName;
import io.fencelog.storage.file.StorageContext;
import io.fencelog.storage.file.StorageExecutors;
import io.fencelog.storage.file.StorageOptions;
import io.fencelog.storage.keys.KeyIndexes;
import io.fencelog.storage.segment.Compactor;
import io.fencelog.storage.segment.SegmentResources;
import io.fencelog.storage.segment.SyncPoint;
import io.fencelog.storage.wal.WalFilePool;
import io.fencelog.storage.wal.WalFiles;
import io.fencelog.storage.wal.WalWriter;
import io.fencelog.storage.wal.WriteAheadLog;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** {@link Storage} in the files of one directory. docs/storage.md describes them. */
public final class DiskStorage implements Storage, AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(DiskStorage.class);

    private final StorageContext context;
    private final Closeable lock;
    private final long directoryId;
    private final boolean hasDiscardedFrame;
    private final MarkerFile marker;
    private final LeftoverFiles leftoverFiles;
    private final WriteAheadLog wal;
    private final WalFilePool pool;
    private final Compactor compactor;
    private final SegmentResources segmentResources;
    final NavigableMap<Integer, DiskShardStore> shards = new TreeMap<>();
    private final NodeRecords records;
    private final BootRecorder boot;
    private final SpaceManager space;
    private final QuotaProbe quotaProbe;
    private final KeyIndexes keyIndexes;
    private final Checkpointer checkpointer;
    private final List<Scrubber> scrubbers;
    private final LostHistory lostHistory;
    private long volumeId;

    /** Stands in for all executors after {@link #openOffline}; otherwise empty. */
    private Queue<Runnable> offlineTasks = new ArrayDeque<>();

    private boolean isClosed;

    /** WAL files that no segment in service refers to, and that segments out of service may need. */
    private final Queue<FileName> unpinnedFiles = new ArrayDeque<>();

    private DiskStorage(StorageContext context, Closeable lock, Identity identity, DirectoryScan scan)
            throws IOException {
        this.context = context;
        this.lock = lock;
        directoryId = identity.getDirectoryId();
        hasDiscardedFrame = scan.discardedFrame != null;
        if (hasDiscardedFrame) {
            LOGGER.warn(
                    "dataDirectory={}: ignoring the torn or damaged last WAL frame in {}",
                    context.disk,
                    scan.discardedFrame);
        }

        segmentResources = new SegmentResources(context);
        compactor = new Compactor(segmentResources, unpinnedFiles::add);
        space = new SpaceManager(context.disk, context.reader, context.options, compactor, shards.values());
        quotaProbe = new QuotaProbe(context);
        WalFiles walFiles = new WalFiles(context.disk, context.fileIds, context.openFiles, context.options);
        WalWriter walWriter = new WalWriter(
                walFiles,
                scan.layout,
                identity.getFrameFormat(),
                identity.generation(),
                context.options,
                context.time,
                context.scheduler.commits);
        wal = new WriteAheadLog(walWriter, context.walWriter, context.time, this::onWalFileReleased);
        pool = new WalFilePool(wal, walFiles, context.reader, context.deleter, context.scheduler, context.options);
        marker = new MarkerFile(context, wal, identity.generation(), scan.markers, shards.keySet());
        keyIndexes = new KeyIndexes(context, identity.salt(), space::isFull, space::getFreeBytes);
        records = new NodeRecords(wal, marker, shards.values(), scan.nodeValues);
        checkpointer = new Checkpointer(wal, context.options, shards.values(), records::releaseWalFilesBefore);
        lostHistory = new LostHistory(context);
        leftoverFiles = new LeftoverFiles(context, shards, lostHistory);
        boot = new BootRecorder(context, identity, scan, wal, marker, records, leftoverFiles);
        scrubbers = Scrubber.createAll(shards, context);
        scan.shards.forEach(this::addShard);
    }

    /**
     * Locks the directory, formats it if it is empty, and reads its WAL. Blocks, and uses no executor. Damage lowers the
     * trust of the affected shards and is not an error.
     *
     * @throws IOException if the directory is locked, or belongs to another cluster, node or format version
     */
    public static DiskStorage open(
            Disk disk,
            String clusterId,
            int nodeId,
            StorageOptions options,
            StorageExecutors executors,
            TimeSource time)
            throws IOException {
        return open(disk, clusterId, nodeId, options, executors, time, true);
    }

    private static DiskStorage open(
            Disk disk,
            String clusterId,
            int nodeId,
            StorageOptions options,
            StorageExecutors executors,
            TimeSource time,
            boolean isWritable)
            throws IOException {
        Closeable lock = disk.lock();
        StorageContext context = null;
        try {
            long salt = new SplittableRandom(time.getWallMillis()).nextLong() ^ time.getMonotonicNanos();
            Identity stored = Identity.readLatest(disk).orElse(new Identity(clusterId, nodeId, 0, salt));
            stored.checkOwner(disk, clusterId, nodeId);
            DirectoryScan scan = new DirectoryScan(disk, stored);
            int generation = scan.selectNextGeneration(time.getWallMillis());
            context = new StorageContext(disk, options, executors, time, FileHeader.of(clusterId), generation);
            Identity identity =
                    new Identity(clusterId, nodeId, generation, stored.salt()).withMinFormat(stored.formatVersion());
            DiskStorage storage = new DiskStorage(context, lock, identity, scan);
            if (isWritable) {
                storage.startWriting();
            }
            return storage;
        } catch (IOException | RuntimeException e) {
            try (lock) {
                if (context != null) {
                    context.openFiles.close();
                }
            }
            throw e;
        }
    }

    /** Opens a directory for a tool without threads. Writes are durable when {@link #close} returns. */
    public static DiskStorage openOffline(Disk disk, String clusterId, int nodeId) throws IOException {
        return openOffline(disk, clusterId, nodeId, StorageOptions.forHeap(0), TimeSource.SYSTEM);
    }

    /** Like {@link #openOffline(Disk, String, int)}, with the simulator's sizes and clock. */
    public static DiskStorage openOffline(
            Disk disk, String clusterId, int nodeId, StorageOptions options, TimeSource time) throws IOException {
        return openOffline(disk, clusterId, nodeId, options, time, true);
    }

    /** Unless {@code isWritable}, the directory stays unchanged until {@link #startWriting}. */
    static DiskStorage openOffline(
            Disk disk, String clusterId, int nodeId, StorageOptions options, TimeSource time, boolean isWritable)
            throws IOException {
        Queue<Runnable> tasks = new ArrayDeque<>();
        Executor executor = tasks::add;
        DiskStorage storage = open(
                disk,
                clusterId,
                nodeId,
                options,
                new StorageExecutors(executor, executor, executor, executor, executor),
                time,
                isWritable);
        storage.offlineTasks = tasks;
        return storage;
    }

    /** Records this boot in the directory, unless that is done. Blocks. */
    void startWriting() throws IOException {
        if (!boot.isRecorded()) {
            boot.recordBoot(shards.values(), lostHistory, compactor);
            space.setFreeBytes(context.disk.getFreeBytes());
            volumeId = context.disk.getVolumeId();
        }
    }

    @Override
    public boolean hasDiscardedFrame() {
        return hasDiscardedFrame;
    }

    @Override
    public long getDirectoryId() {
        return directoryId;
    }

    @Override
    public SortedMap<Integer, ShardStore> getShards() {
        return Collections.unmodifiableSortedMap(shards);
    }

    @Override
    public ShardStore createShard(int shard) {
        if (shards.containsKey(shard)) {
            throw new InvariantViolationError("createShard: shard=" + shard + " exists");
        }
        Manifest manifest = new Manifest(context.fileIds.allocateId(), HardState.EMPTY, 0, SyncPoint.EMPTY, 0);
        DiskShardStore store = addShard(new StoredShard(shard, manifest, List.of(), List.of(), 0));
        store.log.reset(manifest);
        return store;
    }

    @Override
    public void deleteShard(int shard) {
        DiskShardStore store = shards.remove(shard);
        if (store != null) {
            store.lifecycle.delete();
        }
    }

    @Override
    public LostHistory getLostHistory() {
        return lostHistory;
    }

    @Override
    public List<String> getPreservedFiles() {
        return leftoverFiles.getPreservedNames();
    }

    @Override
    public byte[] getNodeValue(NodeValue name) {
        return records.getNodeValue(name);
    }

    @Override
    public void raiseDirectoryFormat(int formatVersion) {
        boot.raiseDirectoryFormat(formatVersion);
    }

    @Override
    public long putNodeValue(NodeValue name, byte[] value) {
        return records.putNodeValue(name, value);
    }

    @Override
    public void flush() {
        if (!context.writeBarrier.isBlocking()) {
            wal.flush();
        }
        keyIndexes.startSearches();
    }

    @Override
    public long getDurableWriteId() {
        return wal.getProgress().durableWriteId();
    }

    @Override
    public long getLastReplicaWriteId() {
        return wal.getLastReplicaWriteId();
    }

    @Override
    public long getBacklogBytes() {
        return wal.getBacklogBytes() + segmentResources.getBacklogBytes() + keyIndexes.getBacklogBytes();
    }

    @Override
    public long getWalBacklogBytes() {
        return wal.getBacklogBytes();
    }

    @Override
    public long getLagMillis() {
        return Math.max(wal.getLagMillis(), context.writeBarrier.getBlockedMillis());
    }

    @Override
    public long getStallMillis() {
        return Math.max(wal.getStallMillis(), context.writeBarrier.getBlockedMillis());
    }

    @Override
    public DiskScheduler getScheduler() {
        return context.scheduler;
    }

    public DiskMeter getMeter() {
        return context.meter;
    }

    @Override
    public long getSpareBytes() {
        return space.getSpareBytes();
    }

    @Override
    public long getVolumeId() {
        return volumeId;
    }

    @Override
    public boolean hasSpaceFor(ReserveLevel level) {
        return space.hasSpaceFor(level, 0);
    }

    @Override
    public boolean tryClaimSpace(ReserveLevel level, long bytes) {
        boolean hasSpace = space.hasSpaceFor(level, bytes);
        if (hasSpace) {
            space.addUnmeasuredBytes(bytes);
        }
        return hasSpace;
    }

    @Override
    public void tick() {
        long nowMillis = context.time.getMonotonicMillis();
        for (DiskShardStore store : shards.values()) {
            store.tick(nowMillis);
        }
        checkpointer.tick(nowMillis, space.getFreeBytes() >= context.options.walRetainedBytes());
        marker.tick(nowMillis);
        leftoverFiles.tick(nowMillis);
        context.writeBarrier.tick(nowMillis);
        while (!unpinnedFiles.isEmpty() && !leftoverFiles.mayHoldSegments()) {
            pool.addUnusedFile(unpinnedFiles.remove());
        }
        wal.tick(nowMillis);
        context.deleter.tick();
        for (Scrubber scrubber : scrubbers) {
            scrubber.tick(nowMillis);
        }
        keyIndexes.tick(nowMillis);
        lostHistory.tick(nowMillis);
        space.tick(nowMillis, getBacklogBytes());
        boolean isQuotaExhausted = context.disk.hasQuota() && space.isFull();
        quotaProbe.tick(nowMillis, isQuotaExhausted);
        pool.tick(nowMillis, space.isSpaceLow(), isQuotaExhausted);
        compactor.tick(nowMillis, space.selectPolicy());
        context.scheduler.tick();
        context.snapshotPacer.updateRate();
        context.keyFlushPacer.updateRate();
        flush();
    }

    /**
     * Blocks until all writes are durable, then unlocks the directory. The event loop must no longer use this storage;
     * the other executors must still run. Pending callbacks are dropped.
     */
    @Override
    public void close() throws IOException {
        if (isClosed) {
            return;
        }
        isClosed = true;
        if (context.writeBarrier.isBlocking()) {
            wal.dropUnflushedWrites();
        }
        CompletableFuture<Void> stopped = CompletableFuture.allOf(
                boot.isRecorded() ? wal.stop() : context.walWriter.stop(() -> {}), context.stopBackgroundWork());
        Closeable files = context.openFiles;
        try (lock;
                files) {
            runOfflineTasks();
            stopped.join();
        } catch (CompletionException e) {
            throw new IOException("cannot finish the writes to dataDirectory=" + context.disk, e);
        }
    }

    /** Completes all writes and deletions of a storage from {@link #openOffline}. */
    void finishOfflineWork() throws IOException {
        runOfflineTasks();
        if (context.writeBarrier.isBlocking()) {
            throw new IOException(
                    "dataDirectory=" + context.disk + " has no space for the entries that its log has lost");
        }
        flush();
        runOfflineTasks();
        context.deleter.deleteQueuedFiles();
    }

    private void runOfflineTasks() {
        while (!offlineTasks.isEmpty()) {
            offlineTasks.remove().run();
        }
    }

    private DiskShardStore addShard(StoredShard stored) {
        DiskShardStore store = new DiskShardStore(
                context, wal, segmentResources, space, keyIndexes, lostHistory, leftoverFiles, stored);
        shards.put(stored.shard(), store);
        return store;
    }

    private void onWalFileReleased(FileName name) {
        if (name.isReferable()) {
            compactor.addReleasedFiles(List.of(name));
        } else {
            pool.addUnusedFile(name);
        }
    }
}
