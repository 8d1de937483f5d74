package io.fencelog.checker;

import io.fencelog.checker.history.Operation;
import java.util.HashMap;
import java.util.Map;
import org.agrona.collections.Long2LongCounterMap;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/**
 * The holds of one shard that no capture or void has ended. A history has no logged times, so a hold counts as possibly expired
 * unless the clients' times exclude that.
 */
final class HoldTable {
    /** Covers the difference between two logged times and the true time between them. */
    private static final long CLOCK_MARGIN_MICROS = 2_000_000;

    /** By account, and then by hold ID. */
    private final Long2ObjectHashMap<Map<Long, RequestState>> holdsByAccount = new Long2ObjectHashMap<>();

    /** By account, the sum of all holds that it ever had, or {@link Long#MAX_VALUE} if that is less. */
    private final Long2LongCounterMap heldBounds = new Long2LongCounterMap(0);

    private final LongHashSet voidedIds = new LongHashSet();

    void addHold(RequestState hold) {
        Operation operation = hold.getOperation();
        heldBounds.addAndGet(
                operation.account(),
                Math.min(operation.amount(), Long.MAX_VALUE - heldBounds.get(operation.account())));
        holdsByAccount
                .computeIfAbsent(operation.account(), unused -> new HashMap<>())
                .put(operation.details().holdId(), hold);
    }

    /** Returns the hold that a capture or a void names. A void in the unnamed currency names one in any. */
    @Nullable
    RequestState findHold(Operation ending) {
        RequestState hold = getHolds(ending.account()).get(ending.details().holdId());
        String currency = ending.details().currency();
        boolean matchesAny = ending.kind() == Operation.Kind.VOID && currency.isEmpty();
        return hold != null
                        && (matchesAny
                                || hold.getOperation().details().currency().equals(currency))
                ? hold
                : null;
    }

    void removeHold(Operation ending) {
        if (findHold(ending) != null) {
            getHolds(ending.account()).remove(ending.details().holdId());
        }
    }

    void addVoid(Operation voidOperation) {
        voidedIds.add(voidOperation.details().holdId());
    }

    boolean isVoided(Operation hold) {
        return voidedIds.contains(hold.details().holdId());
    }

    /** Returns an upper bound of {@link #sumHeldAmount} in constant time. */
    long getHeldBound(long account) {
        return heldBounds.get(account);
    }

    /** Returns the held amount that {@code debit} has met: the least possible one, or else the greatest. */
    long sumHeldAmount(RequestState debit, boolean isLeast) {
        Operation operation = debit.getOperation();
        long sum = 0;
        for (RequestState hold : getHolds(operation.account()).values()) {
            if (hold.getOperation()
                            .details()
                            .currency()
                            .equals(operation.details().currency())
                    && !(isLeast && mayHaveExpired(hold, debit))) {
                sum += hold.getOperation().amount();
            }
        }
        return sum;
    }

    static boolean mayHaveExpired(RequestState hold, RequestState later) {
        return !hold.written
                || later.settledMicros - hold.invokeMicros
                        > hold.getOperation().counterparty() * 1000 - CLOCK_MARGIN_MICROS;
    }

    private Map<Long, RequestState> getHolds(long account) {
        Map<Long, RequestState> holds = holdsByAccount.get(account);
        return holds == null ? Map.of() : holds;
    }
}
