package io.fencelog.checker;

import static io.fencelog.checker.TestHistory.PAYEE;
import static io.fencelog.checker.TestHistory.PAYER;
import static io.fencelog.checker.TestHistory.REMOTE_PAYEE;
import static io.fencelog.checker.TestHistory.createKey;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.checker.history.Answer.Result;
import io.fencelog.checker.history.Event;
import io.fencelog.checker.history.Operation;
import io.fencelog.checker.history.Operation.Kind;
import io.fencelog.checker.history.Operation.Leg;
import io.fencelog.checker.history.RequestKey;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The payer starts with 50 EUR. Its payment has legs of 5 and 7 to the other shard, and one of 30 to its own. */
class LegsCheckTest {
    private static final Operation.Details EUR = new Operation.Details("EUR", List.of());
    private static final Operation PAYMENT = new Operation(
            Kind.TRANSFER,
            PAYER,
            REMOTE_PAYEE,
            42,
            0,
            0,
            new Operation.Details(
                    "EUR", List.of(new Leg(REMOTE_PAYEE, 5), new Leg(PAYEE, 30), new Leg(REMOTE_PAYEE, 7))));

    private final TestHistory history;
    private long sequence;

    LegsCheckTest(@TempDir Path directory) {
        history = new TestHistory(directory);
        history.addEvents(
                new Event.InitialCurrencyBalance(0, PAYER, "EUR", 50),
                new Event.InitialCurrencyBalance(0, PAYEE, "EUR", 0),
                new Event.InitialCurrencyBalance(1, REMOTE_PAYEE, "EUR", 0));
    }

    @ParameterizedTest
    @CsvSource({
        "30, 7, EUR, ''",
        "60, 7, EUR, expected final balance=30",
        "0, 7, EUR, expected final balance=30",
        "30, 5, EUR, matches no transfer",
        "30, 7, JPY, matches no transfer"
    })
    void reportsALegThatIsPaidTwiceOrNotAtAll(
            long localBalance, long secondAmount, String secondCurrency, String expectedMessage) throws IOException {
        history.appendRecord(createKey("a", 1), PAYMENT, Result.OK, List.of(1L, 2L));
        appendCredit(1, 5, "EUR");
        appendCredit(2, secondAmount, secondCurrency);
        history.addEvents(
                new Event.CreditRange(1, 0, 0, 2),
                new Event.FinalBalance(0, PAYER, 100),
                new Event.FinalCurrencyBalance(0, PAYER, "EUR", 8),
                new Event.FinalCurrencyBalance(0, PAYEE, "EUR", localBalance));

        if (expectedMessage.isEmpty()) {
            assertThat(history.checkHistory().balances()).isEqualTo(3);
            history.assertNoViolation();
        } else {
            history.assertViolation(Promise.LEDGER, expectedMessage);
        }
    }

    @Test
    void reportsALegWithoutAPairNumber() throws IOException {
        history.appendRecord(createKey("a", 1), PAYMENT, Result.OK, 1);
        history.assertViolation(Promise.LEDGER, "of [1, 2]");
    }

    @Test
    void acceptsAnOverdraftWithinItsLimit() throws IOException {
        appendOperation(Kind.SETTINGS, Operation.UNCHANGED, 10, Result.OK);
        appendOperation(Kind.WITHDRAWAL, 0, 61, Result.INSUFFICIENT_FUNDS);
        appendOperation(Kind.WITHDRAWAL, 0, 51, Result.OK);
        history.addEvents(new Event.FinalCurrencyBalance(0, PAYER, "EUR", -1));
        assertThat(history.checkHistory().balances()).isOne();
        history.assertNoViolation();
    }

    @Test
    void reportsADebitOfAFrozenAccount() throws IOException {
        history.appendRecord(
                createKey("b", 1), new Operation(Kind.SETTINGS, PAYER, 1, Operation.UNCHANGED, 0, 0), Result.OK, 0);
        appendOperation(Kind.WITHDRAWAL, 0, 1, Result.OK);
        history.assertViolation(Promise.LEDGER, "expected result=ACCOUNT_FROZEN");
    }

    private void appendOperation(Kind kind, long counterparty, long amount, Result result) {
        history.appendRecord(
                createKey("a", ++sequence), new Operation(kind, PAYER, counterparty, amount, 0, 0, EUR), result, 0);
    }

    private void appendCredit(long pairNumber, long amount, String currency) {
        history.appendRecord(
                new RequestKey("shard", 1, 1, pairNumber),
                new Operation(
                        Kind.CREDIT,
                        REMOTE_PAYEE,
                        0,
                        amount,
                        pairNumber,
                        0,
                        new Operation.Details(currency, List.of())),
                Result.OK,
                0);
    }
}
