package io.fencelog.client.core;

import io.fencelog.api.ErrorCode;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import java.util.ArrayDeque;
import java.util.function.Predicate;

/**
 * Finds the attempts that take much longer than usual in a node that has to forward them. Resends draw on a budget that
 * only successes refill and that {@code OVERLOADED} empties, so they cannot amplify an overload.
 */
final class EarlyResender {
    static final int MIN_DELAY_MILLIS = 15;
    static final int SUCCESSES_PER_RESEND = 20;

    private static final int MAX_BURST_RESENDS = 2048;
    private static final int LATENCY_FACTOR = 3;
    private static final int LATENCY_SAMPLE_COUNT = 256;

    /** Ordered by {@link Attempt#queuedMillis}. An element stays for the request timeout at most. */
    private final ArrayDeque<Attempt> forwardedAttempts = new ArrayDeque<>();

    private double meanLatencyMillis;
    private int sampleCount;
    private int successCount;

    void onSent(Attempt attempt, Request request, boolean forwarded) {
        // The others wait by design, or are administrative.
        attempt.timed = attempt.shard >= 0 && (request instanceof Command || request instanceof Request.Query);
        if (attempt.timed && forwarded) {
            queueAttempt(attempt, attempt.sentMillis);
        }
    }

    void onReply(Attempt attempt, Reply reply, long nowMillis) {
        if (reply instanceof Reply.Failure failure) {
            successCount = failure.code() == ErrorCode.OVERLOADED ? 0 : successCount;
        } else if (attempt.timed) {
            // The limit keeps the replies of a node that returns from a pause from delaying resends.
            double latencyMillis = Math.min((double) (nowMillis - attempt.sentMillis), getDelayMillis());
            sampleCount = Math.min(sampleCount + 1, LATENCY_SAMPLE_COUNT);
            meanLatencyMillis += (latencyMillis - meanLatencyMillis) / sampleCount;
            successCount = Math.min(successCount + 1, MAX_BURST_RESENDS * SUCCESSES_PER_RESEND);
        }
        attempt.timed = false;
    }

    /** Offers each late attempt to {@code resender}, and again after the same delay if that returns false. */
    void resendLateAttempts(long nowMillis, Predicate<Attempt> resender) {
        long lateThroughMillis = nowMillis - (long) getDelayMillis();
        while (!forwardedAttempts.isEmpty()
                && (!forwardedAttempts.element().timed
                        || forwardedAttempts.element().queuedMillis <= lateThroughMillis)) {
            Attempt attempt = forwardedAttempts.remove();
            attempt.queuedMillis = -1;
            if (attempt.timed && successCount >= SUCCESSES_PER_RESEND) {
                if (resender.test(attempt)) {
                    successCount -= SUCCESSES_PER_RESEND;
                } else {
                    queueAttempt(attempt, nowMillis);
                }
            }
        }
    }

    /** Returns whether {@code attempt} will be offered for a resend if its reply is late. */
    boolean isTracking(Attempt attempt) {
        return attempt.queuedMillis >= 0 && successCount >= SUCCESSES_PER_RESEND;
    }

    void discardAnswered() {
        while (!forwardedAttempts.isEmpty() && !forwardedAttempts.element().timed) {
            forwardedAttempts.remove();
        }
    }

    private void queueAttempt(Attempt attempt, long nowMillis) {
        attempt.queuedMillis = nowMillis;
        forwardedAttempts.add(attempt);
    }

    private double getDelayMillis() {
        return MIN_DELAY_MILLIS + LATENCY_FACTOR * meanLatencyMillis;
    }
}
