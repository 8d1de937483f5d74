package io.fencelog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.protocol.AppliedEntry;
import io.fencelog.protocol.SessionId;
import io.fencelog.raft.DiskTrust;
import io.fencelog.raft.HardState;
import io.fencelog.storage.disk.Disk;
import io.fencelog.storage.disk.DiskFile;
import io.fencelog.storage.disk.MemoryDisk;
import java.io.IOException;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;

/** Four shards write at the same rate, in frames that are dense. */
class WalPoolTest {
    private static final int SHARD_COUNT = 4;
    private static final int ENTRY_COUNT = 400;
    private static final int ENTRIES_PER_FLUSH = 20;
    private static final StorageOptions OPTIONS = new StorageOptions(
            128 << 10, 256 << 10, 2000, 64 << 10, 4 << 10, 16 << 10, 128 << 10, 400 << 10, 64 << 10, nanos -> {});

    private final StorageFixture node = createNode();

    WalPoolTest() throws IOException {}

    @Test
    void segmentsReferToWalAcrossRestart() throws IOException {
        assertThat(countBytes(node, "segment")).isLessThan(countBytes(node, "wal") * 3 / 4);
        node.stop();
        startShards(node);
        node.runMillis(5000);
        node.assertHistory(1, ENTRY_COUNT);
    }

    @Test
    void sequenceLookupReadsFewLocations() {
        AtomicInteger readCount = new AtomicInteger();
        node.disk.setHook((operation, name) -> {
            if (operation == MemoryDisk.Operation.READ && name.startsWith("wal")) {
                readCount.incrementAndGet();
            }
        });

        for (long index = 1; index <= ENTRY_COUNT; index++) {
            SessionId session = TestEntries.getSession(index);
            for (long offset = TestEntries.getEndOffset(index - 1);
                    offset < TestEntries.getEndOffset(index);
                    offset++) {
                long sequence = offset + 1;
                List<AppliedEntry> found =
                        node.awaitResult(callback -> node.getStore().readBySequence(session, sequence, 1, callback));
                assertThat(found)
                        .map(TestEntries::describeApplied)
                        .containsExactly(TestEntries.describeApplied(node.createApplied(index, 1)));
            }
        }

        // A block refers to five entries.
        assertThat(readCount.get()).isBetween(1, 2 * (int) TestEntries.getEndOffset(ENTRY_COUNT));
    }

    @Test
    void lightLoadCreatesAndPinsNoFile() {
        releaseWalFiles(node);
        List<String> pinnedFiles = node.listReleasedFiles();
        Set<String> createdFiles = recordFiles(node, MemoryDisk.Operation.CREATE);
        node.applyEntries(ENTRY_COUNT + 1, 2 * ENTRY_COUNT);
        node.runMillis(1000);
        assertThat(createdFiles).isNotEmpty().allMatch(name -> name.startsWith("open"));
        assertThat(node.listReleasedFiles()).isSubsetOf(pinnedFiles);
    }

    @Test
    void trimInsideSegmentsFreesFilesWithoutCopyThroughCrashAtEveryPoint() throws IOException {
        StorageOptions options = new StorageOptions(
                128 << 10, 256 << 10, 2000, 64 << 20, 4 << 10, 16 << 10, 128 << 10, 0, 64 << 10, nanos -> {});
        node.options = options;
        node.stop();
        startShards(node);
        applyEntries(node, ENTRY_COUNT + 1, 3 * ENTRY_COUNT);
        trimShards(node, 0, ENTRY_COUNT, 3 * ENTRY_COUNT);
        releaseWalFiles(node);
        int pinnedCount = node.listReleasedFiles().size();
        boolean hasCrashed = true;
        for (int crashPoint = 0; hasCrashed; crashPoint++) {
            StorageFixture fixture = copyNode(crashPoint);
            fixture.options = options;
            startShards(fixture);
            Runnable trim = () -> {
                fixture.storage
                        .getShards()
                        .values()
                        .forEach(store -> store.setTrimOffset(TestEntries.getEndOffset(2 * ENTRY_COUNT)));
                fixture.runMillis(2000);
            };
            hasCrashed = fixture.crashesAt(crashPoint, trim::run);
            fixture.disk.crash(fixture.random);
            assertThat(DirectoryInspector.inspectDirectory(fixture.disk).damage())
                    .isEmpty();
            startShards(fixture);
            Set<String> createdFiles = recordFiles(fixture, MemoryDisk.Operation.CREATE);
            trim.run();
            assertThat(createdFiles).noneMatch(name -> name.startsWith("open"));
            assertThat(fixture.listReleasedFiles()).hasSizeLessThan(pinnedCount * 3 / 4);
            fixture.assertHistory(2 * ENTRY_COUNT + 1, 3 * ENTRY_COUNT);
        }
    }

    @Test
    void startUpOpensNoReleasedFile() throws IOException {
        trimShards(node, 0, 0, ENTRY_COUNT);
        releaseWalFiles(node);
        node.disk.killProcess();
        List<String> releasedFiles = node.listReleasedFiles();
        Set<String> readFiles = recordFiles(node, MemoryDisk.Operation.READ);
        startShards(node);
        assertThat(releasedFiles).hasSizeGreaterThan(5).doesNotContainAnyElementsOf(readFiles);
    }

    @Test
    void keepsWalFilesUntilEveryShardIsRecovered() throws IOException {
        node.stop();
        node.open();
        node.runMillis(5000);
        node.recoverShard(0);
        node.assertHistory(1, ENTRY_COUNT);
    }

    @Test
    void trimOfAllShardsDeletesAllWalFiles() {
        trimShards(node, 0, ENTRY_COUNT, ENTRY_COUNT);
        releaseWalFiles(node);
        assertThat(node.listReleasedFiles()).isEmpty();
        node.runUntil(() -> node.countPoolFiles() < 10);
    }

    @Test
    void trimOfOneShardRewritesNothing() {
        List<String> segments = node.listFiles("segment_0");
        trimShards(node, SHARD_COUNT - 1, ENTRY_COUNT, ENTRY_COUNT);
        releaseWalFiles(node);
        assertThat(node.listFiles("segment_0")).containsAll(segments);
    }

    @Test
    void reusesTrimmedWalFilesUnderHeavyLoad() throws IOException {
        Set<String> createdFiles = recordFiles(node, MemoryDisk.Operation.CREATE);
        for (int index = ENTRY_COUNT; index < 12 * ENTRY_COUNT; index += 100) {
            if (index == 8 * ENTRY_COUNT) {
                createdFiles.clear();
            }
            trimShards(node, 0, index - 100, index);
            applyEntries(node, index + 1, index + 100);
        }
        // The last third of the entries fills over 30 files.
        assertThat(createdFiles)
                .filteredOn(name -> name.startsWith("wal") || name.startsWith("allocating"))
                .hasSizeLessThan(3);
        node.stop();
        assertThat(startShards(node).hardState().trust()).isEqualTo(DiskTrust.INTACT);
        node.assertHistory(12 * ENTRY_COUNT - 199, 12 * ENTRY_COUNT);
    }

    @Test
    void heavyLoadDelaysRewriteOfUntrimmedShard() {
        List<String> segments = node.listFiles("segment_0");
        long startMillis = node.getMonotonicMillis();
        for (int index = ENTRY_COUNT; node.listFiles("segment_0").containsAll(segments); index += ENTRIES_PER_FLUSH) {
            assertThat(node.getMonotonicMillis() - startMillis).isLessThan(70_000);
            trimShards(node, 1, index, index);
            applyEntries(node, index + 1, index + ENTRIES_PER_FLUSH);
            node.runMillis(800);
        }
        assertThat(node.getMonotonicMillis() - startMillis).isGreaterThan(60_000);
    }

    @Test
    void rewriteFreesWalFilesThroughCrashAtAnyPoint() throws IOException {
        releaseWalFiles(node);
        boolean hasCrashed = true;
        for (int crashPoint = 0; hasCrashed; crashPoint += 1 + crashPoint / 50) {
            StorageFixture fixture = copyNode(crashPoint);
            startShards(fixture);
            hasCrashed = fixture.crashesAt(crashPoint, () -> deleteOtherShards(fixture));
            fixture.disk.crash(fixture.random);
            assertThat(DirectoryInspector.inspectDirectory(fixture.disk).damage())
                    .isEmpty();
            startShards(fixture);
            deleteOtherShards(fixture);
            fixture.assertHistory(1, ENTRY_COUNT);
        }
    }

    @Test
    void trimFreesSharedWalFilesOnFullDisk() {
        releaseWalFiles(node);
        node.disk.setCapacityBytes(node.disk.getUsedBytes() + OPTIONS.reserveBytes() + OPTIONS.segmentBytes());
        node.runUntil(node.storage::isFull);
        trimShards(node, 1, ENTRY_COUNT, ENTRY_COUNT);
        node.runUntil(() -> node.listReleasedFiles().isEmpty());
        assertThat(node.storage.isFull()).isFalse();
        node.assertHistory(1, ENTRY_COUNT);
    }

    @Property(tries = 40, seed = "1", shrinking = ShrinkingMode.OFF)
    void logContinuesWhenSpaceRunsOutInSparseWalFile(@ForAll long seed, @ForAll boolean deletionsFreeSpace)
            throws IOException {
        StorageFixture fixture = copyNode(seed);
        startShards(fixture);
        int lastIndex = ENTRY_COUNT + fixture.random.nextInt(100, 200);
        applyEntries(fixture, ENTRY_COUNT + 1, lastIndex);
        long capacityBytes = fixture.disk.getUsedBytes() + fixture.random.nextInt(3 * Disk.PAGE_BYTES);
        fixture.disk.setCapacityBytes(deletionsFreeSpace ? capacityBytes : 0);
        byte[] value = TestEntries.createBytes(seed, 3 * Disk.PAGE_BYTES);
        fixture.waitUntilDurable(fixture.storage.putNodeValue(2, value));
        fixture.stop();
        StorageFixture.Recovered recovered = fixture.start();
        assertThat(recovered.hardState().trust()).isEqualTo(DiskTrust.INTACT);
        assertThat(recovered.getLastIndex()).isEqualTo(lastIndex);
        assertThat(fixture.storage.getNodeValue(2)).isEqualTo(value);
        releaseWalFiles(fixture);
    }

    @Test
    void missingWalFileBecomesGapThatPeerFills() throws IOException {
        releaseWalFiles(node);
        String name = node.listReleasedFiles().get(5);
        node.disk.delete(name);
        assertThat(DirectoryInspector.inspectDirectory(node.disk).damage()).anyMatch(text -> text.contains(name));
        node.runUntil(() -> !node.getStore().getGaps().isEmpty());
        node.fillGapsFrom(createNode());
        node.assertHistory(1, ENTRY_COUNT);
    }

    @Property(tries = 100, seed = "1", shrinking = ShrinkingMode.OFF)
    void damagedWalFileIsNeitherServedNorCopied(@ForAll long seed, @ForAll boolean isRewritten) throws IOException {
        StorageFixture fixture = copyNode(seed);
        startShards(fixture);
        fixture.saveSnapshot(ENTRY_COUNT);
        List<String> names = fixture.listFiles("wal-data");
        fixture.disk.flipBit(
                names.get(fixture.random.nextInt(names.size())), fixture.random.nextInt(8 * OPTIONS.walFileBytes()));
        if (isRewritten) {
            releaseWalFiles(fixture);
            deleteOtherShards(fixture);
        }
        fixture.readFrom(fixture.getStore(), 0);
        fixture.fillGapsFrom(node);
        fixture.assertHistory(1, ENTRY_COUNT);
    }

    @Test
    void lossOfWalFileThatRecoveryNeedsLowersTrust() throws IOException {
        int lostCount = 0;
        for (String name : node.listFiles("wal")) {
            StorageFixture fixture = copyNode(0);
            try (DiskFile file = fixture.disk.open(name, Disk.Mode.WRITE)) {
                file.truncate(lostCount % 2 * file.getSize() / 2);
            }
            StorageFixture.Recovered recovered = fixture.start();
            if (recovered.hardState().trust() == DiskTrust.LOST) {
                lostCount++;
            } else {
                assertThat(recovered.getLastIndex()).isEqualTo(ENTRY_COUNT);
            }
        }
        assertThat(lostCount).isGreaterThan(5);
    }

    private static StorageFixture createNode() throws IOException {
        StorageFixture fixture = createFixture(new MemoryDisk(), 1);
        fixture.open();
        for (int shard = 0; shard < SHARD_COUNT; shard++) {
            fixture.storage
                    .createShard(shard)
                    .saveHardState(new HardState(1, StorageFixture.NODE_ID, DiskTrust.INTACT));
        }
        fixture.runMillis(1000);
        applyEntries(fixture, 1, ENTRY_COUNT);
        return fixture;
    }

    private StorageFixture copyNode(long seed) {
        return createFixture(node.disk.copy(true), seed);
    }

    private static StorageFixture createFixture(MemoryDisk disk, long seed) {
        StorageFixture fixture = new StorageFixture(disk, seed);
        fixture.options = OPTIONS;
        fixture.payloadBytes = OptionalInt.of(400);
        return fixture;
    }

    /** Recovers every shard, applies its tail, and returns what shard 0 recovered. */
    private static StorageFixture.Recovered startShards(StorageFixture fixture) throws IOException {
        StorageFixture.Recovered recovered = fixture.start();
        for (int shard : fixture.storage.getShards().tailMap(1).keySet()) {
            applyTail(fixture, shard, fixture.recoverShard(shard));
        }
        applyTail(fixture, 0, recovered);
        return recovered;
    }

    private static void applyTail(StorageFixture fixture, int shard, StorageFixture.Recovered recovered) {
        for (long index = recovered.appliedIndex() + 1; index <= recovered.getLastIndex(); index++) {
            fixture.storage.getShards().get(shard).appendApplied(fixture.createApplied(index, 1));
        }
    }

    private static void applyEntries(StorageFixture fixture, int fromIndex, int toIndex) {
        for (int index = fromIndex; index <= toIndex; index++) {
            AppliedEntry applied = fixture.createApplied(index, 1);
            long writeId = 0;
            for (ShardStore store : fixture.storage.getShards().values()) {
                writeId = store.appendEntry(applied.entry());
                store.appendApplied(applied);
            }
            if (index % ENTRIES_PER_FLUSH == 0 || index == toIndex) {
                fixture.waitUntilDurable(writeId);
                fixture.runMillis(25);
            }
        }
    }

    private static void trimShards(StorageFixture fixture, int firstShard, int lastTrimmedIndex, int snapshotIndex) {
        for (ShardStore store : fixture.storage.getShards().tailMap(firstShard).values()) {
            store.setTrimOffset(TestEntries.getEndOffset(lastTrimmedIndex));
            fixture.awaitCallback(callback -> StorageFixture.startSnapshot(store, snapshotIndex, 1, callback));
        }
    }

    /** Writes small frames until the log has passed through all of its files twice, and waits for the deletions. */
    private static void releaseWalFiles(StorageFixture fixture) {
        for (int count = 0; count < 400; count++) {
            fixture.waitUntilDurable(fixture.storage.putNodeValue(1, new byte[1]));
        }
        fixture.runMillis(3000);
    }

    /** Leaves only shard 0, and waits until its segments are rewritten. */
    private static void deleteOtherShards(StorageFixture fixture) {
        IntStream.range(1, SHARD_COUNT).forEach(fixture.storage::deleteShard);
        fixture.runUntil(() -> fixture.listFiles("wal-data").isEmpty());
    }

    private static Set<String> recordFiles(StorageFixture fixture, MemoryDisk.Operation recorded) {
        Set<String> names = new TreeSet<>();
        fixture.disk.setHook((operation, name) -> {
            if (operation == recorded) {
                names.add(name);
            }
        });
        return names;
    }

    private static long countBytes(StorageFixture fixture, String prefix) {
        return fixture.listFiles(prefix).stream()
                .mapToLong(fixture.disk::getFileBytes)
                .sum();
    }
}
