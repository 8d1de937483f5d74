package io.fencelog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class AppendThrottleTest {
    @Test
    void neverHoldsBackThePeakRate() {
        assertThat(countThrottledMillis(8000, true)).isZero();
    }

    @Test
    void holdsBackAFloodForAtMostHalfOfTheTime() {
        assertThat(countThrottledMillis(1 << 20, true)).isBetween(4900, 5000);
        assertThat(countThrottledMillis(1 << 20, false)).isZero();
    }

    @Test
    void slowsDeferredAppendsUntilASlowFollowerGains() {
        int offeredBytesPerMilli = 60_000;
        int followerBytesPerMilli = 20_000;
        AppendThrottle throttle = new AppendThrottle(256 << 10);
        CatchUpTrend trend = new CatchUpTrend();
        long waitingBytes = 0;
        long logBytes = 100 << 20;
        long followerBytes = 0;
        int nowMillis = 0;
        for (; nowMillis < 300_000 && followerBytes < logBytes; nowMillis++) {
            trend.addSample(nowMillis, true, followerBytes, logBytes);
            throttle.tick(nowMillis, trend.needsThrottle(), trend.isFailing());
            waitingBytes += offeredBytesPerMilli;
            while (waitingBytes > 0 && !throttle.isExceeded(nowMillis)) {
                throttle.addAppendedBytes(offeredBytesPerMilli);
                waitingBytes -= offeredBytesPerMilli;
                logBytes += offeredBytesPerMilli;
            }
            followerBytes += followerBytesPerMilli;
        }
        assertThat(followerBytes).isGreaterThanOrEqualTo(logBytes);

        throttle.tick(nowMillis + 250, false, false);
        throttle.addAppendedBytes(Integer.MAX_VALUE);
        assertThat(throttle.isExceeded(nowMillis + 250)).isFalse();
    }

    private static int countThrottledMillis(int bytesPerMilli, boolean isNeeded) {
        AppendThrottle throttle = new AppendThrottle(256 << 10);
        int throttledMillis = 0;
        for (int nowMillis = 0; nowMillis < 10_000; nowMillis++) {
            throttle.tick(nowMillis, isNeeded, false);
            if (throttle.isExceeded(nowMillis)) {
                throttledMillis++;
            } else {
                throttle.addAppendedBytes(bytesPerMilli);
            }
        }
        return throttledMillis;
    }
}
