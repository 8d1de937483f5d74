package io.fencelog.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fencelog.protocol.LogEntry;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class RaftLogTest {
    private static final class CountingStore implements RaftStore {
        long writeId;

        @Override
        public long appendLastEntry(EntryChunk chunk) {
            return ++writeId;
        }

        @Override
        public long saveHardState(HardState state) {
            return ++writeId;
        }
    }

    @Property(tries = 50, seed = "1")
    void matchesAListThroughGrowthTruncationAndEviction(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        CountingStore store = new CountingStore();
        RaftLog log = new RaftLog(store);
        List<LogEntry> expected = new ArrayList<>();
        List<LogEntry> originals = new ArrayList<>();
        List<LogEntry> slices = new ArrayList<>();
        for (int term = 1; term < 40; term++) {
            expected.subList(random.nextInt((int) log.getCommitIndex(), expected.size() + 1), expected.size())
                    .clear();
            for (int count = random.nextInt(1, 10 * term); count > 0; count--) {
                byte[] data = new byte[random.nextInt(1 << random.nextInt(10))];
                random.nextBytes(data);
                LogEntry.Kind kind = random.nextInt(20) == 0 ? LogEntry.Kind.BARRIER : LogEntry.Kind.COMMANDS;
                expected.add(new LogEntry(expected.size() + 1L, term, kind, data));
                log.merge(expected.subList(expected.size() - 1, expected.size()));
                originals.add(expected.get(expected.size() - 1));
                slices.addAll(log.getSlices(expected.size() - 1L, expected.size(), 1));
            }
            log.commitThrough(random.nextInt(expected.size()));
            log.markDurable(store.writeId);
            log.evict(random.nextInt(20_000), log.getCommitIndex());

            List<LogEntry> retained = expected.subList((int) log.getBaseIndex(), expected.size());
            assertThat(describeEntries(log.getSlices(log.getBaseIndex(), log.getLastIndex(), Long.MAX_VALUE)))
                    .isEqualTo(describeEntries(retained));
            long dataBytes = retained.stream().mapToLong(LogEntry::length).sum();
            assertThat(log.getBytesBetween(log.getBaseIndex(), log.getLastIndex())
                            - (long) retained.size() * RaftLog.ENTRY_OVERHEAD_BYTES)
                    .isBetween(dataBytes, 2 * dataBytes);
        }
        assertThat(describeEntries(slices))
                .as("slices outlive truncation and eviction")
                .isEqualTo(describeEntries(originals));
    }

    @Test
    void marksEachEntryDurableWithItsOwnWrite() {
        RaftLog log = new RaftLog(new CountingStore());
        for (int index = 1; index <= 1000; index++) {
            log.merge(List.of(createEntry(index, 1)));
            log.markDurable(index / 3);

            assertThat(log.getDurableIndex()).isEqualTo(index / 3);
        }
    }

    @Test
    void ignoresTheCompletionOfATruncatedEntry() {
        RaftLog log = new RaftLog(new CountingStore());
        log.merge(List.of(createEntry(1, 1), createEntry(2, 1)));
        log.merge(List.of(createEntry(2, 2)));

        log.markDurable(2);
        assertThat(log.getDurableIndex()).isEqualTo(1);
    }

    @Test
    void refusesToTruncateACommittedEntry() {
        RaftLog log = new RaftLog(new CountingStore());
        log.merge(List.of(createEntry(1, 1)));
        log.commitThrough(1);

        assertThatThrownBy(() -> log.merge(List.of(createEntry(1, 2)))).isInstanceOf(InvariantViolationError.class);
    }

    private static List<String> describeEntries(List<LogEntry> entries) {
        return entries.stream()
                .map(entry -> entry.index() + " " + entry.term() + " " + entry.kind() + " "
                        + HexFormat.of().formatHex(entry.data()))
                .toList();
    }

    private static LogEntry createEntry(long index, long term) {
        return new LogEntry(index, term, LogEntry.Kind.BARRIER, new byte[0]);
    }
}
