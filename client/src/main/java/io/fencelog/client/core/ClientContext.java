package io.fencelog.client.core;

import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** What all calls and sessions of one {@link ClientCore} share. */
record ClientContext(ClientOptions options, Scheduler scheduler, Router router, RandomGenerator random) {
    long getNowMillis() {
        return scheduler.getNowMillis();
    }

    /** The deadline of the call counts from {@code startMillis}. */
    RetriedCall startCall(int shard, Request request, long startMillis, Consumer<Reply> callback) {
        RetriedCall call =
                new RetriedCall(this, shard, request, startMillis, startMillis + options.deadlineMillis(), callback);
        call.schedule();
        return call;
    }
}
