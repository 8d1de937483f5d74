package io.fencelog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.protocol.AppliedEntry;
import io.fencelog.protocol.LogEntry;
import io.fencelog.raft.DiskTrust;
import io.fencelog.raft.HardState;
import io.fencelog.storage.disk.MemoryDisk;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.OptionalInt;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DiskSpaceTest {
    private final StorageFixture node = StorageFixture.createWithEntries(100);

    DiskSpaceTest() throws IOException {}

    @Test
    void idleShardNeitherLosesItsTailNorPinsWal() throws IOException {
        HardState state = new HardState(9, 2, DiskTrust.INTACT);
        ShardStore idle = node.storage.createShard(1);
        idle.saveHardState(state);
        idle.appendEntry(TestEntries.createApplied(1, 9).entry());
        node.storage.putNodeValue(NodeValue.DISK_PROBE, new byte[] {7});
        node.applyEntries(101, 1000);
        assertThat(node.countPoolFiles()).isLessThan(9);

        node.stop();
        node.start();
        StorageFixture.Recovered recovered = node.recoverShard(1);
        assertThat(recovered.hardState()).isEqualTo(state);
        assertThat(recovered.entries()).hasSize(1);
        assertThat(node.storage.getNodeValue(NodeValue.DISK_PROBE)).containsExactly(7);
    }

    @Test
    void backlogCoversTheHeapOfSmallEntries() {
        int entryCount = 10_000;
        // LogEntry, AppliedEntry, WalRecord, the element of the tail and two array headers, with compressed pointers.
        long minEntryBytes = 40 + 32 + 48 + 24 + 2 * 16;
        long endOffset = node.createApplied(100, 1).getEndOffset();
        for (int index = 101; index <= 100 + entryCount; index++) {
            LogEntry entry = new LogEntry(index, 1, LogEntry.Kind.BARRIER, new byte[0]);
            node.getStore().appendEntry(entry);
            node.getStore().appendApplied(new AppliedEntry(entry, endOffset, 0, new byte[0]));
        }

        assertThat(node.storage.getBacklogBytes()).isGreaterThan(entryCount * minEntryBytes);
    }

    @Test
    void stopsWritingWhenIdleWithTailLongerThanRetainedWal() {
        for (int index = 101; index < 1500; index++) {
            node.getStore().appendEntry(TestEntries.createApplied(index, 1).entry());
        }
        assertThat(node.storage.getBacklogBytes()).isGreaterThan(StorageFixture.OPTIONS.walRetainedBytes());
        node.runMillis(50_000);
        long writeId = node.storage.getDurableWriteId();
        node.runMillis(50_000);
        assertThat(node.storage.getDurableWriteId()).isEqualTo(writeId);
        assertThat(node.storage.getBacklogBytes()).isZero();
    }

    @Test
    void writesAndRestartsWithNoFreeSpace() throws IOException {
        node.runMillis(1000);
        node.disk.setCapacityBytes(node.disk.getUsedBytes());
        node.runUntil(node.storage::isFull);
        node.applyEntries(101, 130);
        node.saveSnapshot(130);
        assertThat(node.getStore().getSnapshot()).isNull();
        for (int term = 2; term <= 200; term++) {
            node.waitUntilDurable(node.getStore().saveHardState(new HardState(term, 1, DiskTrust.INTACT)));
        }

        node.stop();
        StorageFixture.Recovered recovered = node.start();
        assertThat(recovered.hardState()).isEqualTo(new HardState(200, 1, DiskTrust.INTACT));
        assertThat(recovered.getLastIndex()).isEqualTo(130);

        node.disk.setCapacityBytes(Long.MAX_VALUE);
        node.runUntil(() -> !node.storage.isFull());
        node.applyEntries(recovered.appliedIndex() + 1, 200);
        node.saveSnapshot(200);
        assertThat(node.getStore().getSnapshot().index()).isEqualTo(200);
        node.assertHistory(1, 200);
    }

    @Test
    void nodeLeavesRoomForTheSnapshotsOfTheOtherNodesOnItsDisk() throws IOException {
        node.stop();
        node.applyEntries(node.start().appliedIndex() + 1, 150);
        node.saveSnapshot(150);
        node.runMillis(1000);
        long capacityBytes = node.disk.getUsedBytes();
        do {
            capacityBytes += 4096;
            node.disk.setCapacityBytes(capacityBytes);
            node.runMillis(200);
        } while (node.storage.isFull());

        node.stop();
        node.options = node.options.withDiskNodeCount(100);
        node.start();
        node.runMillis(200);

        assertThat(node.storage.isFull()).isTrue();
    }

    @Test
    void trimInsideTheOnlySegmentFreesSpaceOnAFullDisk() throws IOException {
        node.stop();
        node.options = StorageFixture.createOptions(1 << 20);
        node.applyEntries(node.start().appliedIndex() + 1, 150);
        node.saveSnapshot(100);
        node.getStore().setTrimOffset(TestEntries.getEndOffset(94));
        node.runMillis(31_000);
        node.disk.setCapacityBytes(node.disk.getUsedBytes() + node.options.reserveBytes() - 1);
        node.runUntil(node.storage::isFull);

        node.getStore().setTrimOffset(TestEntries.getEndOffset(145));
        assertThat(node.getStore().needsSnapshot()).isTrue();
        node.saveSnapshot(150);

        node.runUntil(() -> !node.storage.isFull());
        assertThat(node.getStore().needsSnapshot()).isFalse();
        node.disk.setHook(
                (operation, name) -> assertThat(operation == MemoryDisk.Operation.RENAME && name.startsWith("segment"))
                        .as("%s is quarantined", name)
                        .isFalse());
        node.assertHistory(146, 150);
        node.stop();
        assertThat(node.start().getLastIndex()).isEqualTo(150);
        node.assertHistory(146, 150);
        assertThat(node.listFiles("segment")).singleElement().asString().contains("_146_150_");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void trimFreesSpaceAtHiddenQuota(boolean restarts) throws IOException {
        long lastIndex = fillHiddenQuota();
        if (restarts) {
            node.stop();
            StorageFixture.Recovered recovered = node.start();
            assertThat(recovered.getLastIndex()).isEqualTo(lastIndex);
            node.applyEntries(recovered.appliedIndex() + 1, lastIndex);
            node.runMillis(3000);
            lastIndex = appendUntilFull(lastIndex);
            node.runMillis(3000);
        }

        node.saveSnapshot(lastIndex);
        node.getStore().setTrimOffset(TestEntries.getEndOffset(lastIndex));

        node.runUntil(() -> !node.storage.isFull());
        node.applyEntries(lastIndex + 1, lastIndex + 100);
        node.assertHistory(lastIndex + 1, lastIndex + 100);
    }

    @Test
    void rewriteNeedsFreeSpaceOnlyForRetainedEntries() throws IOException {
        node.stop();
        node.options = StorageFixture.createOptions(1 << 20);
        node.applyEntries(node.start().appliedIndex() + 1, 100);
        node.payloadBytes = OptionalInt.of(2000);
        node.applyEntries(101, 150);
        node.saveSnapshot(150);
        node.getStore().setTrimOffset(TestEntries.getEndOffset(100));
        node.runMillis(31_000);
        node.disk.setCapacityBytes(node.disk.getUsedBytes() + (32 << 10));
        node.runMillis(10_000);
        node.disk.setCapacityBytes(node.disk.getUsedBytes() + (32 << 10));

        node.disk.setHook((operation, name) ->
                assertThat(name).as("a copy that cannot fit").doesNotStartWith("open"));
        node.getStore().setTrimOffset(TestEntries.getEndOffset(110));
        node.runMillis(10_000);
        node.disk.setHook((operation, name) -> {});
        node.getStore().setTrimOffset(TestEntries.getEndOffset(148));
        node.runMillis(10_000);

        assertThat(node.listFiles("segment")).singleElement().asString().contains("_149_150_");
        node.assertHistory(149, 150);
    }

    @Test
    void detectsThatHiddenQuotaWasRaised() {
        long lastIndex = fillHiddenQuota();

        node.disk.setCapacityBytes(Long.MAX_VALUE);

        node.runUntil(
                () -> !node.storage.isFull() && node.listFiles("allocating").isEmpty());
        node.assertHistory(1, lastIndex);
    }

    private long appendUntilFull(long appliedIndex) {
        long lastIndex = appliedIndex;
        while (!node.storage.isFull()) {
            lastIndex++;
            assertThat(lastIndex).isLessThan(10_000);
            node.applyEntries(lastIndex, lastIndex);
        }
        return lastIndex;
    }

    /** Appends until storage is full, and returns the last index. The WAL must still circulate. */
    private long fillHiddenQuota() {
        node.runMillis(1000);
        node.disk.hideCapacity();
        node.disk.setCapacityBytes(node.disk.getUsedBytes() + (400 << 10));
        long lastIndex = appendUntilFull(100);
        for (int term = 2; term <= 200; term++) {
            node.waitUntilDurable(node.getStore().saveHardState(new HardState(term, 1, DiskTrust.INTACT)));
            node.runMillis(100);
            assertThat(node.storage.isFull()).isTrue();
        }
        return lastIndex;
    }

    @Test
    void writeLargerThanAllWalFilesWaitsForSpace() {
        node.disk.setCapacityBytes(node.disk.getUsedBytes());
        long writeId = node.getStore()
                .appendEntry(TestEntries.createApplied(101, 1, 1 << 20).entry());
        node.runMillis(5000);
        assertThat(node.storage.getDurableWriteId()).isLessThan(writeId);

        node.disk.setCapacityBytes(Long.MAX_VALUE);
        node.waitUntilDurable(writeId);
        node.applyEntries(101, 1500);
        assertThat(node.countPoolFiles()).as("surplus files are deleted").isLessThan(12);
    }

    @Test
    void deletesFilesOfDeletedShardButNotOfItsSuccessor() throws IOException {
        node.saveSnapshot(100);
        List<String> oldFiles = node.listFiles("s");
        node.storage.deleteShard(0);
        node.storage.createShard(0);
        node.applyEntries(1, 50);
        node.runUntil(() -> Collections.disjoint(oldFiles, node.disk.listFiles()));
        node.stop();
        assertThat(node.start().getLastIndex()).isEqualTo(50);
    }
}
