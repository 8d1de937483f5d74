package io.fencelog.replica.messages;

import io.fencelog.api.MessageStream;
import io.fencelog.api.StateMachine;
import io.fencelog.api.table.Hashing;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.CommandCursor;
import io.fencelog.protocol.MessageRange;
import io.fencelog.protocol.RecordBatch;
import io.fencelog.protocol.ReplicatedFormat;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.TreeSet;
import java.util.stream.Stream;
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
    private final RecordBatch delivery = new RecordBatch();
    private long contentHash;
    private int formatVersion = ReplicatedFormat.CURRENT;

    /** See {@link #takeDeferral}. Not part of the replicated state. */
    private final BitSet deferredSources = new BitSet();

    /**
     * The position of {@code sourceShard} moved from {@code before} to {@code after} with no confirmed message in between.
     *
     * @param appliedCount the last number of the stream of {@code before} that has a record, which a dispute does not undo
     * @param skipped see {@link io.fencelog.protocol.PairRanges#skipped}
     */
    private record Omission(
            int sourceShard, InboundPosition before, InboundPosition after, long appliedCount, MessageRange skipped) {
        /** The {@code appliedCount} of a dispute before format 4. */
        static final long UNKNOWN_COUNT = -1;

        static Omission of(int sourceShard, InboundPosition before, InboundPosition after, long appliedCount) {
            MessageRange skipped = new MessageRange(
                    before.getGeneration(), Math.min(before.getCount(), after.getCount()) + 1, after.getCount());
            boolean isDispute = skipped.getCount() > 0 && after.getGeneration() == before.getGeneration() + 1;
            return new Omission(sourceShard, before, after, isDispute ? appliedCount : before.getCount(), skipped);
        }

        boolean contains(MessageStream stream, long number) {
            return sourceShard == stream.sourceShard()
                    && after.hasReached(stream.generation(), number)
                    && !before.hasReached(stream.generation(), number);
        }

        boolean lacksRecord(MessageStream stream, long number) {
            return contains(stream, number) && (stream.generation() != before.getGeneration() || number > appliedCount);
        }
    }

    Inbox() {}

    public void setFormatVersion(int formatVersion) {
        this.formatVersion = formatVersion;
    }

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
                if (omission.lacksRecord(stream, firstNumber + index)) {
                    applied.clear(index);
                }
            }
        }
        return applied;
    }

    /** Returns whether the source's message {@code number} is settled without proof that it has or has not taken effect. */
    public boolean isDisputed(MessageStream stream, long number) {
        return omissions.stream()
                .anyMatch(omission -> omission.contains(stream, number)
                        && omission.after().getGeneration() > omission.before().getGeneration());
    }

    /** Returns false if {@link #findApplied} may omit a number through {@code lastNumber} that has a record. */
    public boolean hasExactVerdicts(MessageStream stream, long lastNumber) {
        return omissions.stream()
                .noneMatch(omission -> omission.appliedCount() == Omission.UNKNOWN_COUNT
                        && omission.before().getGeneration() == stream.generation()
                        && omission.contains(stream, lastNumber));
    }

    /** See {@link io.fencelog.protocol.PairRanges#skipped}. */
    public List<MessageRange> getSkippedRanges(int sourceShard) {
        return streamOmissions(sourceShard).map(Omission::skipped).toList();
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
                        Math.max(omission.before().getCount(), omission.appliedCount())));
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

    /** Returns whether {@link #takeDeferral} holds for any source. */
    public boolean hasDeferrals() {
        return !deferredSources.isEmpty();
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

    /** Follows the last {@link #apply} of an entry. */
    public void releaseEntry() {
        delivery.releaseArray();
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
        if (position.advance(command, delivery, checksum) != InboundPosition.Effect.ADVANCED) {
            return 0;
        }
        contentHash = Hashing.combine(Hashing.combine(contentHash, position.getCount()), position.getHash());
        if (command.getType() == CommandCursor.BATCH_TYPE) {
            return (int) (position.getCount() - previousCount);
        }
        long appliedCount = formatVersion >= ReplicatedFormat.V4 ? previousCount : Omission.UNKNOWN_COUNT;
        if (command.getType() == MessageCommands.DISPUTE) {
            previousCount = MessageCommands.getField(command, 1) - 1;
        }
        InboundPosition previous = new InboundPosition(previousGeneration, previousCount, RunningHash.UNKNOWN);
        omissions.add(Omission.of(sourceShard, previous, position.copy(), appliedCount));
        if (command.getType() == MessageCommands.DISPUTE) {
            machine.onMessagesDisputed(sourceShard, previousCount + 1, position.getCount());
        } else if (command.getType() == MessageCommands.SKIP) {
            machine.onMessagesSkipped(sourceShard, previousCount + 1, position.getCount());
        }
        return 0;
    }

    void restartStream(Command.RestartStream restart, StateMachine machine) {
        int sourceShard = restart.sourceShard();
        InboundPosition before = copyPosition(sourceShard);
        if (before.getGeneration() != restart.received().generation()
                || before.getCount() != restart.received().lastNumber()) {
            return;
        }
        MessageRange disputed = restart.disputed();
        InboundPosition after = new InboundPosition(restart.generation(), disputed.lastNumber(), restart.lastHash());
        positions.put(sourceShard, after.copy());
        omissions.add(new Omission(sourceShard, before, after, before.getCount(), disputed));
        contentHash = Hashing.combine(Hashing.combine(contentHash, after.getCount()), disputed.firstNumber());
        if (disputed.getCount() > 0) {
            machine.onMessagesDisputed(sourceShard, disputed.firstNumber(), disputed.lastNumber());
        }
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
        return streamOmissions(sourceShard)
                .mapToLong(omission -> omission.skipped().getCount())
                .sum();
    }

    long countOrphaned(int sourceShard) {
        return streamOmissions(sourceShard)
                .mapToLong(omission -> Math.max(
                        0, omission.before().getCount() + 1 - omission.skipped().firstNumber()))
                .sum();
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
            if (formatVersion >= ReplicatedFormat.V4) {
                output.writeLong(omission.appliedCount());
                output.writeLong(omission.skipped().generation());
                output.writeLong(omission.skipped().firstNumber());
            }
        }
    }

    void restore(DataInput input) throws IOException {
        contentHash = input.readLong();
        for (int remaining = input.readInt(); remaining > 0; remaining--) {
            positions.put(input.readInt(), readPosition(input));
        }
        for (int remaining = input.readInt(); remaining > 0; remaining--) {
            omissions.add(readOmission(input));
        }
    }

    private Omission readOmission(DataInput input) throws IOException {
        int sourceShard = input.readInt();
        InboundPosition before = readPosition(input);
        InboundPosition after = readPosition(input);
        return formatVersion >= ReplicatedFormat.V4
                ? new Omission(
                        sourceShard,
                        before,
                        after,
                        input.readLong(),
                        new MessageRange(input.readLong(), input.readLong(), after.getCount()))
                : Omission.of(sourceShard, before, after, Omission.UNKNOWN_COUNT);
    }

    private Stream<Omission> streamOmissions(int sourceShard) {
        return omissions.stream().filter(omission -> omission.sourceShard() == sourceShard);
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
