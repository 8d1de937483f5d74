package io.fencelog.server.affinity;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ContentionDetectorTest {
    private final ContentionDetector detector = new ContentionDetector();
    private long waitNanos;
    private long wakeUpCount;

    @Test
    void reportsContentionAtStartAndAfterLongWaits() {
        recordScans(ContentionDetector.REQUIRED_QUIET_SCANS - 1, 100);
        assertThat(detector.isContended()).isTrue();
        recordScans(1, 100);
        assertThat(detector.isContended()).isFalse();

        recordScans(1, 300);
        assertThat(detector.isContended()).isTrue();
        recordScans(ContentionDetector.REQUIRED_QUIET_SCANS, 100);
        assertThat(detector.isContended()).isFalse();
    }

    /** The third thread's many short waits must neither count as contention nor hide it. */
    private void recordScans(int scanCount, long waitMillisPerThread) {
        for (int scan = 0; scan < scanCount; scan++) {
            waitNanos += TimeUnit.MILLISECONDS.toNanos(waitMillisPerThread);
            wakeUpCount += 20_000;
            detector.recordScan(List.of(
                    new NativeThread(1, "compiler", waitNanos, 0),
                    new NativeThread(2, "collector", waitNanos, 0),
                    new NativeThread(3, "wal", wakeUpCount * ContentionDetector.WAKE_UP_NANOS / 2, wakeUpCount)));
        }
    }
}
