package io.fencelog.api.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fencelog.api.StateMachine;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.FutureTask;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class LongTableTest {
    @Property(tries = 40)
    void snapshotsKeepTheirContentsWhileTheTableGrows(
            @ForAll long seed, @ForAll @IntRange(min = 1, max = 40_000) int keyCount) throws IOException {
        SplittableRandom random = new SplittableRandom(seed);
        long keyStride = 1L << random.nextInt(40);
        LongTable table = new LongTable();
        Map<Long, Long> model = new HashMap<>();
        record Frozen(StateMachine.Snapshot snapshot, Map<Long, Long> expected, long contentHash) {}
        List<Frozen> snapshots = new ArrayList<>();
        for (int round = 0; round < 4; round++) {
            for (int remaining = random.nextInt(10_000); remaining > 0; remaining--) {
                long key = random.nextInt(keyCount) * keyStride;
                assertThat(table.get(key)).isEqualTo(model.getOrDefault(key, 0L));
                model.put(key, random.nextInt(10) == 0 ? 0 : random.nextLong());
                table.put(key, model.get(key));
            }
            snapshots.add(new Frozen(table.snapshot(), new HashMap<>(model), table.getContentHash()));
        }

        for (Frozen frozen : snapshots) {
            DataInputStream input = openSnapshot(frozen.snapshot());
            LongTable restored = LongTable.restore(input);
            assertThat(input.available()).isZero();
            assertThat(restored.size()).isEqualTo(frozen.expected().size());
            assertThat(restored.getContentHash()).isEqualTo(frozen.contentHash());
            frozen.expected()
                    .forEach((key, value) -> assertThat(restored.get(key)).isEqualTo(value));
        }
    }

    @Property(tries = 40)
    void snapshotIgnoresConcurrentWrites(@ForAll long seed, @ForAll @IntRange(min = 1, max = 100_000) int keyCount)
            throws Exception {
        SplittableRandom random = new SplittableRandom(seed);
        LongTable table = new LongTable();
        LongTable neverFrozen = new LongTable();
        for (int round = 1; round <= 4; round++) {
            long expectedSize = table.size();
            long expectedHash = table.getContentHash();
            StateMachine.Snapshot snapshot = table.snapshot();
            FutureTask<LongTable> restored = new FutureTask<>(() -> LongTable.restore(openSnapshot(snapshot)));
            // The writes before the reader starts fill undo logs and split pages; the later ones race with it.
            for (int writesBeforeStart = random.nextInt(20_000); !restored.isDone(); writesBeforeStart--) {
                if (writesBeforeStart == 0) {
                    new Thread(restored).start();
                }
                long key = random.nextInt(round * keyCount);
                long value = random.nextLong();
                table.put(key, value);
                neverFrozen.put(key, value);
            }

            assertThat(restored.get().size()).isEqualTo(expectedSize);
            assertThat(restored.get().getContentHash()).isEqualTo(expectedHash);
            assertThat(table.getContentHash()).isEqualTo(neverFrozen.getContentHash());
        }
    }

    @Test
    void removalsMatchAMapAndLeaveASnapshotUnchanged() throws IOException {
        SplittableRandom random = new SplittableRandom(1);
        int keyCount = 6000;
        LongTable table = new LongTable();
        Map<Long, Long> expected = new HashMap<>();
        for (int round = 0; round < 40; round++) {
            Map<Long, Long> frozen = Map.copyOf(expected);
            StateMachine.Snapshot snapshot = table.snapshot();
            // Few changes stay in the undo log, and many overflow it.
            for (int remaining = round % 2 == 0 ? 10_000 : 100; remaining > 0; remaining--) {
                long key = random.nextInt(keyCount);
                if (random.nextInt(100) < 45) {
                    table.remove(key);
                    expected.remove(key);
                } else {
                    table.put(key, ~key);
                    expected.put(key, ~key);
                }
            }
            LongTable restored = LongTable.restore(openSnapshot(snapshot));

            assertThat(List.of(table.size(), restored.size()))
                    .containsExactly((long) expected.size(), (long) frozen.size());
            assertThat(LongStream.range(0, keyCount))
                    .allMatch(key -> table.get(key) == expected.getOrDefault(key, 0L)
                            && table.containsKey(key) == expected.containsKey(key)
                            && restored.get(key) == frozen.getOrDefault(key, 0L));
        }
    }

    @Test
    void tagsFollowTheirKeysThroughGrowthRemovalsAndSnapshots() throws IOException {
        SplittableRandom random = new SplittableRandom(1);
        LongTable table = LongTable.createTagged();
        Map<Long, Long> tags = new HashMap<>();
        for (int round = 1; round <= 20; round++) {
            Map<Long, Long> frozenTags = Map.copyOf(tags);
            StateMachine.Snapshot snapshot = table.snapshot();
            for (int remaining = round % 2 == 0 ? 5000 : 100; remaining > 0; remaining--) {
                long key = random.nextInt(500 * round);
                long tag = random.nextLong();
                switch (random.nextInt(4)) {
                    case 0 -> table.put(key, tag);
                    case 1 -> {
                        table.remove(key);
                        tags.remove(key);
                    }
                    default -> {
                        assertThat(table.putTagged(key, key, tag)).isEqualTo(tags.getOrDefault(key, 0L));
                        tags.put(key, tag);
                    }
                }
            }
            LongTable restored = LongTable.restore(openSnapshot(snapshot));

            assertThat(LongStream.range(0, 500L * round))
                    .allMatch(key -> table.getTag(key) == tags.getOrDefault(key, 0L)
                            && restored.getTag(key) == frozenTags.getOrDefault(key, 0L));
        }
    }

    @Test
    void restoredTableGainsTagsAndKeepsItsHashUntilOneIsSet() throws IOException {
        LongTable plain = new LongTable();
        LongStream.range(0, 5000).forEach(key -> plain.put(key, ~key));

        LongTable tagged = LongTable.restoreTagged(openSnapshot(plain.snapshot()));

        assertThat(LongStream.range(0, 5000)).allMatch(key -> tagged.get(key) == ~key && tagged.getTag(key) == 0);
        assertThat(tagged.getContentHash()).isEqualTo(plain.getContentHash());
        tagged.putTagged(7, ~7, 1);
        assertThat(tagged.getContentHash()).isNotEqualTo(plain.getContentHash());
        assertThatThrownBy(() -> plain.putTagged(7, ~7, 1)).hasMessageContaining("createTagged");
    }

    @Test
    void taggedEntryTakesAtMost37BytesAtEverySize() {
        LongTable table = LongTable.createTagged();
        for (long key = 1; key <= 100_000; key++) {
            table.put(key, key);
            if (key >= 10_000 && key % 100 == 0) {
                assertThat(table.getHeapBytes()).isLessThanOrEqualTo(37 * key);
            }
        }
    }

    @Test
    void restoresTheEntriesOfEarlierReleasesBeyondTheCapacityOfTheirPage() throws IOException {
        // Just below the capacity of 32 pages, so about half of them overflow.
        int keyCount = 32 * 896 - 1;
        LongTable table = new LongTable();
        LongStream.Builder words = LongStream.builder().add(keyCount);
        for (long key = 0; key < keyCount; key++) {
            table.put(key, ~key);
            words.add(key).add(~key);
        }

        LongTable restored = LongTable.restore(
                openSnapshot(StateMachine.Snapshot.ofLongs(words.build().toArray())));

        assertThat(restored.size()).isEqualTo(keyCount);
        assertThat(restored.getContentHash()).isEqualTo(table.getContentHash());
        assertThat(LongStream.range(0, keyCount)).allMatch(key -> restored.get(key) == ~key);
    }

    @Test
    void keepsTheSeedOfAnotherProcessWhileItGrowsBetweenSnapshots() throws IOException {
        byte[] emptyTable = openSnapshot(new LongTable().snapshot()).readAllBytes();
        emptyTable[Long.BYTES] ^= 1;
        LongTable table = LongTable.restore(new DataInputStream(new ByteArrayInputStream(emptyTable)));
        int keyCount = 1 << 14;

        for (long key = 0; key <= keyCount; key++) {
            table.put(key, ~key);
            if (Long.bitCount(key) <= 1) {
                long heapBytes = table.getHeapBytes();
                table = LongTable.restore(openSnapshot(table.snapshot()));
                assertThat(table.getHeapBytes()).isEqualTo(heapBytes);
            }
        }

        for (long key = 0; key <= 2L * keyCount; key++) {
            assertThat(table.get(key)).isEqualTo(key <= keyCount ? ~key : 0);
        }
    }

    @Test
    void storesSmallKeysAndValuesInUnderNineBytes() throws IOException {
        int keyCount = 100_000;
        LongTable table = new LongTable();
        LongStream.range(0, keyCount).forEach(key -> table.put(key, 1000 * key));

        assertThat(openSnapshot(table.snapshot()).available()).isLessThan(9 * keyCount);
    }

    @Test
    void refusesToWriteSnapshotTwice() throws IOException {
        StateMachine.Snapshot snapshot = new LongTable().snapshot();
        openSnapshot(snapshot);

        assertThatThrownBy(() -> openSnapshot(snapshot)).hasMessage("a snapshot can be written only once");
    }

    @Test
    void acceptsExactlyTheNonNegativeKeys() {
        LongTable table = new LongTable();
        table.put(0, 5);
        table.put(Long.MAX_VALUE, -6);

        assertThat(List.of(table.get(0), table.get(Long.MAX_VALUE), table.get(-1)))
                .containsExactly(5L, -6L, 0L);
        assertThatThrownBy(() -> table.put(-1, 1)).hasMessage("key=-1 is below the minimum of 0");
    }

    @Test
    void refusesDepthsThatThePagesDoNotFill() throws IOException {
        byte[] emptyTable = openSnapshot(new LongTable().snapshot()).readAllBytes();
        int depthIndex = 2 * Long.BYTES;

        emptyTable[depthIndex] = 62;
        assertThatThrownBy(() -> LongTable.restore(new DataInputStream(new ByteArrayInputStream(emptyTable))))
                .hasMessageContaining("table depth=62");
        emptyTable[depthIndex] = 0;
        emptyTable[depthIndex + 1] = 64;
        assertThatThrownBy(() -> LongTable.restore(new DataInputStream(new ByteArrayInputStream(emptyTable))))
                .hasMessageContaining("page depth=64");
    }

    @Test
    void contentHashChangesWhenValueMovesBetweenKeys() {
        LongTable table = new LongTable();
        table.put(1, 10);
        long before = table.getContentHash();
        table.put(1, 9);
        table.put(2, 1);

        assertThat(table.getContentHash()).isNotEqualTo(before);
    }

    static DataInputStream openSnapshot(StateMachine.Snapshot snapshot) throws IOException {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        snapshot.writeTo(output);
        return new DataInputStream(new ByteArrayInputStream(output.toByteArray()));
    }
}
