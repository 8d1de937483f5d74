package io.fencelog.client;

import io.fencelog.api.Outcome;
import io.fencelog.api.RequestId;
import io.fencelog.api.Unknown;
import io.fencelog.client.core.AppendListener;
import io.fencelog.client.core.ClientCore;
import io.fencelog.client.core.ClientEpoch;
import io.fencelog.client.core.Replies;
import io.fencelog.client.core.ShardBacklog;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.TimeSource;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** A record that has its request ID and has not necessarily been sent. */
public final class PreparedAppend extends PreparedRequest {

    private final FencelogClient client;
    private final IoLoop loop;
    private final ClientEpoch epoch;
    private final RequestId id;
    private final byte[] key;
    private final byte[] payload;
    private final CompletableFuture<Outcome> future = new CompletableFuture<>();

    PreparedAppend(FencelogClient client, ClientEpoch epoch, RequestId id, byte[] key, byte[] payload) {
        this.client = client;
        this.loop = client.loop;
        this.epoch = epoch;
        this.id = id;
        this.key = key;
        this.payload = payload;
    }

    /** Returns the ID under which any process can resolve this request. */
    public RequestId id() {
        return id;
    }

    /**
     * Sends the record and retries it under the same ID; a second call returns the same future. The future fails only
     * for a refusal that no retry can overcome, such as {@code FORBIDDEN}, or with {@code DISK_FULL} once the request is never.
     * Cancelling the future does not stop the request.
     *
     * @throws IllegalStateException if the request was cancelled
     */
    public CompletableFuture<Outcome> send() {
        if (tryMarkSent()) {
            loop.getBudget().charge(AppendBudget.computeCharge(key.length + payload.length));
            Submission submission = new Submission();
            submission.backlog.addAppend();
            if (!loop.submit(submission)) {
                submission.onAbandoned();
            }
        }
        return future;
    }

    /** Cancels a request that has not been sent, so that later ones need not wait. After {@link #send} it does nothing. */
    public void cancel() {
        if (tryMarkCancelled()) {
            loop.submit(core -> epoch.cancel(id));
        }
    }

    @Override
    String describeRequest() {
        return "requestId=" + id;
    }

    /** Runs on the I/O thread. The budget is released on the executor, so that it bounds that queue too. */
    private final class Submission implements Consumer<ClientCore>, AppendListener {
        private final Executor callbackExecutor = client.createOutcomeExecutor();
        private final long sendMillis = TimeSource.SYSTEM.getMonotonicMillis();
        private final ShardBacklog backlog = loop.getBudget().getBacklog(id.shard());
        private boolean hasOutcome;

        @Override
        public void accept(ClientCore core) {
            epoch.send(id, key, payload, sendMillis, this);
        }

        @Override
        public void onOutcome(Outcome outcome) {
            if (outcome instanceof Unknown) {
                deliverOutcome(() -> future.complete(outcome));
            } else {
                finish(outcome);
            }
        }

        @Override
        public void onAbandoned() {
            finish(new Unknown(id));
        }

        @Override
        public void onFailure(Reply.Failure failure) {
            deliverOutcome(() -> {
                releaseBudget();
                future.completeExceptionally(Replies.toException(failure));
            });
        }

        private void finish(Outcome outcome) {
            deliverOutcome(() -> {
                releaseBudget();
                future.complete(outcome);
            });
        }

        /** A verdict may follow {@link Unknown}. */
        private void deliverOutcome(Runnable delivery) {
            if (!hasOutcome) {
                hasOutcome = true;
                backlog.removeAppend();
            }
            callbackExecutor.execute(delivery);
        }

        private void releaseBudget() {
            loop.getBudget().release(AppendBudget.computeCharge(key.length + payload.length));
        }
    }
}
