package io.fencelog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.raft.HardState;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class WalFilePoolTest {
    /** The event loop, the WAL writer and the reader. Without the segment writer, no checkpoint ends. */
    private static final List<Integer> RUNNING_EXECUTOR_INDEXES = List.of(0, 1, 4);

    @Test
    void keepsAFreeFileWhileTheLogGrowsBeyondTheReserve() throws IOException {
        StorageFixture node = StorageFixture.createWithEntries(5);
        node.runMillis(2000);
        int reserveCount = node.countPoolFiles();
        node.applyEntries(6, 6);

        for (int frame = 0; frame < 200; frame++) {
            node.getStore().saveHardState(HardState.EMPTY);
            for (int step = 0; step < 100; step++) {
                node.tick(1);
                RUNNING_EXECUTOR_INDEXES.forEach(node::runTask);
            }
            assertThat(node.listFiles("free")).isNotEmpty();
        }
        assertThat(node.countPoolFiles()).isGreaterThan(reserveCount);
    }
}
