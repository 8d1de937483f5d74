package io.fencelog.harness.bench.context;

import io.fencelog.api.Committed;
import io.fencelog.api.LogRecord;
import io.fencelog.api.Never;
import io.fencelog.api.Outcome;
import io.fencelog.api.RequestId;
import io.fencelog.api.Verdict;
import io.fencelog.checker.SampleChecker;
import io.fencelog.checker.history.Answer;
import io.fencelog.checker.history.Event;
import io.fencelog.checker.history.HistoryFileWriter;
import io.fencelog.checker.history.Operation;
import io.fencelog.checker.history.RequestKey;
import io.fencelog.harness.bench.workload.Transfer;
import io.fencelog.ledger.LedgerResult;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Translates what clients send and receive into the checker's events. An operation completes when it is recorded. Thread-safe. */
public final class Recorder {
    /** The history stays in memory up to this size, so that a short run's file writes do not disturb the servers' disk. */
    public static final long MAX_BUFFERED_BYTES = Runtime.getRuntime().maxMemory() / 4;

    private final HistoryFileWriter history;
    private final @Nullable SampleChecker sampleChecker;
    private final Consumer<Event> eventConsumer;
    private final RunClock clock;
    private final DeferredEvents deferredEvents;

    /** With a {@code sampleChecker}, the events go there instead of the history. */
    Recorder(HistoryFileWriter history, @Nullable SampleChecker sampleChecker, RunClock clock) {
        this.history = history;
        this.clock = clock;
        this.sampleChecker = sampleChecker;
        eventConsumer = sampleChecker == null ? history::add : sampleChecker::addEvent;
        deferredEvents = new DeferredEvents(eventConsumer);
    }

    /** Records one request of a transfer. Record every request of a session, or none. */
    public void recordWrite(Transfer transfer, RequestId id, long invokeMicros, Outcome outcome) {
        long completeMicros = clock.getMicros();
        deferredEvents.add(() -> new Event.Write(
                toKey(id), transfer.id(), toOperation(transfer, id), invokeMicros, completeMicros, toAnswer(outcome)));
    }

    /** Also records the lookup of an idempotency key, whose outcome is unknown if the key was absent. */
    public void recordResolve(RequestId id, long invokeMicros, Outcome outcome) {
        long completeMicros = clock.getMicros();
        deferredEvents.add(() -> new Event.Resolve(toKey(id), invokeMicros, completeMicros, toAnswer(outcome)));
    }

    /** Records the Resolve that settles a request of {@code transfer} whose outcome was unknown. */
    public void recordSettlement(Transfer transfer, long invokeMicros, Verdict verdict) {
        if (sampleChecker == null) {
            recordResolve(verdict.requestId(), invokeMicros, verdict);
        } else {
            recordWrite(transfer, verdict.requestId(), invokeMicros, verdict);
        }
    }

    /** Records a Resolve or a lookup that was sent after its request had the verdict {@code settled}. */
    public void recordRepeatedResolve(Verdict settled, long invokeMicros, Outcome outcome) {
        if (sampleChecker == null) {
            recordResolve(settled.requestId(), invokeMicros, outcome);
        } else {
            sampleChecker.addRepeatedResolve(
                    toAnswer(settled),
                    new Event.Resolve(toKey(settled.requestId()), invokeMicros, clock.getMicros(), toAnswer(outcome)));
        }
    }

    public void recordRead(int shard, long account, long invokeMicros, long balance) {
        long completeMicros = clock.getMicros();
        deferredEvents.add(() -> new Event.Read(shard, account, invokeMicros, completeMicros, balance));
    }

    public void recordDelivery(int subscriber, long expectedOffset, LogRecord record) {
        deferredEvents.add(() -> new Event.Delivery(
                toKey(record.requestId()),
                subscriber,
                expectedOffset,
                record.offset(),
                computeChecksum(record.key(), record.payload())));
    }

    public void recordLogged(LogRecord record) {
        history.add(new Event.Logged(
                toKey(record.requestId()), toOperation(record), toAnswer(record.offset(), record.result())));
    }

    public void recordEvent(Event event) {
        eventConsumer.accept(event);
    }

    /** Bounds the history's memory. It may write to the file, so an I/O thread must not call it. */
    public void spillHistory() {
        try {
            history.spill(MAX_BUFFERED_BYTES);
        } catch (IOException e) {
            throw createHistoryError(e);
        }
    }

    /** Writes every event that was recorded before, and ends the file. */
    public void finishHistory() throws IOException {
        deferredEvents.flush();
        history.close();
    }

    public static UncheckedIOException createHistoryError(IOException cause) {
        return new UncheckedIOException("cannot write the history file: " + cause, cause);
    }

    private static RequestKey toKey(RequestId id) {
        return new RequestKey(id.clientId(), id.shard(), id.epoch(), id.sequence());
    }

    private static Answer toAnswer(Outcome outcome) {
        if (outcome instanceof Committed committed) {
            return committed.detailsTrimmed()
                    ? Answer.DETAILS_TRIMMED
                    : toAnswer(committed.offset(), committed.result());
        }
        return outcome instanceof Never ? Answer.NEVER : Answer.UNKNOWN;
    }

    private static Answer toAnswer(long offset, byte[] resultBytes) {
        LedgerResult result = LedgerResult.decode(resultBytes);
        return new Answer(
                Answer.State.COMMITTED,
                offset,
                Answer.Result.valueOf(result.status().name()),
                result.pairNumbers().stream().filter(number -> number != 0).toList());
    }

    private static Operation toOperation(Transfer transfer, RequestId id) {
        if (transfer.card() != null) {
            return toOperation(
                    new LogRecord(0, id, 0, transfer.key(), transfer.payload(), new byte[0], transfer.findHoldKey()));
        }
        return new Operation(
                Operation.Kind.TRANSFER,
                transfer.debitAccount(),
                transfer.creditAccount(),
                transfer.amount(),
                0,
                computeChecksum(transfer.key(), transfer.payload()));
    }

    private static Operation toOperation(LogRecord record) {
        int checksum = computeChecksum(record.key(), record.payload());
        return RecordedOperations.decodeRecord(record, checksum);
    }

    private static int computeChecksum(byte[] key, byte[] payload) {
        CRC32C checksum = new CRC32C();
        checksum.update(key, 0, key.length);
        checksum.update(payload, 0, payload.length);
        return (int) checksum.getValue();
    }
}
