package io.fencelog.ledger;

import io.fencelog.api.StateMachine.Snapshot;
import io.fencelog.api.table.Hashing;
import java.io.DataInput;
import java.io.IOException;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.function.LongConsumer;

/**
 * The accounts of one shard in one currency.
 *
 * <p>Invariant: a balance minus its held amount is at least {@code -Long.MAX_VALUE}, because no overdraft limit is larger.
 */
final class Book {
    // Indexes of the 128-bit sums. Each takes two values: the high half, then the unsigned low half.
    static final int BALANCE_SUM = 0;
    static final int EXTERNAL = 2;
    static final int CLEARING = 4;

    /** The other bits of an account's settings are its overdraft limit. */
    private static final long FROZEN_BIT = Long.MIN_VALUE;

    final long currency;
    final AccountTable balances;

    /** The sum of the open holds of each account. */
    final AccountTable heldAmounts;

    private final AccountTable settings;

    /** This currency's part of {@link InternalAccounts}. The unnamed currency has the remainder, so its sums stay 0. */
    private final long[] sums = new long[CLEARING + 2];

    Book(long currency, LongConsumer growthListener) {
        this.currency = currency;
        balances = new AccountTable(growthListener, true);
        heldAmounts = new AccountTable(growthListener);
        settings = new AccountTable(growthListener);
    }

    long getOverdraftLimit(long account) {
        return settings.get(account) & ~FROZEN_BIT;
    }

    boolean isFrozen(long account) {
        return (settings.get(account) & FROZEN_BIT) != 0;
    }

    boolean hasSettings(long account) {
        return settings.containsKey(account);
    }

    void setSettings(long account, long overdraftLimit, boolean frozen) {
        settings.put(account, overdraftLimit | (frozen ? FROZEN_BIT : 0));
    }

    /** Returns the largest amount that a debit may take. It is negative if the overdraft limit was lowered below the debt. */
    long getAvailable(long account) {
        long unheldAmount = balances.get(account) - heldAmounts.get(account);
        long overdraftLimit = getOverdraftLimit(account);
        return Math.min(unheldAmount, Long.MAX_VALUE - overdraftLimit) + overdraftLimit;
    }

    /** Returns the largest amount that a credit may add. */
    long getHeadroom(long account) {
        return Long.MAX_VALUE - Math.max(0, balances.get(account));
    }

    void prefetch(long[] accounts, int count) {
        balances.prefetch(accounts, count);
        heldAmounts.prefetch(accounts, count);
        settings.prefetch(accounts, count);
    }

    void addToSum(int sumIndex, long amount) {
        if (currency != Currencies.UNNAMED) {
            sums[sumIndex + 1] += amount;
            sums[sumIndex] += InternalAccounts.computeCarry(sums[sumIndex + 1], amount);
        }
    }

    BigInteger getSum(int sumIndex) {
        return InternalAccounts.joinHalves(sums[sumIndex], sums[sumIndex + 1]);
    }

    /** Returns whether any account has had settings or a hold. */
    boolean hasDetails() {
        return settings.size() > 0 || heldAmounts.size() > 0;
    }

    long getContentHash() {
        long hash = Hashing.combine(Hashing.combine(currency, balances.getContentHash()), settings.getContentHash());
        return Arrays.stream(sums).reduce(Hashing.combine(hash, heldAmounts.getContentHash()), Hashing::combine);
    }

    /** Writes all but {@link #balances}. */
    Snapshot snapshotDetails() {
        return Snapshot.concat(Snapshot.ofLongs(sums), settings.snapshot(), heldAmounts.snapshot());
    }

    void restoreDetails(DataInput input) throws IOException {
        for (int index = 0; index < sums.length; index++) {
            sums[index] = input.readLong();
        }
        settings.restore(input);
        heldAmounts.restore(input);
    }
}
