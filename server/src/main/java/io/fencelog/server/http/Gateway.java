package io.fencelog.server.http;

import io.fencelog.api.ErrorCode;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.KeyedAppends;
import io.fencelog.protocol.RecordBatch;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.protocol.TimeSource;
import io.fencelog.server.security.Caller;
import io.fencelog.server.service.NodeService;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.DuplexChannel;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends the calls of one connection to the node. Futures complete on the connection's thread, or fail there with {@link
 * ApiException}. Every request is idempotent, so resending one is safe even if its earlier attempt commits.
 */
final class Gateway {
    /** Ends a call that the node does not answer, as when its event loop is stuck. */
    private static final long REPLY_TIMEOUT_MILLIS = 5000;

    /** The node holds a retry for up to 300 ms during an election, so NO_QUORUM still arrives within one second. */
    private static final long RETRY_WINDOW_MILLIS = 650;

    /** With the last attempt, a wait for a message still ends before the usual client timeout of 2 s. */
    private static final long DELIVERY_WINDOW_MILLIS = 1000;

    /** The node cannot cancel a poll, so this is the longest that the poll of a closed connection counts against its limits. */
    private static final int MAX_POLL_MILLIS = 1000;

    private final NodeService service;
    private final RetryQueue retryQueue;
    private final ReplyQueue replyQueue;
    private final Caller caller;
    private final Channel channel;
    private final EventLoop eventLoop;

    /** Set during {@link #batchCalls}. */
    private @Nullable CallBatch batch;

    private int pendingPollCount;
    private boolean hasPipelinedPolls;

    Gateway(NodeService service, RetryQueue retryQueue, ReplyQueue replyQueue, Channel channel) {
        this.service = service;
        this.retryQueue = retryQueue;
        this.replyQueue = replyQueue;
        this.channel = channel;
        caller = Caller.of(channel);
        eventLoop = channel.eventLoop();
    }

    /** Returns this node's copy of the metadata, which may be stale. */
    ClusterMetadata getLocalMetadata() {
        return service.getStatus().node().metadata();
    }

    /** Returns the connection's thread, on which calls must start. */
    EventLoop getEventLoop() {
        return eventLoop;
    }

    int getShardCount() {
        return getLocalMetadata().shardCount();
    }

    /** Sends {@code request} to the leader of {@code shard}, which answers it with {@code replyType}. */
    <R extends Reply> CompletableFuture<R> call(int shard, Request request, Class<R> replyType) {
        PendingCall call = new PendingCall(shard, request);
        if (batch == null) {
            call.startTimer();
            call.sendAttempt();
        } else {
            batch.addRequest(shard, request, call::onReply);
        }
        return call.result.thenApply(replyType::cast);
    }

    /** Reads a page. A long wait is a series of short polls, which ends once the caller may have closed its side of the connection. */
    CompletableFuture<Reply.Entries> readPage(int shard, Request.Read read) {
        if (read.waitMillis() <= MAX_POLL_MILLIS) {
            return pollRepeatedly(shard, read);
        }
        hasPipelinedPolls |= ++pendingPollCount > 1;
        return pollRepeatedly(shard, read).whenComplete((page, failure) -> pendingPollCount--);
    }

    private CompletableFuture<Reply.Entries> pollRepeatedly(int shard, Request.Read read) {
        long deadlineMillis = TimeSource.SYSTEM.getMonotonicMillis() + read.waitMillis();
        return call(shard, copyWithWait(read, Math.min(read.waitMillis(), MAX_POLL_MILLIS)), Reply.Entries.class)
                .thenCompose(page -> {
                    int remainingMillis = (int) (deadlineMillis - TimeSource.SYSTEM.getMonotonicMillis());
                    // A channel that is not read reports no EOF. The limit on connections bounds their single polls.
                    boolean mayBeClosed =
                            (hasPipelinedPolls && !channel.config().isAutoRead()) || isInputClosed();
                    return page.endOffset() > read.fromOffset() || remainingMillis <= 0 || mayBeClosed
                            ? CompletableFuture.completedFuture(page)
                            : pollRepeatedly(shard, copyWithWait(read, remainingMillis));
                });
    }

    boolean isInputClosed() {
        return channel instanceof DuplexChannel socket && socket.isInputShutdown();
    }

    private static Request.Read copyWithWait(Request.Read read, int waitMillis) {
        return new Request.Read(read.fromOffset(), read.maxRecords(), read.maxBytes(), waitMillis, read.generation());
    }

    /** Submits the calls that {@code action} makes together, so that they share entries, messages and fsyncs. */
    <T> T batchCalls(Supplier<T> action) {
        CallBatch calls = new CallBatch();
        batch = calls;
        try {
            return action.get();
        } finally {
            batch = null;
            service.submitCalls(
                    calls.getCalls().stream().map(this::createSubmission).toList(), caller);
        }
    }

    /** The requests of {@code call} share the timer of their first attempt. */
    private NodeService.Submission createSubmission(CallBatch.Call call) {
        Request request = call.createRequest();
        if (request instanceof KeyedAppends appends) {
            // Keeps the validation off the node's loop.
            appends.findValidIds();
        }
        Future<?> timer = eventLoop.schedule(
                () -> call.distributeReply(createTimeout(call.shard, REPLY_TIMEOUT_MILLIS)),
                REPLY_TIMEOUT_MILLIS,
                TimeUnit.MILLISECONDS);
        Consumer<Reply> onReply = reply -> {
            timer.cancel(false);
            call.distributeReply(reply);
        };
        return new NodeService.Submission(
                call.shard, request, reply -> replyQueue.deliverReply(reply, eventLoop, onReply));
    }

    private static Reply.Failure createTimeout(int shard, long timeoutMillis) {
        return new Reply.Failure(
                ErrorCode.UNAVAILABLE, "shard " + shard + " did not answer within " + timeoutMillis + " ms");
    }

    private final class PendingCall {
        private final CompletableFuture<Reply> result = new CompletableFuture<>();
        private final long startMillis = TimeSource.SYSTEM.getMonotonicMillis();
        private final int shard;
        private final Request request;
        private @Nullable Future<?> timeout;
        private boolean retried;

        PendingCall(int shard, Request request) {
            this.shard = shard;
            this.request = request;
        }

        void startTimer() {
            long timeoutMillis = REPLY_TIMEOUT_MILLIS + (request instanceof Request.Read read ? read.waitMillis() : 0);
            timeout = eventLoop.schedule(
                    () -> result.completeExceptionally(ApiException.of(createTimeout(shard, timeoutMillis))),
                    startMillis + timeoutMillis - TimeSource.SYSTEM.getMonotonicMillis(),
                    TimeUnit.MILLISECONDS);
        }

        /** A retry may run on another thread. */
        void sendAttempt() {
            service.call(shard, request, caller, reply -> replyQueue.deliverReply(reply, eventLoop, this::onReply));
        }

        private void onReply(Reply reply) {
            if (reply instanceof Reply.Failure failure && shouldRetry(failure.code())) {
                retried = true;
                if (timeout == null) {
                    startTimer();
                }
                retryQueue.add(getSequence(), this::sendAttempt);
                return;
            }
            if (timeout != null) {
                timeout.cancel(false);
            }
            if (reply instanceof Reply.Failure failure) {
                result.completeExceptionally(createException(failure));
            } else {
                result.complete(reply);
            }
        }

        /** {@code FENCED} tells a caller with one attempt that its checkpoint was not changed, which a retry here cannot know. */
        private ApiException createException(Reply.Failure failure) {
            return retried && request instanceof Command.SetCheckpoint && failure.code() == ErrorCode.FENCED
                    ? new ApiException(
                            ErrorCode.LEADER_CHANGED,
                            "the previous leader may have applied this change, and " + failure.message())
                    : ApiException.of(failure);
        }

        private boolean shouldRetry(ErrorCode code) {
            long elapsedMillis = TimeSource.SYSTEM.getMonotonicMillis() - startMillis;
            if (request instanceof Request.AwaitDelivery) {
                return code.isRetriable() && elapsedMillis < DELIVERY_WINDOW_MILLIS;
            }
            if (request instanceof Request.TransferLeader) {
                // The last refusal names its cause, so it must arrive before the timeout.
                return code.isRetriable() && elapsedMillis + RETRY_WINDOW_MILLIS < REPLY_TIMEOUT_MILLIS;
            }
            // The first refusal is always retried: with a long failure timeout, it arrives after the window.
            return (code == ErrorCode.OUT_OF_ORDER || code == ErrorCode.LEADER_CHANGED)
                    && (!retried || elapsedMillis < RETRY_WINDOW_MILLIS);
        }

        private long getSequence() {
            return request instanceof Command.Append append
                    ? new RecordBatch().wrap(append.batch(), 0).getFirstSequence()
                    : 0;
        }
    }
}
