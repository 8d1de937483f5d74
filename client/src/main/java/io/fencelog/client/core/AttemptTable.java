package io.fencelog.client.core;

import io.fencelog.api.ErrorCode;
import io.fencelog.protocol.Reply;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The attempts that one node has not answered. Call IDs are consecutive, so their order is that of the timeouts. */
final class AttemptTable {
    private static final String TIMEOUT_REASON = "did not reply within the request timeout";

    private final Scheduler scheduler;
    private final ClientOptions options;
    private final int nodeId;
    private final SlotRing<Attempt> attempts = new SlotRing<>(1);

    /** Earlier attempts have timed out. They take no window, and stay until the deadline so that a late success counts. */
    private long firstAwaitedCallId = 1;

    private int awaitedCount;

    /**
     * By call ID: the page reads past their timeout whose replies may be queued on a slow connection, where a retry would add another
     * copy. Each is awaited until the echo of a later ping shows that its reply was not in that queue.
     */
    private final NavigableMap<Long, DelayedRead> delayedReads = new TreeMap<>();

    private long partialFrameMillis = Long.MIN_VALUE;
    private long sentPingCount;
    private long echoedPingCount;

    private record DelayedRead(Attempt attempt, long pingNumber) {}

    AttemptTable(Scheduler scheduler, ClientOptions options, int nodeId) {
        this.scheduler = scheduler;
        this.options = options;
        this.nodeId = nodeId;
    }

    int getAwaitedCount() {
        return awaitedCount;
    }

    /** Returns the call ID of {@code attempt}. */
    long addAttempt(Attempt attempt) {
        long callId = attempts.getEndIndex();
        attempts.set(callId, attempt);
        countAttempt(attempt, 1);
        return callId;
    }

    /** Schedules the delivery of {@code reply}. Returns its attempt, unless that has timed out or is unknown. */
    @Nullable
    Attempt completeAttempt(long callId, Reply reply) {
        DelayedRead delayed = callId < firstAwaitedCallId ? delayedReads.remove(callId) : null;
        Attempt attempt = delayed == null ? attempts.get(callId) : delayed.attempt();
        if (attempt == null) {
            return null;
        }
        if (delayed == null) {
            attempts.set(callId, null);
        }
        boolean awaited = delayed != null || callId >= firstAwaitedCallId;
        if (awaited) {
            countAttempt(attempt, -1);
        }
        boolean succeeded = !(reply instanceof Reply.Failure);
        if (succeeded) {
            attempt.link.getWindow(attempt.queue.callClass).slowStartBytes += attempt.costBytes;
        }
        if (awaited || succeeded) {
            scheduler.addReply(attempt, reply);
        }
        return awaited ? attempt : null;
    }

    void rerouteAttempts(Predicate<Attempt> filter) {
        delayedReads.values().forEach(read -> rerouteAttempt(read.attempt(), filter));
        for (long callId = firstAwaitedCallId; callId < attempts.getEndIndex(); callId++) {
            rerouteAttempt(attempts.get(callId), filter);
        }
    }

    private static void rerouteAttempt(@Nullable Attempt attempt, Predicate<Attempt> filter) {
        if (attempt != null && attempt.isLive() && filter.test(attempt)) {
            attempt.reroute();
        }
    }

    void onPartialFrame(long nowMillis) {
        partialFrameMillis = nowMillis;
    }

    void onPingSent() {
        sentPingCount++;
    }

    void onPingEchoed() {
        echoedPingCount++;
        failDelayedReads(echoedPingCount, TIMEOUT_REASON);
    }

    /** Returns whether a delayed read needs a ping. */
    boolean expireAttempts(long nowMillis) {
        failAttempts(nowMillis - options.requestTimeoutMillis(), TIMEOUT_REASON);
        removeAttemptsPastDeadline(nowMillis);
        return !delayedReads.isEmpty() && delayedReads.lastEntry().getValue().pingNumber() > sentPingCount;
    }

    private void failDelayedReads(long throughPingNumber, String reason) {
        while (!delayedReads.isEmpty() && delayedReads.firstEntry().getValue().pingNumber() <= throughPingNumber) {
            failAttempt(delayedReads.pollFirstEntry().getValue().attempt(), createFailure(reason));
        }
    }

    private void failAttempt(Attempt attempt, Reply.Failure failure) {
        countAttempt(attempt, -1);
        scheduler.addReply(attempt, failure);
    }

    private Reply.Failure createFailure(String reason) {
        return new Reply.Failure(ErrorCode.UNAVAILABLE, "node=" + nodeId + " " + reason);
    }

    private void removeAttemptsPastDeadline(long nowMillis) {
        while (attempts.getFirstIndex() < firstAwaitedCallId) {
            Attempt attempt = attempts.get(attempts.getFirstIndex());
            if (attempt != null && nowMillis - attempt.sentMillis < options.deadlineMillis()) {
                return;
            }
            attempts.removeThrough(attempts.getFirstIndex());
        }
    }

    void onDisconnected() {
        String reason = "was disconnected before it replied";
        failAttempts(Long.MAX_VALUE, reason);
        failDelayedReads(Long.MAX_VALUE, reason);
        echoedPingCount = sentPingCount;
        attempts.removeThrough(firstAwaitedCallId - 1);
    }

    private void failAttempts(long sentThroughMillis, String reason) {
        Reply.Failure failure = null;
        for (; firstAwaitedCallId < attempts.getEndIndex(); firstAwaitedCallId++) {
            Attempt attempt = attempts.get(firstAwaitedCallId);
            if (attempt == null) {
                continue;
            }
            if (attempt.sentMillis > sentThroughMillis) {
                return;
            }
            if (attempt.isPageRead() && partialFrameMillis >= attempt.sentMillis) {
                attempts.set(firstAwaitedCallId, null);
                delayedReads.put(firstAwaitedCallId, new DelayedRead(attempt, sentPingCount + 1));
                continue;
            }
            if (failure == null) {
                failure = createFailure(reason);
            }
            failAttempt(attempt, failure);
        }
    }

    private void countAttempt(Attempt attempt, int sign) {
        awaitedCount += sign;
        attempt.link
                .getWindow(attempt.queue.callClass)
                .addUsedBytes(attempt.queue.route.shard, (long) sign * attempt.costBytes);
    }
}
