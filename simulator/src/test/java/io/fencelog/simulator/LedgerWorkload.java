package io.fencelog.simulator;

import io.fencelog.ledger.LedgerOperation;
import io.fencelog.ledger.Leg;
import java.util.List;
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

    LedgerWorkload(SimulationContext context, LongSupplier payees) {
        this.context = context;
        this.payees = payees;
        random = context.random();
    }

    LedgerOperation drawOperation(long account) {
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
        return LedgerOperation.createTransfer(account, drawLegs(), currency);
    }

    private List<Leg> drawLegs() {
        int legCount = random.nextInt(1, context.drawChance(0.1) ? Leg.MAX_COUNT + 1 : 4);
        return Stream.generate(() -> new Leg(payees.getAsLong(), 1 + drawAmount() / legCount))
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
