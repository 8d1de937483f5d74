package io.fencelog.replica.messages;

import io.fencelog.api.MessageStream;
import io.fencelog.api.StateMachine;
import io.fencelog.api.table.Hashing;
import io.fencelog.protocol.CommandCursor;
import io.fencelog.protocol.MessageRange;
import io.fencelog.protocol.RecordBatch;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.TreeSet;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;
import org.agrona.collections.Int2ObjectHashMap;

/** What a shard has received from each source. */
public final class Inbox {
    private static final int POSITION_HEAP_BYTES = 56;
    private static final int OMISSION_HEAP_BYTES = 112;

    /** Only the sources that ever sent a message. */
    private final Int2ObjectHashMap<InboundPosition> positions = new Int2ObjectHashMap<>();

    private final List<Omission> omissions = new ArrayList<>();
    private final CRC32C checksum = new CRC32C();
    private long contentHash;

    /** See {@link #takeDeferral}. Not part of the replicated state. */
    private final BitSet deferredSources = new BitSet();

    /** The position of {@code sourceShard} moved from {@code before} to {@code after} with no message in between. */
    private record Omission(int sourceShard, InboundPosition before, InboundPosition after) {
        boolean contains(long generation, long number) {
            return after.hasReached(generation, number) && !before.hasReached(generation, number);
        }
    }

    Inbox() {}

    public InboundPosition copyPosition(int sourceShard) {
        InboundPosition position = positions.get(sourceShard);
        return position == null ? new InboundPosition(0, 0, RunningHash.UNKNOWN) : position.copy();
    }

    /** Returns the last pair number of {@code stream} that has a verdict, or {@link Long#MAX_VALUE} once it is closed. */
    public long getSettledThrough(MessageStream stream) {
        InboundPosition position = copyPosition(stream.sourceShard());
        if (position.getGeneration() == stream.generation()) {
            return position.getCount();
        }
        return position.getGeneration() > stream.generation() ? Long.MAX_VALUE : 0;
    }

    /** Returns which of {@code count} settled pair numbers were applied; bit 0 stands for {@code firstNumber}. */
    public BitSet findApplied(MessageStream stream, long firstNumber, int count) {
        BitSet applied = new BitSet();
        applied.set(0, count);
        for (Omission omission : omissions) {
            for (int index = 0; omission.sourceShard() == stream.sourceShard() && index < count; index++) {
                if (omission.contains(stream.generation(), firstNumber + index)) {
                    applied.clear(index);
                }
            }
        }
        return applied;
    }

    /** See {@link io.fencelog.protocol.PairRanges#received}. */
    public List<MessageRange> getReceivedRanges(int sourceShard) {
        List<MessageRange> ranges = new ArrayList<>();
        long firstNumber = 1;
        for (Omission omission : omissions) {
            if (omission.sourceShard() == sourceShard) {
                ranges.add(new MessageRange(
                        omission.before().getGeneration(),
                        firstNumber,
                        omission.before().getCount()));
                firstNumber = omission.after().getCount() + 1;
            }
        }
        InboundPosition position = copyPosition(sourceShard);
        ranges.add(new MessageRange(position.getGeneration(), firstNumber, position.getCount()));
        return ranges;
    }

    /**
     * Leaves the remaining records of a delivery for a later entry.
     *
     * @param acceptedCount their number if the delivery was applied, and otherwise 0
     */
    public void deferRecords(RecordBatch batch, int acceptedCount) {
        int sourceShard = MessageStream.ofEpoch(batch.getEpoch()).sourceShard();
        deferredSources.set(sourceShard);
        if (acceptedCount > 0) {
            Objects.requireNonNull(positions.get(sourceShard)).deferRecords(batch, acceptedCount, checksum);
        }
    }

    /** Returns whether an entry has deferred messages of {@code sourceShard} since the last call. */
    public boolean takeDeferral(int sourceShard) {
        boolean deferred = deferredSources.get(sourceShard);
        deferredSources.clear(sourceShard);
        return deferred;
    }

    void initialize(int sourceShard, long receivedCount) {
        if (receivedCount > 0) {
            positions.put(sourceShard, new InboundPosition(0, receivedCount, RunningHash.UNKNOWN));
        }
    }

    /** Returns how many records at the end of a delivery are new, and 0 for the other commands. */
    int apply(CommandCursor command, StateMachine machine) {
        int sourceShard = MessageCommands.getStream(command).sourceShard();
        InboundPosition position = positions.get(sourceShard);
        if (position == null) {
            position = copyPosition(sourceShard);
            positions.put(sourceShard, position);
        }
        long previousGeneration = position.getGeneration();
        long previousCount = position.getCount();
        if (position.advance(command, checksum) != InboundPosition.Effect.ADVANCED) {
            return 0;
        }
        contentHash = Hashing.combine(Hashing.combine(contentHash, position.getCount()), position.getHash());
        if (command.getType() == CommandCursor.BATCH_TYPE) {
            return (int) (position.getCount() - previousCount);
        }
        if (command.getType() == MessageCommands.DISPUTE) {
            previousCount = MessageCommands.getField(command, 1) - 1;
        }
        InboundPosition previous = new InboundPosition(previousGeneration, previousCount, RunningHash.UNKNOWN);
        omissions.add(new Omission(sourceShard, previous, position.copy()));
        if (command.getType() == MessageCommands.DISPUTE) {
            machine.onMessagesDisputed(sourceShard, previousCount + 1, position.getCount());
        } else if (command.getType() == MessageCommands.SKIP) {
            machine.onMessagesSkipped(sourceShard, previousCount + 1, position.getCount());
        }
        return 0;
    }

    /** Reads every position, and returns a meaningless sum. */
    long prefetchPositions() {
        long sum = 0;
        for (InboundPosition position : positions.values()) {
            sum += position.getCount();
        }
        return sum;
    }

    long countSkipped(int sourceShard) {
        return getCountChanges(sourceShard).filter(change -> change > 0).sum();
    }

    long countOrphaned(int sourceShard) {
        return -getCountChanges(sourceShard).filter(change -> change < 0).sum();
    }

    long getHeapBytes() {
        return (long) positions.size() * POSITION_HEAP_BYTES + (long) omissions.size() * OMISSION_HEAP_BYTES;
    }

    long getContentHash() {
        return contentHash;
    }

    void writeTo(DataOutput output) throws IOException {
        output.writeLong(contentHash);
        output.writeInt(positions.size());
        for (int sourceShard : new TreeSet<>(positions.keySet())) {
            output.writeInt(sourceShard);
            writePosition(output, copyPosition(sourceShard));
        }
        output.writeInt(omissions.size());
        for (Omission omission : omissions) {
            output.writeInt(omission.sourceShard());
            writePosition(output, omission.before());
            writePosition(output, omission.after());
        }
    }

    void restore(DataInput input) throws IOException {
        contentHash = input.readLong();
        for (int remaining = input.readInt(); remaining > 0; remaining--) {
            positions.put(input.readInt(), readPosition(input));
        }
        for (int remaining = input.readInt(); remaining > 0; remaining--) {
            omissions.add(new Omission(input.readInt(), readPosition(input), readPosition(input)));
        }
    }

    private LongStream getCountChanges(int sourceShard) {
        return omissions.stream()
                .filter(omission -> omission.sourceShard() == sourceShard)
                .mapToLong(omission ->
                        omission.after().getCount() - omission.before().getCount());
    }

    private static void writePosition(DataOutput output, InboundPosition position) throws IOException {
        output.writeLong(position.getGeneration());
        output.writeLong(position.getCount());
        output.writeLong(position.getHash());
    }

    private static InboundPosition readPosition(DataInput input) throws IOException {
        return new InboundPosition(input.readLong(), input.readLong(), input.readLong());
    }
}
