package io.fencelog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.internal.MachineFailures;
import io.fencelog.protocol.AppliedEntry;
import io.fencelog.protocol.LogEntry;
import io.fencelog.protocol.TimeSource;
import io.fencelog.raft.DiskTrust;
import io.fencelog.raft.HardState;
import io.fencelog.raft.LogBase;
import io.fencelog.storage.disk.MemoryDisk;
import io.fencelog.storage.file.FileName;
import io.fencelog.storage.file.PausableExecutor;
import io.fencelog.storage.file.StorageExecutors;
import io.fencelog.storage.file.StorageOptions;
import io.fencelog.storage.file.TaskRunner;
import io.fencelog.storage.segment.ExportedHistory;
import io.fencelog.storage.segment.HistoryGap;
import io.fencelog.storage.snapshot.SnapshotPin;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalInt;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Runs one {@link DiskStorage} on the test's thread, with a manual clock and a seeded order of tasks. */
final class StorageFixture implements TimeSource {
    static final String CLUSTER_ID = "test-cluster";
    static final int NODE_ID = 1;
    static final StorageOptions OPTIONS = createOptions(8 << 10);

    final RandomGenerator random;
    MemoryDisk disk;
    StorageOptions options = OPTIONS;
    DiskStorage storage;

    /** The size of every payload; if empty, sizes vary. */
    OptionalInt payloadBytes = OptionalInt.empty();

    long wallOffsetMillis;

    /** With 0, the reader searches the key index. */
    int keyReaderCount;

    boolean areKeyReadersPaused;

    private final List<Queue<Runnable>> queues = new ArrayList<>();
    private long nowMillis;

    /** What {@link ShardStore#recover} produced. {@code entries} holds the replayed entries, then the tail. */
    record Recovered(HardState hardState, LogBase base, long appliedIndex, List<LogEntry> entries) {
        long getLastIndex() {
            return base.index() + entries.size();
        }
    }

    static final class CrashError extends Error implements MachineFailures.NodeFailure {
        private static final long serialVersionUID = 1;
    }

    StorageFixture(MemoryDisk disk, long seed) {
        this.disk = disk;
        random = new SplittableRandom(seed);
    }

    static StorageOptions createOptions(int segmentBytes) {
        return new StorageOptions(32 << 10, 64 << 10, segmentBytes, 400, 4 << 10, 64 << 10, 400 << 10, 64 << 10, 1);
    }

    /** Returns an open storage whose shard 0 is trusted and has applied {@code entryCount} entries of term 1. */
    static StorageFixture createWithEntries(int entryCount) throws IOException {
        StorageFixture fixture = new StorageFixture(new MemoryDisk(), 1);
        fixture.open();
        fixture.storage.createShard(0).saveHardState(new HardState(1, NODE_ID, DiskTrust.INTACT));
        fixture.applyEntries(1, entryCount);
        return fixture;
    }

    @Override
    public long getMonotonicNanos() {
        return nowMillis * 1_000_000;
    }

    @Override
    public long getWallMillis() {
        return wallOffsetMillis + nowMillis;
    }

    void open() throws IOException {
        queues.clear();
        nowMillis++;
        storage = DiskStorage.open(disk, CLUSTER_ID, NODE_ID, options, createExecutors(), this);
    }

    /** Throws {@link CrashError} before the changes to the disk that {@code crashPoints} selects by their number. */
    void crashBefore(IntPredicate crashPoints) {
        AtomicInteger operationCount = new AtomicInteger();
        disk.setHook((operation, name) -> {
            if (operation != MemoryDisk.Operation.READ && crashPoints.test(operationCount.getAndIncrement())) {
                throw new CrashError();
            }
        });
    }

    /** Returns whether {@code action} was interrupted before its change to the disk with the number {@code crashPoint}. */
    boolean crashesAt(int crashPoint, TaskRunner.IoTask action) throws IOException {
        crashBefore(operation -> operation == crashPoint);
        try {
            action.run();
            return false;
        } catch (CrashError e) {
            return true;
        } finally {
            crashBefore(operation -> false);
        }
    }

    /** Cuts the power once storage is idle. */
    void stop() {
        runMillis(1000);
        disk.crash(random);
    }

    Recovered start() throws IOException {
        open();
        return recoverShard(0);
    }

    AppliedEntry createApplied(long index, long term) {
        return payloadBytes.isPresent()
                ? TestEntries.createApplied(index, term, payloadBytes.getAsInt())
                : TestEntries.createApplied(index, term);
    }

    ShardStore getStore() {
        return storage.getShards().get(0);
    }

    /** Checks that the snapshot and every entry have the contents that their index and term imply. */
    Recovered recoverShard(int shard) throws IOException {
        AtomicReference<LogBase> base = new AtomicReference<>(LogBase.EMPTY);
        List<LogEntry> entries = new ArrayList<>();
        ShardStore.RecoveredLog log = storage.getShards()
                .get(shard)
                .recover(
                        (loaded, state) -> {
                            assertThat(state.readAllBytes()).isEqualTo(TestEntries.createState(loaded.index()));
                            base.set(loaded);
                        },
                        applied -> entries.add(applied.entry()));
        long index = base.get().index();
        long appliedIndex = index + entries.size();
        entries.addAll(log.tail());
        for (LogEntry entry : entries) {
            LogEntry expected = createApplied(++index, entry.term()).entry();
            assertThat(TestEntries.describeEntry(entry)).isEqualTo(TestEntries.describeEntry(expected));
        }
        return new Recovered(log.hardState(), base.get(), appliedIndex, entries);
    }

    void applyEntries(long fromIndex, long toIndex) {
        for (long index = fromIndex; index <= toIndex; index++) {
            AppliedEntry applied = createApplied(index, 1);
            long writeId = getStore().appendEntry(applied.entry());
            getStore().appendApplied(applied);
            waitUntilDurable(writeId);
        }
    }

    void saveSnapshot(long index) {
        awaitCallback(callback -> startSnapshot(getStore(), index, 1, callback));
    }

    static void startSnapshot(ShardStore store, long index, long term, Runnable callback) {
        store.saveSnapshot(
                new LogBase(index, term, TestEntries.MEMBERSHIP),
                TestEntries.getEndOffset(index),
                output -> output.write(TestEntries.createState(index)),
                callback);
    }

    byte[] readSnapshotFile(ShardStore store) {
        try (SnapshotPin pin = store.pinSnapshot()) {
            return awaitResult(callback -> pin.read(0, Integer.MAX_VALUE, callback));
        }
    }

    /** Passes {@code file} to {@code store} in pieces, and returns whether it was accepted. */
    boolean receiveSnapshot(ShardStore store, byte[] file) {
        for (int position = 0; position < file.length; position += 3000) {
            store.receiveSnapshot(
                    position, Arrays.copyOfRange(file, position, Math.min(file.length, position + 3000)), () -> {});
        }
        return this.<Boolean>awaitResult(callback -> store.loadReceivedSnapshot((base, state) -> {}, callback));
    }

    void installSnapshotFrom(StorageFixture donor) {
        assertThat(receiveSnapshot(getStore(), donor.readSnapshotFile(donor.getStore())))
                .isTrue();
        waitUntilDurable(getStore().installReceivedSnapshot());
    }

    byte[] exportGap(ShardStore store, HistoryGap gap) {
        ExportedHistory exported = awaitResult(
                callback -> store.exportHistory(gap.fromIndex(), gap.toIndex(), gap.fromOffset(), 2000, callback));
        return exported.chunk();
    }

    /** Imports one chunk; returns false if the donor has nothing for any gap. */
    boolean importChunkFrom(StorageFixture donor) {
        for (HistoryGap gap : getStore().getGaps()) {
            byte[] chunk = donor.exportGap(donor.getStore(), gap);
            if (chunk.length > 0) {
                awaitCallback(callback -> getStore().importHistory(chunk, callback));
                return true;
            }
        }
        return false;
    }

    void fillGapsFrom(StorageFixture donor) {
        runUntil(() -> !importChunkFrom(donor));
    }

    List<AppliedEntry> readFrom(ShardStore store, long fromOffset) {
        return awaitResult(callback -> store.readByOffset(fromOffset, Integer.MAX_VALUE, Integer.MAX_VALUE, callback));
    }

    /** Asserts that a read of shard 0 returns exactly the records of these entries of term 1. */
    void assertHistory(long fromIndex, long toIndex) {
        List<List<Object>> expected = LongStream.rangeClosed(fromIndex, toIndex)
                .mapToObj(index -> createApplied(index, 1))
                .filter(applied -> applied.recordCount() > 0)
                .map(TestEntries::describeApplied)
                .toList();
        assertThat(readFrom(getStore(), TestEntries.getEndOffset(fromIndex - 1)))
                .map(TestEntries::describeApplied)
                .isEqualTo(expected);
    }

    List<String> listFiles(String prefix) {
        return disk.listFiles().stream().filter(name -> name.startsWith(prefix)).toList();
    }

    int countPoolFiles() {
        return listFiles("wal").size() + listFiles("free").size();
    }

    /** Returns the WAL files that are not part of the log any more. */
    List<String> listReleasedFiles() {
        try {
            return new DirectoryScan(disk, Identity.readRequired(disk))
                    .layout.releasedFiles().stream().map(FileName::toString).toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    <T> T awaitResult(Consumer<Consumer<T>> operation) {
        AtomicReference<T> result = new AtomicReference<>();
        operation.accept(result::set);
        assertThat(result.get()).as("a callback runs in a later task").isNull();
        runUntil(() -> result.get() != null);
        return result.get();
    }

    void awaitCallback(Consumer<Runnable> operation) {
        this.<Boolean>awaitResult(callback -> operation.accept(() -> callback.accept(true)));
    }

    void waitUntilDurable(long writeId) {
        runUntil(() -> storage.getDurableWriteId() >= writeId);
    }

    void runMillis(long durationMillis) {
        long endMillis = nowMillis + durationMillis;
        runUntil(() -> nowMillis >= endMillis);
    }

    void runUntil(BooleanSupplier condition) {
        long deadlineMillis = nowMillis + 60_000;
        while (!condition.getAsBoolean()) {
            if (!runTask()) {
                if (nowMillis > deadlineMillis) {
                    throw new AssertionError("the condition is still false after 60 simulated seconds");
                }
                tick(5);
            }
        }
    }

    void tick(long elapsedMillis) {
        nowMillis += elapsedMillis;
        storage.tick();
    }

    /** Runs the next task of a random executor; returns false if all are idle. */
    boolean runTask() {
        int first = random.nextInt(queues.size());
        for (int step = 0; step < queues.size(); step++) {
            if (runTask((first + step) % queues.size())) {
                return true;
            }
        }
        return false;
    }

    /** {@code executorIndex} is a position in {@link StorageExecutors}. */
    boolean runTask(int executorIndex) {
        boolean isPaused = areKeyReadersPaused && executorIndex >= queues.size() - keyReaderCount;
        Runnable task = isPaused ? null : queues.get(executorIndex).poll();
        if (task != null) {
            task.run();
        }
        return task != null;
    }

    private StorageExecutors createExecutors() {
        return keyReaderCount == 0
                ? new StorageExecutors(addQueue(), addQueue(), addQueue(), addQueue(), addQueue())
                : new StorageExecutors(
                        addQueue(),
                        addQueue(),
                        addQueue(),
                        PausableExecutor.withoutPauses(addQueue()),
                        PausableExecutor.withoutPauses(addQueue()),
                        addQueue(),
                        Stream.generate(this::addQueue).limit(keyReaderCount).toList());
    }

    private Executor addQueue() {
        Queue<Runnable> queue = new ArrayDeque<>();
        queues.add(queue);
        return queue::add;
    }
}
