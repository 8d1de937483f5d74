package io.fencelog.api;

import java.util.Optional;

/**
 * The messages that {@code sourceShard} sends until it next loses history. A delivered message is a record whose request
 * ID has {@link #CLIENT_ID}, this stream's epoch, and the pair number as its sequence. No client is granted such an epoch.
 *
 * @param generation the last generation in which the source may have lost history, or 0
 */
public record MessageStream(int sourceShard, long generation) {
    public static final String CLIENT_ID = "shard";

    private static final long FIRST_EPOCH = 900_000_000_000_000_000L;

    /** The last five decimal digits of an epoch are the source shard. */
    private static final int EPOCHS_PER_GENERATION = 100_000;

    public MessageStream {
        Limits.checkRange("sourceShard", sourceShard, 0, EPOCHS_PER_GENERATION - 1);
        Limits.checkRange("generation", generation, 0, (RequestId.MAX_NUMBER - FIRST_EPOCH) / EPOCHS_PER_GENERATION);
    }

    /** Returns the stream of a delivered message, or nothing if {@code id} belongs to a client's request. */
    public static Optional<MessageStream> of(RequestId id) {
        return isStreamEpoch(id.epoch()) ? Optional.of(ofEpoch(id.epoch())) : Optional.empty();
    }

    /** Reverses {@link #getEpoch}. */
    public static MessageStream ofEpoch(long epoch) {
        return new MessageStream((int) (epoch % EPOCHS_PER_GENERATION), (epoch - FIRST_EPOCH) / EPOCHS_PER_GENERATION);
    }

    public static boolean isStreamEpoch(long epoch) {
        return epoch >= FIRST_EPOCH;
    }

    public long getEpoch() {
        return FIRST_EPOCH + generation * EPOCHS_PER_GENERATION + sourceShard;
    }

    /** Returns the request ID that message {@code pairNumber} has on {@code destinationShard}. */
    public RequestId getRequestId(int destinationShard, long pairNumber) {
        return new RequestId(CLIENT_ID, destinationShard, getEpoch(), pairNumber);
    }
}
