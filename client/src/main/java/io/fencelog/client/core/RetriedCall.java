package io.fencelog.client.core;

import io.fencelog.api.ErrorCode;
import io.fencelog.protocol.CallClass;
import io.fencelog.protocol.ChunkRequest;
import io.fencelog.protocol.FailureDetails;
import io.fencelog.protocol.KeyedAppends;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import java.util.Collections;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Sends an idempotent request until it succeeds, is refused for good or reaches its deadline. */
final class RetriedCall extends RoutedTask {
    static final Reply.Failure CLOSED = new Reply.Failure(ErrorCode.UNAVAILABLE, "the client was closed");

    private final Request request;
    private final long startMillis;
    private final long deadlineMillis;
    private final Consumer<Reply> callback;
    private SendQueue queue;
    private boolean retriesSelectiveRefusals = true;
    private @Nullable Attempt liveAttempt;
    private @Nullable Attempt answeredAttempt;
    private int attemptCount;

    /** The other attempts may be in a log. */
    private int diskRefusalCount;

    private boolean finished;

    RetriedCall(
            ClientContext context,
            int shard,
            Request request,
            long startMillis,
            long deadlineMillis,
            Consumer<Reply> callback) {
        super(context, shard);
        this.request = request;
        this.startMillis = startMillis;
        this.deadlineMillis = deadlineMillis;
        this.callback = callback;
        queue = route.getCallQueue(request);
    }

    int getAttemptCount() {
        return attemptCount;
    }

    /** Makes the first {@link Replies#isSelectiveRefusal selective refusal} end this call. */
    void failOnSelectiveRefusal() {
        retriesSelectiveRefusals = false;
    }

    /**
     * Starts a call for some appends of this one, which has ended. It has the same deadline, and counts the attempts so far as its own.
     *
     * @param failure what those appends got in the reply that ended this call, or null if it was cancelled
     */
    RetriedCall startRemainder(Request appends, Reply.@Nullable Failure failure, Consumer<Reply> remainderCallback) {
        RetriedCall remainder =
                new RetriedCall(context, route.shard, appends, startMillis, deadlineMillis, remainderCallback);
        remainder.attemptCount = attemptCount;
        remainder.diskRefusalCount = diskRefusalCount;
        if (failure != null) {
            remainder.diskRefusalCount += failure.code() == ErrorCode.DISK_FULL ? 1 : 0;
            remainder.retryAfter(Objects.requireNonNull(answeredAttempt), failure);
        }
        remainder.schedule();
        return remainder;
    }

    void cancel() {
        finish(CLOSED);
    }

    @Override
    void advance(long nowMillis) {
        Reply.Failure stopFailure = context.router().getStopFailure();
        if (stopFailure != null) {
            finish(stopFailure);
        }
        // The deadline does not end a first attempt: the front of a long backlog would always expire in flight.
        if (finished || isAwaitingFirstAttempt()) {
            return;
        }
        NodeLink link = !isExpired(nowMillis) && liveAttempt == null ? acquireLink(queue, nowMillis) : null;
        if (link != null) {
            attemptCount++;
            liveAttempt = new CallAttempt(link, nowMillis);
            context.router().send(request, liveAttempt, isAppend() ? Math.max(1, request.countAppendedRecords()) : 0);
        }
        if (!isAwaitingFirstAttempt() && awaitTime(deadlineMillis, nowMillis)) {
            failAtDeadline(nowMillis);
        }
    }

    @Override
    boolean isExpired(long nowMillis) {
        return nowMillis >= deadlineMillis;
    }

    private boolean isAppend() {
        return queue.callClass == CallClass.APPEND;
    }

    private boolean isAwaitingFirstAttempt() {
        return liveAttempt != null && attemptCount == 1;
    }

    /** An application may give up a record that failed with {@code DISK_FULL}, so no attempt of it may still commit. */
    private void failAtDeadline(long nowMillis) {
        Reply.Failure cause = getLastCause(queue);
        if (cause.code() == ErrorCode.DISK_FULL && isAppend() && diskRefusalCount < attemptCount) {
            if (liveAttempt != null) {
                return; // Its reply or its timeout ends the call.
            }
            cause = new Reply.Failure(
                    ErrorCode.UNAVAILABLE,
                    "an attempt may still commit, and the last one got DISK_FULL: " + cause.message());
        }
        finish(Replies.createDeadlineFailure(
                request.getClass().getSimpleName(), route.shard, nowMillis - startMillis, cause));
    }

    /** {@code FENCED} says that no attempt has committed, which the shard cannot know of an attempt before its loss of history. */
    Reply qualifyFence(Reply reply) {
        return reply instanceof Reply.Failure failure
                        && failure.details() instanceof FailureDetails.SessionInLostHistory
                        && attemptCount - diskRefusalCount > 1
                ? new Reply.Failure(
                        ErrorCode.UNAVAILABLE,
                        "an earlier attempt may have committed in the lost history, and " + failure.message(),
                        failure.details())
                : reply;
    }

    private void finish(Reply reply) {
        if (!finished) {
            finished = true;
            retireAttempt();
            leaveList();
            context.scheduler().setTimer(this, NO_TIMER);
            callback.accept(reply);
        }
    }

    private void retryAfter(Attempt attempt, Reply.Failure failure) {
        if (Replies.isSelectiveRefusal(failure)) {
            queue = queue.getRefusedCallQueue();
        }
        retireAttempt();
        recordFailure(attempt, failure);
    }

    private void retireAttempt() {
        if (liveAttempt != null) {
            liveAttempt.retire();
            liveAttempt = null;
        }
    }

    private final class CallAttempt extends Attempt {
        CallAttempt(NodeLink link, long sentMillis) {
            super(RetriedCall.this.queue, link, sentMillis);
        }

        @Override
        boolean isPageRead() {
            return request instanceof Request.Read || request instanceof ChunkRequest;
        }

        @Override
        void handleReply(Reply reply) {
            answeredAttempt = this;
            if (!(reply instanceof Reply.Failure failure && failure.code().isRetriable())) {
                finish(qualifyFence(reply));
                return;
            }
            if (request instanceof KeyedAppends && isLive() && hasTimedOut()) {
                // One slow append must not withhold the verdicts of the others in every attempt.
                finish(new Reply.Parts(Collections.nCopies(recordCount, failure)));
                return;
            }
            if (failure.code() == ErrorCode.DISK_FULL) {
                diskRefusalCount++;
            }
            if (!isLive()) {
                return;
            }
            if (Replies.isSelectiveRefusal(failure) && !retriesSelectiveRefusals) {
                finish(failure);
            } else {
                retryAfter(this, failure);
            }
        }

        /** A node that forwards a call gives it up after three quarters of the default request timeout. */
        private boolean hasTimedOut() {
            return 4 * (context.getNowMillis() - sentMillis)
                    >= 3 * context.options().requestTimeoutMillis();
        }

        @Override
        void reroute() {
            retireAttempt();
            resumeAtLeader();
        }
    }
}
