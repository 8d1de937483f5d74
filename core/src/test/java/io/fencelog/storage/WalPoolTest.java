package io.fencelog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.protocol.AppliedEntry;
import io.fencelog.protocol.SessionId;
import io.fencelog.raft.DiskTrust;
import io.fencelog.storage.disk.Disk;
import io.fencelog.storage.disk.DiskFile;
import io.fencelog.storage.disk.MemoryDisk;
import io.fencelog.storage.file.StorageOptions;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;

/**
 * Continues a directory whose segments refer to WAL files. Release 0.4.0 wrote it with {@link #applyEntries} on four shards,
 * and was killed while the log's head was a sparse file.
 */
class WalPoolTest {
    private static final int SHARD_COUNT = 4;
    private static final int ENTRY_COUNT = 400;
    private static final int ENTRIES_PER_FLUSH = 20;
    private static final StorageOptions OPTIONS =
            new StorageOptions(128 << 10, 256 << 10, 64 << 10, 4 << 10, 16 << 10, 128 << 10, 400 << 10, 64 << 10, 1);

    private final MemoryDisk releasedDirectory = loadDirectory();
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
    void newEntriesCreateAndPinNoWalFile() {
        releaseWalFiles(node);
        List<String> pinnedFiles = node.listReleasedFiles();
        Set<String> createdFiles = recordFiles(node, MemoryDisk.Operation.CREATE);
        applyEntries(node, ENTRY_COUNT + 1, 2 * ENTRY_COUNT);
        node.runMillis(1000);
        assertThat(createdFiles).isNotEmpty().allMatch(name -> name.startsWith("open"));
        assertThat(node.listReleasedFiles()).isSubsetOf(pinnedFiles);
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
        // The fourth segment pins the last WAL files, whose other entries this release has copied into segments.
        List<String> segments = node.listFiles("segment_0").subList(0, 3);
        trimShards(node, SHARD_COUNT - 1, ENTRY_COUNT, ENTRY_COUNT);
        releaseWalFiles(node);
        assertThat(node.listFiles("segment_0")).containsAll(segments);
    }

    @Test
    void reusesWalFilesUnderHeavyLoad() throws IOException {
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
        StorageFixture fixture = createFixture(releasedDirectory.copy(true), seed);
        long capacityBytes = fixture.disk.getUsedBytes() + fixture.random.nextInt(3 * Disk.PAGE_BYTES);
        fixture.disk.setCapacityBytes(deletionsFreeSpace ? capacityBytes : 0);
        startShards(fixture);
        byte[] value = TestEntries.createBytes(seed, 3 * Disk.PAGE_BYTES);
        fixture.waitUntilDurable(fixture.storage.putNodeValue(NodeValue.DISK_PROBE, value));
        fixture.stop();
        StorageFixture.Recovered recovered = fixture.start();
        assertThat(recovered.hardState().trust()).isEqualTo(DiskTrust.INTACT);
        assertThat(recovered.getLastIndex()).isEqualTo(ENTRY_COUNT);
        assertThat(fixture.storage.getNodeValue(NodeValue.DISK_PROBE)).isEqualTo(value);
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
            IntStream.range(1, SHARD_COUNT).forEach(fixture.storage::deleteShard);
            // A damaged segment keeps its WAL files until it is repaired.
            fixture.runUntil(() -> fixture.listFiles("wal-data").isEmpty()
                    || !fixture.listFiles("damaged").isEmpty());
        }
        fixture.readFrom(fixture.getStore(), 0);
        fixture.fillGapsFrom(node);
        fixture.runUntil(() -> !isRewritten || fixture.listFiles("wal-data").isEmpty());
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

    @Test
    void unreadableSuffixOfAnyFileIsHarmlessOrReported() throws IOException {
        ReadErrorTest.assertUnreadableSuffixesAreHarmlessOrReported(
                releasedDirectory, disk -> createFixture(disk, 0), ENTRY_COUNT);
    }

    @Test
    void scrubFindsBadSectorOfWalFileBehindPageCache() {
        node.listFiles("wal-data").forEach(name -> node.disk.failReads(name, 0, Integer.MAX_VALUE, true));

        node.runUntil(() -> !node.getStore().getGaps().isEmpty());
    }

    private StorageFixture createNode() throws IOException {
        StorageFixture fixture = createFixture(releasedDirectory.copy(true), 1);
        assertThat(startShards(fixture).hardState().trust()).isEqualTo(DiskTrust.INTACT);
        return fixture;
    }

    /** The comment of each ZIP entry is the inode ID of its file. */
    private static MemoryDisk loadDirectory() throws IOException {
        MemoryDisk disk = new MemoryDisk();
        URI resource =
                URI.create(WalPoolTest.class.getResource("references-0.4.0.zip").toString());
        try (ZipFile zip = new ZipFile(new File(resource))) {
            for (ZipEntry entry : Collections.list(zip.entries())) {
                try (DiskFile file = disk.open(entry.getName(), Disk.Mode.WRITE)) {
                    byte[] bytes = zip.getInputStream(entry).readAllBytes();
                    if (entry.getName().startsWith("wal") && bytes.length % Disk.PAGE_BYTES != 0) {
                        writeSparseFile(file, bytes);
                    } else {
                        file.write(ByteBuffer.wrap(bytes), 0);
                    }
                }
                disk.setInodeId(entry.getName(), Long.parseLong(entry.getComment()));
            }
        }
        return disk;
    }

    /** Allocates what release 0.4.0 did: the frames, one more page, and the last byte. */
    private static void writeSparseFile(DiskFile file, byte[] bytes) throws IOException {
        int endPosition = bytes.length;
        while (endPosition > 0 && bytes[endPosition - 1] == 0) {
            endPosition--;
        }
        file.write(ByteBuffer.allocate(1), bytes.length - 1);
        file.write(ByteBuffer.wrap(bytes, 0, (int) Disk.alignToPage(endPosition) + Disk.PAGE_BYTES), 0);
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
            fixture.waitUntilDurable(fixture.storage.putNodeValue(NodeValue.DISK_PROBE, new byte[1]));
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
