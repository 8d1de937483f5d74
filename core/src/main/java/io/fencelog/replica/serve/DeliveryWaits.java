package io.fencelog.replica.serve;

import io.fencelog.api.ErrorCode;
import io.fencelog.api.MessageStream;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.FailureDetails;
import io.fencelog.protocol.Generation;
import io.fencelog.protocol.LittleEndian;
import io.fencelog.protocol.MessageReplies;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.replica.core.AppliedState;
import io.fencelog.replica.core.ReplicaContext;
import io.fencelog.replica.core.ReplicaCore;
import io.fencelog.replica.messages.InboundPosition;
import io.fencelog.replica.messages.OutboundPair;
import io.fencelog.replica.messages.Outbox;
import io.fencelog.storage.ReserveLevel;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * Serves the calls that wait for a message. The source finds the message's request ID, because only it knows the stream. The
 * destination holds the Resolve of that ID until the message is settled: unlike a client's request, it cannot be fenced.
 */
public final class DeliveryWaits implements LeaderTask {
    private static final long MAX_WAIT_MILLIS = 300;

    private final ReplicaCore replica;
    private final ReplicaContext context;
    private final AppliedState applied;
    private final RelayedMessages relayedMessages;
    private final Queue<Wait> waits = new ArrayDeque<>();
    private long checkedOffset;

    private record Wait(
            Command.Resolve resolve, boolean needsPosition, long deadlineMillis, Consumer<Reply> callback) {}

    public DeliveryWaits(ReplicaCore replica, ReplicaContext context, AppliedState applied) {
        this.replica = replica;
        this.context = context;
        this.applied = applied;
        relayedMessages = new RelayedMessages(replica, applied);
    }

    public void awaitAtSource(Request.AwaitDelivery request, Consumer<Reply> callback) {
        OutboundPair pair = applied.state.getMessages().getOutbox().getPair(request.destinationShard());
        MessageStream stream = pair.getStream(request.pairNumber());
        long generation = request.generation();
        boolean predatesLoss = generation != Generation.UNSPECIFIED && generation < applied.state.getLostGeneration();
        if (predatesLoss && (request.pairNumber() > pair.getSentCount() || stream.generation() > generation)) {
            callback.accept(new Reply.Failure(
                    ErrorCode.HISTORY_LOST,
                    "the surviving history has no pairNumber=%d of generation=%d"
                            .formatted(request.pairNumber(), generation)));
            return;
        }
        if (request.pairNumber() > pair.getSentCount()) {
            // This leader may be deposed, or the shard may not have been upgraded yet.
            callback.accept(new Reply.Failure(
                    ErrorCode.UNAVAILABLE,
                    "pairNumber=%d exceeds the sentCount=%d of messages to shard=%d"
                            .formatted(request.pairNumber(), pair.getSentCount(), request.destinationShard())));
            return;
        }
        long droppedCount = pair.getDroppedCount();
        replica.callShard(
                request.destinationShard(),
                new Request.AwaitReceipt(stream.getEpoch(), request.pairNumber()),
                reply -> callback.accept(translateReply(request, droppedCount, reply)));
    }

    public void awaitReceipt(Request.AwaitReceipt request, Consumer<Reply> callback) {
        serveOrHold(new Wait(request.toResolve(), true, context.getNowMillis() + MAX_WAIT_MILLIS, callback));
    }

    public void awaitAtDestination(Command.Resolve resolve, Consumer<Reply> callback) {
        serveOrHold(new Wait(resolve, false, context.getNowMillis() + MAX_WAIT_MILLIS, callback));
    }

    public void serveDelivered() {
        if (checkedOffset < applied.state.getEndOffset()) {
            tick();
        }
    }

    /** Answers the waits that are settled or have expired. */
    @Override
    public void tick() {
        checkedOffset = applied.state.getEndOffset();
        for (int remainingCount = waits.size(); remainingCount > 0; remainingCount--) {
            serveOrHold(waits.remove());
        }
    }

    @Override
    public void failAll(Reply.Failure failure) {
        relayedMessages.failAll(failure);
        waits.forEach(wait -> wait.callback().accept(failure));
    }

    private void serveOrHold(Wait wait) {
        Command.Resolve resolve = wait.resolve();
        long receivedCount = applied.state.getSettledThrough(resolve.session());
        long lastNumber = resolve.firstSequence() + resolve.count() - 1;
        MessageStream stream = MessageStream.ofEpoch(resolve.session().epoch());
        if (!wait.needsPosition() && !applied.state.getMessages().getInbox().hasExactVerdicts(stream, lastNumber)) {
            wait.callback()
                    .accept(new Reply.Failure(ErrorCode.HISTORY_LOST, MessageReplies.describeDispute(lastNumber)));
        } else if (receivedCount >= lastNumber) {
            Consumer<Reply> callback = wait.needsPosition() ? createReceiptCallback(wait) : wait.callback();
            applied.reader.findVerdicts(
                    resolve.session(),
                    resolve.firstSequence(),
                    resolve.count(),
                    null,
                    new BitSet(),
                    reply -> relayedMessages.addDetails(resolve, reply, callback));
        } else if (context.getNowMillis() < wait.deadlineMillis()) {
            waits.add(wait);
        } else {
            wait.callback()
                    .accept(replica.addDiskCause(
                            ReserveLevel.APPENDS,
                            new Reply.Failure(ErrorCode.UNAVAILABLE, "the pair has receivedCount=" + receivedCount)));
        }
    }

    /** Reads the position now, together with the verdict: the record's details may arrive after a dispute. */
    private Consumer<Reply> createReceiptCallback(Wait wait) {
        MessageStream stream = MessageStream.ofEpoch(wait.resolve().session().epoch());
        InboundPosition position = applied.state.getMessages().getInbox().copyPosition(stream.sourceShard());
        boolean isDisputed = applied.state
                .getMessages()
                .getInbox()
                .isDisputed(stream, wait.resolve().firstSequence());
        return reply -> wait.callback()
                .accept(
                        reply instanceof Reply.Verdicts found
                                ? encodeReceipt(
                                        position,
                                        MessageReplies.encodeVerdict(
                                                        stream, found.verdicts().get(0), isDisputed)
                                                .bytes())
                                : reply);
    }

    private static Reply encodeReceipt(InboundPosition position, byte[] verdict) {
        return new Reply.Value(LittleEndian.wrap(new byte[3 * Long.BYTES + verdict.length])
                .putLong(position.getGeneration())
                .putLong(position.getCount())
                .putLong(position.getHash())
                .put(verdict)
                .array());
    }

    /** The destination's error code would make the client distrust its route to the source. */
    private Reply translateReply(Request.AwaitDelivery request, long previousDroppedCount, Reply reply) {
        if (reply instanceof Reply.Failure failure) {
            return createUndelivered(request, failure.message());
        }
        byte[] bytes = ((Reply.Value) reply).bytes();
        ByteBuffer receipt = LittleEndian.wrap(bytes);
        InboundPosition position = new InboundPosition(receipt.getLong(), receipt.getLong(), receipt.getLong());
        if (isOwnMessage(request, previousDroppedCount, position)) {
            return MessageReplies.encodeDelivery(applied.state.getLostGeneration(), receipt);
        }
        OutboundPair pair = applied.state.getMessages().getOutbox().getPair(request.destinationShard());
        Reply.Failure failure = createUndelivered(
                request, "the pair's hashes are not known to match at receivedCount=" + position.getCount());
        return pair.compareReceived(position, pair.getQueue(), applied.state.getLostGeneration())
                                == OutboundPair.Comparison.DIFFERENT
                        || replica.isPairStopped(request.destinationShard())
                ? new Reply.Failure(failure.code(), failure.message(), new FailureDetails.DifferentMessages())
                : failure;
    }

    /** Returns whether a verdict given at {@code position} concerns the message that this shard sent under that pair number. */
    private boolean isOwnMessage(Request.AwaitDelivery request, long previousDroppedCount, InboundPosition position) {
        Outbox outbox = applied.state.getMessages().getOutbox();
        OutboundPair pair = outbox.getPair(request.destinationShard());
        long generation = pair.getStream(request.pairNumber()).generation();
        if (position.getGeneration() != generation
                && pair.needsReview(position.getGeneration(), position.getCount(), applied.state.getLostGeneration())) {
            // Until its stream restarts, the destination's machine may know this number as that of a discarded
            // generation's message.
            return false;
        }
        // A message is dropped, and its stream succeeded, only after a comparison or a dispute.
        if (request.pairNumber() <= previousDroppedCount
                || (position.getGeneration() > generation && position.getGeneration() <= outbox.getGeneration())) {
            return true;
        }
        boolean mayBeDisputedSince =
                generation < outbox.getGeneration() && request.pairNumber() <= pair.getDroppedCount();
        return !mayBeDisputedSince
                && pair.compareReceived(position, pair.getQueue(), applied.state.getLostGeneration())
                        == OutboundPair.Comparison.EQUAL;
    }

    private static Reply.Failure createUndelivered(Request.AwaitDelivery request, String cause) {
        return new Reply.Failure(
                ErrorCode.UNAVAILABLE,
                "pairNumber=%d is not known to be delivered to shard=%d: %s"
                        .formatted(request.pairNumber(), request.destinationShard(), cause));
    }
}
