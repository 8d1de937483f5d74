package io.fencelog.replica.messages;

import io.fencelog.api.Limits;
import io.fencelog.api.MigrationHooks;
import io.fencelog.api.table.Hashing;
import io.fencelog.protocol.AppliedEntry;
import io.fencelog.protocol.CommandCursor;
import io.fencelog.protocol.LittleEndian;
import io.fencelog.protocol.ReplicatedFormat;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.zip.CRC32C;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * The messages that a shard has sent. They stay on the heap until they are acknowledged, which costs no disk write. The
 * backlog of a destination that does not acknowledge is spilled to the history.
 *
 * <p>Spilling is an apply rule, so changing one of its limits needs a new {@link io.fencelog.protocol.ReplicatedFormat}.
 */
public final class Outbox {
    /** An entry that has sent this much defers its remaining client records: they stay unsettled, for a later entry. */
    public static final int MAX_SENT_BYTES_BEFORE_APPEND = 1 << 20;

    /** The same for delivered messages. They follow the client records of their entry, which cannot send this much. */
    public static final int MAX_SENT_BYTES_BEFORE_DELIVERY =
            2 * MAX_SENT_BYTES_BEFORE_APPEND + Limits.MAX_SENT_BYTES_PER_RECORD;

    /** The size of the records at which a spilled chunk is cut. Only a chunk of one message has more. */
    public static final int MAX_CHUNK_BYTES = 256 << 10;

    /** Each chunk of a backlog waits for this much more than its predecessor, up to {@link #FULL_CHUNK_BYTES}. */
    private static final long FIRST_CHUNK_BYTES = 1 << 10;

    private static final long FULL_CHUNK_BYTES = 16 << 10;

    /** Twice the interval between logged acknowledgements, so that a healthy pair does not spill. */
    private static final long SPILL_AGE_MILLIS = 2000;

    /** Above this backlog of all pairs, chunks are spilled at any age. */
    private static final long SPILL_BACKLOG_BYTES = 4 << 20;

    /** From format 4 on, also above the shard's equal share of this, because one node may hold every shard. */
    private static final long CLUSTER_BACKLOG_BYTES = 16 << 20;

    /**
     * From format 5 on, an entry that sends at most this much per record permits {@link #STEADY_BACKLOG_FACTOR} times that share.
     * Such a backlog is the messages in flight of a high rate over a long round trip, which spilling would only delay.
     */
    private static final int MAX_STEADY_BYTES_PER_RECORD = 512;

    private static final int STEADY_BACKLOG_FACTOR = 4;

    /** All that an entry can send, so that the backlog on the heap stops growing. */
    private static final int MAX_SPILL_BYTES_PER_ENTRY =
            MAX_SENT_BYTES_BEFORE_DELIVERY + Limits.MAX_SENT_BYTES_PER_RECORD;

    private static final int V2_MAX_SPILL_BYTES_PER_ENTRY = 2 << 20;

    private static final int PAIR_HEAP_BYTES = 160;

    private final int shard;
    private final int shardCount;

    /** The queued messages of all pairs. */
    private final MessageRing ring = new MessageRing();

    /** Only the destinations that were ever sent a message. */
    private final Int2ObjectHashMap<OutboundPair> pairs = new Int2ObjectHashMap<>();

    /** The keys of {@link #pairs}, for iteration in their order. */
    private final BitSet destinations = new BitSet(0);

    private final OutboundPair unusedPair = new OutboundPair(this, 0);
    private final CRC32C checksum = new CRC32C();

    /** The pairs that became due for spilling in the current entry. */
    private final List<OutboundPair> spillCandidates = new ArrayList<>();

    private long generation;
    private long contentHash;
    private long backlogBytes;
    private int formatVersion;
    private long maxBacklogBytes = SPILL_BACKLOG_BYTES;

    /** The destinations of the messages since {@link #drainRecentDestinations}. Not part of the replicated state. */
    private final BitSet recentDestinations = new BitSet();

    Outbox(int shard, int shardCount) {
        this.shard = shard;
        this.shardCount = shardCount;
    }

    /** See {@link io.fencelog.api.RecordView#sendMessage(int, byte[], byte[])}. */
    public long send(
            int destinationShard, byte[] key, int keyLength, byte[] payload, int payloadLength, long timestampMillis) {
        Limits.checkRange("destinationShard", destinationShard, 0, shardCount - 1L);
        Limits.checkRecord(keyLength, payloadLength);
        OutboundPair pair = pairs.get(destinationShard);
        if (pair == null) {
            pair = new OutboundPair(this, 0);
            addPair(destinationShard, pair);
        }
        long previousBytes = pair.getQueuedBytes();
        long number = pair.send(key, keyLength, payload, payloadLength, timestampMillis, checksum);
        backlogBytes += pair.getQueuedBytes() - previousBytes;
        contentHash = Hashing.combine(contentHash + destinationShard, pair.getSentHash());
        if (formatVersion >= ReplicatedFormat.V4) {
            contentHash =
                    OutputHash.extend(OutputHash.extend(contentHash, key, 0, keyLength), payload, 0, payloadLength);
        }
        if (!pair.isSpillCandidate && isSpillDue(pair, timestampMillis, maxBacklogBytes)) {
            pair.isSpillCandidate = true;
            spillCandidates.add(pair);
        }
        recentDestinations.set(destinationShard);
        return number;
    }

    /** Passes each shard that was sent a message since the last call to {@code consumer}, once. */
    public void drainRecentDestinations(IntConsumer consumer) {
        for (int destination = recentDestinations.nextSetBit(0);
                destination >= 0;
                destination = recentDestinations.nextSetBit(destination + 1)) {
            consumer.accept(destination);
        }
        recentDestinations.clear();
    }

    /** Returns the shards that were ever sent a message, in ascending order. */
    public int[] listDestinations() {
        return destinations.stream().toArray();
    }

    public OutboundPair getPair(int destinationShard) {
        return pairs.getOrDefault(destinationShard, unusedPair);
    }

    /** Returns the last generation in which this shard may have lost history. It names the streams of new messages. */
    public long getGeneration() {
        return generation;
    }

    /** Closes the current streams, because this shard may have lost messages that their destinations have applied. */
    public void startGeneration(long minGeneration) {
        generation = Math.max(generation + 1, minGeneration);
    }

    /** Closes the current streams, and drops the chunks that a trim to {@code trimOffset} has deleted. */
    public void resumeStreams(long trimOffset) {
        generation++;
        for (OutboundPair pair : pairs.values()) {
            dropChunksBefore(pair, trimOffset);
        }
    }

    /** Drops the chunks at the given offsets, and those before them in their pairs, so that a backfill replaces them. */
    public void abandonChunks(long fromOffset, long endOffset) {
        for (OutboundPair pair : pairs.values()) {
            if (pair.hasChunk(chunk -> chunk.offset() >= fromOffset && chunk.offset() < endOffset)) {
                dropChunksBefore(pair, endOffset);
            }
        }
    }

    public void setFormatVersion(int formatVersion) {
        this.formatVersion = formatVersion;
        maxBacklogBytes = formatVersion >= ReplicatedFormat.V4
                ? Math.min(SPILL_BACKLOG_BYTES, CLUSTER_BACKLOG_BYTES / shardCount)
                : SPILL_BACKLOG_BYTES;
    }

    /** Returns the {@link #getBacklogBytes} above which messages may be spilled at any age. */
    public long getMaxBacklogBytes() {
        return maxBacklogBytes;
    }

    /** Returns the heap that acknowledgements would free. */
    public long getBacklogBytes() {
        return backlogBytes;
    }

    /** Returns the offset that no trim may pass, because unacknowledged messages lie there. */
    public long getRetainedOffset() {
        return pairs.values().stream()
                .mapToLong(OutboundPair::getRetainedOffset)
                .min()
                .orElse(Long.MAX_VALUE);
    }

    /** Ends an entry whose messages have {@code sentBytes}, and returns it with the messages that it spills after its results. */
    public AppliedEntry finishEntry(AppliedEntry entry, long timestampMillis, long sentBytes) {
        AppliedEntry finished = spillCandidates.isEmpty() ? entry : spillInto(entry, timestampMillis, sentBytes);
        if (sentBytes > maxBacklogBytes) {
            // Every shard of a node may have such a burst at once, in queues that are too small to spill.
            ring.releaseSpareBytes();
        }
        return finished;
    }

    private AppliedEntry spillInto(AppliedEntry entry, long timestampMillis, long sentBytes) {
        boolean isSteady = formatVersion >= ReplicatedFormat.V5
                && sentBytes <= (long) entry.recordCount() * MAX_STEADY_BYTES_PER_RECORD;
        long backlogLimit =
                isSteady ? Math.min(SPILL_BACKLOG_BYTES, STEADY_BACKLOG_FACTOR * maxBacklogBytes) : maxBacklogBytes;
        int maxBytes = formatVersion < ReplicatedFormat.V3 ? V2_MAX_SPILL_BYTES_PER_ENTRY : MAX_SPILL_BYTES_PER_ENTRY;
        List<byte[]> chunks = new ArrayList<>();
        int resultIndex = entry.results().length;
        for (OutboundPair pair : spillCandidates) {
            pair.isSpillCandidate = false;
            // History is read by offset, so an entry without records cannot hold a chunk.
            while (entry.recordCount() > 0
                    && isSpillDue(pair, timestampMillis, backlogLimit)
                    && resultIndex - entry.results().length < maxBytes) {
                backlogBytes -= pair.getBacklogBytes();
                byte[] chunk = pair.spill(MAX_CHUNK_BYTES, entry.firstOffset(), resultIndex);
                backlogBytes += pair.getBacklogBytes();
                chunks.add(chunk);
                resultIndex += chunk.length;
            }
        }
        spillCandidates.clear();
        if (chunks.isEmpty()) {
            return entry;
        }
        trimRing();
        ByteBuffer results = ByteBuffer.allocate(resultIndex).put(entry.results());
        chunks.forEach(results::put);
        return new AppliedEntry(
                entry.entry(), entry.firstOffset(), entry.recordCount(), results.array(), entry.sequenceRows());
    }

    /** Reads a field in each cache line of every pair, and returns a meaningless sum. */
    long prefetchPairs() {
        long sum = 0;
        for (OutboundPair pair : pairs.values()) {
            sum += pair.getQueuedBytes() + pair.getFirstQueuedMillis() + pair.getSentHash();
        }
        return sum;
    }

    MessageRing getRing() {
        return ring;
    }

    int getShard() {
        return shard;
    }

    void initialize(MigrationHooks migration) {
        for (int destination = 0; destination < shardCount; destination++) {
            long sentCount = migration.getInitialSentCount(destination);
            if (sentCount > 0) {
                addPair(destination, new OutboundPair(this, sentCount));
            }
        }
    }

    void acknowledge(CommandCursor command) {
        ByteBuffer body = LittleEndian.wrap(command.getData())
                .position(command.getBodyIndex())
                .limit(command.getBodyIndex() + command.getBodyLength());
        if (command.getType() == MessageCommands.ACKNOWLEDGE) {
            acknowledgePair((int) body.getLong(), body.getLong(), body.getLong(), body.getLong(), body.getLong());
        } else {
            long destinationGeneration = body.getLong();
            long streamGeneration = body.getLong();
            while (body.hasRemaining()) {
                acknowledgePair(
                        body.getChar(), destinationGeneration, streamGeneration, body.getLong(), body.getLong());
            }
        }
        trimRing();
    }

    /** A shard within its limit keeps its array, which a steady load fills again after each acknowledgement. */
    private void trimRing() {
        ring.trimCapacity(2 * maxBacklogBytes);
    }

    private void acknowledgePair(
            int destination, long destinationGeneration, long streamGeneration, long count, long hash) {
        OutboundPair pair = pairs.get(destination);
        if (pair == null) {
            // Only the leader that logged this has sent such a message, so it has diverged.
            return;
        }
        backlogBytes -= pair.getBacklogBytes();
        pair.acknowledge(destinationGeneration, streamGeneration, count, hash);
        backlogBytes += pair.getBacklogBytes();
        contentHash = Hashing.combine(contentHash, pair.getAcknowledgedCount());
    }

    /** The ring grows by doubling, so it may soon take twice its contents. */
    long getHeapBytes() {
        return (long) pairs.size() * PAIR_HEAP_BYTES + Math.max(ring.getArray().length, 2 * backlogBytes);
    }

    public long getContentHash() {
        return contentHash;
    }

    void writeTo(DataOutput output) throws IOException {
        output.writeLong(generation);
        output.writeLong(contentHash);
        output.writeInt(pairs.size());
        for (int destination : listDestinations()) {
            output.writeInt(destination);
            getPair(destination).writeTo(output);
        }
    }

    void restore(DataInput input) throws IOException {
        generation = input.readLong();
        contentHash = input.readLong();
        for (int remaining = input.readInt(); remaining > 0; remaining--) {
            int destination = input.readInt();
            addPair(destination, new OutboundPair(this, input));
            backlogBytes += getPair(destination).getBacklogBytes();
        }
    }

    private void addPair(int destination, OutboundPair pair) {
        pairs.put(destination, pair);
        destinations.set(destination);
    }

    private boolean isSpillDue(OutboundPair pair, long timestampMillis, long backlogLimit) {
        return pair.getQueuedBytes() >= Math.min(FULL_CHUNK_BYTES, FIRST_CHUNK_BYTES * (pair.getChunkCount() + 1))
                && (backlogBytes > backlogLimit || timestampMillis - pair.getFirstQueuedMillis() >= SPILL_AGE_MILLIS);
    }

    private void dropChunksBefore(OutboundPair pair, long endOffset) {
        backlogBytes -= pair.getBacklogBytes();
        pair.dropChunks(chunk -> chunk.offset() < endOffset);
        backlogBytes += pair.getBacklogBytes();
    }
}
