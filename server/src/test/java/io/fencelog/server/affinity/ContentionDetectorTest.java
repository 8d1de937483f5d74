package io.fencelog.server.affinity;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ContentionDetectorTest {
    private final ContentionDetector detector = new ContentionDetector();
    private long waitNanos;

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

    private void recordScans(int scanCount, long waitMillisPerThread) {
        for (int scan = 0; scan < scanCount; scan++) {
            waitNanos += TimeUnit.MILLISECONDS.toNanos(waitMillisPerThread);
            detector.recordScan(Map.of(1, waitNanos, 2, waitNanos));
        }
    }
}
