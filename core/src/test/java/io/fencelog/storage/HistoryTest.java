package io.fencelog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.protocol.AppliedEntry;
import io.fencelog.storage.disk.Disk;
import io.fencelog.storage.segment.HistoryGap;
import io.fencelog.storage.snapshot.SnapshotPin;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class HistoryTest {
    private final StorageFixture donor = StorageFixture.createWithEntries(400);
    private final StorageFixture receiver = StorageFixture.createWithEntries(20);

    HistoryTest() throws IOException {
        donor.saveSnapshot(400);
        receiver.installSnapshotFrom(donor);
    }

    @Test
    void readStopsAtRecordLimitByteLimitAndGap() {
        assertThat(readIndexes(2, 5, 1 << 20)).containsExactly(2L, 3L, 5L);
        assertThat(readIndexes(2, 100, 1)).containsExactly(2L);
        assertThat(readIndexes(TestEntries.getEndOffset(400), 100, 1 << 20)).isEmpty();
        receiver.applyEntries(401, 410);
        receiver.assertHistory(1, 20);
        receiver.assertHistory(401, 410);
    }

    @Test
    void findsSequenceRangeAcrossSegments() {
        List<AppliedEntry> found = donor.awaitResult(
                callback -> donor.getStore().readBySequence(TestEntries.getSession(102), 1, 4096, callback));
        assertThat(found)
                .map(applied -> applied.entry().index())
                .isEqualTo(LongStream.range(100, 200)
                        .filter(index -> index % 3 == 0 && index % 4 != 0)
                        .boxed()
                        .toList());
    }

    @Test
    void fillsGapLeftByInstalledSnapshot() throws IOException {
        assertThat(receiver.getStore().getGaps()).containsExactly(new HistoryGap(21, 400, 30, 600));
        receiver.fillGapsFrom(donor);
        receiver.assertHistory(1, 400);
        receiver.runMillis(31_000);
        receiver.stop();
        receiver.start();
        receiver.assertHistory(1, 400);
    }

    @Test
    void gapStaysOpenIfItsImportCannotBeSealed() throws IOException {
        int closedCount = 0;
        for (int freeBytes = 0; closedCount == 0; freeBytes += 128) {
            StorageFixture node = StorageFixture.createWithEntries(390);
            node.installSnapshotFrom(donor);
            node.runMillis(31_000);
            long largeBytes = 1L << 40;
            node.disk.setCapacityBytes(largeBytes);
            node.disk.setCapacityBytes(largeBytes - node.disk.getFreeBytes() + freeBytes);
            for (int chunk = 0; chunk < 10 && !node.getStore().getGaps().isEmpty(); chunk++) {
                node.importChunkFrom(donor);
            }
            if (node.getStore().getGaps().isEmpty()) {
                closedCount++;
                node.stop();
                node.disk.setCapacityBytes(largeBytes);
                node.start();
                assertThat(node.getStore().getGaps())
                        .as("freeBytes=%d", freeBytes)
                        .isEmpty();
            }
        }
    }

    @Test
    void abandonmentClosesAGapOnlyOnceItsImportedPartIsDurable() throws IOException {
        for (int chunkCount = 1; chunkCount <= 5; chunkCount++) {
            StorageFixture node = StorageFixture.createWithEntries(20);
            node.installSnapshotFrom(donor);
            node.runMillis(31_000);
            for (int chunk = 0; chunk < chunkCount; chunk++) {
                node.importChunkFrom(donor);
            }
            List<HistoryGap> abandoned = node.getStore().getGaps();
            node.getStore().setAbandonedGaps(abandoned);
            node.runUntil(() -> node.getStore().getGaps().isEmpty());

            node.stop();
            node.start();

            assertThat(node.getStore().getGaps())
                    .as("chunkCount=%d", chunkCount)
                    .isEqualTo(abandoned);
        }
    }

    @Test
    void readThatCompletesWithoutAGapOmitsNoRecord() {
        ShardStore store = receiver.getStore();
        List<Integer> entryCounts = new ArrayList<>();
        do {
            // The queue of the reader outlasts the import.
            for (int readIndex = 0; readIndex < 50; readIndex++) {
                store.readByOffset(0, Integer.MAX_VALUE, Integer.MAX_VALUE, entries -> {
                    if (store.getGaps().isEmpty()) {
                        entryCounts.add(entries.size());
                    }
                });
            }
        } while (receiver.importChunkFrom(donor));

        int expectedCount = receiver.readFrom(store, 0).size();
        assertThat(entryCounts).containsOnly(expectedCount);
    }

    @Test
    void importProgressSurvivesCrash() throws IOException {
        while (receiver.getStore().getGaps().get(0).fromIndex() < 350) {
            assertThat(receiver.importChunkFrom(donor)).isTrue();
        }
        receiver.stop();
        receiver.start();
        assertThat(receiver.getStore().getGaps().get(0).fromIndex()).isGreaterThan(300);
        receiver.fillGapsFrom(donor);
        receiver.assertHistory(1, 400);
    }

    @Test
    void ignoresDuplicateAndDamagedChunks() {
        ShardStore store = receiver.getStore();
        List<HistoryGap> gaps = store.getGaps();
        byte[] chunk = donor.exportGap(donor.getStore(), gaps.get(0));
        byte[] damaged = chunk.clone();
        damaged[100] ^= 1;
        receiver.awaitCallback(callback -> store.importHistory(damaged, callback));
        assertThat(store.getGaps()).isEqualTo(gaps);

        store.importHistory(chunk, () -> {});
        store.importHistory(chunk, () -> {});
        receiver.fillGapsFrom(donor);
        receiver.awaitCallback(callback -> store.importHistory(chunk, callback));
        receiver.assertHistory(1, 400);
    }

    @Test
    void importsWhatRemainsAfterDonorCompacts() {
        long trimOffset = TestEntries.getEndOffset(250);
        receiver.importChunkFrom(donor);
        donor.getStore().setTrimOffset(trimOffset);
        donor.runMillis(100);
        receiver.fillGapsFrom(donor);
        assertThat(receiver.getStore().getGaps()).hasSize(1);

        receiver.getStore().setTrimOffset(trimOffset);
        assertThat(receiver.getStore().getGaps()).isEmpty();
        receiver.assertHistory(251, 400);
    }

    @Test
    void skipsHistoryBelowReceiversTrimOffset() {
        receiver.getStore().setTrimOffset(TestEntries.getEndOffset(300));
        receiver.fillGapsFrom(donor);
        assertThat(receiver.getStore().getGaps()).isEmpty();
        assertThat(receiver.readFrom(receiver.getStore(), TestEntries.getEndOffset(200)))
                .isEmpty();
        receiver.assertHistory(301, 400);
    }

    @Test
    void compactsOnlyBelowSnapshotAndTrimOffset() throws IOException {
        donor.applyEntries(401, 600);
        String oldest = donor.listFiles("segment").get(0);
        donor.getStore().setTrimOffset(TestEntries.getEndOffset(600));
        donor.runMillis(5000);
        assertThat(donor.listFiles("segment")).doesNotContain(oldest);
        donor.stop();
        assertThat(donor.start().getLastIndex()).isEqualTo(600);
    }

    @Test
    void submittedReadOutlivesCompaction() {
        List<AppliedEntry> entries = new ArrayList<>();
        donor.getStore().readByOffset(0, Integer.MAX_VALUE, Integer.MAX_VALUE, entries::addAll);
        donor.getStore().setTrimOffset(TestEntries.getEndOffset(400));
        for (int step = 0; step < 1000; step++) {
            donor.tick(50);
            donor.runTask(step % 4); // Every executor but the reader.
        }
        donor.runUntil(() -> donor.listFiles("segment").isEmpty());
        assertThat(entries).hasSize(300);
    }

    @Test
    void retentionOffsetFollowsStoredBytes() {
        ShardStore store = donor.getStore();
        long storedBytes = donor.listFiles("segment").stream()
                .mapToLong(donor.disk::getFileBytes)
                .sum();
        assertThat(store.findRetentionOffset(2 * storedBytes)).isZero();
        assertThat(store.findRetentionOffset(storedBytes / 2)).isBetween(200L, 400L);
        assertThat(store.findRetentionOffset(0)).isEqualTo(600);
    }

    @Test
    void startUpReadsNoSegmentBelowSnapshot() throws IOException {
        donor.stop();
        Set<String> accessedFiles = new TreeSet<>();
        donor.disk.setHook((operation, name) -> accessedFiles.add(name));
        donor.start();
        assertThat(accessedFiles).doesNotContainAnyElementsOf(donor.listFiles("segment"));
    }

    @Test
    void pinKeepsReplacedSnapshotReadable() {
        byte[] expected = donor.readSnapshotFile(donor.getStore());
        try (SnapshotPin pin = donor.getStore().pinSnapshot()) {
            donor.applyEntries(401, 410);
            donor.saveSnapshot(410);
            donor.runMillis(2000);
            assertThat(donor.<byte[]>awaitResult(callback -> pin.read(4000, 200, callback)))
                    .isEqualTo(Arrays.copyOfRange(expected, 4000, 4200));
        }
        donor.runUntil(() -> donor.listFiles("snapshot").size() == 1);
    }

    @Test
    void rejectsTruncatedOrMixedSnapshot() {
        byte[] first = donor.readSnapshotFile(donor.getStore());
        donor.applyEntries(401, 401);
        donor.saveSnapshot(401);
        byte[] mixed = donor.readSnapshotFile(donor.getStore());
        System.arraycopy(first, 0, mixed, 0, Disk.PAGE_BYTES);
        assertThat(receiver.receiveSnapshot(receiver.getStore(), mixed)).isFalse();
        assertThat(receiver.receiveSnapshot(receiver.getStore(), Arrays.copyOf(first, Disk.PAGE_BYTES)))
                .isFalse();
    }

    private List<Long> readIndexes(long fromOffset, int maxRecords, int maxBytes) {
        List<AppliedEntry> entries = donor.awaitResult(
                callback -> donor.getStore().readByOffset(fromOffset, maxRecords, maxBytes, callback));
        return entries.stream().map(applied -> applied.entry().index()).toList();
    }
}
