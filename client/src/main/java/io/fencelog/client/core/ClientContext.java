package io.fencelog.client.core;

import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** What all calls and sessions of one {@link ClientCore} share. */
record ClientContext(
        ClientOptions options, Scheduler scheduler, Router router, RandomGenerator random, CallQueue calls) {
    long getNowMillis() {
        return scheduler.getNowMillis();
    }

    /** Returns the deadline of a call that starts now. */
    long computeDeadlineMillis() {
        return getNowMillis() + options.deadlineMillis();
    }

    void startCall(int shard, Request request, long deadlineMillis, Consumer<Reply> callback) {
        calls.add(new RetriedCall(this, shard, request, deadlineMillis, reply -> {
            calls.onCallFinished(shard, request, !(reply instanceof Reply.Failure));
            callback.accept(reply);
        }));
    }

    /** Starts an Open or a Close. An Open has no deadline, so it would block the queue of a shard that is down. */
    RetriedCall startUnqueuedCall(int shard, Request request, long deadlineMillis, Consumer<Reply> callback) {
        RetriedCall call = new RetriedCall(this, shard, request, deadlineMillis, callback);
        call.schedule();
        return call;
    }
}
