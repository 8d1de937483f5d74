package io.fencelog.ledger;

import static io.fencelog.ledger.LedgerShards.findAccount;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.fencelog.api.RecordView;
import io.fencelog.ledger.LedgerOperation.AccountSettings;
import io.fencelog.ledger.LedgerOperation.Capture;
import io.fencelog.ledger.LedgerOperation.Deposit;
import io.fencelog.ledger.LedgerOperation.Hold;
import io.fencelog.ledger.LedgerOperation.VoidHold;
import io.fencelog.ledger.LedgerOperation.Withdrawal;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The payer starts with 1,000 EUR, of which the hold "auth" reserves 600 for a second. */
class HoldRulesTest {
    private static final String EUR = "EUR";
    private static final long PAYER = findAccount(0, 0);
    private static final long LOCAL_PAYEE = findAccount(0, 1);
    private static final long PAYEE = findAccount(1, 0);
    private static final VoidHold VOID = new VoidHold(PAYER, "auth", null);

    private final LedgerShards ledger = LedgerShards.createCurrent();

    HoldRulesTest() {
        ledger.apply(new Deposit(PAYER, 1000, EUR));
        ledger.apply("auth", new Hold(PAYER, 600, 1000, EUR));
    }

    @Test
    void heldAmountPaysNothingElse() {
        assertThat(getPayer()).isEqualTo(new AccountState(1000, 600, 400, 0, false));
        assertThat(ledger.apply(new Withdrawal(PAYER, 401, EUR)).status()).isEqualTo(LedgerStatus.INSUFFICIENT_FUNDS);
        assertThat(ledger.apply("second", new Hold(PAYER, 401, 1, EUR)).status())
                .isEqualTo(LedgerStatus.INSUFFICIENT_FUNDS);
        ledger.apply("third", new Hold(PAYER, 400, 1, EUR));
        assertThat(captureHold("third", 401)).isEqualTo(LedgerStatus.EXCEEDS_HOLD);
    }

    @Test
    void partialCaptureReleasesTheRestAndNamesItsKeysInTheCredit() {
        ledger.apply(
                "clearing", new Capture(PAYER, "auth", List.of(new Leg(LOCAL_PAYEE, 30), new Leg(PAYEE, 500)), EUR));

        assertThat(CreditMessage.findOrigin(0, ledger.messages.element().payload())
                        .orElseThrow())
                .extracting(CreditOrigin::idempotencyKey, CreditOrigin::holdKey, CreditOrigin::legIndex)
                .containsExactly("clearing", "auth", 1);
        ledger.deliverMessages();
        assertThat(getPayer()).isEqualTo(new AccountState(470, 0, 470, 0, false));
        assertThat(ledger.getAccount(PAYEE, EUR).balance()).isEqualTo(500);
        assertHoldHasEnded();
    }

    @Test
    void voidEndsTheHoldOfAFrozenAccount() {
        ledger.apply(new AccountSettings(PAYER, null, true, null));
        assertThat(captureHold("auth", 1)).isEqualTo(LedgerStatus.ACCOUNT_FROZEN);

        assertThat(ledger.apply(VOID).status()).isEqualTo(LedgerStatus.OK);

        assertHoldHasEnded();
    }

    @Test
    void holdExpiresAtItsDeadline() {
        ledger.advanceTime(999);
        assertThat(getPayer().held()).isEqualTo(600);
        ledger.advanceTime(1);
        assertHoldHasEnded();
    }

    @Test
    void expiredHoldCannotBeCapturedWhileOthersAwaitTheirRelease() {
        IntStream.range(0, 300).forEach(index -> ledger.apply("earlier " + index, new Hold(PAYER, 1, 999, EUR)));

        ledger.advanceTime(1000);

        assertThat(getPayer().held()).isGreaterThan(600).isLessThan(900);
        assertThat(captureHold("auth", 1)).isEqualTo(LedgerStatus.HOLD_NOT_FOUND);
        ledger.advanceTime(0);
        ledger.advanceTime(0);
        assertHoldHasEnded();
    }

    @Test
    void refusedCaptureLeavesTheHoldOpen() {
        ledger.apply(new Deposit(LOCAL_PAYEE, Long.MAX_VALUE, EUR));
        List<Leg> legs = List.of(new Leg(LOCAL_PAYEE, 1));

        assertThat(List.of(
                        new Capture(PAYER, "auth", legs, EUR),
                        new Capture(PAYER, "auth", legs, null),
                        new Capture(LOCAL_PAYEE, "auth", legs, EUR),
                        new VoidHold(PAYER, "auth", "JPY")))
                .map(operation -> ledger.apply(operation).status())
                .containsExactly(
                        LedgerStatus.OVERFLOW,
                        LedgerStatus.HOLD_NOT_FOUND,
                        LedgerStatus.HOLD_NOT_FOUND,
                        LedgerStatus.HOLD_NOT_FOUND);
        assertThat(captureHold("auth", 600)).isEqualTo(LedgerStatus.OK);
    }

    @Test
    void captureUnderTheRecordKeyOfAnotherAccountTakesNothingFromItsHold() {
        RecordView record = ledger.createView(
                new Capture(LOCAL_PAYEE, "auth", List.of(new Leg(PAYEE, 600)), EUR), Accounts.getKey(PAYER), "");

        assertThat(LedgerResult.decode(ledger.getMachine(0).apply(record)).status())
                .isEqualTo(LedgerStatus.MALFORMED);
        assertThat(getPayer().held()).isEqualTo(600);
    }

    @Test
    void captureOutlastsALoweredOverdraftLimit() {
        ledger.apply(new AccountSettings(PAYER, 100L, null, EUR));
        ledger.apply(new Withdrawal(PAYER, 500, EUR));
        ledger.apply(new AccountSettings(PAYER, 0L, null, EUR));

        assertThat(captureHold("auth", 600)).isEqualTo(LedgerStatus.OK);
        assertThat(getPayer().balance()).isEqualTo(-100);
    }

    @Test
    void holdNeedsAKeyOfItsOwnAndASumThatFits() {
        ledger.apply(new AccountSettings(PAYER, Long.MAX_VALUE, null, EUR));

        assertThat(ledger.apply(new Hold(PAYER, 1, 1, EUR)).status()).isEqualTo(LedgerStatus.MALFORMED);
        assertThat(ledger.apply("auth", new Hold(PAYER, 1, 1, EUR)).status()).isEqualTo(LedgerStatus.MALFORMED);
        assertThat(ledger.apply("auth", new Hold(PAYER, 600, 1000, EUR)).status())
                .isEqualTo(LedgerStatus.OK);
        assertThat(ledger.apply("large", new Hold(PAYER, Long.MAX_VALUE, 1, EUR))
                        .status())
                .isEqualTo(LedgerStatus.OVERFLOW);
        assertThat(getPayer().held()).isEqualTo(600);
    }

    @Test
    void replayOfACaptureOrAVoidWaitsForItsHold() {
        LedgerStateMachine machine = ledger.getMachine(0);
        machine.checkReplay(ledger.createView(0, VOID.encode()));
        ledger.apply(VOID);

        for (LedgerOperation operation : List.of(VOID, new Capture(PAYER, "auth", List.of(new Leg(PAYEE, 1)), EUR))) {
            assertThatIllegalArgumentException()
                    .isThrownBy(() -> machine.checkReplay(ledger.createView(0, operation.encode())))
                    .withMessageContaining("hold_not_found");
        }
    }

    @Test
    void heldAmountFollowsAModelAcrossSnapshotsAndEndedHoldsLeaveTheirMemory() throws IOException {
        ledger.apply(VOID);
        ledger.apply(new Deposit(PAYER, 1_000_000_000, EUR));
        SplittableRandom random = new SplittableRandom(1);
        Map<Integer, Long> deadlinesByAmount = new HashMap<>();
        for (int step = 1; step <= 20_000; step++) {
            long timeoutMillis = random.nextLong(1, 2000);
            ledger.apply("hold " + step, new Hold(PAYER, step, timeoutMillis, EUR));
            deadlinesByAmount.put(step, step + timeoutMillis);
            int voidedAmount = step - random.nextInt(1000);
            assertThat(ledger.apply(new VoidHold(PAYER, "hold " + voidedAmount, null))
                            .isPosted())
                    .isEqualTo(deadlinesByAmount.remove(voidedAmount) != null);
            ledger.advanceTime(1);
            long nowMillis = step + 1L;
            deadlinesByAmount.values().removeIf(deadlineMillis -> deadlineMillis <= nowMillis);
            if (step % 1000 == 0) {
                long stateHash = ledger.getMachine(0).getStateHash();
                ledger.restore(0, ledger.getMachine(0).snapshot());
                assertThat(ledger.getMachine(0).getStateHash()).isEqualTo(stateHash);
                assertThat(getPayer().held())
                        .isEqualTo(deadlinesByAmount.keySet().stream()
                                .mapToLong(Integer::longValue)
                                .sum());
            }
        }
        assertThat(ledger.getMachine(0).getHeapBytes()).isLessThan(200_000);
    }

    private void assertHoldHasEnded() {
        assertThat(getPayer().held()).isZero();
        assertThat(captureHold("auth", 1)).isEqualTo(LedgerStatus.HOLD_NOT_FOUND);
        assertThat(ledger.apply(VOID).status()).isEqualTo(LedgerStatus.HOLD_NOT_FOUND);
        assertThat(ledger.getMachine(0).getNextDeadlineMillis()).isEqualTo(Long.MAX_VALUE);
    }

    private LedgerStatus captureHold(String holdKey, long amount) {
        return ledger.apply(new Capture(PAYER, holdKey, List.of(new Leg(PAYEE, amount)), EUR))
                .status();
    }

    private AccountState getPayer() {
        return ledger.getAccount(PAYER, EUR);
    }
}
