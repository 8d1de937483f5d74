package io.fencelog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.protocol.AppliedEntry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Later blocks reuse the arrays of written ones, while other threads may be delayed for any time. */
class BlockReuseTest {
    private static final int EVENT_LOOP = 0;
    private static final int SEGMENT_WRITER = 2;
    private static final int ENTRIES_PER_STEP = 40;

    private StorageFixture node;
    private long lastIndex;

    @Test
    void delayedReadReturnsTheBlocksThatWereUnwrittenAtItsStart() throws IOException {
        openStorage();
        appendEntries();
        List<List<Object>> expected = LongStream.rangeClosed(1, lastIndex)
                .mapToObj(index -> node.createApplied(index, 1))
                .filter(applied -> applied.recordCount() > 0)
                .map(TestEntries::describeApplied)
                .toList();
        List<AppliedEntry> entries = new ArrayList<>();
        node.getStore().readByOffset(0, Integer.MAX_VALUE, Integer.MAX_VALUE, entries::addAll);

        node.tick(5);
        finishSegmentWrites();
        appendEntries();
        assertThat(entries).isEmpty();
        node.runUntil(() -> !entries.isEmpty());

        assertThat(entries).map(TestEntries::describeApplied).isEqualTo(expected);
    }

    @Test
    void blocksOfAFinishedWriteAreReusedWithoutDamage() throws IOException {
        openStorage();
        for (int step = 0; step < 3; step++) {
            appendEntries();
            node.tick(5);
            finishSegmentWrites();
        }

        node.assertHistory(1, lastIndex);
    }

    private void openStorage() throws IOException {
        node = StorageFixture.createWithEntries(0);
        node.payloadBytes = OptionalInt.of(4);
    }

    private void appendEntries() {
        for (int count = 0; count < ENTRIES_PER_STEP; count++) {
            AppliedEntry applied = node.createApplied(++lastIndex, 1);
            node.getStore().appendEntry(applied.entry());
            node.getStore().appendApplied(applied);
        }
    }

    private void finishSegmentWrites() {
        assertThat(node.runTask(SEGMENT_WRITER)).isTrue();
        boolean hasRun;
        do {
            hasRun = node.runTask(SEGMENT_WRITER) || node.runTask(EVENT_LOOP);
        } while (hasRun);
    }
}
