package io.fencelog.client.core;

import io.fencelog.api.MessageStream;
import io.fencelog.protocol.CallClass;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.protocol.Request;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One shard's last known leader and its send queues. */
final class Route {
    final int shard;
    final ShardBacklog backlog;
    long term = -1;
    int leaderId = NodeInfo.NO_NODE;

    private final Map<CallClass, SendQueue> queues = new EnumMap<>(CallClass.class);

    /** A closed shard accepts these, while its refusals limit the other calls of their class to probes. */
    private final Map<CallClass, SendQueue> replayQueues = new EnumMap<>(CallClass.class);

    /** The application's Resolves leave half of their window to the sessions' fences, for which appends wait. */
    private final SendQueue resolves;

    /** By the other shard of the pair, whose outage must not limit the waits of other pairs, or the polls, to probes. */
    private final Map<Integer, SendQueue> messageQueues = new TreeMap<>();

    private final Scheduler scheduler;
    private @Nullable KeyedBatcher keyedBatcher;

    Route(Scheduler scheduler, int shard, ShardBacklog backlog) {
        this.scheduler = scheduler;
        this.backlog = backlog;
        this.shard = shard;
        for (CallClass callClass : CallClass.values()) {
            queues.put(callClass, new SendQueue(scheduler, this, callClass, 1));
        }
        for (CallClass callClass : List.of(CallClass.APPEND, CallClass.FENCE)) {
            replayQueues.put(callClass, new SendQueue(scheduler, this, callClass, 1));
        }
        resolves = new SendQueue(scheduler, this, CallClass.FENCE, 2);
    }

    KeyedBatcher getKeyedBatcher(ClientContext context) {
        if (keyedBatcher == null) {
            keyedBatcher = new KeyedBatcher(context, this);
        }
        return keyedBatcher;
    }

    SendQueue getQueue(CallClass callClass) {
        return Objects.requireNonNull(queues.get(callClass));
    }

    /** Returns the queue of a {@code request} that no {@link SessionWriter} sends. */
    SendQueue getCallQueue(Request request) {
        CallClass callClass = CallClass.of(request);
        if (request instanceof Request.Replay) {
            return replayQueues.getOrDefault(callClass, getQueue(callClass));
        }
        if (request instanceof Request.AwaitDelivery delivery) {
            return getMessageQueue(delivery.destinationShard());
        }
        if (request instanceof Command.Resolve resolve && resolve.session().isMessageStream()) {
            return getMessageQueue(
                    MessageStream.ofEpoch(resolve.session().epoch()).sourceShard());
        }
        return callClass == CallClass.FENCE && request instanceof Command.Resolve ? resolves : getQueue(callClass);
    }

    void resumeTasks(boolean hasNewLeader) {
        queues.values().forEach(queue -> queue.resumeTasks(hasNewLeader));
        replayQueues.values().forEach(queue -> queue.resumeTasks(hasNewLeader));
        messageQueues.values().forEach(queue -> queue.resumeTasks(hasNewLeader));
        resolves.resumeTasks(hasNewLeader);
    }

    private SendQueue getMessageQueue(int otherShard) {
        return messageQueues.computeIfAbsent(otherShard, unused -> new SendQueue(scheduler, this, CallClass.POLL, 1));
    }
}
