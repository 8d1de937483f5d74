package io.fencelog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.raft.DiskTrust;
import io.fencelog.raft.HardState;
import io.fencelog.storage.disk.MemoryDisk;
import io.fencelog.storage.file.StorageOptions;
import java.io.IOException;
import java.util.OptionalInt;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The pool has 7 files, and entries that no segment can take fill more than half of them. */
class WalCirculationTest {
    private static final int FILE_BYTES = 128 << 10;
    private static final int ENTRY_COUNT = 280;

    private final StorageFixture node = new StorageFixture(new MemoryDisk(), 1);

    @BeforeEach
    void fillDisk() throws IOException {
        node.options =
                new StorageOptions(FILE_BYTES, 4 * FILE_BYTES, 1 << 20, 400, 4 << 10, 16 * FILE_BYTES, 0, 64 << 10, 1);
        node.payloadBytes = OptionalInt.of(1000);
        node.open();
        node.storage.createShard(0).saveHardState(new HardState(1, StorageFixture.NODE_ID, DiskTrust.INTACT));
        node.runUntil(() -> node.countPoolFiles() >= 7);
        node.disk.setCapacityBytes(node.disk.getUsedBytes());
        node.runUntil(node.storage::isFull);
        for (int index = 1; index <= ENTRY_COUNT; index++) {
            long writeId =
                    node.getStore().appendEntry(node.createApplied(index, 1).entry());
            if (index % 20 == 0) {
                node.waitUntilDurable(writeId);
            }
        }
    }

    @Test
    void writesContinueAcrossRestarts() throws IOException {
        for (int bootCount = 0; bootCount < 5; bootCount++) {
            for (int writeCount = 0; writeCount < 300; writeCount++) {
                node.waitUntilDurable(node.storage.putNodeValue(NodeValue.DISK_PROBE, new byte[1]));
            }
            node.stop();
            assertThat(node.start().getLastIndex()).isEqualTo(ENTRY_COUNT);
        }
    }

    @Test
    void idleNodeStopsMovingEntries() {
        node.runMillis(20_000);
        long writeId = node.storage.getDurableWriteId();
        node.runMillis(20_000);
        assertThat(node.storage.getDurableWriteId()).isEqualTo(writeId);
        assertThat(node.storage.getWalBacklogBytes()).isZero();
    }
}
