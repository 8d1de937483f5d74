package io.fencelog.simulator;

import io.fencelog.ledger.Accounts;
import io.fencelog.ledger.LedgerOperation;
import io.fencelog.ledger.Leg;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Draws from all operations of the ledger, with amounts at which each kind of refusal is common. */
final class LedgerWorkload {
    private static final int MAX_AMOUNT = 1000;

    private final SimulationContext context;
    private final SplittableRandom random;
    private final LongSupplier payees;
    private final KeyedCaller keyedCaller;
    private final Map<Integer, List<IssuedHold>> holdsByShard = new HashMap<>();

    private record IssuedHold(String key, long createdAtMillis, LedgerOperation.Hold hold) {}

    LedgerWorkload(SimulationContext context, KeyedCaller keyedCaller, LongSupplier payees) {
        this.keyedCaller = keyedCaller;
        this.context = context;
        this.payees = payees;
        random = context.random();
    }

    /** Returns an operation for the shard of {@code account}. It may also place a hold, which a capture or a void can overtake. */
    LedgerOperation drawOperation(long account) {
        List<IssuedHold> holds = holdsByShard.computeIfAbsent(
                Accounts.getShard(account, context.profile().shardCount()), unused -> new ArrayList<>());
        if (context.drawChance(0.15) && keyedCaller.hasCapacity()) {
            holds.add(issueHold(account));
        }
        if (!holds.isEmpty() && context.drawChance(0.25)) {
            return drawHoldEnd(context.drawElement(holds.subList(Math.max(0, holds.size() - 4), holds.size())));
        }
        String currency = drawCurrency();
        int percentile = random.nextInt(100);
        if (percentile < 25) {
            return new LedgerOperation.Deposit(account, drawAmount(), currency);
        }
        if (percentile < 35) {
            return new LedgerOperation.Withdrawal(account, drawAmount(), currency);
        }
        if (percentile < 40) {
            return new LedgerOperation.AccountSettings(account, drawAmount() - 1, null, currency);
        }
        if (percentile < 45) {
            return new LedgerOperation.AccountSettings(account, null, context.drawChance(0.2), currency);
        }
        return LedgerOperation.createTransfer(account, drawLegs(MAX_AMOUNT), currency);
    }

    private IssuedHold issueHold(long account) {
        LedgerOperation.Hold hold = new LedgerOperation.Hold(
                account,
                1 + drawAmount() / 4,
                context.drawDelay(context.drawChance(0.5) ? 100 : 10_000),
                drawCurrency());
        KeyedPayment payment = KeyedPayment.drawWithTime(context, Payment.create(context, hold, 0));
        keyedCaller.sendLater(payment, context.drawChance(0.3) ? context.drawDelay(200) : 0);
        return new IssuedHold(payment.idempotencyKey(), payment.createdAtMillis(), hold);
    }

    private LedgerOperation drawHoldEnd(IssuedHold issued) {
        LedgerOperation.Hold hold = issued.hold();
        String currency = context.drawChance(0.1) ? drawCurrency() : hold.currency();
        // A UUID in upper case names the same hold, and any other key names none.
        String key = context.drawChance(0.1) ? issued.key().toUpperCase(Locale.ROOT) : issued.key();
        return context.drawChance(0.3)
                ? new LedgerOperation.VoidHold(hold.account(), key, currency, issued.createdAtMillis())
                : new LedgerOperation.Capture(hold.account(), key, drawLegs(hold.amount() * 5 / 4), currency);
    }

    private List<Leg> drawLegs(long maxAmount) {
        int legCount = random.nextInt(1, context.drawChance(0.1) ? Leg.MAX_COUNT + 1 : 4);
        return Stream.generate(() -> new Leg(payees.getAsLong(), 1 + random.nextLong(maxAmount) / legCount))
                .limit(legCount)
                .toList();
    }

    private @Nullable String drawCurrency() {
        return LedgerModel.CURRENCIES.get(random.nextInt(LedgerModel.CURRENCIES.size()));
    }

    private long drawAmount() {
        return 1L + random.nextInt(MAX_AMOUNT);
    }
}
