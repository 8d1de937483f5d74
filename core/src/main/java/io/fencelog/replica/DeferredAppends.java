package io.fencelog.replica;

import io.fencelog.protocol.Reply;
import io.fencelog.replica.state.ShardState;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;

/** The appends that wait until {@link io.fencelog.api.StateMachine#isReady} holds for all their records. */
final class DeferredAppends {
    /** Half of a client's default timeout. */
    private static final long TIMEOUT_MILLIS = 1000;
    /** Bounds the records that are examined again after each entry. Further appends do not wait. */
    private static final long MAX_BYTES = 1 << 20;

    private final ReplicaContext context;
    private final ShardState state;
    private final Queue<Deferred> queue = new ArrayDeque<>();
    private long queuedBytes;

    private record Deferred(byte[] batch, long deadlineMillis, Runnable action, Consumer<Reply> callback) {}

    DeferredAppends(ReplicaContext context, ShardState state) {
        this.context = context;
        this.state = state;
    }

    /** Runs {@code action} once {@code batch} is ready or its timeout ends, unless {@link #failAll} answers {@code callback}. */
    void add(byte[] batch, Runnable action, Consumer<Reply> callback) {
        if (queuedBytes + batch.length > MAX_BYTES) {
            action.run();
        } else {
            queuedBytes += batch.length;
            queue.add(new Deferred(batch, context.getNowMillis() + TIMEOUT_MILLIS, action, callback));
        }
    }

    /** Runs the appends that are ready or have timed out, in order of arrival. */
    void releaseDue() {
        for (int remainingCount = queue.size(); remainingCount > 0; remainingCount--) {
            Deferred append = queue.remove();
            if (context.getNowMillis() >= append.deadlineMillis() || state.isReady(append.batch())) {
                queuedBytes -= append.batch().length;
                append.action().run();
            } else {
                queue.add(append);
            }
        }
    }

    void failAll(Reply.Failure failure) {
        queue.forEach(append -> append.callback().accept(failure));
    }
}
