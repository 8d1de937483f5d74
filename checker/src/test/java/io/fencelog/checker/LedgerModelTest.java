package io.fencelog.checker;

import static io.fencelog.checker.TestHistory.PAYEE;
import static io.fencelog.checker.TestHistory.PAYER;
import static io.fencelog.checker.TestHistory.REMOTE_PAYEE;
import static io.fencelog.checker.TestHistory.createKey;
import static io.fencelog.checker.TestHistory.createTransfer;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.checker.history.Answer;
import io.fencelog.checker.history.Answer.Result;
import io.fencelog.checker.history.Event;
import io.fencelog.checker.history.Operation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LedgerModelTest {
    private final TestHistory history;

    LedgerModelTest(@TempDir Path directory) {
        history = new TestHistory(directory);
    }

    @Test
    void acceptsRefusalsThatMoveNothing() throws IOException {
        history.appendRecord(createKey("a", 1), createTransfer(PAYEE, 101), Result.INSUFFICIENT_FUNDS, 0);
        history.appendRecord(createKey("a", 2), createDeposit(PAYER, Long.MAX_VALUE), Result.OVERFLOW, 0);
        history.appendRecord(createKey("a", 3), createDeposit(REMOTE_PAYEE, 1), Result.WRONG_SHARD, 0);
        history.appendRecord(createKey("a", 4), createTransfer(PAYER, 100), Result.OK, 0);
        history.appendRecord(createKey("a", 5), createDeposit(PAYEE, 1), Result.OK, 0);
        history.addEvents(new Event.FinalBalance(0, PAYER, 100), new Event.FinalBalance(0, PAYEE, 101));
        history.assertNoViolation();
    }

    @Test
    void reportsOverdraft() throws IOException {
        history.commitTransfer(createKey("a", 1), 101, 0, 10);
        history.assertViolation(Promise.LEDGER, "expected result=INSUFFICIENT_FUNDS");
    }

    @Test
    void reportsWrongBalanceAlthoughLogIsTrimmed() throws IOException {
        history.commitTransfer(createKey("a", 1), 5, 0, 10);
        history.trimLog();
        history.commitTransfer(createKey("a", 2), 6, 20, 30);
        history.addEvents(new Event.FinalBalance(0, PAYEE, 111), new Event.FinalBalance(0, PAYER, 94));
        history.assertViolation(Promise.LEDGER, "expected final balance=89");
    }

    @Test
    void countsBalancesThatTrimmedDetailsLeaveUnknown() throws IOException {
        history.appendTransfer(createKey("a", 1), 5);
        history.trimLog();
        history.addWrite(createKey("a", 1), 5, 0, 10, Answer.DETAILS_TRIMMED);
        history.addEvents(
                new Event.FinalBalance(0, PAYER, 95),
                new Event.InitialBalance(0, 6, 3),
                new Event.FinalBalance(0, 6, 3));
        assertThat(history.checkHistory()).isEqualTo(new CheckReport(1, 0, 0, 1, 1, 0, 0, 0, 0, Map.of(), List.of()));
    }

    @Test
    void reportsSkippedPairNumber() throws IOException {
        history.appendRecord(createKey("a", 1), createTransfer(REMOTE_PAYEE, 5), Result.OK, 2);
        history.assertViolation(Promise.LEDGER, "pairNumber=1");
    }

    private static Operation createDeposit(long account, long amount) {
        return new Operation(Operation.Kind.DEPOSIT, account, 0, amount, 0, 0);
    }
}
