package io.fencelog.checker;

import static io.fencelog.checker.TestHistory.REMOTE_PAYEE;
import static io.fencelog.checker.TestHistory.createKey;
import static io.fencelog.checker.TestHistory.createTransfer;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.checker.history.Answer.Result;
import io.fencelog.checker.history.Event;
import io.fencelog.checker.history.Operation;
import io.fencelog.checker.history.RequestKey;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Shard 0 pays 5 and then 7 to an account of shard 1. */
class CreditCheckTest {
    private static final long BYSTANDER = 2;

    private final TestHistory history;
    private long sequence;

    CreditCheckTest(@TempDir Path directory) {
        history = new TestHistory(directory);
        history.addEvents(new Event.InitialBalance(1, BYSTANDER, 100));
        commitTransfer(1, 5);
        commitTransfer(2, 7);
        appendCredit(Operation.Kind.CREDIT, 1, REMOTE_PAYEE, 5, Result.OK);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void acceptsCorrectCredits(int trimmedCount) throws IOException {
        trimLogsIf(trimmedCount == 1);
        appendCredit(Operation.Kind.CREDIT, 2, REMOTE_PAYEE, 7, Result.OK);
        trimLogsIf(trimmedCount == 2);
        appendCredit(Operation.Kind.CLIENT_CREDIT, 2, REMOTE_PAYEE, 7, Result.ALREADY_CREDITED);
        history.addEvents(new Event.Read(1, REMOTE_PAYEE, 20, 30, 105), new Event.Read(1, REMOTE_PAYEE, 40, 50, 112));
        addFinalState(2, 112, 100);

        CheckReport report = history.checkHistory();
        assertThat(report.examples()).isEmpty();
        assertThat(report.credits()).isEqualTo(2);
        assertThat(report.balances()).isEqualTo(2);
    }

    @ParameterizedTest
    @CsvSource({
        "1, 8, false, matches no transfer",
        "2, 7, false, matches no transfer",
        "1, 8, true, differs by 1",
        "2, 7, true, differs by -7"
    })
    void reportsWrongAmountOrPayee(long account, long amount, boolean trimmed, String expectedMessage)
            throws IOException {
        appendCredit(Operation.Kind.CREDIT, 2, account, amount, Result.OK);
        trimLogsIf(trimmed);
        addFinalState(2, account == REMOTE_PAYEE ? 105 + amount : 105, account == BYSTANDER ? 100 + amount : 100);

        assertThat(history.checkHistory().examples())
                .anyMatch(violation -> violation.message().contains(expectedMessage));
    }

    @ParameterizedTest
    @CsvSource({
        "1, false, never credited",
        "1, true, never credited",
        "2, false, missing from the log",
        "2, true, differs by -7"
    })
    void reportsLostCredit(long finalCount, boolean trimmed, String expectedMessage) throws IOException {
        trimLogsIf(trimmed);
        addFinalState(finalCount, 105, 100);

        assertThat(history.checkHistory().examples())
                .anyMatch(violation -> violation.message().contains(expectedMessage));
    }

    @ParameterizedTest
    @CsvSource({
        "CREDIT, 2, expected result=ALREADY_CREDITED",
        "CLIENT_CREDIT, 2, expected result=ALREADY_CREDITED",
        "CREDIT, 3, matches no transfer"
    })
    void reportsSurplusCredit(Operation.Kind kind, long pairNumber, String expectedMessage) throws IOException {
        appendCredit(Operation.Kind.CREDIT, 2, REMOTE_PAYEE, 7, Result.OK);
        appendCredit(kind, pairNumber, REMOTE_PAYEE, 7, Result.OK);

        history.assertViolation(Promise.LEDGER, expectedMessage);
    }

    @ParameterizedTest
    @CsvSource({"162, true", "157, false", "155, false", "167, false"})
    void checksCreditsOfLogThatWasTrimmedDuringItsScan(long payeeBalance, boolean correct) throws IOException {
        appendCredit(Operation.Kind.CREDIT, 2, REMOTE_PAYEE, 7, Result.OK);
        history.trimLogDuringScan(1, 1);
        commitTransfer(3, 50);
        appendCredit(Operation.Kind.CREDIT, 3, REMOTE_PAYEE, 50, Result.OK);
        addFinalState(3, payeeBalance, 100);

        CheckReport report = history.checkHistory();
        assertThat(report.examples())
                .hasSize(correct ? 0 : 1)
                .allMatch(violation -> violation.message().contains("differs by " + (payeeBalance - 162)));
        assertThat(report.balances()).isEqualTo(2);
    }

    @Test
    void reportsImpossibleReadBesideTrimmedCredits() throws IOException {
        appendCredit(Operation.Kind.CREDIT, 2, REMOTE_PAYEE, 7, Result.OK);
        trimLogsIf(true);
        history.addEvents(new Event.Read(1, REMOTE_PAYEE, 20, 30, 113));
        addFinalState(2, 112, 100);

        history.assertViolation(Promise.LINEARIZABLE_READ, "matches no state");
    }

    @Test
    void reportsReadThatHasARetainedCreditButLacksATrimmedOne() throws IOException {
        appendCredit(Operation.Kind.CREDIT, 2, REMOTE_PAYEE, 7, Result.OK);
        trimLogsIf(true);
        commitTransfer(3, 50);
        appendCredit(Operation.Kind.CREDIT, 3, REMOTE_PAYEE, 50, Result.OK);
        history.addEvents(new Event.Read(1, REMOTE_PAYEE, 20, 30, 155));
        addFinalState(3, 162, 100);

        history.assertViolation(Promise.LINEARIZABLE_READ, "matches no state");
    }

    @Test
    void reportsAuditViolation() throws IOException {
        history.addEvents(new Event.AuditViolation("the balances of shard 1 sum to 7"));

        history.assertViolation(Promise.LEDGER, "shard 1 sum to 7");
    }

    private void trimLogsIf(boolean trimmed) {
        if (trimmed) {
            history.trimLog(0);
            history.trimLog(1);
        }
    }

    private void addFinalState(long creditedCount, long payeeBalance, long bystanderBalance) {
        history.addEvents(
                new Event.CreditRange(1, 0, 0, creditedCount),
                new Event.FinalBalance(1, REMOTE_PAYEE, payeeBalance),
                new Event.FinalBalance(1, BYSTANDER, bystanderBalance));
    }

    private void commitTransfer(long pairNumber, long amount) {
        RequestKey key = createKey("a", pairNumber);
        Operation transfer = createTransfer(REMOTE_PAYEE, amount);
        history.addEvents(new Event.Write(
                key, pairNumber, transfer, 0, 10, history.appendRecord(key, transfer, Result.OK, pairNumber)));
    }

    private void appendCredit(Operation.Kind kind, long pairNumber, long account, long amount, Result result) {
        history.appendRecord(
                new RequestKey("shard", 1, 1, ++sequence),
                new Operation(kind, account, 0, amount, pairNumber, 0),
                result,
                0);
    }
}
