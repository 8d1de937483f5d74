package io.fencelog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.protocol.AppliedEntry;
import io.fencelog.raft.DiskTrust;
import io.fencelog.raft.HardState;
import io.fencelog.storage.disk.MemoryDisk;
import io.fencelog.storage.file.StorageOptions;
import io.fencelog.storage.segment.HistoryReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SequencePageTest {
    private static final int LAST_INDEX = 99;

    @Test
    void readsLargeRecordsInPagesThatOmitNone() throws IOException {
        StorageFixture node = new StorageFixture(new MemoryDisk(), 1);
        node.options = new StorageOptions(2 << 20, 32 << 20, 4 << 20, 4 << 10, 64 << 10, 8 << 20, 0, 64 << 10, 1);
        node.open();
        node.storage.createShard(0).saveHardState(new HardState(1, StorageFixture.NODE_ID, DiskTrust.INTACT));
        node.payloadBytes = OptionalInt.of(100_000);
        node.applyEntries(1, LAST_INDEX);

        List<Long> indexes = new ArrayList<>();
        List<AppliedEntry> page = List.of();
        do {
            long firstSequence = page.isEmpty() ? 1 : page.get(page.size() - 1).getEndOffset() + 1;
            page = node.awaitResult(callback ->
                    node.getStore().readBySequence(TestEntries.getSession(3), firstSequence, 4096, callback));
            assertThat(page.stream()
                            .mapToInt(applied -> applied.entry().data().length)
                            .sum())
                    .isLessThan(3 << 19);
            page.forEach(applied -> indexes.add(applied.entry().index()));
        } while (HistoryReader.isFullSequencePage(page));

        assertThat(indexes)
                .isEqualTo(LongStream.rangeClosed(1, LAST_INDEX)
                        .filter(index -> index % 3 == 0 && index % 4 != 0)
                        .boxed()
                        .toList());
    }
}
