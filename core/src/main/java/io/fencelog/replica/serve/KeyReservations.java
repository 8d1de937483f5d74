package io.fencelog.replica.serve;

import io.fencelog.protocol.Reply;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The idempotency keys that a leader is looking up or has proposed. A key is named by its {@link io.fencelog.protocol.KeyId#lowBits}
 * alone, so a reservation takes no object. Two keys with the same bits only wait for each other.
 */
final class KeyReservations {
    private final Long2ObjectHashMap<Holder> holders = new Long2ObjectHashMap<>();

    /** Odd, so that multiplication loses no bit. A caller that does not know it cannot choose keys that collide in the table. */
    private final long multiplier;

    /** Has reserved one key or several. */
    abstract static class Holder {
        /** The attempts that arrived during these reservations. */
        final List<KeyRequests.Attempt> waiters = new ArrayList<>(0);

        /** Releases every key, and answers its request with {@code failure}. It is called once for each key. */
        abstract void fail(Reply.Failure failure);

        final List<KeyRequests.Attempt> takeWaiters(long lowBits) {
            List<KeyRequests.Attempt> taken = new ArrayList<>(0);
            waiters.removeIf(waiter -> waiter.getLowBits() == lowBits && taken.add(waiter));
            return taken;
        }
    }

    KeyReservations(long seed) {
        multiplier = (seed * 0x9E3779B97F4A7C15L) | 1;
    }

    /** Returns null if {@code holder} has reserved the key, and otherwise whoever holds it. */
    @Nullable
    Holder reserveKey(long lowBits, Holder holder) {
        return holders.putIfAbsent(lowBits * multiplier, holder);
    }

    /** Passes a reservation and its waiters from {@code holder} to {@code successor}. */
    void transferKey(long lowBits, Holder holder, Holder successor) {
        holders.put(lowBits * multiplier, successor);
        successor.waiters.addAll(holder.takeWaiters(lowBits));
    }

    /** The holder then starts the key's waiters. */
    void releaseKey(long lowBits) {
        holders.remove(lowBits * multiplier);
    }

    void failHolders(Reply.Failure failure) {
        List.copyOf(holders.values()).forEach(holder -> holder.fail(failure));
    }
}
