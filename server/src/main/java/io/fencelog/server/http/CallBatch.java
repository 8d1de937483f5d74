package io.fencelog.server.http;

import io.fencelog.protocol.Command;
import io.fencelog.protocol.KeyedAppends;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.collections.Int2ObjectHashMap;

/** The requests of one HTTP batch, in their order. Consecutive keyed appends of a shard share a call. */
final class CallBatch {
    private final List<Call> calls = new ArrayList<>();
    private final Int2ObjectHashMap<Call> openCallsByShard = new Int2ObjectHashMap<>();

    /** One request, or several keyed appends. */
    static final class Call {
        final int shard;
        private final List<Request> requests = new ArrayList<>();
        private final List<Consumer<Reply>> callbacks = new ArrayList<>();
        private int byteCount;

        private Call(int shard) {
            this.shard = shard;
        }

        Request createRequest() {
            return requests.size() == 1
                    ? requests.get(0)
                    : new KeyedAppends(
                            requests.stream().map(Command.Append.class::cast).toList());
        }

        /** Passes each request its part of {@code reply}. */
        void distributeReply(Reply reply) {
            List<Reply> parts = KeyedAppends.splitReply(reply, callbacks.size());
            for (int index = 0; index < parts.size(); index++) {
                callbacks.get(index).accept(parts.get(index));
            }
        }
    }

    void addRequest(int shard, Request request, Consumer<Reply> callback) {
        Command.Append keyed = request instanceof Command.Append append && append.settlesKey() ? append : null;
        Call call = openCallsByShard.remove(shard);
        if (call == null || keyed == null || !KeyedAppends.hasRoom(call.requests.size(), call.byteCount, keyed)) {
            call = new Call(shard);
            calls.add(call);
        }
        call.requests.add(request);
        call.callbacks.add(callback);
        call.byteCount += request.getPayloadBytes();
        if (keyed != null) {
            openCallsByShard.put(shard, call);
        }
    }

    List<Call> getCalls() {
        return calls;
    }
}
