package io.fencelog.checker;

import static io.fencelog.checker.TestHistory.SECOND;
import static io.fencelog.checker.TestHistory.createKey;

import io.fencelog.checker.history.FaultEffect;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A shard that commits continuously, but only after its clients' timeout. */
class LateWritesTest {
    private final TestHistory history;

    LateWritesTest(@TempDir Path directory) {
        history = new TestHistory(directory);
    }

    @Test
    void reportsLateWritesBesideAHealthyMajority() throws IOException {
        history.addFault(FaultEffect.IMPAIRED, 0, 30 * SECOND, 1);
        commitEachSecond(10, 3 * SECOND);
        history.assertViolation(Promise.WRITE_AVAILABILITY, "within 2000 ms");
    }

    @Test
    void acceptsWritesWithinTheClientTimeout() throws IOException {
        history.addFault(FaultEffect.IMPAIRED, 0, 30 * SECOND, 1);
        commitEachSecond(10, 2 * SECOND);
        history.assertNoViolation();
    }

    @Test
    void acceptsLateWritesWhileTheMajorityNeedsAnImpairedNode() throws IOException {
        history.addFault(FaultEffect.IMPAIRED, 0, 30 * SECOND, 1);
        history.addFault(FaultEffect.DOWN, 0, 30 * SECOND, 2, 3);
        commitEachSecond(10, 3 * SECOND);
        history.assertNoViolation();
    }

    private void commitEachSecond(int count, long latencyMicros) {
        for (long sequence = 1; sequence <= count; sequence++) {
            history.commitTransfer(createKey("a", sequence), 5, sequence * SECOND, sequence * SECOND + latencyMicros);
        }
    }
}
