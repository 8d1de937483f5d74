package io.fencelog.client.core;

import io.fencelog.protocol.Command;
import org.jspecify.annotations.Nullable;

/**
 * Collects the keyed appends of all clients to one shard into calls. As in a session, a batch leaves once it exceeds a quarter of the
 * unanswered appends, so none waits at a low rate, and batches grow with the load. See journal/keyed-batches.md.
 */
final class KeyedBatcher extends Task {
    /** The longest wait for further appends, unless the leader's {@link SendPacer} would hold the call longer. */
    static final int MAX_DELAY_MILLIS = 4;

    /** The most by which sharing a call postpones an append's deadline. */
    private static final int MAX_AGE_DIFFERENCE_MILLIS = SendPacer.MAX_INTERVAL_MILLIS;

    private static final int CALLS_IN_FLIGHT = 4;

    /** With fewer unanswered appends, a wait would cost latency and save almost no call. */
    private static final int MIN_STARTED_COUNT = 16;

    final ClientContext context;
    final Route route;
    private @Nullable KeyedCall openCall;
    private long firstStartMillis;
    private long lastStartMillis;

    /** The appends in calls that have started and not ended. */
    private int startedCount;

    KeyedBatcher(ClientContext context, Route route) {
        super(context.scheduler());
        this.context = context;
        this.route = route;
    }

    void addAppend(KeyedAppendGroup.Member member, long startMillis) {
        if (openCall != null
                && (!openCall.hasRoomFor(member)
                        || Math.abs(startMillis - firstStartMillis) > MAX_AGE_DIFFERENCE_MILLIS)) {
            startOpenCall();
        }
        if (openCall == null) {
            openCall = new KeyedCall(this);
            firstStartMillis = startMillis;
            lastStartMillis = startMillis;
        }
        lastStartMillis = Math.max(lastStartMillis, startMillis);
        openCall.addAppend(member);
        if (member.request instanceof Command.Append) {
            schedule();
        } else {
            startOpenCall();
        }
    }

    /** Sends the collected appends ahead of any call that starts later. */
    void startOpenCall() {
        KeyedCall call = openCall;
        openCall = null;
        if (call != null) {
            call.start(lastStartMillis);
        }
    }

    void addStartedCount(int change) {
        startedCount += change;
        if (openCall != null) {
            schedule();
        }
    }

    @Override
    void advance(long nowMillis) {
        if (openCall != null && awaitTime(computeDueMillis(openCall), nowMillis)) {
            startOpenCall();
        }
    }

    private long computeDueMillis(KeyedCall call) {
        NodeLink leader = context.router().findPreferredLink(route, false);
        if (leader != null && leader.pacer.isPacing()) {
            return Math.min(leader.pacer.getNextSendMillis(), firstStartMillis + SendPacer.MAX_INTERVAL_MILLIS);
        }
        boolean isLargeEnough =
                startedCount < MIN_STARTED_COUNT || call.getAppendCount() * CALLS_IN_FLIGHT > startedCount;
        return isLargeEnough ? Long.MIN_VALUE : firstStartMillis + MAX_DELAY_MILLIS;
    }
}
