package io.fencelog.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.protocol.Setting;
import org.junit.jupiter.api.Test;

class CatchUpPacerTest {
    private static final long BYTES_PER_SECOND = Setting.CATCH_UP_BYTES_PER_SECOND.getDefaultValue();
    private static final double SATURATED_DISK_SHARE = 0.1;
    private static final int FETCH_BYTES = 2 << 20;

    @Test
    void slowFsyncsDelayTwoGibibytesToAtMostThirteenSeconds() {
        assertThat(computeTransferMillis(2L << 30, SATURATED_DISK_SHARE))
                .isGreaterThan(computeTransferMillis(2L << 30, 1))
                .isLessThan(13_000);
    }

    @Test
    void slowFsyncsDoNotShrinkFetches() {
        CatchUpPacer pacer = new CatchUpPacer();
        pacer.refill(0, BYTES_PER_SECOND, SATURATED_DISK_SHARE, 1);
        assertThat(pacer.getBurstShareBytes()).isGreaterThanOrEqualTo(FETCH_BYTES);
    }

    private static long computeTransferMillis(long byteCount, double diskShare) {
        CatchUpPacer pacer = new CatchUpPacer();
        long nowMillis = 0;
        for (long fetchedBytes = 0; fetchedBytes < byteCount; nowMillis++) {
            pacer.refill(nowMillis, BYTES_PER_SECOND, diskShare, 1);
            if (pacer.tryAcquire(FETCH_BYTES, false)) {
                fetchedBytes += FETCH_BYTES;
            }
        }
        return nowMillis;
    }
}
