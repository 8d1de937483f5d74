package io.fencelog.protocol;

import io.fencelog.api.Committed;
import io.fencelog.api.ErrorCode;
import io.fencelog.api.FencelogException;
import io.fencelog.api.MessagePair;
import io.fencelog.api.MessageStream;
import io.fencelog.api.Never;
import io.fencelog.api.RequestId;
import io.fencelog.api.Verdict;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** The contents of the {@link Reply.Value}s that answer requests about messages between shards. */
public final class MessageReplies {
    private static final int PAIR_BYTES = 7 * Long.BYTES;
    private static final long NEVER_OFFSET = -2;
    private static final long DISPUTED_OFFSET = -3;
    private static final int OFFSET_FIELD = 2 * Long.BYTES;

    private MessageReplies() {}

    /** Encodes the answer to {@link Request.DescribeMessages}: one pair for each shard, in order. */
    public static Reply encodePairs(List<MessagePair> pairs) {
        byte[] bytes = new byte[pairs.size() * PAIR_BYTES];
        ByteBuffer output = LittleEndian.wrap(bytes);
        for (MessagePair pair : pairs) {
            output.putLong(pair.sentCount()).putLong(pair.sentHash()).putLong(pair.acknowledgedCount());
            output.putLong(pair.receivedCount()).putLong(pair.receivedHash());
            output.putLong(pair.skippedCount()).putLong(pair.orphanedCount());
        }
        return new Reply.Value(bytes);
    }

    public static List<MessagePair> decodePairs(Reply reply) {
        List<MessagePair> pairs = new ArrayList<>();
        for (ByteBuffer input = LittleEndian.wrap(((Reply.Value) reply).bytes()); input.hasRemaining(); ) {
            pairs.add(new MessagePair(
                    pairs.size(),
                    input.getLong(),
                    input.getLong(),
                    input.getLong(),
                    input.getLong(),
                    input.getLong(),
                    input.getLong(),
                    input.getLong()));
        }
        return List.copyOf(pairs);
    }

    /** Encodes the destination's part of the answer to {@link Request.AwaitDelivery}. */
    public static Reply.Value encodeVerdict(MessageStream stream, RecordVerdict verdict, boolean isDisputed) {
        long offset = verdict.status() == RecordVerdict.Status.NEVER ? NEVER_OFFSET : verdict.offset();
        return new Reply.Value(LittleEndian.wrap(new byte[2 * Long.BYTES + verdict.result().length])
                .putLong(stream.getEpoch())
                .putLong(isDisputed ? DISPUTED_OFFSET : offset)
                .put(verdict.result())
                .array());
    }

    /** Encodes the answer to {@link Request.AwaitDelivery}: the source's last loss of history, then {@link #encodeVerdict}. */
    public static Reply encodeDelivery(long lostGeneration, ByteBuffer verdict) {
        return new Reply.Value(LittleEndian.wrap(new byte[Long.BYTES + verdict.remaining()])
                .putLong(lostGeneration)
                .put(verdict)
                .array());
    }

    /** Returns whether the source has ever lost history, so that the awaited pair number may belong to another request by now. */
    public static boolean hasSourceLostHistory(Reply reply) {
        return LittleEndian.getLong(((Reply.Value) reply).bytes(), 0) > 0;
    }

    /** As {@link #decodeVerdict}, but throws {@code HISTORY_LOST} for a disputed message. */
    public static Verdict decodeUndisputedVerdict(Request.AwaitDelivery request, Reply reply) {
        if (LittleEndian.getLong(((Reply.Value) reply).bytes(), OFFSET_FIELD) == DISPUTED_OFFSET) {
            throw new FencelogException(ErrorCode.HISTORY_LOST, describeDispute(request.pairNumber()));
        }
        return decodeVerdict(request, reply);
    }

    public static String describeDispute(long pairNumber) {
        return "pairNumber=" + pairNumber
                + " is disputed, so its message may or may not have been applied; compare the records of both shards";
    }

    /** Returns {@link Never} for a disputed message too, so the caller must compare the records before it repeats one. */
    public static Verdict decodeVerdict(Request.AwaitDelivery request, Reply reply) {
        ByteBuffer input = LittleEndian.wrap(((Reply.Value) reply).bytes()).position(Long.BYTES);
        RequestId id =
                MessageStream.ofEpoch(input.getLong()).getRequestId(request.destinationShard(), request.pairNumber());
        long offset = input.getLong();
        byte[] result = new byte[input.remaining()];
        input.get(result);
        return offset == NEVER_OFFSET || offset == DISPUTED_OFFSET
                ? new Never(id)
                : new Committed(id, offset, result, true);
    }
}
