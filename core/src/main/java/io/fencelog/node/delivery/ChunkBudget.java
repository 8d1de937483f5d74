package io.fencelog.node.delivery;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Bounds the spilled messages that all pairs of a node have loaded, or are reading. Requests are granted in order. While one
 * waits, a holder loses its reservation after {@link #MIN_HOLD_MILLIS}, so a slow destination delays the others by that at most.
 *
 * @param <H> the type of the holders, each of which has one reservation or request at most
 */
final class ChunkBudget<H extends ChunkBudget.Holder> {
    static final long MIN_HOLD_MILLIS = 1000;

    private static final long NOT_LOADED = Long.MAX_VALUE;

    private final long maxBytes;
    private final Map<H, Long> requestedBytes = new LinkedHashMap<>();

    /** In the order of their grants. */
    private final Map<H, Reservation> reservations = new LinkedHashMap<>();

    private long reservedBytes;

    interface Holder {
        /** The holder may read, and then calls {@link #markLoaded} or {@link #release}. */
        void onGranted();

        /** The holder must drop what it has loaded. */
        void onRevoked();
    }

    private static final class Reservation {
        long byteCount;
        long loadMillis = NOT_LOADED;
    }

    ChunkBudget(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    /** Calls {@link Holder#onGranted} at once, or from a later {@link #grantRequests}. A request above the limit runs alone. */
    void request(H holder, long byteCount) {
        if (requestedBytes.isEmpty() && hasRoom(byteCount)) {
            grant(holder, byteCount);
        } else {
            requestedBytes.put(holder, byteCount);
        }
    }

    /** Makes the reservation of {@code holder} revocable. */
    void markLoaded(H holder, long nowMillis) {
        Reservation reservation = reservations.get(holder);
        if (reservation != null) {
            reservation.loadMillis = nowMillis;
        }
    }

    /** Sets the reservation of {@code holder} to the size of what it holds. */
    void resize(H holder, long byteCount) {
        Reservation reservation = reservations.get(holder);
        if (reservation != null) {
            reservedBytes += byteCount - reservation.byteCount;
            reservation.byteCount = byteCount;
        }
    }

    void release(H holder) {
        resize(holder, 0);
        reservations.remove(holder);
    }

    /** Removes the requests and reservations of the holders that match {@code filter}. */
    void cancel(Predicate<H> filter) {
        requestedBytes.keySet().removeIf(filter);
        reservations.keySet().stream().filter(filter).toList().forEach(this::release);
    }

    void grantRequests(long nowMillis) {
        while (!requestedBytes.isEmpty()) {
            Map.Entry<H, Long> request = requestedBytes.entrySet().iterator().next();
            if (hasRoom(request.getValue())) {
                grant(request.getKey(), request.getValue());
            } else if (!tryRevokeOldest(nowMillis)) {
                return;
            }
        }
    }

    private boolean hasRoom(long byteCount) {
        return reservations.isEmpty() || reservedBytes + byteCount <= maxBytes;
    }

    private void grant(H holder, long byteCount) {
        requestedBytes.remove(holder);
        reservations.put(holder, new Reservation());
        resize(holder, byteCount);
        holder.onGranted();
    }

    private boolean tryRevokeOldest(long nowMillis) {
        Map.Entry<H, Reservation> oldest = reservations.entrySet().iterator().next();
        if (oldest.getValue().loadMillis > nowMillis - MIN_HOLD_MILLIS) {
            return false;
        }
        release(oldest.getKey());
        oldest.getKey().onRevoked();
        return true;
    }
}
