package io.fencelog.checker;

import static io.fencelog.checker.TestHistory.PAYEE;
import static io.fencelog.checker.TestHistory.createKey;
import static io.fencelog.checker.TestHistory.createPosted;
import static io.fencelog.checker.TestHistory.createTransfer;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.checker.history.Answer;
import io.fencelog.checker.history.Event;
import io.fencelog.checker.history.Operation;
import io.fencelog.checker.history.RequestKey;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RequestChecksTest {
    private static final RequestKey FIRST = createKey("a", 1);
    private static final RequestKey SECOND = createKey("a", 2);
    private static final RequestKey KEYED = new RequestKey("key", 0, 800_000_000_000_000_009L, 7);

    private final TestHistory history;

    RequestChecksTest(@TempDir Path directory) {
        history = new TestHistory(directory);
    }

    @Test
    void acceptsResendAfterNever() throws IOException {
        history.addEvents(
                new Event.Write(FIRST, 1, createTransfer(PAYEE, 5), 0, 10, Answer.UNKNOWN),
                new Event.Resolve(FIRST, 11, 12, Answer.NEVER),
                new Event.Write(SECOND, 1, createTransfer(PAYEE, 5), 13, 14, history.appendTransfer(SECOND, 5)),
                new Event.Resolve(SECOND, 15, 16, createPosted(0)),
                new Event.FinalBalance(0, PAYEE, 105));
        assertThat(history.checkHistory()).isEqualTo(new CheckReport(4, 1, 0, 1, 0, 0, 0, 0, 0, Map.of(), List.of()));
    }

    @Test
    void reportsGhostWriteWithBothRequests() throws IOException {
        history.appendTransfer(FIRST, 5);
        history.addEvents(
                new Event.Write(FIRST, 1, createTransfer(PAYEE, 5), 0, 10, Answer.UNKNOWN),
                new Event.Write(SECOND, 1, createTransfer(PAYEE, 5), 13, 14, history.appendTransfer(SECOND, 5)));
        history.assertViolation(Promise.AT_MOST_ONCE, "under two request IDs");
        assertThat(history.checkHistory().formatSummary()).contains("request=a:0:1:1", "request=a:0:1:2");
    }

    @Test
    void failsOnWriteWithoutVerdict() throws IOException {
        history.addWrite(FIRST, 5, 0, 10, Answer.UNKNOWN);
        CheckReport report = history.checkHistory();
        assertThat(report.unsettled()).isEqualTo(1);
        assertThat(report.isPassed()).isFalse();
    }

    @Test
    void reportsRequestAppliedTwice() throws IOException {
        history.commitTransfer(FIRST, 5, 0, 10);
        history.appendTransfer(FIRST, 5);
        history.assertViolation(Promise.AT_MOST_ONCE, "at two offsets");
    }

    @Test
    void reportsRecordThatWasNotSent() throws IOException {
        history.commitTransfer(FIRST, 5, 0, 10);
        history.appendTransfer(SECOND, 5);
        history.assertViolation(Promise.AT_MOST_ONCE, "did not send");
    }

    @Test
    void acceptsRepeatedAndUnorderedKeys() throws IOException {
        history.addEvents(new Event.Resolve(KEYED, 1, 2, Answer.UNKNOWN));
        history.commitTransfer(KEYED, 5, 0, 10);
        history.commitTransfer(new RequestKey("key", 0, KEYED.epoch() - 1, 1), 5, 11, 12);
        history.addWrite(KEYED, 5, 13, 14, createPosted(0));
        history.assertNoViolation();
    }

    @Test
    void reportsKeyAppliedTwice() throws IOException {
        history.commitTransfer(KEYED, 5, 0, 10);
        history.appendTransfer(KEYED, 5);
        history.assertViolation(Promise.AT_MOST_ONCE, "at two offsets");
    }

    @Test
    void reportsRepetitionWithAnotherResult() throws IOException {
        history.commitTransfer(KEYED, 5, 0, 10);
        history.addWrite(KEYED, 5, 11, 12, Answer.of(0, Answer.Result.INSUFFICIENT_FUNDS, 0));
        history.assertViolation(Promise.FINAL_VERDICT, "changed");
    }

    @Test
    void reportsLookupThatMissesASettledKey() throws IOException {
        history.commitTransfer(KEYED, 5, 0, 10);
        history.addEvents(new Event.Resolve(KEYED, 11, 12, Answer.UNKNOWN));
        history.assertViolation(Promise.LINEARIZABLE_READ, "missed a key");
    }

    @Test
    void reportsLostWrite() throws IOException {
        history.addWrite(FIRST, 5, 0, 10, createPosted(0));
        history.assertViolation(Promise.DURABILITY, "missing from the final log");
    }

    @Test
    void reportsResolvedCommitThatWasNeitherSentNorLogged() throws IOException {
        history.addEvents(new Event.Resolve(FIRST, 0, 10, createPosted(0)));
        history.assertViolation(Promise.DURABILITY, "missing from the final log");
    }

    @Test
    void reportsOverwrittenWrite() throws IOException {
        history.addWrite(FIRST, 5, 0, 10, createPosted(0));
        history.commitTransfer(createKey("b", 1), 6, 0, 10);
        history.assertViolation(Promise.DURABILITY, "another request holds the offset");
    }

    @Test
    void reportsChangedPayload() throws IOException {
        Operation damaged = new Operation(Operation.Kind.TRANSFER, TestHistory.PAYER, PAYEE, 5, 0, 8);
        history.addWrite(FIRST, 5, 0, 10, history.appendRecord(FIRST, damaged, Answer.Result.OK, 0));
        history.assertViolation(Promise.DURABILITY, "differs from the one that was sent");
    }

    @Test
    void reportsGapInLog() throws IOException {
        history.addEvents(new Event.ShardEnd(0, 0, 1, 1));
        history.assertViolation(Promise.DURABILITY, "no record at offset=0");
    }

    @Test
    void reportsTrimmedVerdictWithoutTrim() throws IOException {
        history.addWrite(FIRST, 5, 0, 10, Answer.DETAILS_TRIMMED);
        history.assertViolation(Promise.DURABILITY, "only 0 trimmed offsets");
    }

    @Test
    void reportsRecordAppliedAfterNever() throws IOException {
        history.addWrite(FIRST, 5, 0, 10, Answer.NEVER);
        history.appendTransfer(FIRST, 5);
        history.assertViolation(Promise.FINAL_VERDICT, "answered never");
    }

    @Test
    void reportsVerdictThatChangesAfterTrim() throws IOException {
        history.commitTransfer(FIRST, 5, 0, 10);
        history.trimLog();
        history.addEvents(new Event.Resolve(FIRST, 20, 30, Answer.DETAILS_TRIMMED));
        history.assertNoViolation();
        history.addEvents(new Event.Resolve(FIRST, 40, 50, Answer.NEVER));
        history.assertViolation(Promise.FINAL_VERDICT, "both committed and never");
    }

    @Test
    void reportsChangedOffset() throws IOException {
        history.commitTransfer(FIRST, 5, 0, 10);
        history.addEvents(new Event.Resolve(FIRST, 20, 30, createPosted(1)));
        history.assertViolation(Promise.FINAL_VERDICT, "offset or result");
    }

    @Test
    void reportsReorderedSequences() throws IOException {
        history.commitTransfer(SECOND, 5, 1, 10);
        history.commitTransfer(FIRST, 5, 0, 10);
        history.assertViolation(Promise.ORDER, "higher epoch or sequence");
    }

    @Test
    void reportsRecordOfFencedEpoch() throws IOException {
        history.commitTransfer(new RequestKey("a", 0, 2, 1), 5, 1, 10);
        history.commitTransfer(SECOND, 5, 0, 10);
        history.assertViolation(Promise.ORDER, "higher epoch or sequence");
    }

    @Test
    void reportsOffsetsThatContradictRealTime() throws IOException {
        history.commitTransfer(FIRST, 5, 20, 30);
        history.commitTransfer(createKey("b", 1), 5, 0, 10);
        history.assertViolation(Promise.ORDER, "acknowledged before it was sent");
    }

    @Test
    void countsAllViolationsAndKeepsFewExamples() throws IOException {
        LongStream.rangeClosed(1, 50)
                .forEach(sequence -> history.addWrite(createKey("a", sequence), 1, 0, 10, createPosted(sequence)));
        CheckReport report = history.checkHistory();
        assertThat(report.violationCounts()).isEqualTo(Map.of(Promise.DURABILITY, 50L));
        assertThat(report.examples()).hasSize(3);
    }
}
