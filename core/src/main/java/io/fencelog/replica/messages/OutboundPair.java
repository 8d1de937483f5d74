package io.fencelog.replica.messages;

import io.fencelog.api.MessageStream;
import io.fencelog.protocol.MessageRange;
import io.fencelog.protocol.RecordBatch;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * What a shard has sent to one destination. In pair number order, messages are dropped, spilled or queued.
 *
 * <p>Invariant: a message is dropped only by a logged acknowledgement. The acknowledged count is below the dropped count only
 * for messages from before {@link io.fencelog.api.RecordView#canSendMessages}, or after the destination lost history.
 */
public final class OutboundPair {
    /** The result of {@link #countReceived} for a position that this shard's messages do not lead to. */
    public static final long MISMATCH = -1;

    private static final int CHUNK_HEAP_BYTES = 112;

    private final Outbox outbox;
    private final MessageQueue queue;

    // Both are empty in nearly all of a node's pairs, whose number is the square of the shard count.
    private NavigableMap<Long, SpilledChunk> chunksByLastNumber = Collections.emptyNavigableMap();

    /** The streams after that of generation 0. */
    private List<StreamStart> streams = List.of();

    /** Whether the outbox lists this pair as due for spilling in the current entry. */
    boolean isSpillCandidate;

    /** The generation of the last element of {@link #streams}, or 0. */
    private long lastStreamGeneration;

    private long sentHash;
    private long droppedCount;
    private long droppedHash;
    private long acknowledgedCount;
    private long destinationGeneration;

    /** How the messages before an {@link InboundPosition} compare with those that this pair has not dropped. */
    public enum Comparison {
        EQUAL,
        DIFFERENT,
        /** The position lies inside a spilled chunk. */
        UNKNOWN
    }

    private record StreamStart(long generation, long firstNumber) {}

    OutboundPair(Outbox outbox, long initialCount) {
        this.outbox = outbox;
        droppedCount = initialCount;
        queue = new MessageQueue(outbox.getRing(), initialCount + 1);
    }

    /** Reverses {@link #writeTo}. */
    OutboundPair(Outbox outbox, DataInput input) throws IOException {
        this.outbox = outbox;
        sentHash = input.readLong();
        droppedCount = input.readLong();
        droppedHash = input.readLong();
        acknowledgedCount = input.readLong();
        destinationGeneration = input.readLong();
        byte[] queueBytes = new byte[input.readInt()];
        input.readFully(queueBytes);
        queue = MessageQueue.decode(outbox.getRing(), queueBytes, 0);
        for (int remaining = input.readInt(); remaining > 0; remaining--) {
            addStream(new StreamStart(input.readLong(), input.readLong()));
        }
        for (int remaining = input.readInt(); remaining > 0; remaining--) {
            addChunk(new SpilledChunk(
                    input.readLong(), input.readLong(), input.readLong(), input.readLong(), input.readInt()));
        }
    }

    public long getSentCount() {
        return queue.getLastNumber();
    }

    public long getAcknowledgedCount() {
        return acknowledgedCount;
    }

    public long getDroppedCount() {
        return droppedCount;
    }

    /** Returns the destination's generation in the last acknowledgement. */
    public long getDestinationGeneration() {
        return destinationGeneration;
    }

    public MessageQueue getQueue() {
        return queue;
    }

    /** Returns the chunk that holds message {@code number}, or null if it is dropped or queued. */
    public @Nullable SpilledChunk findChunk(long number) {
        boolean spilled = number > droppedCount && number < queue.getFirstNumber();
        return spilled ? chunksByLastNumber.ceilingEntry(number).getValue() : null;
    }

    /** Returns the chunk that holds the spilled message {@code number}, and the later ones that the same entry has spilled. */
    public List<SpilledChunk> listChunksOfEntry(long number) {
        long offset = chunksByLastNumber.ceilingEntry(number).getValue().offset();
        return chunksByLastNumber.tailMap(number, true).values().stream()
                .takeWhile(chunk -> chunk.offset() == offset)
                .toList();
    }

    /** Returns about when message {@code number} was sent. It must not be dropped. */
    public long getTimestampMillis(long number) {
        SpilledChunk chunk = findChunk(number);
        return chunk == null ? queue.getTimestampMillis(number) : chunk.timestampMillis();
    }

    public boolean startsStream(long number) {
        return !streams.isEmpty() && streams.stream().anyMatch(stream -> stream.firstNumber() == number);
    }

    /** See {@link io.fencelog.protocol.PairRanges#sent}. */
    public List<MessageRange> getSentRanges() {
        return Stream.concat(Stream.of(new StreamStart(0, 1)), streams.stream())
                .map(start ->
                        new MessageRange(start.generation(), start.firstNumber(), getStreamEnd(start.generation())))
                .toList();
    }

    /** Returns the stream of message {@code number}. */
    public MessageStream getStream(long number) {
        long generation = 0;
        for (int index = 0; index < streams.size() && streams.get(index).firstNumber() <= number; index++) {
            generation = streams.get(index).generation();
        }
        return new MessageStream(outbox.getShard(), generation);
    }

    /**
     * Adds the delivery of one batch from {@code firstNumber} on, and returns its last pair number.
     *
     * @param messages this pair's queue, one of its chunks, or recovered messages
     * @param lostGeneration as in {@link #compareReceived}
     */
    public long addDelivery(
            MessageCommands output, MessageQueue messages, long firstNumber, long maxBytes, long lostGeneration) {
        return addDelivery(output, messages, firstNumber, Long.MAX_VALUE, maxBytes, lostGeneration);
    }

    /** Adds the delivery of one batch that ends at {@code maxNumber} at the latest, and returns its last pair number. */
    public long addDelivery(
            MessageCommands output,
            MessageQueue messages,
            long firstNumber,
            long maxNumber,
            long maxBytes,
            long lostGeneration) {
        MessageStream stream = addStreamStart(output, firstNumber);
        long cutNumber = Math.min(maxNumber, firstNumber + RecordBatch.CUT_RECORD_COUNT - 1);
        long lastNumber =
                messages.findBatchEnd(firstNumber, Math.min(cutNumber, getStreamEnd(stream.generation())), maxBytes);
        long lastHash = stream.generation() < lostGeneration ? RunningHash.UNKNOWN : messages.getHash(lastNumber);
        output.addDelivery(stream.getEpoch(), messages, firstNumber, lastNumber, lastHash);
        return lastNumber;
    }

    /** Adds the commands that make the destination continue without these dropped messages. */
    public void addSkip(MessageCommands output, long firstNumber, long lastNumber) {
        for (long number = firstNumber; number <= lastNumber; ) {
            MessageStream stream = addStreamStart(output, number);
            long endNumber = Math.min(lastNumber, getStreamEnd(stream.generation()));
            output.addFields(MessageCommands.SKIP, stream.getEpoch(), number, endNumber);
            number = endNumber + 1;
        }
    }

    /**
     * Adds the command that reports the unacknowledged messages of a closed stream as skipped, whether or not the destination has
     * applied their numbers. None is sent again: a diverged leader may have delivered it under another number.
     */
    public void addDispute(MessageCommands output, long generation) {
        long firstNumber = getSettledCount(generation) + 1;
        if (isClosed(generation) && firstNumber <= getStreamEnd(generation)) {
            long epoch = new MessageStream(outbox.getShard(), generation).getEpoch();
            output.addFields(MessageCommands.DISPUTE, epoch, firstNumber, getStreamEnd(generation));
        }
    }

    /**
     * A leader's check of a destination's position, which is stricter than the apply rule {@link #countReceived}.
     *
     * @param messages this pair's queue, or one of its chunks
     * @param lostGeneration the shard's last loss of history; the streams before it are not compared
     */
    public Comparison compareReceived(InboundPosition position, MessageQueue messages, long lostGeneration) {
        long generation = position.getGeneration();
        long count = position.getCount();
        if (generation > outbox.getGeneration()) {
            return Comparison.DIFFERENT;
        }
        if (generation < lostGeneration || Math.min(count, getStreamEnd(generation)) <= getSettledCount(generation)) {
            return Comparison.EQUAL;
        }
        // Every delivery of a message that is not dropped has a hash, so something else has taken a number without one.
        if (count > getStreamEnd(generation) || position.getHash() == RunningHash.UNKNOWN) {
            return Comparison.DIFFERENT;
        }
        long ownHash = messages.contains(count) ? messages.getHash(count) : findHash(count);
        if (ownHash == RunningHash.UNKNOWN) {
            return Comparison.UNKNOWN;
        }
        return ownHash == position.getHash() ? Comparison.EQUAL : Comparison.DIFFERENT;
    }

    /**
     * Returns whether a destination at {@code count} of {@code generation} is outside this pair's streams, and can continue only after
     * a {@link io.fencelog.protocol.Command.RestartStream}.
     */
    public boolean needsReview(long generation, long count, long lostGeneration) {
        if (lostGeneration == 0
                || (generation >= lostGeneration
                        && generation >= getStream(getSentCount()).generation())) {
            return false;
        }
        long streamEnd = getStreamEnd(generation);
        return (count > streamEnd || getStream(streamEnd).generation() != generation)
                && compareReceived(new InboundPosition(generation, count, RunningHash.UNKNOWN), queue, lostGeneration)
                        == Comparison.EQUAL;
    }

    /** Returns how many of this pair's messages precede an {@link InboundPosition}, or {@link #MISMATCH}. */
    public long countReceived(long generation, long count, long hash) {
        if (isClosed(generation)) {
            return Math.min(count, getStreamEnd(generation));
        }
        if (generation > outbox.getGeneration() || count > getSentCount()) {
            return MISMATCH;
        }
        long ownHash = findHash(count);
        return hash == ownHash || hash == RunningHash.UNKNOWN || ownHash == RunningHash.UNKNOWN ? count : MISMATCH;
    }

    long send(byte[] key, int keyLength, byte[] payload, int payloadLength, long timestampMillis, CRC32C checksum) {
        sentHash = queue.addHashed(key, keyLength, payload, payloadLength, sentHash, timestampMillis, checksum);
        if (isClosed(lastStreamGeneration)) {
            addStream(new StreamStart(outbox.getGeneration(), getSentCount()));
        }
        return getSentCount();
    }

    void acknowledge(long newDestinationGeneration, long generation, long count, long hash) {
        long number = countReceived(generation, count, hash);
        if (number == MISMATCH || newDestinationGeneration < destinationGeneration) {
            return;
        }
        acknowledgedCount =
                newDestinationGeneration > destinationGeneration ? number : Math.max(acknowledgedCount, number);
        destinationGeneration = newDestinationGeneration;
        // A hash inside a spilled chunk cannot be compared, so the messages stay until a later acknowledgement.
        if (hash == RunningHash.UNKNOWN || isClosed(generation) || findHash(number) != RunningHash.UNKNOWN) {
            dropThrough(number);
        }
    }

    /** Moves about {@code maxBytes} of the oldest queued messages into a chunk, and returns what history must store. */
    byte[] spill(int maxBytes, long offset, int resultIndex) {
        long lastNumber = queue.findBatchEnd(queue.getFirstNumber(), Long.MAX_VALUE, maxBytes);
        long timestampMillis = queue.getTimestampMillis(queue.getFirstNumber());
        addChunk(new SpilledChunk(lastNumber, queue.getHash(lastNumber), timestampMillis, offset, resultIndex));
        byte[] bytes = queue.encodeThrough(lastNumber);
        queue.removeThrough(lastNumber);
        return bytes;
    }

    /** Returns the lowest offset that may hold a message which the destination lacks. */
    public long getRetainedOffset() {
        if (acknowledgedCount < droppedCount) {
            return 0;
        }
        return chunksByLastNumber.isEmpty()
                ? Long.MAX_VALUE
                : chunksByLastNumber.firstEntry().getValue().offset();
    }

    long getQueuedBytes() {
        return queue.getUsedBytes();
    }

    /** Returns the time of the oldest queued message, if there is one. */
    long getFirstQueuedMillis() {
        return queue.getTimestampMillis(queue.getFirstNumber());
    }

    public long getSentHash() {
        return sentHash;
    }

    long getBacklogBytes() {
        return getQueuedBytes() + (long) chunksByLastNumber.size() * CHUNK_HEAP_BYTES;
    }

    void writeTo(DataOutput output) throws IOException {
        output.writeLong(sentHash);
        output.writeLong(droppedCount);
        output.writeLong(droppedHash);
        output.writeLong(acknowledgedCount);
        output.writeLong(destinationGeneration);
        byte[] queueBytes = queue.encodeThrough(getSentCount());
        output.writeInt(queueBytes.length);
        output.write(queueBytes);
        output.writeInt(streams.size());
        for (StreamStart stream : streams) {
            output.writeLong(stream.generation());
            output.writeLong(stream.firstNumber());
        }
        output.writeInt(chunksByLastNumber.size());
        for (SpilledChunk chunk : chunksByLastNumber.values()) {
            output.writeLong(chunk.lastNumber());
            output.writeLong(chunk.lastHash());
            output.writeLong(chunk.timestampMillis());
            output.writeLong(chunk.offset());
            output.writeInt(chunk.resultIndex());
        }
    }

    /** The surviving history of a closed stream may include entries that were never committed, so its hashes can differ. */
    private boolean isClosed(long generation) {
        return generation < outbox.getGeneration();
    }

    /** Returns the last pair number that is dropped, or precedes the stream of {@code generation}. */
    private long getSettledCount(long generation) {
        return Math.max(droppedCount, generation == 0 ? 0 : getStreamEnd(generation - 1));
    }

    private long getStreamEnd(long generation) {
        long lastNumber = getSentCount();
        for (int index = streams.size() - 1; index >= 0 && streams.get(index).generation() > generation; index--) {
            lastNumber = streams.get(index).firstNumber() - 1;
        }
        return lastNumber;
    }

    /** Returns the stream of {@code number}, after adding the command that starts it if that is its first message. */
    private MessageStream addStreamStart(MessageCommands output, long number) {
        MessageStream stream = getStream(number);
        long previousGeneration = getStream(number - 1).generation();
        if (previousGeneration < stream.generation()) {
            output.addFields(MessageCommands.START_STREAM, stream.getEpoch(), number - 1, previousGeneration);
        }
        return stream;
    }

    private long findHash(long number) {
        if (queue.contains(number)) {
            return queue.getHash(number);
        }
        if (number == droppedCount) {
            return droppedHash;
        }
        SpilledChunk chunk = chunksByLastNumber.get(number);
        return chunk == null ? RunningHash.UNKNOWN : chunk.lastHash();
    }

    int getChunkCount() {
        return chunksByLastNumber.size();
    }

    boolean hasChunk(Predicate<SpilledChunk> condition) {
        return chunksByLastNumber.values().stream().anyMatch(condition);
    }

    /** Drops the oldest chunks while {@code condition} holds. */
    void dropChunks(Predicate<SpilledChunk> condition) {
        while (!chunksByLastNumber.isEmpty()
                && condition.test(chunksByLastNumber.firstEntry().getValue())) {
            SpilledChunk chunk = chunksByLastNumber.pollFirstEntry().getValue();
            droppedCount = chunk.lastNumber();
            droppedHash = chunk.lastHash();
        }
    }

    private void dropThrough(long number) {
        if (!chunksByLastNumber.isEmpty()) {
            dropChunks(chunk -> chunk.lastNumber() <= number);
        }
        if (queue.contains(number)) {
            droppedCount = number;
            droppedHash = queue.getHash(number);
            queue.removeThrough(number);
        }
    }

    private void addStream(StreamStart stream) {
        streams = Stream.concat(streams.stream(), Stream.of(stream)).toList();
        lastStreamGeneration = stream.generation();
    }

    private void addChunk(SpilledChunk chunk) {
        if (chunksByLastNumber.isEmpty()) {
            chunksByLastNumber = new TreeMap<>();
        }
        chunksByLastNumber.put(chunk.lastNumber(), chunk);
    }
}
