package io.fencelog.replica.messages;

import io.fencelog.api.MessagePair;
import io.fencelog.api.MigrationHooks;
import io.fencelog.api.StateMachine;
import io.fencelog.api.table.Hashing;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.CommandCursor;
import io.fencelog.protocol.MessageRange;
import io.fencelog.protocol.Reply;
import java.io.ByteArrayOutputStream;
import java.io.DataInput;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.stream.IntStream;

/** The part of a shard's state that makes each message apply exactly once, in the order of its shard pair. */
public final class ShardMessages {
    /** Covers both directions of a pair without its backlog, so that the array of a snapshot rarely grows. */
    private static final int SNAPSHOT_BYTES_PER_PAIR = 128;

    private final int shardCount;
    private final StateMachine machine;
    private final Outbox outbox;
    private final Inbox inbox;

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the loads of prefetchPairs.
    private long prefetchSink;

    public ShardMessages(int shard, int shardCount, StateMachine machine) {
        this.shardCount = shardCount;
        this.machine = machine;
        outbox = new Outbox(shard, shardCount);
        inbox = new Inbox();
    }

    /** Continues the machine's own numbering. Called at the entry from which the shard's format has messages. */
    public void initialize() {
        MigrationHooks migration = MigrationHooks.of(machine);
        outbox.initialize(migration);
        for (int source = 0; source < shardCount; source++) {
            inbox.initialize(source, migration.getInitialReceivedCount(source));
        }
    }

    public Outbox getOutbox() {
        return outbox;
    }

    public Inbox getInbox() {
        return inbox;
    }

    /** Applies one of the {@link MessageCommands}, and returns how many of its last records the machine must apply. */
    public int apply(CommandCursor command) {
        if (command.getType() == MessageCommands.RECEIPTS || command.getType() == MessageCommands.ACKNOWLEDGE) {
            outbox.acknowledge(command);
            return 0;
        }
        return inbox.apply(command, machine);
    }

    /** Starts the source's new stream, as its first message would. */
    public Reply closeStreams(Command.CloseStreams close) {
        List<MessageRange> earlierRanges = inbox.getReceivedRanges(close.sourceShard());
        MessageCommands commands = new MessageCommands();
        commands.addFields(
                MessageCommands.START_STREAM,
                close.getNewStream().getEpoch(),
                close.previousNumber(),
                close.previousGeneration());
        CommandCursor start = new CommandCursor(commands.takeBytes());
        start.next();
        apply(start);
        List<MessageRange> ranges = inbox.getReceivedRanges(close.sourceShard());
        long highestNumber =
                earlierRanges.stream().mapToLong(MessageRange::lastNumber).max().orElseThrow();
        if (ranges.size() > earlierRanges.size() && highestNumber < close.previousNumber()) {
            // A generation that the source has discarded closed their stream before these messages arrived.
            machine.onMessagesSkipped(close.sourceShard(), highestNumber + 1, close.previousNumber());
        }
        return new Reply.Done();
    }

    public Reply restartStream(Command.RestartStream restart) {
        inbox.restartStream(restart, machine);
        return new Reply.Done();
    }

    /** Loads all pairs into the processor's cache, with overlapping misses, if {@code recordCount} records will use many. */
    public void prefetchPairs(int recordCount) {
        if (recordCount >= shardCount / 2) {
            prefetchSink = outbox.prefetchPairs() + inbox.prefetchPositions();
        }
    }

    /** Returns one element for each shard. */
    public List<MessagePair> describePairs() {
        return IntStream.range(0, shardCount).mapToObj(this::describePair).toList();
    }

    public long getHeapBytes() {
        return outbox.getHeapBytes() + inbox.getHeapBytes();
    }

    public long getContentHash() {
        return Hashing.combine(outbox.getContentHash(), inbox.getContentHash());
    }

    /** Copies the state, which spilling keeps small. */
    public StateMachine.Snapshot snapshot() {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream(Math.toIntExact(
                outbox.getBacklogBytes() + (long) outbox.listDestinations().length * SNAPSHOT_BYTES_PER_PAIR));
        try (DataOutputStream output = new DataOutputStream(bytes)) {
            outbox.writeTo(output);
            inbox.writeTo(output);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        return bytes::writeTo;
    }

    public void restore(DataInput input) throws IOException {
        outbox.restore(input);
        inbox.restore(input);
    }

    private MessagePair describePair(int otherShard) {
        OutboundPair sent = outbox.getPair(otherShard);
        InboundPosition received = inbox.copyPosition(otherShard);
        return new MessagePair(
                otherShard,
                sent.getSentCount(),
                sent.getSentHash(),
                sent.getAcknowledgedCount(),
                received.getCount(),
                received.getHash(),
                inbox.countSkipped(otherShard),
                inbox.countOrphaned(otherShard));
    }
}
