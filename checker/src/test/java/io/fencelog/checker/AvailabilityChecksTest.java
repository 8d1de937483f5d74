package io.fencelog.checker;

import static io.fencelog.checker.TestHistory.PAYER;
import static io.fencelog.checker.TestHistory.SECOND;
import static io.fencelog.checker.TestHistory.createKey;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.checker.history.Answer;
import io.fencelog.checker.history.Event;
import io.fencelog.checker.history.FaultEffect;
import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AvailabilityChecksTest {
    private final TestHistory history;

    AvailabilityChecksTest(@TempDir Path directory) {
        history = new TestHistory(directory);
    }

    @Test
    void reportsWriteCommittedWithoutMajority() throws IOException {
        history.commitTransfer(createKey("a", 1), 5, 2 * SECOND, 3 * SECOND);
        history.addFault(FaultEffect.DOWN, SECOND, 4 * SECOND, 1, 2);
        history.addFault(FaultEffect.IMPAIRED, SECOND, 4 * SECOND, 4);
        history.addFault(FaultEffect.ISOLATED, SECOND, 4 * SECOND, 2, 6);
        history.assertNoViolation();
        history.addFault(FaultEffect.ISOLATED, SECOND, 4 * SECOND, 3);
        history.assertViolation(Promise.MINORITY_REFUSAL, "no majority");
    }

    @Test
    void acceptsRepeatedVerdictWithoutMajorityOnlyIfItWasKnown() throws IOException {
        history.addFault(FaultEffect.DOWN, SECOND, 4 * SECOND, 1, 2, 3);
        Answer known = history.appendTransfer(createKey("a", 1), 5);
        history.addWrite(createKey("a", 1), 5, 2 * SECOND, 3 * SECOND, known);
        history.addWrite(createKey("a", 1), 5, 0, 10, known);
        history.assertNoViolation();
        history.addWrite(createKey("a", 2), 5, 20, 30, Answer.UNKNOWN);
        history.commitTransfer(createKey("a", 2), 5, 2 * SECOND, 3 * SECOND);
        history.assertViolation(Promise.MINORITY_REFUSAL, "no majority");
    }

    @Test
    void reportsReadOnlyIfWhollyInsideOutage() throws IOException {
        history.addFault(FaultEffect.DOWN, SECOND, 4 * SECOND, 1, 2, 3);
        history.addEvents(
                new Event.Read(0, PAYER, SECOND - 1, 2 * SECOND, 100),
                new Event.Read(0, PAYER, 2 * SECOND, 4 * SECOND + 1, 100));
        history.assertNoViolation();
        history.addEvents(new Event.Read(0, PAYER, 2 * SECOND, 3 * SECOND, 100));
        history.assertViolation(Promise.MINORITY_REFUSAL, "no majority");
    }

    @Test
    void reportsReadServedByIsolatedNode() throws IOException {
        history.addFault(FaultEffect.ISOLATED, SECOND, 4 * SECOND, 1);
        history.addEvents(
                new Event.NodeRead(0, 1, 2 * SECOND, 3 * SECOND, false),
                new Event.NodeRead(0, 2, 2 * SECOND, 3 * SECOND, true));
        history.assertNoViolation();
        history.addEvents(new Event.NodeRead(0, 1, 2 * SECOND, 3 * SECOND, true));
        history.assertViolation(Promise.MINORITY_REFUSAL, "no majority");
    }

    @Test
    void acceptsWriteWithinFiveSecondsOfMajority() throws IOException {
        history.addFault(FaultEffect.DOWN, 0, 20 * SECOND, 1, 2, 3);
        history.commitTransfer(createKey("a", 1), 5, SECOND, 25 * SECOND);
        history.assertNoViolation();
    }

    @Test
    void reportsLateWriteWithBareMajority() throws IOException {
        history.addFault(FaultEffect.DOWN, 0, 60 * SECOND, 1, 2);
        history.addFault(FaultEffect.DOWN, 0, 20 * SECOND, 3);
        history.commitTransfer(createKey("a", 1), 5, SECOND, 25 * SECOND + 10_000);
        history.assertViolation(Promise.WRITE_AVAILABILITY, "for 5009 ms");
    }

    @Test
    void countsAStallFromTheStartOfTheProcesses() throws IOException {
        for (int nodeId = 1; nodeId <= 5; nodeId++) {
            history.addEvents(
                    new Event.NodeFault(nodeId, FaultEffect.DOWN, 0, 0, 20 * SECOND, 23 * SECOND),
                    new Event.StatusProbe(nodeId, SECOND, 23 * SECOND, true));
        }
        history.commitTransfer(createKey("a", 1), 5, SECOND, 25 * SECOND + 10_000);
        history.assertViolation(Promise.WRITE_AVAILABILITY, "for 5009 ms");
    }

    @Test
    void measuresAStallWithinTheLimit() throws IOException {
        history.commitTransfer(createKey("a", 1), 5, SECOND, 4 * SECOND);
        assertThat(history.checkHistory().maxWriteStallMs()).isEqualTo(3000);
    }

    @Test
    void reportsStallAcrossNeverVerdicts() throws IOException {
        for (long sequence = 1; sequence <= 3; sequence++) {
            history.addWrite(
                    createKey("a", sequence),
                    5,
                    sequence * 2 * SECOND + 5000,
                    (sequence + 1) * 2 * SECOND,
                    Answer.NEVER);
        }
        history.assertViolation(Promise.WRITE_AVAILABILITY, "acknowledged none");
    }

    @Test
    void countsAStallUntilTheNeverVerdictOfAnUnknownWrite() throws IOException {
        history.addWrite(createKey("a", 1), 5, SECOND, 4 * SECOND, Answer.UNKNOWN);
        history.addEvents(new Event.Resolve(createKey("a", 1), 4 * SECOND, 8 * SECOND, Answer.NEVER));
        history.commitTransfer(createKey("a", 2), 5, 8 * SECOND, 9 * SECOND);
        history.assertViolation(Promise.WRITE_AVAILABILITY, "for 8000 ms");
    }

    @Test
    void acceptsIdleShard() throws IOException {
        history.commitTransfer(createKey("a", 1), 5, 0, 10);
        history.commitTransfer(createKey("a", 2), 5, 30 * SECOND, 31 * SECOND);
        history.assertNoViolation();
    }

    @Test
    void reportsSlowStatusUnlessNodeWasDown() throws IOException {
        history.addEvents(new Event.StatusProbe(1, 0, 2 * SECOND, true));
        history.addFault(FaultEffect.ISOLATED, 0, 2 * SECOND, 1);
        history.assertViolation(Promise.STATUS_AVAILABILITY, "for 2000 ms");
        history.addFault(FaultEffect.DOWN, SECOND / 2, 2 * SECOND, 1);
        history.assertNoViolation();
        assertThat(history.checkHistory().maxStatusMs()).isEqualTo(500);
    }

    @Test
    void reportsCrashedNodeThatRefusesConnections() throws IOException {
        LongStream.range(0, 4)
                .forEach(index ->
                        history.addEvents(new Event.StatusProbe(1, index * SECOND / 2, index * SECOND / 2 + 1, false)));
        history.assertViolation(Promise.STATUS_AVAILABILITY, "for 1500 ms");
    }
}
