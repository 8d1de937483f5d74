package io.fencelog.ledger;

import static io.fencelog.ledger.LedgerShards.findAccount;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.fencelog.api.RecordView;
import io.fencelog.api.ShardMessage;
import io.fencelog.ledger.LedgerOperation.AccountSettings;
import io.fencelog.ledger.LedgerOperation.Deposit;
import io.fencelog.ledger.LedgerOperation.MultiLegTransfer;
import io.fencelog.ledger.LedgerOperation.Transfer;
import io.fencelog.ledger.LedgerOperation.Withdrawal;
import java.io.IOException;
import java.math.BigInteger;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The operations of machine version 2. The payer starts with 1,000 EUR. */
class PaymentRulesTest {
    private static final String EUR = "EUR";
    private static final long PAYER = findAccount(0, 0);
    private static final long LOCAL_PAYEE = findAccount(0, 1);
    private static final long PAYEE = findAccount(1, 0);
    private static final long FEE_ACCOUNT = findAccount(2, 0);

    private final LedgerShards ledger = LedgerShards.createCurrent();

    PaymentRulesTest() {
        ledger.apply(new Deposit(PAYER, 1000, EUR));
    }

    @Test
    void paymentWhoseFeeExceedsTheFundsPaysNoLeg() {
        long stateHash = ledger.getMachine(0).getStateHash();

        assertThat(payLegs(new Leg(PAYEE, 990), new Leg(FEE_ACCOUNT, 30)).status())
                .isEqualTo(LedgerStatus.INSUFFICIENT_FUNDS);

        assertThat(ledger.messages).isEmpty();
        assertThat(ledger.getMachine(0).getStateHash()).isEqualTo(stateHash);
    }

    @Test
    void eachLegToAnotherShardTakesItsOwnPairNumber() {
        LedgerResult result = payLegs(
                new Leg(PAYEE, 500),
                new Leg(LOCAL_PAYEE, 7),
                new Leg(PAYEE, 500 - 40),
                new Leg(FEE_ACCOUNT, 30),
                new Leg(PAYER, 3));
        ledger.deliverMessages();

        assertThat(result).isEqualTo(new LedgerResult(LedgerStatus.OK, List.of(1L, 0L, 2L, 1L, 0L)));
        assertThat(List.of(PAYER, LOCAL_PAYEE, PAYEE, FEE_ACCOUNT))
                .map(account -> ledger.getAccount(account, EUR).balance())
                .containsExactly(3L, 7L, 960L, 30L);
        assertThat(ledger.getBalance(PAYEE)).isZero();
        assertThat(ledger.findViolations()).isEmpty();
    }

    @Test
    void legsThatTogetherOverflowALocalPayeeAreAllRefused() {
        ledger.apply(new Deposit(LOCAL_PAYEE, Long.MAX_VALUE - 10, EUR));

        assertThat(payLegs(new Leg(PAYEE, 1), new Leg(LOCAL_PAYEE, 6), new Leg(LOCAL_PAYEE, 5))
                        .status())
                .isEqualTo(LedgerStatus.OVERFLOW);

        assertThat(ledger.messages).isEmpty();
        assertThat(ledger.getAccount(PAYER, EUR).balance()).isEqualTo(1000);
    }

    @Test
    void recoveredMessagesEqualTheSentOnesWithoutTheirTotals() {
        RecordView record = ledger.createView(
                0,
                new MultiLegTransfer(PAYER, List.of(new Leg(PAYEE, 5), new Leg(LOCAL_PAYEE, 6), new Leg(PAYEE, 5)), EUR)
                        .encode());
        byte[] result = ledger.getMachine(0).apply(record).clone();

        List<ShardMessage> recovered = ledger.getMachine(0).recoverMessages(record, result);

        assertThat(recovered).hasSize(2);
        for (ShardMessage message : recovered) {
            LedgerShards.Message sent = ledger.messages.remove();
            assertThat(message.pairNumber()).isEqualTo(sent.pairNumber());
            assertThat(LedgerOperation.decode(message.payload())).isEqualTo(LedgerOperation.decode(sent.payload()));
            assertThat(CreditMessage.findOrigin(0, message.payload()))
                    .isEqualTo(CreditMessage.findOrigin(0, sent.payload()))
                    .contains(new CreditOrigin(
                            PAYER, record.getOffset(), null, 2 * ((int) sent.pairNumber() - 1), 3, null, null));
        }
    }

    @Test
    void fundsInOneCurrencyPayNothingInAnother() {
        assertThat(ledger.apply(new Transfer(PAYER, PAYEE, 1, "JPY")).status())
                .isEqualTo(LedgerStatus.INSUFFICIENT_FUNDS);
        assertThat(ledger.apply(new Transfer(PAYER, PAYEE, 1)).status()).isEqualTo(LedgerStatus.INSUFFICIENT_FUNDS);
        assertThat(ledger.getCurrencyTotals(0, 0))
                .extracting(CurrencyTotals::currency)
                .containsExactly(null, EUR);
    }

    @Test
    void auditFindsACreditThatArrivedInAnotherCurrency() {
        ledger.apply(new Transfer(PAYER, PAYEE, 5, EUR));
        OperationLayout.putLong(
                ledger.messages.element().payload(), LedgerOperation.Credit.BYTES, Currencies.encodeName("JPY"));
        ledger.deliverMessages();

        assertThat(ledger.findViolations()).singleElement().asString().contains("shard 0 sent 5 with hash");
    }

    @Test
    void totalsSeparateTheCurrenciesAndContinueOnTheNextPage() {
        ledger.apply(new Deposit(PAYER, 70));
        ledger.apply(new Withdrawal(PAYER, 100, EUR));
        ledger.apply(new Transfer(PAYER, PAYEE, 200, EUR));
        IntStream.range(1000, 2023).forEach(number -> ledger.apply(new Deposit(PAYER, 1, Integer.toString(number))));

        assertThat(ledger.getCurrencyTotals(0, 0))
                .hasSize(CurrencyTotals.Page.MAX_CURRENCIES)
                .startsWith(
                        new CurrencyTotals(null, 1, BigInteger.valueOf(70), BigInteger.valueOf(-70), BigInteger.ZERO),
                        new CurrencyTotals(
                                EUR, 1, BigInteger.valueOf(700), BigInteger.valueOf(-900), BigInteger.valueOf(200)));
        assertThat(ledger.getCurrencyTotals(0, CurrencyTotals.Page.MAX_CURRENCIES))
                .extracting(CurrencyTotals::currency)
                .containsExactly("2022");
    }

    @Test
    void overdraftLimitBoundsDebitsAndMayDropBelowTheDebt() {
        ledger.apply(new AccountSettings(PAYER, 50L, null, EUR));

        assertThat(ledger.apply(new Withdrawal(PAYER, 1051, EUR)).status()).isEqualTo(LedgerStatus.INSUFFICIENT_FUNDS);
        assertThat(ledger.apply(new Withdrawal(PAYER, 1050, EUR)).status()).isEqualTo(LedgerStatus.OK);
        assertThat(ledger.apply(new Withdrawal(PAYER, 1, null)).status()).isEqualTo(LedgerStatus.INSUFFICIENT_FUNDS);
        ledger.apply(new AccountSettings(PAYER, 20L, null, EUR));
        assertThat(ledger.getAccount(PAYER, EUR)).isEqualTo(new AccountState(-50, 0, -30, 20, false));
    }

    @Test
    void largestOverdraftOverflowsNoBalance() {
        ledger.apply(new AccountSettings(PAYER, Long.MAX_VALUE, null, EUR));
        assertThat(ledger.getAccount(PAYER, EUR).available()).isEqualTo(Long.MAX_VALUE);

        assertThat(ledger.apply(new Withdrawal(PAYER, Long.MAX_VALUE, EUR)).isPosted())
                .isTrue();
        assertThat(ledger.apply(new Withdrawal(PAYER, 1001, EUR)).isPosted()).isFalse();
        assertThat(ledger.apply(new Deposit(PAYER, Long.MAX_VALUE, EUR)).isPosted())
                .isTrue();
        assertThat(ledger.getAccount(PAYER, EUR).balance()).isEqualTo(1000);
    }

    @Test
    void frozenAccountPaysNothingInAnyCurrencyAndStillReceives() {
        ledger.apply(new Deposit(PAYEE, 5, EUR));
        ledger.apply(new AccountSettings(PAYER, null, true, null));

        assertThat(payLegs(new Leg(PAYEE, 1), new Leg(PAYEE, 1)).status()).isEqualTo(LedgerStatus.ACCOUNT_FROZEN);
        assertThat(ledger.apply(new Withdrawal(PAYER, 1, EUR)).status()).isEqualTo(LedgerStatus.ACCOUNT_FROZEN);
        ledger.apply(new Transfer(PAYEE, PAYER, 5, EUR));
        ledger.deliverMessages();
        assertThat(ledger.getAccount(PAYER, EUR)).isEqualTo(new AccountState(1005, 0, 1005, 0, true));

        ledger.apply(new AccountSettings(PAYER, null, false, null));
        ledger.apply(new AccountSettings(PAYER, null, true, "JPY"));
        assertThat(ledger.apply(new Withdrawal(PAYER, 1, EUR)).status()).isEqualTo(LedgerStatus.OK);
    }

    /** Release 0.5.0 decodes results of 1 or 9 bytes, with a code up to 7. */
    @Test
    void plainTransferOfAFrozenAccountHasAResultThatEarlierClientsDecode() {
        ledger.apply(new AccountSettings(PAYER, null, true, null));

        byte[] result = ledger.getMachine(0).apply(ledger.createView(0, new Transfer(PAYER, PAYEE, 1).encode()));

        assertThat(result).hasSize(9).startsWith(LedgerStatus.INSUFFICIENT_FUNDS.getCode());
        assertThat(LedgerResult.decode(result)).isEqualTo(new LedgerResult(LedgerStatus.ACCOUNT_FROZEN, 0));
    }

    @Test
    void heldCreditSurvivesASnapshotAndWaitsForADebitInItsOwnCurrency() throws IOException {
        ledger.apply(new Deposit(PAYEE, Long.MAX_VALUE, EUR));
        ledger.apply(new Deposit(PAYEE, 100));
        ledger.apply(new AccountSettings(PAYEE, 9L, null, EUR));
        ledger.apply(new Transfer(PAYER, PAYEE, 5, EUR));
        assertThat(ledger.deliverMessage(ledger.messages.remove())).isEqualTo(LedgerStatus.OVERFLOW);
        long stateHash = ledger.getMachine(1).getStateHash();
        ledger.restore(1, ledger.getMachine(1).snapshot());
        assertThat(ledger.getMachine(1).getStateHash()).isEqualTo(stateHash);

        ledger.apply(new Withdrawal(PAYEE, 100, null));
        assertThat(ledger.getBalance(PAYEE)).isZero();
        ledger.apply(new Withdrawal(PAYEE, 7, EUR));

        assertThat(ledger.getAccount(PAYEE, EUR))
                .isEqualTo(new AccountState(Long.MAX_VALUE - 2, 0, Long.MAX_VALUE, 9, false));
        assertThat(ledger.findViolations()).isEmpty();
    }

    @Test
    void replayThatWouldBeRefusedStaysUnsettled() {
        LedgerStateMachine machine = ledger.getMachine(0);
        machine.checkReplay(ledger.createView(0, new Withdrawal(PAYER, 1000, EUR).encode()));
        assertThatIllegalArgumentException()
                .isThrownBy(
                        () -> machine.checkReplay(ledger.createView(0, new Transfer(PAYER, PAYEE, 1001, EUR).encode())))
                .withMessageContaining("lacks amount=1001");
        ledger.apply(new AccountSettings(PAYER, null, true, EUR));
        assertThatIllegalArgumentException()
                .isThrownBy(() -> machine.checkReplay(ledger.createView(0, new Withdrawal(PAYER, 1, EUR).encode())))
                .withMessageContaining("is frozen");
    }

    @Test
    void stateLimitRefusesNewBalancesAndAdmitsAFreeze() {
        assertThat(List.of(
                        new Deposit(PAYER, 1, "JPY"),
                        new MultiLegTransfer(PAYER, List.of(new Leg(PAYEE, 1), new Leg(LOCAL_PAYEE, 1)), EUR),
                        new AccountSettings(LOCAL_PAYEE, 1L, null, null)))
                .allMatch(this::growsState);
        assertThat(List.of(
                        new Deposit(PAYER, 1, EUR),
                        new Withdrawal(PAYER, 1, EUR),
                        new Transfer(PAYER, PAYEE, 1, EUR),
                        new AccountSettings(PAYER, null, true, null)))
                .noneMatch(this::growsState);
    }

    @Test
    void machineVersion1FindsTheNewOperationsMalformed() {
        LedgerShards earlier = new LedgerShards();
        earlier.enableMessages();
        earlier.apply(new Deposit(PAYER, 10));

        assertThat(List.of(
                        new Deposit(PAYER, 1, EUR),
                        new Withdrawal(PAYER, 1, null),
                        new MultiLegTransfer(PAYER, List.of(new Leg(PAYEE, 1), new Leg(PAYEE, 1)), null),
                        new AccountSettings(PAYER, null, true, null)))
                .map(operation -> earlier.apply(operation).status())
                .containsOnly(LedgerStatus.MALFORMED);
    }

    @Test
    void invalidLegsNameTheirCause() {
        assertThatIllegalArgumentException()
                .isThrownBy(
                        () -> LedgerOperation.createTransfer(PAYER, Collections.nCopies(17, new Leg(PAYEE, 1)), null))
                .withMessage("legs length=17 exceeds the limit of 16");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> LedgerOperation.createTransfer(PAYER, List.of(), null))
                .withMessage("legs length=0 is below the minimum of 1");
        assertThatIllegalArgumentException()
                .isThrownBy(() ->
                        payLegs(new Leg(PAYEE, Long.MAX_VALUE), new Leg(PAYEE, Long.MAX_VALUE), new Leg(PAYEE, 3)))
                .withMessageContaining("the sum of the amounts of legs exceeds");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "EU", "eur", "EUR ", "ABCDEFGHIJKLM", "\u00C4BC"})
    void invalidCurrencyIsRefused(String currency) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> new Deposit(PAYER, 1, currency))
                .withMessageEndingWith("is not 3 to 12 capital letters or digits");
    }

    @ParameterizedTest
    @ValueSource(strings = {"000", "0000", "EUR", "ZZZZZZZZZZZZ"})
    void currencyRoundTrips(String currency) {
        assertThat(LedgerOperation.decode(new Deposit(PAYER, 1, currency).encode())
                        .currency())
                .isEqualTo(currency);
    }

    private boolean growsState(LedgerOperation operation) {
        return ledger.getMachine(0).growsState(ledger.createView(0, operation.encode()));
    }

    private LedgerResult payLegs(Leg... legs) {
        return ledger.apply(new MultiLegTransfer(PAYER, List.of(legs), EUR));
    }
}
