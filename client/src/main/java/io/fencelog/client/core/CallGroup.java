package io.fencelog.client.core;

import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Pending calls that their owner waits for when it closes, or cancels. */
final class CallGroup {
    private final ClientContext context;
    private final TaskList<RetriedCall> calls = new TaskList<>();
    private final Queue<Runnable> emptyListeners = new ArrayDeque<>(0);

    CallGroup(ClientContext context) {
        this.context = context;
    }

    boolean isEmpty() {
        return calls.peekFirst() == null;
    }

    void startCall(int shard, Request request, long startMillis, Consumer<Reply> callback) {
        Member member = new Member(callback);
        member.entry = calls.add(context.startCall(shard, request, startMillis, member), false);
    }

    /** Runs {@code listener} once, as soon as no call is pending. */
    void runWhenEmpty(Runnable listener) {
        emptyListeners.add(listener);
        notifyIfEmpty();
    }

    void cancelCalls() {
        for (RetriedCall call = calls.peekFirst(); call != null; call = calls.peekFirst()) {
            call.cancel();
        }
    }

    private void notifyIfEmpty() {
        while (!emptyListeners.isEmpty() && isEmpty()) {
            emptyListeners.remove().run();
        }
    }

    private final class Member implements Consumer<Reply> {
        private final Consumer<Reply> callback;
        private TaskList<RetriedCall>.@Nullable Entry entry;

        Member(Consumer<Reply> callback) {
            this.callback = callback;
        }

        @Override
        public void accept(Reply reply) {
            Objects.requireNonNull(entry).remove();
            callback.accept(reply);
            notifyIfEmpty();
        }
    }
}
