package io.fencelog.checker;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Gives each pair of an account and a currency one {@code long} key for all shards: the account's number in the unnamed currency,
 * and a negative number otherwise. Thread-safe.
 */
final class BalanceKeys {
    private final Map<NamedBalance, Long> keys = new ConcurrentHashMap<>();
    private final Map<Long, NamedBalance> balancesByKey = new ConcurrentHashMap<>();
    private final AtomicLong lastKey = new AtomicLong();

    private record NamedBalance(long account, String currency) {}

    long getKey(long account, String currency) {
        return currency.isEmpty()
                ? account
                : keys.computeIfAbsent(new NamedBalance(account, currency), this::createKey);
    }

    String describeKey(long key) {
        NamedBalance balance = balancesByKey.get(key);
        return balance == null ? "account=" + key : "account=" + balance.account() + " currency=" + balance.currency();
    }

    private long createKey(NamedBalance balance) {
        long key = lastKey.decrementAndGet();
        balancesByKey.put(key, balance);
        return key;
    }
}
