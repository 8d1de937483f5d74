package io.fencelog.ledger;

import io.fencelog.api.Limits;
import java.util.List;

/** One payee of a {@link LedgerOperation.Payment}. The constructor throws {@link IllegalArgumentException} for a field out of range. */
public record Leg(long creditAccount, long amount) {
    /** The most legs of one payment. */
    public static final int MAX_COUNT = 16;

    public Leg {
        Accounts.checkAccount("creditAccount", creditAccount);
        Limits.checkRange("amount", amount, 1, Long.MAX_VALUE);
    }

    /** Returns an immutable copy of {@code legs}, or throws {@link IllegalArgumentException} for their count or their sum. */
    static List<Leg> copyValidLegs(List<Leg> legs, int minCount) {
        Limits.checkRange("legs length", legs.size(), minCount, MAX_COUNT);
        List<Leg> copy = List.copyOf(legs);
        sumAmounts(copy);
        return copy;
    }

    static long sumAmounts(List<Leg> legs) {
        long sum = 0;
        for (Leg leg : legs) {
            sum += leg.amount;
            if (sum < 0) {
                throw new IllegalArgumentException(
                        "the sum of the amounts of legs exceeds the limit of " + Long.MAX_VALUE);
            }
        }
        return sum;
    }
}
