package io.fencelog.node.flow;

import io.fencelog.protocol.Command;
import io.fencelog.protocol.KeyedAppends;
import io.fencelog.protocol.Request;
import java.util.function.LongSupplier;

/**
 * Makes the lookups and Resolves of idempotency keys yield to appends. They share the event loop and the key readers with
 * those, in order of arrival, so only a few may have started while the node takes appends. See journal/lookup-floods.md.
 */
final class LookupGate {
    static final int BASE_COUNT = 32;

    /** Distance loads no resource, so it leaves the rate as it is on a local network. */
    private static final int COUNT_PER_ROUND_TRIP_MILLI = 16;

    /** A saturated node starts one more lookup for this many appends, so that it starves neither. */
    private static final int APPENDS_PER_LOOKUP = 4;

    /** Without an append for this long, only the budgets limit lookups. */
    static final long APPEND_MEMORY_MILLIS = 1000;

    private final LongSupplier clockMillis;
    private final int[] lookupCountsBySlot;
    private int lookupCount;
    private int appendCount;
    private int distanceCount;
    private long appendMillis = -APPEND_MEMORY_MILLIS;

    LookupGate(LongSupplier clockMillis, int slotCount) {
        this.clockMillis = clockMillis;
        lookupCountsBySlot = new int[slotCount];
    }

    void setMinRoundTripMillis(double roundTripMillis) {
        distanceCount = (int) (COUNT_PER_ROUND_TRIP_MILLI * roundTripMillis);
    }

    /** Each shard may have one lookup beyond the limit, so that a stalled shard blocks no other. */
    boolean canStart(QueuedCall call) {
        return !isLimited(call)
                || lookupCount < BASE_COUNT + distanceCount + appendCount / APPENDS_PER_LOOKUP
                || lookupCountsBySlot[call.slot] == 0
                || clockMillis.getAsLong() - appendMillis >= APPEND_MEMORY_MILLIS;
    }

    /** Counts a call that leaves its queue if {@code change} is 1, and one that is answered if it is -1. */
    void countCall(QueuedCall call, int change) {
        Request request = call.message.request();
        if (request instanceof Command.Append || request instanceof KeyedAppends) {
            appendCount += change
                    * (request instanceof KeyedAppends keyed
                            ? keyed.getAppends().size()
                            : 1);
            appendMillis = clockMillis.getAsLong();
        } else if (isLimited(call)) {
            lookupCount += change;
            lookupCountsBySlot[call.slot] += change;
        }
    }

    /** A forwarded call has no cost, and has passed the gate of its peer. Two nodes would otherwise wait for each other. */
    private static boolean isLimited(QueuedCall call) {
        Request request = call.message.request();
        return call.costBytes > 0
                && (request instanceof Request.LookUpKey
                        || (request instanceof Command.Resolve && request.settlesKey()));
    }
}
