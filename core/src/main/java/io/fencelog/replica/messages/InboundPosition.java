package io.fencelog.replica.messages;

import io.fencelog.protocol.CommandCursor;
import io.fencelog.protocol.Generation;
import io.fencelog.protocol.LittleEndian;
import io.fencelog.protocol.RecordBatch;
import java.util.zip.CRC32C;

/**
 * How far a destination has received the messages of one source. Apply advances it, and a leader advances a copy to keep
 * commands without effect out of the log.
 *
 * <p>Invariant: (generation, count) only rises, in lexicographic order, so no message is accepted twice.
 */
public final class InboundPosition {
    private long generation;
    private long count;
    private long hash;

    /** What a command does to a position. */
    public enum Effect {
        ADVANCED,
        DUPLICATE,
        /** An earlier message is missing. */
        GAP,
        /** The sender's messages differ from those received so far. */
        HASH_MISMATCH
    }

    public InboundPosition(long generation, long count, long hash) {
        this.generation = generation;
        this.count = count;
        this.hash = hash;
    }

    /** Returns the generation of the current {@link MessageStream}. */
    public long getGeneration() {
        return generation;
    }

    /** Returns the last pair number that was received or skipped. */
    public long getCount() {
        return count;
    }

    public long getHash() {
        return hash;
    }

    public boolean hasReached(long otherGeneration, long number) {
        return generation == otherGeneration ? count >= number : generation > otherGeneration;
    }

    /**
     * Moves past a delivery, a skip, a dispute or the start of a stream, if that is the next in order.
     *
     * @param batch a cursor that this call may move
     */
    public Effect advance(CommandCursor command, RecordBatch batch, CRC32C checksum) {
        long streamGeneration = MessageCommands.getStream(command).generation();
        long number = MessageCommands.getField(command, 1);
        return switch (command.getType()) {
            case MessageCommands.START_STREAM ->
                startStream(streamGeneration, number, MessageCommands.getField(command, 2));
            case MessageCommands.SKIP -> skipMessages(streamGeneration, number, MessageCommands.getField(command, 2));
            case MessageCommands.DISPUTE ->
                disputeMessages(streamGeneration, number, MessageCommands.getField(command, 2));
            default -> receiveBatch(streamGeneration, command, batch, checksum);
        };
    }

    /**
     * Returns whether a delivery repeats messages that were received without a hash. Apply would adopt the delivery's hash, which
     * hides a difference in those messages from both ends, so a leader must not log it.
     */
    public boolean overlapsUnhashedMessages(CommandCursor command) {
        return hash == RunningHash.UNKNOWN
                && command.getType() == CommandCursor.BATCH_TYPE
                && MessageCommands.getStream(command).generation() == generation
                && MessageCommands.getField(command, 1) <= count
                && getLastHash(command) != RunningHash.UNKNOWN;
    }

    /**
     * Returns whether {@code command} starts a stream, of a source that has lost history, elsewhere than at this position. Its messages
     * may repeat orphans, so a leader leaves that to {@link io.fencelog.protocol.Command.RestartStream}.
     */
    public boolean needsRestart(CommandCursor command) {
        long streamGeneration = MessageCommands.getStream(command).generation();
        return command.getType() == MessageCommands.START_STREAM
                && streamGeneration >= Generation.MIN
                && streamGeneration > generation
                && (MessageCommands.getField(command, 1) != count
                        || MessageCommands.getField(command, 2) != generation);
    }

    /** Excludes the {@code recordCount} remaining records of the delivery that {@link #advance} has just accepted. */
    void deferRecords(RecordBatch batch, int recordCount, CRC32C checksum) {
        moveTo(count - recordCount, RunningHash.removeRecords(hash, batch, recordCount, checksum));
    }

    InboundPosition copy() {
        return new InboundPosition(generation, count, hash);
    }

    private Effect startStream(long streamGeneration, long previousNumber, long previousGeneration) {
        if (streamGeneration <= generation) {
            return Effect.DUPLICATE;
        }
        if (!hasReached(previousGeneration, previousNumber)) {
            return Effect.GAP;
        }
        generation = streamGeneration;
        return moveTo(previousNumber, RunningHash.UNKNOWN);
    }

    private Effect skipMessages(long streamGeneration, long firstNumber, long lastNumber) {
        Effect effect = checkOrder(streamGeneration, firstNumber, lastNumber);
        return effect == Effect.ADVANCED ? moveTo(lastNumber, RunningHash.UNKNOWN) : effect;
    }

    /** Ends the stream, because the count may move back. */
    private Effect disputeMessages(long streamGeneration, long firstNumber, long lastNumber) {
        if (streamGeneration < generation) {
            return Effect.DUPLICATE;
        }
        if (!hasReached(streamGeneration, firstNumber - 1)) {
            return Effect.GAP;
        }
        generation++;
        return moveTo(lastNumber, RunningHash.UNKNOWN);
    }

    private static long getLastHash(CommandCursor delivery) {
        return LittleEndian.getLong(
                delivery.getData(), delivery.getBodyIndex() + delivery.getBodyLength() - Long.BYTES);
    }

    private Effect receiveBatch(long streamGeneration, CommandCursor command, RecordBatch batch, CRC32C checksum) {
        batch.wrap(command.getData(), command.getBodyIndex());
        long lastNumber = batch.getFirstSequence() + batch.getRecordCount() - 1;
        Effect effect = checkOrder(streamGeneration, batch.getFirstSequence(), lastNumber);
        if (effect != Effect.ADVANCED) {
            return effect;
        }
        long lastHash = getLastHash(command);
        boolean comparable = lastHash != RunningHash.UNKNOWN && (hash != RunningHash.UNKNOWN || count == 0);
        return comparable && computeHashAfter(batch, checksum) != lastHash
                ? Effect.HASH_MISMATCH
                : moveTo(lastNumber, lastHash);
    }

    private long computeHashAfter(RecordBatch batch, CRC32C checksum) {
        long newHash = hash;
        while (batch.next()) {
            if (batch.getSequence() > count) {
                newHash = RunningHash.extend(newHash, batch, checksum);
            }
        }
        return newHash;
    }

    private Effect checkOrder(long streamGeneration, long firstNumber, long lastNumber) {
        if (hasReached(streamGeneration, lastNumber)) {
            return Effect.DUPLICATE;
        }
        return streamGeneration == generation && firstNumber <= count + 1 ? Effect.ADVANCED : Effect.GAP;
    }

    private Effect moveTo(long newCount, long newHash) {
        count = newCount;
        hash = newHash;
        return Effect.ADVANCED;
    }
}
