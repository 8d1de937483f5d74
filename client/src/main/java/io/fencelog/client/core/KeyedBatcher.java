package io.fencelog.client.core;

import io.fencelog.protocol.Command;
import org.jspecify.annotations.Nullable;

/**
 * Collects the keyed appends of all clients to one shard into calls. As in a session, a batch leaves once it exceeds a quarter of the
 * unanswered appends, so none waits at a low rate, and batches grow with the load. See journal/keyed-batches.md.
 */
final class KeyedBatcher extends Task {
    /** The longest wait for further appends, and the most by which sharing a call postpones an append's deadline. */
    static final int MAX_DELAY_MILLIS = 4;

    private static final int CALLS_IN_FLIGHT = 4;

    /** With fewer unanswered appends, a wait would cost latency and save almost no call. */
    private static final int MIN_STARTED_COUNT = 16;

    final ClientContext context;
    final int shard;
    private @Nullable KeyedCall openCall;
    private long firstStartMillis;
    private long lastStartMillis;

    /** The appends in calls that have started and not ended. */
    private int startedCount;

    KeyedBatcher(ClientContext context, int shard) {
        super(context.scheduler());
        this.context = context;
        this.shard = shard;
    }

    void addAppend(KeyedAppendGroup.Member member, long startMillis) {
        if (openCall != null
                && (!openCall.hasRoomFor(member) || Math.abs(startMillis - firstStartMillis) > MAX_DELAY_MILLIS)) {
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
        if (openCall != null
                && (startedCount < MIN_STARTED_COUNT
                        || openCall.getAppendCount() * CALLS_IN_FLIGHT > startedCount
                        || awaitTime(firstStartMillis + MAX_DELAY_MILLIS, nowMillis))) {
            startOpenCall();
        }
    }
}
