package io.fencelog.server.net;

import io.fencelog.api.ErrorCode;
import io.fencelog.node.ClientConnection;
import io.fencelog.protocol.ClientMessage;
import io.fencelog.protocol.Message;
import io.fencelog.protocol.Reply;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.BiConsumer;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The calls that one connection has sent and {@link CallScheduler} has not started. Each shard and {@link CallKind} has a
 * flow of its own, and the flows take turns, so neither a shard without a leader nor a burst of lookups delays the rest.
 */
final class ConnectionQueue {
    /** A flow that is this far behind refuses new calls, so that its client slows down before its requests time out. */
    static final long REFUSAL_DELAY_NANOS = 250_000_000;

    /** Half of the default request timeout. The caller of an older call would give up before it had the answer. */
    static final long EXPIRY_NANOS = 1_000_000_000;

    /** The unanswered writes that a connection may have while the disk is busy. */
    static final int BUSY_WRITE_WINDOW_BYTES = 512 << 10;

    /** The heap of a queued call besides its payload. */
    private static final int CALL_BYTES = 192;

    private static final int KIND_COUNT = CallKind.values().length;

    private static final Reply REFUSAL = new Reply.Failure(
            ErrorCode.OVERLOADED, "the connection sends calls faster than its share of the node serves them");

    /** The scheduler's virtual time at which the next turn of this connection is due. */
    long virtualNanos;

    /** Whether the scheduler holds this queue. */
    boolean scheduled;

    private final CallScheduler scheduler;
    private final int shardCount;
    private final Int2ObjectHashMap<Flow> flows = new Int2ObjectHashMap<>();

    /** The flows that have queued calls, in the order of their turns. */
    private final Queue<Flow> activeFlows = new ArrayDeque<>();

    private long arrivalCount;
    private long queuedBytes;
    private long inFlightWriteBytes;

    ConnectionQueue(CallScheduler scheduler, int shardCount) {
        this.scheduler = scheduler;
        this.shardCount = shardCount;
    }

    /** Later passes {@code call} to {@code starter}, or answers it with {@code OVERLOADED}. */
    void addCall(Message.Call call, ClientConnection connection, BiConsumer<Message.Call, ClientConnection> starter) {
        CallKind kind = CallKind.of(call.request());
        Flow flow = findFlow(call.shard(), kind);
        if (flow == null) {
            flow = new Flow(kind);
            flows.put(toFlowKey(call.shard(), kind), flow);
        }
        QueuedCall queued = new QueuedCall(flow, call, connection, starter);
        QueuedCall oldest = flow.calls.peek();
        if ((oldest != null && queued.arrivalNanos - oldest.arrivalNanos > REFUSAL_DELAY_NANOS)
                || !scheduler.hasSpace(queuedBytes + queued.byteCount, oldest == null)) {
            queued.refuseCall();
            return;
        }
        if (oldest == null) {
            activeFlows.add(flow);
        }
        flow.calls.add(queued);
        addQueuedBytes(queued.byteCount);
        scheduler.scheduleQueue(this);
    }

    /** Starts or expires one call, and returns the bytes that it costs. Returns 0 if every call has to wait. */
    int startNextCall(long nowNanos) {
        for (int remainingCount = activeFlows.size(); remainingCount > 0; remainingCount--) {
            Flow flow = activeFlows.remove();
            QueuedCall queued = flow.calls.element();
            boolean expired = nowNanos - queued.arrivalNanos > EXPIRY_NANOS;
            if (!expired && !canStart(queued, nowNanos)) {
                activeFlows.add(flow);
                continue;
            }
            flow.calls.remove();
            if (!flow.calls.isEmpty()) {
                activeFlows.add(flow);
            }
            addQueuedBytes(-queued.byteCount);
            if (expired) {
                queued.refuseCall();
                return CALL_BYTES;
            }
            queued.startCall();
            return queued.byteCount;
        }
        return 0;
    }

    boolean isEmpty() {
        return activeFlows.isEmpty();
    }

    /** Drops the queued calls of a connection that has closed. */
    void dropCalls() {
        activeFlows.forEach(flow -> flow.calls.clear());
        activeFlows.clear();
        addQueuedBytes(-queuedBytes);
    }

    private boolean canStart(QueuedCall queued, long nowNanos) {
        if (queued.flow.kind == CallKind.WRITE) {
            return queued.byteCount > BUSY_WRITE_WINDOW_BYTES
                    ? scheduler.tryStartLargeWrite(nowNanos)
                    : inFlightWriteBytes + queued.byteCount <= BUSY_WRITE_WINDOW_BYTES || !scheduler.isDiskBusy();
        }
        return queued.flow.inFlightLookupBytes < CallKind.LOOKUP_WINDOW_BYTES
                && !(queued.flow.kind == CallKind.RESOLVE && followsQueuedWrite(queued));
    }

    /** A Resolve that overtook an append of its connection would turn it into never. */
    private boolean followsQueuedWrite(QueuedCall resolve) {
        Flow writes = findFlow(resolve.call.shard(), CallKind.WRITE);
        return writes != null && !writes.calls.isEmpty() && writes.calls.element().arrivalIndex < resolve.arrivalIndex;
    }

    private @Nullable Flow findFlow(int shard, CallKind kind) {
        return flows.get(toFlowKey(shard, kind));
    }

    /** The metadata shard and the shards that do not exist share their flows, which bounds the table. */
    @SuppressWarnings("EnumOrdinal") // The key is not stored.
    private int toFlowKey(int shard, CallKind kind) {
        return (shard >= 0 && shard < shardCount ? shard : shardCount) * KIND_COUNT + kind.ordinal();
    }

    private void addQueuedBytes(long byteCount) {
        queuedBytes += byteCount;
        scheduler.addQueuedBytes(byteCount);
    }

    private static final class Flow {
        final CallKind kind;
        final Queue<QueuedCall> calls = new ArrayDeque<>(2);
        long inFlightLookupBytes;

        Flow(CallKind kind) {
            this.kind = kind;
        }
    }

    /** A call from its arrival to its reply, which passes through it. */
    private final class QueuedCall implements ClientConnection {
        final Flow flow;
        final Message.Call call;
        final long arrivalIndex = arrivalCount++;
        final long arrivalNanos = scheduler.getNowNanos();
        final int byteCount;
        private final ClientConnection connection;
        private final BiConsumer<Message.Call, ClientConnection> starter;

        QueuedCall(
                Flow flow,
                Message.Call call,
                ClientConnection connection,
                BiConsumer<Message.Call, ClientConnection> starter) {
            this.flow = flow;
            this.call = call;
            this.connection = connection;
            this.starter = starter;
            byteCount = CALL_BYTES + call.request().getPayloadBytes();
        }

        void startCall() {
            addToWindows(1);
            starter.accept(call, this);
        }

        void refuseCall() {
            connection.send(new Message.CallReply(call.callId(), REFUSAL));
        }

        @Override
        public void send(ClientMessage reply) {
            addToWindows(-1);
            if (!isEmpty()) {
                scheduler.onWindowOpened();
            }
            connection.send(reply);
        }

        private void addToWindows(long sign) {
            if (flow.kind == CallKind.WRITE) {
                inFlightWriteBytes += sign * byteCount;
            } else {
                flow.inFlightLookupBytes += sign * flow.kind.estimateLookupBytes(call.request());
            }
        }
    }
}
