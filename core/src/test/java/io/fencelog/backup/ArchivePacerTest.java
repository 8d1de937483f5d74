package io.fencelog.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.node.call.Archive;
import io.fencelog.protocol.AppliedEntry;
import io.fencelog.protocol.LogEntry;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ArchivePacerTest {
    private static final int BYTES_PER_SECOND = 7_680_000;
    private static final int ENTRY_RECORDS = 10;
    private static final int MIN_RECORD_BYTES = 256;
    private static final int RECORDS_PER_SECOND = BYTES_PER_SECOND / MIN_RECORD_BYTES;
    private static final int DURATION_SECONDS = 10;

    private record Timer(long dueMillis, Runnable task) {}

    private final Queue<Timer> timers = new PriorityQueue<>(Comparator.comparingLong(Timer::dueMillis));
    private long nowMillis;
    private int recordBytes = 64;
    private final ArchivePacer pacer =
            new ArchivePacer(BYTES_PER_SECOND, millis -> task -> timers.add(new Timer(nowMillis + millis, task)));

    /** Reads from offset 0, with a pause of 1 ms after each page. */
    private final class Reader {
        final int shard;
        final long growthPerSecond;
        long offset;

        Reader(int shard, long growthPerSecond) {
            this.shard = shard;
            this.growthPerSecond = growthPerSecond;
            readPage();
        }

        void readPage() {
            pacer.deliverPage(shard, growthPerSecond * nowMillis / 1000, createPage(offset, 500), page -> {
                assertThat(page.entries().get(0).firstOffset()).isEqualTo(offset);
                offset = page.entries().get(page.entries().size() - 1).getEndOffset();
                assertThat(page.nextOffset()).isEqualTo(offset);
                timers.add(new Timer(nowMillis + 1, this::readPage));
            });
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4, 40})
    void readersShareTheRateEqually(int readerCount) {
        List<Reader> readers = IntStream.range(0, readerCount)
                .mapToObj(index -> new Reader(index % 8, 0))
                .toList();

        runTimers();

        long expectedCount = (long) RECORDS_PER_SECOND * DURATION_SECONDS / readerCount;
        assertThat(readers)
                .allSatisfy(
                        reader -> assertThat(reader.offset).isBetween(expectedCount * 9 / 10, expectedCount * 11 / 10));
    }

    @Test
    void chargesLargeRecordsByTheirSize() {
        recordBytes = 10 * MIN_RECORD_BYTES;
        Reader reader = new Reader(0, 0);

        runTimers();

        assertThat(reader.offset * recordBytes / DURATION_SECONDS)
                .isBetween(BYTES_PER_SECOND * 9L / 10, (long) BYTES_PER_SECOND);
    }

    @Test
    void readerGainsOnAShardThatGrowsFasterThanTheRate() {
        long growthPerSecond = 3L * RECORDS_PER_SECOND;
        Reader reader = new Reader(0, growthPerSecond);

        runTimers();

        assertThat(reader.offset / DURATION_SECONDS)
                .isBetween(2 * growthPerSecond, 2 * growthPerSecond + RECORDS_PER_SECOND * 11 / 10);
    }

    @Test
    void delaysNoSmallPageAndNoPageBeyondTheLimit() {
        pacer.deliverPage(0, 0, createPage(0, 1), page -> {});
        assertThat(timers).isEmpty();

        IntStream.range(0, 2000).forEach(shard -> pacer.deliverPage(shard, 0, createPage(0, 500), page -> {}));
        assertThat(timers.stream().mapToLong(Timer::dueMillis).max()).hasValue(400);
    }

    private void runTimers() {
        while (nowMillis < DURATION_SECONDS * 1000) {
            Timer timer = timers.remove();
            nowMillis = timer.dueMillis();
            timer.task().run();
        }
    }

    private Archive.Page createPage(long firstOffset, int entryCount) {
        LogEntry entry = new LogEntry(1, 1, LogEntry.Kind.COMMANDS, new byte[ENTRY_RECORDS * recordBytes]);
        List<AppliedEntry> entries = IntStream.range(0, entryCount)
                .mapToObj(index ->
                        new AppliedEntry(entry, firstOffset + (long) index * ENTRY_RECORDS, ENTRY_RECORDS, new byte[0]))
                .toList();
        return new Archive.Page(0, entries, firstOffset + (long) entryCount * ENTRY_RECORDS);
    }
}
