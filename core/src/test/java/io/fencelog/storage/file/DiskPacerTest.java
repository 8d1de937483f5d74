package io.fencelog.storage.file;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.protocol.TimeSource;
import org.junit.jupiter.api.Test;

class DiskPacerTest implements TimeSource {
    private long nowNanos;
    private final DiskPacer pacer = new DiskPacer(this);

    @Override
    public long getMonotonicNanos() {
        return nowNanos;
    }

    @Override
    public long getWallMillis() {
        return 0;
    }

    @Test
    void shareFallsToItsFloorWithSlowFsyncsAndRecovers() {
        syncFrames(1000, 400_000);
        assertThat(pacer.getShare()).isEqualTo(1);
        syncFrames(50, 40_000_000);
        assertThat(pacer.getShare()).isBetween(DiskPacer.MIN_SHARE, 0.25);
        syncFrames(2500, 400_000);
        assertThat(pacer.getShare()).isEqualTo(1);
    }

    @Test
    void evenlySlowDiskKeepsTheFullShare() {
        syncFrames(1000, 10_000_000);
        assertThat(pacer.getShare()).isEqualTo(1);
    }

    private void syncFrames(int count, long durationNanos) {
        for (int frame = 0; frame < count; frame++) {
            nowNanos += durationNanos;
            pacer.onFrameSynced(durationNanos, 4096);
        }
    }
}
