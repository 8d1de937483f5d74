package io.fencelog.client.core;

import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.protocol.SessionId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Asks shards whether a session has ended. Callers share a check until it is sent, because a sent one may precede a fence. */
final class FenceChecks {
    private final Request request;
    private final CallGroup calls;
    private final Map<Integer, Check> latestChecks = new HashMap<>();

    private record Check(RetriedCall call, long startMillis, List<Consumer<Reply>> callbacks) {}

    FenceChecks(SessionId sessionId, CallGroup calls) {
        request = new Request.CheckSession(sessionId);
        this.calls = calls;
    }

    /** The deadline counts from {@code startMillis}, or from at most one tick earlier. */
    void checkSession(int shard, long startMillis, Consumer<Reply> callback) {
        Check latest = latestChecks.get(shard);
        if (latest != null
                && latest.call().getAttemptCount() == 0
                && startMillis - latest.startMillis() <= ClientCore.TICK_MILLIS) {
            latest.callbacks().add(callback);
            return;
        }
        List<Consumer<Reply>> callbacks = new ArrayList<>(List.of(callback));
        RetriedCall call = calls.startCall(shard, request, startMillis, reply -> {
            latestChecks.remove(shard);
            callbacks.forEach(waiting -> waiting.accept(reply));
        });
        latestChecks.put(shard, new Check(call, startMillis, callbacks));
    }
}
