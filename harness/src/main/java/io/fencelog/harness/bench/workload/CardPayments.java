package io.fencelog.harness.bench.workload;

import io.fencelog.ledger.LedgerOperation;
import io.fencelog.ledger.Leg;
import java.util.List;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Turns a share of one {@link TransferFactory}'s transfers into what a card issuer posts. It belongs to that factory's thread. */
public final class CardPayments {
    /** Every hold has ended this long after its commit. It outlasts the faults of a scenario, so that most captures find their hold. */
    public static final long MAX_TIMEOUT_MILLIS = 30_000;

    /** The payments in the named currency use the accounts from 1 to this number. */
    public static final int CURRENCY_ACCOUNT_COUNT = 200;

    private static final double CURRENCY_SHARE = 0.15;
    private static final long ABANDONED_TIMEOUT_MILLIS = 3000;
    private static final long FEE_ACCOUNT = 1;
    private static final long FEE = 30;

    /** What a hold reserves beyond its capture, as for a tip. */
    private static final long HOLD_MARGIN = 100;

    private final double cardShare;
    private final TransferFactory factory;
    private final RandomGenerator random;
    private final Supplier<String> idempotencyKeys;
    private final String namedCurrency;

    /** No account may have a balance or settings in {@code namedCurrency} at first. Only there do accounts freeze, or run out of funds. */
    public CardPayments(
            Workload workload,
            TransferFactory factory,
            RandomGenerator random,
            Supplier<String> idempotencyKeys,
            String namedCurrency) {
        this.namedCurrency = namedCurrency;
        cardShare = workload.data().cardShare();
        this.factory = factory;
        this.random = random;
        this.idempotencyKeys = idempotencyKeys;
    }

    /** Returns what to send now: {@code transfer}, or the first steps of a card payment with its accounts, amount and time. */
    public List<Transfer> drawSteps(Transfer transfer) {
        if (cardShare == 0 || random.nextDouble() >= cardShare) {
            return List.of(transfer);
        }
        if (random.nextDouble() >= CURRENCY_SHARE) {
            return drawPayment(transfer, transfer.debitAccount(), transfer.creditAccount(), null);
        }
        long account = 1 + (transfer.debitAccount() - 1) % CURRENCY_ACCOUNT_COUNT;
        int percentile = random.nextInt(100);
        if (percentile < 20) {
            return List.of(
                    createStep(transfer, new LedgerOperation.Deposit(account, transfer.amount(), namedCurrency), null));
        }
        if (percentile < 25) {
            return List.of(createSettings(transfer, account, transfer.amount(), null));
        }
        if (percentile < 30) {
            return List.of(
                    createSettings(transfer, account, null, true, createSettings(transfer, account, null, false)));
        }
        return drawPayment(
                transfer, account, 1 + (transfer.creditAccount() - 1) % CURRENCY_ACCOUNT_COUNT, namedCurrency);
    }

    private List<Transfer> drawPayment(Transfer transfer, long payer, long payee, @Nullable String currency) {
        List<Leg> legs = List.of(new Leg(payee, transfer.amount()), new Leg(FEE_ACCOUNT, FEE));
        int percentile = random.nextInt(100);
        if (percentile < 5) {
            return List.of(
                    createStep(transfer, new LedgerOperation.Withdrawal(payer, transfer.amount(), currency), null));
        }
        if (percentile < 15) {
            return List.of(createStep(transfer, LedgerOperation.createTransfer(payer, legs, currency), null));
        }
        String holdKey = idempotencyKeys.get();
        long heldAmount = transfer.amount() + FEE + HOLD_MARGIN;
        if (percentile < 20) {
            return List.of(createStep(
                    transfer,
                    new LedgerOperation.Hold(payer, heldAmount, ABANDONED_TIMEOUT_MILLIS, currency),
                    holdKey));
        }
        LedgerOperation hold = new LedgerOperation.Hold(payer, heldAmount, MAX_TIMEOUT_MILLIS, currency);
        Transfer reversal = createStep(transfer, new LedgerOperation.VoidHold(payer, holdKey, null), null);
        if (percentile < 25) {
            return List.of(reversal, createStep(transfer, hold, holdKey));
        }
        LedgerOperation clearing = new LedgerOperation.Capture(payer, holdKey, legs, currency);
        Transfer capture = createStep(transfer, clearing, null);
        if (percentile < 35) {
            Transfer rival = random.nextBoolean() ? reversal : createStep(transfer, clearing, null);
            return List.of(createStep(transfer, hold, holdKey, rival, capture));
        }
        return List.of(createStep(transfer, hold, holdKey, capture));
    }

    private Transfer createSettings(
            Transfer transfer,
            long account,
            @Nullable Long overdraftLimit,
            @Nullable Boolean frozen,
            Transfer... followUps) {
        return createStep(
                transfer,
                new LedgerOperation.AccountSettings(account, overdraftLimit, frozen, namedCurrency),
                null,
                followUps);
    }

    private Transfer createStep(
            Transfer transfer, LedgerOperation operation, @Nullable String holdKey, Transfer... followUps) {
        return factory.createRecord(
                operation,
                transfer.creditAccount(),
                transfer.payload().length,
                Transfer.readIntendedMicros(transfer.payload()),
                new Transfer.CardStep(holdKey, List.of(followUps)));
    }
}
