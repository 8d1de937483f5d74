package io.fencelog.checker;

import io.fencelog.checker.history.Operation;
import org.agrona.collections.Long2LongCounterMap;
import org.agrona.collections.LongHashSet;

/** The overdraft limits and frozen accounts of one shard, by {@link BalanceKeys}. */
final class AccountSettings {
    private final Long2LongCounterMap overdraftLimits = new Long2LongCounterMap(0);
    private final LongHashSet frozenKeys = new LongHashSet();

    /** The accounts whose settings or holds, in any currency, have changed at an unknown offset. */
    private final LongHashSet unknownAccounts = new LongHashSet();

    void applyChange(long key, Operation change) {
        if (change.amount() != Operation.UNCHANGED) {
            overdraftLimits.put(key, change.amount());
        }
        if (change.counterparty() == 1) {
            frozenKeys.add(key);
        } else if (change.counterparty() == 0) {
            frozenKeys.remove(key);
        }
    }

    void invalidateAccount(long account) {
        unknownAccounts.add(account);
    }

    boolean isKnown(long account) {
        return !unknownAccounts.contains(account);
    }

    /** Freezing an account in the unnamed currency freezes it in all. */
    boolean isFrozen(long account, long key) {
        return frozenKeys.contains(account) || frozenKeys.contains(key);
    }

    long getOverdraftLimit(long key) {
        return overdraftLimits.get(key);
    }
}
