package io.fencelog.node.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SnapshotSchedulerTest {
    @Test
    void replayLimitShrinksBelowSixLoaderThreads() {
        assertThat(SnapshotScheduler.computeMaxReplayedBytes(30, 1000, SnapshotScheduler.computeLimitShare(8)))
                .isEqualTo(600);
        assertThat(SnapshotScheduler.computeMaxReplayedBytes(30, 1000, SnapshotScheduler.computeLimitShare(2)))
                .isEqualTo(200);
        assertThat(SnapshotScheduler.computeMaxReplayedBytes(30, 0, SnapshotScheduler.computeLimitShare(2)))
                .isEqualTo(40);
    }
}
