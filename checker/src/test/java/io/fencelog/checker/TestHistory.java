package io.fencelog.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.checker.history.Answer;
import io.fencelog.checker.history.Answer.Result;
import io.fencelog.checker.history.Event;
import io.fencelog.checker.history.FaultEffect;
import io.fencelog.checker.history.HistoryFileWriter;
import io.fencelog.checker.history.Operation;
import io.fencelog.checker.history.RequestKey;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Builds a two-shard history. Accounts 4 and 5 are on shard 0, and account 1 is on shard 1; each starts with 100. */
final class TestHistory {
    static final long PAYER = 4;
    static final long PAYEE = 5;
    static final long REMOTE_PAYEE = 1;
    static final long SECOND = 1_000_000;

    private final Path file;
    private final List<Event> events = new ArrayList<>();
    private final long[] endOffsets = new long[2];
    private final long[] retainedOffsets = new long[2];
    private long nextTransferId = 1000;

    TestHistory(Path directory) {
        file = directory.resolve("history");
        addEvents(
                new Event.InitialBalance(0, PAYER, 100),
                new Event.InitialBalance(0, PAYEE, 100),
                new Event.InitialBalance(1, REMOTE_PAYEE, 100));
    }

    static RequestKey createKey(String clientId, long sequence) {
        return new RequestKey(clientId, 0, 1, sequence);
    }

    static Operation createTransfer(long creditAccount, long amount) {
        return new Operation(Operation.Kind.TRANSFER, PAYER, creditAccount, amount, 0, 7);
    }

    static Answer createPosted(long offset) {
        return Answer.of(offset, Result.OK, 0);
    }

    void addEvents(Event... added) {
        events.addAll(List.of(added));
    }

    void addWrite(RequestKey key, long amount, long invokeMicros, long completeMicros, Answer answer) {
        addEvents(new Event.Write(
                key, nextTransferId++, createTransfer(PAYEE, amount), invokeMicros, completeMicros, answer));
    }

    /** Appends a record to the final log of its shard, and returns the matching answer. */
    Answer appendRecord(RequestKey key, Operation operation, Result result, long pairNumber) {
        return appendRecord(key, operation, result, pairNumber == 0 ? List.of() : List.of(pairNumber));
    }

    Answer appendRecord(RequestKey key, Operation operation, Result result, List<Long> pairNumbers) {
        Answer answer = new Answer(Answer.State.COMMITTED, endOffsets[key.shard()]++, result, pairNumbers);
        addEvents(new Event.Logged(key, operation, answer));
        return answer;
    }

    Answer appendTransfer(RequestKey key, long amount) {
        return appendRecord(key, createTransfer(PAYEE, amount), Result.OK, 0);
    }

    /** Adds a transfer from {@link #PAYER} to {@link #PAYEE} that is both acknowledged and logged. */
    void commitTransfer(RequestKey key, long amount, long invokeMicros, long completeMicros) {
        addWrite(key, amount, invokeMicros, completeMicros, appendTransfer(key, amount));
    }

    void addFault(FaultEffect effect, long fromMicros, long toMicros, int... nodeIds) {
        for (int nodeId : nodeIds) {
            addEvents(new Event.NodeFault(nodeId, effect, fromMicros, fromMicros, toMicros, toMicros));
        }
    }

    /** Removes the records so far from the final log of shard 0. */
    void trimLog() {
        trimLog(0);
    }

    void trimLog(int shard) {
        trimLogDuringScan(shard, 0);
    }

    /** Like {@link #trimLog(int)}, but the history keeps the records below {@code scannedOffset}. */
    void trimLogDuringScan(int shard, long scannedOffset) {
        events.removeIf(event -> event instanceof Event.Logged logged
                && logged.shard() == shard
                && logged.answer().offset() >= scannedOffset);
        retainedOffsets[shard] = endOffsets[shard];
    }

    CheckReport checkHistory() throws IOException {
        try (HistoryFileWriter writer = new HistoryFileWriter(file)) {
            events.forEach(writer::add);
            for (int shard = 0; shard < endOffsets.length; shard++) {
                writer.add(new Event.ShardStart(shard, List.of(1, 2, 3, 4, 5), 0, 0));
                writer.add(new Event.ShardEnd(shard, retainedOffsets[shard], endOffsets[shard], endOffsets[shard]));
            }
        }
        return HistoryChecker.checkFile(file);
    }

    void assertNoViolation() throws IOException {
        assertThat(checkHistory().examples()).isEmpty();
    }

    /** Asserts that the history has exactly one violation. */
    void assertViolation(Promise promise, String messagePart) throws IOException {
        assertThat(checkHistory().examples()).singleElement().satisfies(violation -> {
            assertThat(violation.promise()).isEqualTo(promise);
            assertThat(violation.message()).contains(messagePart);
        });
    }
}
