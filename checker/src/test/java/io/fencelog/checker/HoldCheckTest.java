package io.fencelog.checker;

import static io.fencelog.checker.TestHistory.PAYEE;
import static io.fencelog.checker.TestHistory.PAYER;
import static io.fencelog.checker.TestHistory.SECOND;
import static io.fencelog.checker.TestHistory.createKey;

import io.fencelog.checker.history.Answer.Result;
import io.fencelog.checker.history.Event;
import io.fencelog.checker.history.Operation;
import io.fencelog.checker.history.Operation.Kind;
import io.fencelog.checker.history.RequestKey;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** At time 0, hold 1 reserves 60 of the payer's 100 for a minute. */
class HoldCheckTest {
    private final TestHistory history;
    private long sequence;
    private long nowMicros;

    HoldCheckTest(@TempDir Path directory) {
        history = new TestHistory(directory);
        commitOperation(Kind.HOLD, 1, 60, Result.OK);
    }

    @Test
    void acceptsOneCaptureThatReleasesTheRest() throws IOException {
        commitOperation(Kind.WITHDRAWAL, 0, 41, Result.INSUFFICIENT_FUNDS);
        commitOperation(Kind.CAPTURE, 1, 61, Result.EXCEEDS_HOLD);
        commitOperation(Kind.CAPTURE, 1, 50, Result.OK);
        commitOperation(Kind.VOID, 1, 0, Result.HOLD_NOT_FOUND);
        commitOperation(Kind.WITHDRAWAL, 0, 50, Result.OK);
        history.addEvents(new Event.FinalBalance(0, PAYER, 0), new Event.FinalBalance(0, PAYEE, 150));
        history.assertNoViolation();
    }

    @Test
    void acceptsAnExpiryAfterTheTimeout() throws IOException {
        nowMicros = 61 * SECOND;
        commitOperation(Kind.WITHDRAWAL, 0, 100, Result.OK);
        commitOperation(Kind.CAPTURE, 1, 1, Result.HOLD_NOT_FOUND);
        history.assertNoViolation();
    }

    @Test
    void reportsAnExpiryBeforeTheTimeout() throws IOException {
        commitOperation(Kind.CAPTURE, 1, 1, Result.HOLD_NOT_FOUND);
        history.assertViolation(Promise.LEDGER, "expected result=OK");
    }

    @Test
    void reportsADebitOfTheHeldAmount() throws IOException {
        commitOperation(Kind.WITHDRAWAL, 0, 41, Result.OK);
        history.assertViolation(Promise.LEDGER, "expected result=INSUFFICIENT_FUNDS");
    }

    @Test
    void reportsASecondCapture() throws IOException {
        commitOperation(Kind.CAPTURE, 1, 10, Result.OK);
        commitOperation(Kind.CAPTURE, 1, 10, Result.OK);
        history.assertViolation(Promise.LEDGER, "expected result=HOLD_NOT_FOUND");
    }

    @Test
    void reportsAHoldAfterItsVoid() throws IOException {
        commitOperation(Kind.VOID, 2, 0, Result.HOLD_NOT_FOUND);
        commitOperation(Kind.HOLD, 2, 10, Result.OK);
        history.assertViolation(Promise.LEDGER, "a hold committed after its void");
    }

    private void commitOperation(Kind kind, long holdId, long amount, Result result) {
        RequestKey key = createKey("a", ++sequence);
        Operation operation = new Operation(
                kind,
                PAYER,
                kind == Kind.HOLD ? 60_000 : PAYEE,
                amount,
                0,
                0,
                new Operation.Details("", List.of(), holdId));
        history.addEvents(new Event.Write(
                key, sequence, operation, nowMicros, nowMicros + 10, history.appendRecord(key, operation, result, 0)));
        nowMicros += 20;
    }
}
