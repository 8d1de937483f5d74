package io.fencelog.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SnapshotSchedulerTest {
    @Test
    void replayLimitShrinksBelowSixLoaderThreads() {
        assertThat(SnapshotScheduler.computeMaxReplayedBytes(30, 1000, 8)).isEqualTo(600);
        assertThat(SnapshotScheduler.computeMaxReplayedBytes(30, 1000, 2)).isEqualTo(200);
        assertThat(SnapshotScheduler.computeMaxReplayedBytes(30, 0, 2)).isEqualTo(40);
    }
}
