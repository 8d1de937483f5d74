package io.fencelog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.raft.DiskTrust;
import io.fencelog.raft.HardState;
import io.fencelog.storage.disk.MemoryDisk;
import io.fencelog.storage.file.StorageOptions;
import java.io.IOException;
import java.util.OptionalInt;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One segment holds 8 entries with large records, and then 800 with small ones. */
class UnevenRecordSizesTest {
    private static final int LAST_LARGE_INDEX = 8;
    private static final int LAST_INDEX = 808;
    private static final int LARGE_PAYLOAD_BYTES = 100_000;
    private static final long FIRST_SMALL_OFFSET = TestEntries.getEndOffset(LAST_LARGE_INDEX);

    private final StorageFixture node = new StorageFixture(new MemoryDisk(), 1);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void retentionKeepsEveryRecordWithinRetentionBytes(boolean isSealed) throws IOException {
        writeSegment(isSealed);
        long retentionBytes = 6L * LARGE_PAYLOAD_BYTES;
        assertThat(node.getStore().findRetentionOffset(retentionBytes)).isLessThan(FIRST_SMALL_OFFSET);
        node.runMillis(100);
        assertThat(node.getStore().findRetentionOffset(retentionBytes)).isBetween(1L, FIRST_SMALL_OFFSET - 4);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void trimOfLargeRecordsFreesSpaceOnFullDisk(boolean isSealed) throws IOException {
        writeSegment(isSealed);
        node.disk.setCapacityBytes(node.disk.getUsedBytes() + node.options.reserveBytes() - LARGE_PAYLOAD_BYTES * 8);
        node.runUntil(node.storage::isFull);
        node.getStore().setTrimOffset(FIRST_SMALL_OFFSET);
        node.runUntil(() -> node.disk.listFiles().stream()
                .allMatch(name -> node.disk.getFileBytes(name) < 10 * LARGE_PAYLOAD_BYTES));
        assertThat(node.readFrom(node.getStore(), FIRST_SMALL_OFFSET)).hasSizeGreaterThanOrEqualTo(600);
    }

    private void writeSegment(boolean isSealed) throws IOException {
        node.options = createOptions(8 << 20);
        node.open();
        node.storage.createShard(0).saveHardState(new HardState(1, StorageFixture.NODE_ID, DiskTrust.INTACT));
        node.payloadBytes = OptionalInt.of(LARGE_PAYLOAD_BYTES);
        node.applyEntries(1, LAST_LARGE_INDEX);
        node.payloadBytes = OptionalInt.of(1);
        node.applyEntries(LAST_LARGE_INDEX + 1, LAST_INDEX);
        node.saveSnapshot(LAST_INDEX);
        if (isSealed) {
            node.stop();
            node.options = createOptions(1 << 20);
            node.start();
            node.applyEntries(LAST_INDEX + 1, LAST_INDEX + 1);
            node.saveSnapshot(LAST_INDEX + 1);
        }
        assertThat(node.listFiles("segment")).hasSize(isSealed ? 1 : 0);
    }

    private static StorageOptions createOptions(int segmentBytes) {
        return new StorageOptions(512 << 10, 2 << 20, segmentBytes, 4 << 10, 64 << 10, 8 << 20, 0, 64 << 10, 1);
    }
}
