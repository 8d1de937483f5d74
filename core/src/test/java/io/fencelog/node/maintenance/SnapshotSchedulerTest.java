package io.fencelog.node.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SnapshotSchedulerTest {
    @Test
    void replayLimitShrinksBelowSixLoaderThreads() {
        assertThat(SnapshotScheduler.computeMaxReplayedBytes(30, 1000, SnapshotScheduler.computeLimitShare(8, 1000)))
                .isEqualTo(600);
        assertThat(SnapshotScheduler.computeMaxReplayedBytes(30, 1000, SnapshotScheduler.computeLimitShare(2, 1000)))
                .isEqualTo(200);
        assertThat(SnapshotScheduler.computeMaxReplayedBytes(30, 0, SnapshotScheduler.computeLimitShare(2, 1000)))
                .isEqualTo(40);
    }

    @Test
    void largeSnapshotsRestoreTheFullLimit() {
        assertThat(SnapshotScheduler.computeLimitShare(3, 100 << 20)).isEqualTo(0.5);
        assertThat(SnapshotScheduler.computeLimitShare(3, 224 << 20)).isEqualTo(0.75);
        assertThat(SnapshotScheduler.computeLimitShare(3, 336 << 20)).isEqualTo(1);
    }
}
