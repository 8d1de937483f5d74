package io.fencelog.client.core;

import io.fencelog.api.Committed;
import io.fencelog.api.Outcome;
import io.fencelog.api.Verdict;
import io.fencelog.client.core.ResolveBatcher.PendingResolve;
import io.fencelog.protocol.CallClass;
import io.fencelog.protocol.Reply;
import org.jspecify.annotations.Nullable;

/**
 * The application's Resolve of a request that its session has reported as unknown. It waits for the verdict that the session
 * is already fetching, so the backlog of an outage is not resolved twice.
 */
final class JoinedResolve extends Task implements AppendListener {
    private final ClientContext context;
    private final ResolveBatcher batcher;
    private final PendingResolve resolve;
    private final AppendListener appendListener;
    private final long startMillis;
    private TaskList<JoinedResolve>.@Nullable Entry queueEntry;
    private boolean finished;

    private JoinedResolve(
            ClientContext context, ResolveBatcher batcher, PendingResolve resolve, AppendListener appendListener) {
        super(context.scheduler());
        this.context = context;
        this.batcher = batcher;
        this.resolve = resolve;
        this.appendListener = appendListener;
        startMillis = context.getNowMillis();
    }

    /** Returns the record's new listener. A second Resolve of the same record goes to {@code batcher}. */
    static AppendListener joinListener(
            ClientContext context, ResolveBatcher batcher, PendingResolve resolve, AppendListener listener) {
        if (listener instanceof JoinedResolve earlier) {
            if (earlier.finished) {
                return joinListener(context, batcher, resolve, earlier.appendListener);
            }
            batcher.add(resolve);
            return listener;
        }
        JoinedResolve joined = new JoinedResolve(context, batcher, resolve, listener);
        joined.schedule();
        return joined;
    }

    @Override
    void advance(long nowMillis) {
        int shard = resolve.id().shard();
        SendQueue queue = context.router().getRoute(shard).getQueue(CallClass.FENCE);
        SendQueue refusedCallQueue = queue.getRefusedCallQueue();
        long deadlineMillis = startMillis + context.options().deadlineMillis();
        if (nowMillis < deadlineMillis && Replies.isSelectiveRefusal(refusedCallQueue.getLastCause())) {
            sendOwnResolve(); // The session's range is refused for its last sequence, while this one may be settled.
        }
        if (!finished && queueEntry == null) {
            queueEntry = refusedCallQueue.addJoinedResolve(this);
        }
        if (!finished && awaitTime(deadlineMillis, nowMillis) && tryFinish()) {
            resolve.onFailure()
                    .accept(Replies.createDeadlineFailure(
                            "Resolve", shard, nowMillis - startMillis, queue.getLastCause()));
        }
    }

    @Override
    public void onOutcome(Outcome outcome) {
        appendListener.onOutcome(outcome);
        if (outcome instanceof Verdict verdict && tryFinish()) {
            resolve.onVerdict()
                    .accept(
                            verdict instanceof Committed committed
                                    ? new Committed(resolve.id(), committed.offset(), committed.result(), true)
                                    : verdict);
        }
    }

    @Override
    public void onFailure(Reply.Failure failure) {
        appendListener.onFailure(failure);
        sendOwnResolve();
    }

    @Override
    public void onAbandoned() {
        appendListener.onAbandoned();
        sendOwnResolve();
    }

    void sendOwnResolve() {
        if (tryFinish()) {
            batcher.add(resolve);
        }
    }

    private boolean tryFinish() {
        boolean first = !finished;
        finished = true;
        if (queueEntry != null) {
            queueEntry.remove();
            queueEntry = null;
        }
        context.scheduler().setTimer(this, NO_TIMER);
        return first;
    }
}
