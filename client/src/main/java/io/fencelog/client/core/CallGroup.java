package io.fencelog.client.core;

import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;

/** Pending calls that their owner waits for when it closes, or cancels. */
final class CallGroup {
    private final ClientContext context;
    private final Map<Long, RetriedCall> callsByNumber = new LinkedHashMap<>();
    private final Queue<Runnable> emptyListeners = new ArrayDeque<>(0);
    private long nextCallNumber;

    CallGroup(ClientContext context) {
        this.context = context;
    }

    boolean isEmpty() {
        return callsByNumber.isEmpty();
    }

    RetriedCall startCall(int shard, Request request, long startMillis, Consumer<Reply> callback) {
        long callNumber = nextCallNumber++;
        RetriedCall call = context.startCall(shard, request, startMillis, reply -> {
            callsByNumber.remove(callNumber);
            callback.accept(reply);
            notifyIfEmpty();
        });
        callsByNumber.put(callNumber, call);
        return call;
    }

    /** Runs {@code listener} once, as soon as no call is pending. */
    void runWhenEmpty(Runnable listener) {
        emptyListeners.add(listener);
        notifyIfEmpty();
    }

    void cancelCalls() {
        List.copyOf(callsByNumber.values()).forEach(RetriedCall::cancel);
    }

    private void notifyIfEmpty() {
        while (isEmpty() && !emptyListeners.isEmpty()) {
            emptyListeners.remove().run();
        }
    }
}
