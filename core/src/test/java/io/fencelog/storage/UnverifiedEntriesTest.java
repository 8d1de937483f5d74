package io.fencelog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.raft.DiskTrust;
import io.fencelog.storage.segment.HistoryGap;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Segments hold entries of term 1 beyond the recovered log, and the shard continues in term 2 after index 100. */
class UnverifiedEntriesTest {
    private static final int FORK_INDEX = 100;
    private static final int LAST_INDEX = 160;

    private final StorageFixture node = StorageFixture.createWithEntries(FORK_INDEX);
    private final StorageFixture peer = StorageFixture.createWithEntries(FORK_INDEX);

    UnverifiedEntriesTest() throws IOException {
        node.saveSnapshot(FORK_INDEX);
        applyAfterFork(node, 1);
        node.stop();
        applyAfterFork(peer, 2);
        peer.saveSnapshot(LAST_INDEX);
    }

    @Test
    void entriesBeyondTheLogAreNotExported() throws IOException {
        node.start();
        assertThat(node.exportGap(node.getStore(), new HistoryGap(FORK_INDEX + 1, LAST_INDEX, 0, 0)))
                .isEmpty();
    }

    @Test
    void appliedEntriesReplaceStoredOnes() throws IOException {
        assertThat(node.start().hardState().trust()).isEqualTo(DiskTrust.INTACT);
        applyAfterFork(node, 2);
        assertHistoryOfPeer(node);
        node.saveSnapshot(LAST_INDEX);
        node.stop();
        node.start();
        assertHistoryOfPeer(node);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void installedSnapshotExposesNoStoredEntryThroughCrashAtEveryPoint(boolean isSnapshotDamaged) throws IOException {
        if (isSnapshotDamaged) {
            node.disk.flipBit(node.listFiles("snapshot").get(0), 999);
        }
        boolean hasCrashed = true;
        for (int crashPoint = 0; hasCrashed; crashPoint++) {
            StorageFixture fixture = new StorageFixture(node.disk.copy(true), crashPoint);
            fixture.start();
            hasCrashed = fixture.crashesAt(crashPoint, () -> {
                fixture.installSnapshotFrom(peer);
                fixture.fillGapsFrom(peer);
            });
            fixture.disk.crash(fixture.random);
            if (fixture.start().getLastIndex() < LAST_INDEX) {
                fixture.installSnapshotFrom(peer);
            }
            assertThat(fixture.readFrom(fixture.getStore(), TestEntries.getEndOffset(FORK_INDEX)))
                    .noneMatch(applied -> applied.entry().term() == 1);
            fixture.fillGapsFrom(peer);
            assertHistoryOfPeer(fixture);
        }
    }

    @Test
    void trimmedEntriesOfALostLogDoNotBlockTheImport() throws IOException {
        int snapshotIndex = LAST_INDEX + 20;
        applyEntries(peer, LAST_INDEX + 1, snapshotIndex, 2);
        peer.saveSnapshot(snapshotIndex);
        node.disk.flipBit(node.listFiles("snapshot").get(0), 999);
        node.start();
        node.installSnapshotFrom(peer);
        HistoryGap comparison = node.getStore().getGaps().get(0);
        long trimOffset = comparison.endOffset();
        node.getStore().setTrimOffset(trimOffset);
        // The snapshot ends a block, so that no exported block includes the last unverified entry.
        StorageFixture donor = StorageFixture.createWithEntries((int) comparison.toIndex());
        donor.saveSnapshot(comparison.toIndex());
        applyEntries(donor, comparison.toIndex() + 1, snapshotIndex, 2);
        donor.saveSnapshot(snapshotIndex);

        for (int count = 0; count < snapshotIndex; count++) {
            node.importChunkFrom(donor);
        }

        assertThat(node.getStore().getGaps()).isEmpty();
        assertThat(node.readFrom(node.getStore(), trimOffset))
                .allMatch(applied -> applied.entry().term() == 2)
                .anyMatch(applied -> applied.firstOffset() == trimOffset)
                .anyMatch(applied -> applied.getEndOffset() == TestEntries.getEndOffset(snapshotIndex));
    }

    private static void applyAfterFork(StorageFixture fixture, long term) {
        applyEntries(fixture, FORK_INDEX + 1, LAST_INDEX, term);
    }

    private static void applyEntries(StorageFixture fixture, long fromIndex, long toIndex, long term) {
        for (long index = fromIndex; index <= toIndex; index++) {
            fixture.getStore().appendApplied(fixture.createApplied(index, term));
        }
    }

    private void assertHistoryOfPeer(StorageFixture fixture) {
        assertThat(fixture.readFrom(fixture.getStore(), 0))
                .map(TestEntries::describeApplied)
                .isEqualTo(peer.readFrom(peer.getStore(), 0).stream()
                        .map(TestEntries::describeApplied)
                        .toList());
    }
}
