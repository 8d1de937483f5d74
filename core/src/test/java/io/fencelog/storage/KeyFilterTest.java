package io.fencelog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.Version;
import io.fencelog.api.table.Hashing;
import io.fencelog.protocol.KeyId;
import io.fencelog.protocol.KeyTimes;
import io.fencelog.storage.disk.Disk;
import io.fencelog.storage.disk.MemoryDisk;
import io.fencelog.storage.file.StorageOptions;
import io.fencelog.storage.keys.KeyIndex;
import io.fencelog.storage.keys.KeyLookup;
import io.fencelog.storage.keys.KeyTransfer;
import io.fencelog.storage.keys.PayloadHash;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The filters over all runs of a replica. The budget holds about 1,200 keys of one replica. */
public class KeyFilterTest extends KeyStorageTestBase {
    private static final int NEW_KEY_COUNT = 2000;
    private static final int FIXTURE_KEY_COUNT = 2500;

    private IntFunction<KeyId> idFunction = KeyFilterTest::createRandomId;

    KeyFilterTest() throws IOException {
        node.options = node.options.withKeyMemoryBytes(4 << 10);
        node.keyReaderCount = 3;
        node.stop();
        restart(0);
    }

    /** The only argument is the directory in which to replace the ZIP file of the current release. */
    public static void main(String[] arguments) throws IOException {
        KeyFilterTest writer = new KeyFilterTest();
        writer.storeKeys(0, FIXTURE_KEY_COUNT);
        writer.node.stop();
        DiskArchives.writeArchive(writer.node.disk, Path.of(arguments[0], "key-filters-" + Version.CURRENT + ".zip"));
    }

    /** Later releases must pass with the same ZIP file: a filter that is read with another hash function excludes stored keys. */
    @Test
    void storedFiltersOfRelease060ExcludeNoKey() throws IOException {
        node.disk = DiskArchives.readArchive("key-filters-0.6.0.zip");
        List<String> diskFilters = node.listFiles("diskfilter_");
        assertThat(diskFilters).hasSize(1);
        assertThat(node.listFiles("memoryfilter_")).isNotEmpty();

        restart(FIXTURE_KEY_COUNT);
        node.runMillis(3000);

        assertKeys(FIXTURE_KEY_COUNT);
        assertThat(node.listFiles("diskfilter_")).isEqualTo(diskFilters);
    }

    @Test
    void newKeyReadsNothingWhileMemoryHoldsTheFilter() {
        storeKeys(0, 800);

        assertThat(countReadsPerNewKey()).isLessThan(0.05);
        assertThat(node.listFiles("diskfilter_")).isEmpty();
    }

    @Test
    void newKeyReadsOnePageHoweverManyRunsExist() {
        addKeys(0, 12_000); // Without a snapshot, no run is merged.
        node.runMillis(3000);

        assertThat(getIndex().getUsage().runCount()).isGreaterThan(100);
        // The others are false positives.
        assertThat(IntStream.range(20_000, 21_000)
                        .filter(ordinal -> countReads(() -> lookUpKeys(ordinal, ordinal + 1)) == 1))
                .hasSizeGreaterThan(980);
        assertKeys(12_000);
    }

    @Test
    void storedKeyReadsFewPagesHoweverManyRunsExist() {
        addKeys(0, 12_000);
        node.runMillis(3000);

        // These runs share 32 tags. Searching every newer run would read three quarters of them.
        int runCount = getIndex().getUsage().runCount();
        assertThat(runCount).isGreaterThan(100);
        assertThat(countReads(() -> lookUpKeys(0, 6000)) / 6000.0).isLessThan(4 + runCount / 32.0);

        node.saveSnapshot(3);
        storeKeys(12_000, 14_000);
        assertThat(countReads(() -> lookUpKeys(0, 6000)) / 6000.0).isLessThan(4.3);
        assertKeys(14_000);
    }

    @Test
    void keysThatOverfillOnePageOfTheDiskFilterAreFound() {
        idFunction =
                ordinal -> new KeyId(KeyTimes.NO_TIME, Hashing.mix(ordinal) >>> (ordinal % 3 == 0 ? 40 : 12), ordinal);
        storeKeys(0, 9000);

        assertKeys(9000);
    }

    @Test
    void spillsKeepOnePageReadAndDeleteOldFilters() {
        storeKeys(0, 20_000);

        assertThat(countReadsPerNewKey()).isBetween(1.0, 1.1);
        assertThat(node.listFiles("diskfilter_")).hasSize(1);
        assertThat(node.listFiles("memoryfilter_")).hasSize(1);
        assertKeys(20_000);
    }

    @Test
    void newKeyWithATimeOrAReplayMarkerReadsNoRun() {
        idFunction = ordinal -> new KeyId(FIRST_MILLIS + ordinal, Hashing.mix(ordinal) >>> 8, ordinal);
        storeKeys(0, 6000);
        assertThat(countReadsPerNewKey()).isZero();
        assertKeys(6000);

        idFunction = KeyFilterTest::createRandomId;
        storeKeys(6000, 12_000);
        idFunction = ordinal -> createRandomId(ordinal).toReplayMarker();
        assertThat(countReadsPerNewKey()).isLessThan(1.1);
    }

    @Test
    void findsKeysOfEveryKindInOneFilter() {
        idFunction = ordinal -> switch (ordinal % 5) {
            case 0 -> createRandomId(ordinal).toReplayMarker();
            case 1 -> new KeyId(FIRST_MILLIS + (Hashing.mix(ordinal) >>> 30), Hashing.mix(~ordinal) >>> 8, ordinal);
            case 2 -> new KeyId(KeyTimes.NO_TIME, Hashing.mix(ordinal) >>> 1, ordinal);
            default -> createRandomId(ordinal);
        };
        for (int count = 0; count < 8000; count += 1000) {
            storeKeys(count, count + 1000);
            assertKeys(count + 1000);
        }
    }

    @Test
    void restartReadsTheStoredFiltersInsteadOfTheRuns() throws IOException {
        storeKeys(0, 20_000);
        node.stop();
        node.options = new StorageOptions(32 << 10, 64 << 10, 8 << 10, 400, 4 << 10, 64 << 10, 0, 4 << 10, 1);
        restart(20_000);

        assertThat(countReads(() -> node.runMillis(1000))).isLessThan(30);
        assertThat(countReadsPerNewKey()).isLessThan(1.1);
        assertKeys(20_000);
    }

    @Test
    void runsWithoutFiltersServeAtOnceAndThenGetFilters() throws IOException {
        storeKeys(0, 6000);
        node.stop();
        node.disk.retainFiles(node.disk.listFiles().stream()
                .filter(name -> !name.contains("filter_"))
                .toList());
        restart(6000);

        assertKeys(6000);
        node.runMillis(3000);
        assertThat(countReadsPerNewKey()).isLessThan(1.1);
    }

    @Test
    void anotherBudgetKeepsEveryKey() throws IOException {
        storeKeys(0, 6000);
        for (int memoryBytes : List.of(16, 256 << 10, 1 << 10)) {
            node.stop();
            node.options = node.options.withKeyMemoryBytes(memoryBytes);
            restart(6000);
            node.runMillis(3000);

            assertKeys(6000);
            assertThat(node.listFiles("diskfilter_")).hasSize(memoryBytes > 64 << 10 ? 0 : 1);
        }
    }

    @Test
    void newReplicasGetTheirShareOfTheBudget() throws IOException {
        node.options = node.options.withKeyMemoryBytes(32 << 10);
        node.stop();
        restart(0);
        storeKeys(0, 6000);
        List<KeyIndex> indexes = new ArrayList<>();
        for (int shard = 1; shard <= 7; shard++) {
            KeyIndex index = node.storage.createShard(shard).getKeyIndex();
            IntStream.range(0, 1200).forEach(ordinal -> index.addKey(createRandomId(ordinal), createVerdict(ordinal)));
            index.startFlush();
            indexes.add(index);
        }
        node.runMillis(5000);

        assertKeys(6000);
        for (KeyIndex index : indexes) {
            AtomicInteger immediateCount = new AtomicInteger();
            IntStream.range(2000, 3000)
                    .forEach(ordinal ->
                            index.lookUpKey(createRandomId(ordinal), lookup -> immediateCount.incrementAndGet()));
            assertThat(immediateCount.get()).isGreaterThan(980);
        }
        indexes.add(getIndex());
        // The group tables are outside the budget, and take 30 bytes per group of three pages here.
        assertThat(indexes.stream()
                        .map(KeyIndex::getUsage)
                        .mapToLong(usage -> usage.memoryBytes() - usage.diskBytes() / Disk.PAGE_BYTES * 10)
                        .sum())
                .isLessThan(node.options.keyMemoryBytes());
    }

    @Test
    void powerLossAtAnyWriteOfASpillLosesNoKey() throws IOException {
        node.options = node.options.withKeyMemoryBytes(1 << 10);
        node.stop();
        restart(0);
        storeKeys(0, 500);
        node.stop();
        // These keys reach their runs, but no filter.
        node.options = node.options.withKeyMemoryBytes(64 << 10);
        restart(500);
        IntStream.range(500, 800)
                .forEach(ordinal -> getIndex().addKey(createRandomId(ordinal), createVerdict(ordinal)));
        List<String> filterNames = node.disk.listFiles().stream()
                .filter(name -> name.contains("filter_"))
                .toList();
        node.saveSnapshot(3);
        assertThat(node.disk.copy(true).listFiles()).containsAll(filterNames);
        node.options = node.options.withKeyMemoryBytes(1 << 10);
        crashAtEachWrite(800, () -> {
            node.runMillis(200);
            assertKeys(800);
        });
        assertThat(node.disk.listFiles()).doesNotContainAnyElementsOf(filterNames);
    }

    @Test
    void damagedFilterChangesNoAnswerAndIsReplaced() throws IOException {
        storeKeys(0, 4000);
        node.disk.syncDirectory();
        node.stop();
        MemoryDisk original = node.disk;
        List<String> names = original.listFiles().stream()
                .filter(name -> name.contains("filter_"))
                .toList();
        assertThat(names).hasSize(2);
        for (String name : names) {
            for (int position = 0; position < original.getFileBytes(name); position += Disk.PAGE_BYTES) {
                restartWithDamage(original, name, position, 4000);
                node.runMillis(200);

                assertKeys(4000);
                node.runUntil(() -> !node.disk.listFiles().contains(name));
                assertThat(getIndex().getGaps()).isEmpty();
                assertKeys(4000);
            }
        }
    }

    @Test
    void runThatReturnsAfterASpillIsSearched() throws IOException {
        storeKeys(0, 1000);
        String name = node.listFiles("keys_").get(0);
        Runnable endReadErrors = node.disk.failReads(name, 0, Disk.PAGE_BYTES, false);
        node.runUntil(() -> !getIndex().getGaps().isEmpty());
        storeKeys(1000, 6000);
        endReadErrors.run();
        node.runUntil(() -> getIndex().getGaps().isEmpty());
        assertKeys(6000);

        node.stop();
        restart(6000);
        assertKeys(6000);
    }

    @Test
    void importedKeysBelowTheFiltersAreFound() throws IOException {
        storeKeys(0, 3000);
        StorageFixture donor = new StorageFixture(node.disk.copy(true), 2);
        donor.start();
        donor.getStore().getKeyIndex().recover(3000);
        node.<Boolean>awaitResult(callback -> getIndex().setAsideKeys(0, callback));
        storeKeys(3000, 9000);

        KeyTransfer transfer = getIndex().getTransfer();
        while (!getIndex().getGaps().isEmpty()) {
            byte[] chunk = exportNextChunk(donor, transfer);
            node.<Boolean>awaitResult(callback -> transfer.importChunk(chunk, callback));
        }

        assertKeys(9000);
    }

    @Test
    void otherKeysAtTheSameOrdinalsAreFound() throws IOException {
        storeKeys(0, 500);
        addKeys(500, 6000);
        node.stop();
        restart(500);
        idFunction = ordinal -> createRandomId(ordinal < 500 ? ordinal : ordinal + 100_000);
        storeKeys(500, 6000);

        assertKeys(6000);
    }

    @Test
    void delayedSearchFindsItsKeyAlthoughItsMemoryFilterWasReplaced() {
        storeKeys(0, 3000);
        List<KeyLookup> lookups = new ArrayList<>();
        node.areKeyReadersPaused = true;
        IntStream.range(0, 3000).forEach(ordinal -> getIndex().lookUpKey(createRandomId(ordinal), lookups::add));
        storeKeys(3000, 9000);
        assertThat(lookups).isEmpty();

        node.areKeyReadersPaused = false;
        node.runUntil(() -> lookups.size() == 3000);

        assertThat(lookups).hasOnlyElementsOfType(KeyLookup.Settled.class);
        assertKeys(9000);
    }

    @Test
    void deletedReplicaLeavesNoFilter() {
        storeKeys(0, 3000);
        addKeys(3000, 4500);
        node.storage.deleteShard(0);
        node.runMillis(5000);

        assertThat(node.disk.listFiles()).noneMatch(name -> name.contains("filter_") || name.startsWith("key"));
    }

    private void addKeys(int fromOrdinal, int endOrdinal) {
        for (int ordinal = fromOrdinal; ordinal < endOrdinal; ordinal++) {
            getIndex().addKey(idFunction.apply(ordinal), createVerdict(ordinal));
            if (ordinal % 50 == 49) {
                node.runMillis(50);
            }
        }
    }

    private void storeKeys(int fromOrdinal, int endOrdinal) {
        for (int ordinal = fromOrdinal; ordinal < endOrdinal; ordinal += 500) {
            addKeys(ordinal, Math.min(endOrdinal, ordinal + 500));
            node.saveSnapshot(3);
        }
        node.runMillis(5000);
    }

    /** Requires the verdicts of the first {@code count} keys, and that the next 100 are absent. */
    private void assertKeys(int count) {
        List<KeyLookup> lookups = lookUpKeys(0, count + 100);
        assertThat(IntStream.range(0, count)
                        .filter(ordinal -> !(lookups.get(ordinal) instanceof KeyLookup.Settled verdict
                                && verdict.offset() == ordinal)))
                .isEmpty();
        assertThat(lookups.subList(count, count + 100)).containsOnly(KeyLookup.Missing.ABSENT);
    }

    private List<KeyLookup> lookUpKeys(int fromOrdinal, int endOrdinal) {
        KeyLookup[] lookups = new KeyLookup[endOrdinal - fromOrdinal];
        AtomicInteger answerCount = new AtomicInteger();
        IntStream.range(0, lookups.length)
                .forEach(index -> getIndex().lookUpKey(idFunction.apply(fromOrdinal + index), lookup -> {
                    lookups[index] = lookup;
                    answerCount.incrementAndGet();
                }));
        node.storage.flush();
        node.runUntil(() -> answerCount.get() == lookups.length);
        return List.of(lookups);
    }

    private double countReadsPerNewKey() {
        return (double) countReads(() -> assertThat(lookUpKeys(1_000_000, 1_000_000 + NEW_KEY_COUNT))
                        .containsOnly(KeyLookup.Missing.ABSENT))
                / NEW_KEY_COUNT;
    }

    private int countReads(Runnable action) {
        AtomicInteger readCount = new AtomicInteger();
        node.disk.setHook((operation, name) -> readCount.addAndGet(operation == MemoryDisk.Operation.READ ? 1 : 0));
        action.run();
        node.disk.setHook((operation, name) -> {});
        return readCount.get();
    }

    private static KeyId createRandomId(int ordinal) {
        return new KeyId(KeyTimes.NO_TIME, Hashing.mix(ordinal) >>> 8, ordinal);
    }

    private static KeyLookup.Settled createVerdict(int ordinal) {
        return new KeyLookup.Settled(ordinal, new byte[PayloadHash.DIGEST_BYTES], new byte[1]);
    }
}
