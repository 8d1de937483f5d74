package io.fencelog.node.flow;

import io.fencelog.protocol.KeyedAppends;
import io.fencelog.protocol.Message;
import io.fencelog.protocol.Reply;
import io.fencelog.replica.core.StageTimer;
import java.util.function.Consumer;

/** A call from its arrival to its reply, which passes through it. */
final class QueuedCall implements Consumer<Reply> {

    final CallQueue queue;
    final Message.Call message;

    /** The shard, or the shard count for the metadata shard and for shards that do not exist. */
    final int slot;

    final int costBytes;
    final int payloadBytes;
    /** Each append of a batch can take as much heap as a call of its own, for example while its key is reserved. */
    final int requestCount;

    final long arrivalIndex;
    final long arrivalMillis;
    StageTimer timer = StageTimer.NONE;
    boolean usesBudget;

    /** When this call left its queue. */
    long startMillis;

    // The loop's clock skips long iterations, which are the very delays that a slow node must measure.
    long arrivalNanos;
    long startNanos;

    QueuedCall(CallQueue queue, Message.Call message, int slot, int costBytes, long arrivalIndex, long arrivalMillis) {
        this.queue = queue;
        this.message = message;
        this.slot = slot;
        this.costBytes = costBytes;
        this.arrivalIndex = arrivalIndex;
        this.arrivalMillis = arrivalMillis;
        payloadBytes = message.request().getPayloadBytes();
        requestCount = message.request() instanceof KeyedAppends batch
                ? batch.getAppends().size()
                : 1;
    }

    @Override
    public void accept(Reply reply) {
        queue.finishCall(this, reply);
    }
}
