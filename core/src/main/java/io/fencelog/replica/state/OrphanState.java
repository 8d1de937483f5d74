package io.fencelog.replica.state;

import io.fencelog.api.StateMachine;
import io.fencelog.api.table.Hashing;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.MessageRange;
import io.fencelog.protocol.Reply;
import java.io.DataInput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** The replicated results of a shard's searches for orphans, and its losses of idempotency keys. */
public final class OrphanState {
    /** As the {@code destinationShard} of a {@link Command.RecordKeyLoss}, logs no loss, but an upper bound of the times in the keys. */
    public static final int KEY_TIME_BOUND = Integer.MIN_VALUE;

    /** Likewise, logs that a leader has restored every absent key of the stored entries. Its value is 1 if others may remain. */
    public static final int KEYS_RESTORED = KEY_TIME_BOUND + 1;

    /** Holds the {@link #KEY_TIME_BOUND} at the last loss of {@link Command.RecordKeyLoss#ALL_REQUESTS}. */
    private static final int ABANDONED_KEY_TIME_BOUND = KEY_TIME_BOUND + 2;

    /** Replaces the count of skipped shards in a snapshot, if the matched ranges and the key losses precede that count. */
    private static final long EXTENSION_TAG = -1;

    /** Precedes the repaired ranges, and any {@link #EXTENSION_TAG}, if there are such ranges. */
    private static final long REPAIRS_TAG = -2;

    private final SortedMap<Integer, List<MessageRange>> repairedRangesBySource = new TreeMap<>();
    private final SortedMap<Integer, List<MessageRange>> matchedRangesByShard = new TreeMap<>();
    private final SortedMap<Integer, Long> keyLossMillisByShard = new TreeMap<>();
    private final SortedMap<Integer, List<MessageRange>> settledRangesByShard = new TreeMap<>();
    private final SortedSet<Integer> skippedShards = new TreeSet<>();
    private long contentHash;

    /** The last loss of history whose recovery an earlier release completed, or 0. */
    private long legacyLostGeneration;

    /** The cluster's generation at the upgrade to format 4, if {@link #legacyLostGeneration} is set. */
    private long upgradeGeneration;

    /** The destinations that had unacknowledged messages at that upgrade. */
    private final Set<Integer> upgradeBacklogShards = new TreeSet<>();

    OrphanState() {}

    /** Returns the orphans at {@code destinationShard} whose requests are stored as lost, or that an operator has skipped. */
    public List<MessageRange> getSettledRanges(int destinationShard) {
        return List.copyOf(settledRangesByShard.getOrDefault(destinationShard, List.of()));
    }

    /** Returns the settled orphans whose request is not known to send its message in this shard's history too. */
    public List<MessageRange> getUnmatchedRanges(int destinationShard) {
        return MessageRange.subtractAll(
                getSettledRanges(destinationShard), matchedRangesByShard.getOrDefault(destinationShard, List.of()));
    }

    /** Returns the latest {@link Command.RecordKeyLoss#lossMillis} by {@code destinationShard}. */
    public Map<Integer, Long> getKeyLosses() {
        // Every keyed append asks, and almost every shard has lost nothing.
        return keyLossMillisByShard.isEmpty()
                ? Collections.emptyMap()
                : Collections.unmodifiableMap(keyLossMillisByShard.tailMap(0));
    }

    /** Returns the latest {@link #KEY_TIME_BOUND}, or 0. */
    public long getKeyTimeBoundMillis() {
        return keyLossMillisByShard.getOrDefault(KEY_TIME_BOUND, 0L);
    }

    /** Returns an upper bound of the times in the abandoned keys that were far ahead of the log, or 0. */
    public long getAbandonedKeyTimeBoundMillis() {
        return keyLossMillisByShard.getOrDefault(ABANDONED_KEY_TIME_BOUND, 0L);
    }

    /** See {@link #KEYS_RESTORED}. */
    public boolean hasRestoredKeys() {
        return keyLossMillisByShard.containsKey(KEYS_RESTORED);
    }

    /** Returns whether an earlier release may have abandoned keys that the restoration did not find in the stored entries. */
    public boolean hasUnrestoredKeys() {
        return keyLossMillisByShard.getOrDefault(KEYS_RESTORED, 0L) != 0;
    }

    /** Returns whether an earlier release ended the search of {@code lostGeneration}. It did not log what it skipped. */
    public boolean isLegacySearch(long lostGeneration) {
        return lostGeneration == legacyLostGeneration;
    }

    boolean hasSettledRanges() {
        return !settledRangesByShard.isEmpty();
    }

    /** Returns the destinations that may have unidentified orphans of the latest recovery. */
    public Set<Integer> getSkippedShards() {
        return Collections.unmodifiableSet(skippedShards);
    }

    /** Returns whether {@code orphans} stem from a recovery that an earlier release completed. It logged no settled ranges. */
    public boolean isLegacyRange(MessageRange orphans) {
        return orphans.generation() < legacyLostGeneration;
    }

    /** Returns whether a destination whose last loss is {@code lostGeneration} may lack a message from before the upgrade. */
    public boolean mayLackLegacyMessage(int destinationShard, long lostGeneration) {
        return lostGeneration > upgradeGeneration || upgradeBacklogShards.contains(destinationShard);
    }

    void recordUpgrade(long lostGeneration, long generation, IntStream backlogShards) {
        legacyLostGeneration = lostGeneration;
        upgradeGeneration = generation;
        backlogShards.forEach(upgradeBacklogShards::add);
        contentHash = Hashing.combine(
                Hashing.combine(contentHash + lostGeneration, generation), upgradeBacklogShards.hashCode());
    }

    Reply settleOrphans(Command.SettleOrphans command) {
        addRange(settledRangesByShard, command.destinationShard(), command.range());
        contentHash = Hashing.combine(
                contentHash + command.destinationShard(), command.range().lastNumber());
        return new Reply.Done();
    }

    List<MessageRange> getRepairedRanges(int sourceShard) {
        return List.copyOf(repairedRangesBySource.getOrDefault(sourceShard, List.of()));
    }

    Reply recordRepair(Command.RecordRepair command) {
        for (MessageRange range :
                MessageRange.subtractAll(List.of(command.range()), getRepairedRanges(command.sourceShard()))) {
            addRange(repairedRangesBySource, command.sourceShard(), range);
            contentHash = Hashing.combine(contentHash - command.sourceShard(), range.lastNumber());
        }
        return new Reply.Done();
    }

    Reply matchOrphans(Command.MatchOrphans command) {
        addRange(matchedRangesByShard, command.destinationShard(), command.range());
        contentHash = Hashing.combine(
                contentHash + command.destinationShard(), -command.range().lastNumber());
        return new Reply.Done();
    }

    Reply recordKeyLoss(Command.RecordKeyLoss command) {
        keyLossMillisByShard.merge(command.destinationShard(), command.lossMillis(), Math::max);
        if (command.destinationShard() == Command.RecordKeyLoss.ALL_REQUESTS && getKeyTimeBoundMillis() > 0) {
            keyLossMillisByShard.put(ABANDONED_KEY_TIME_BOUND, getKeyTimeBoundMillis());
        }
        contentHash = Hashing.combine(contentHash + command.destinationShard(), command.lossMillis());
        return new Reply.Done();
    }

    Reply skipOrphans(Command.SkipOrphans command) {
        skippedShards.add(command.destinationShard());
        return new Reply.Done();
    }

    void clearSkippedShards() {
        skippedShards.clear();
    }

    long getContentHash() {
        return skippedShards.stream().mapToLong(shard -> shard + 1L).reduce(contentHash, Hashing::combine);
    }

    StateMachine.Snapshot snapshot() {
        LongStream.Builder values = LongStream.builder().add(contentHash);
        if (!repairedRangesBySource.isEmpty()) {
            values.add(REPAIRS_TAG);
            writeRanges(repairedRangesBySource, values);
        }
        if (!matchedRangesByShard.isEmpty() || !keyLossMillisByShard.isEmpty()) {
            values.add(EXTENSION_TAG);
            writeRanges(matchedRangesByShard, values);
            values.add(keyLossMillisByShard.size());
            keyLossMillisByShard.forEach(
                    (shard, lossMillis) -> values.add(shard).add(lossMillis));
        }
        values.add(skippedShards.size());
        skippedShards.forEach(values::add);
        values.add(legacyLostGeneration).add(upgradeGeneration).add(upgradeBacklogShards.size());
        upgradeBacklogShards.forEach(values::add);
        writeRanges(settledRangesByShard, values);
        return StateMachine.Snapshot.ofLongs(values.build().toArray());
    }

    void restore(DataInput input) throws IOException {
        contentHash = input.readLong();
        long skippedCount = input.readLong();
        if (skippedCount == REPAIRS_TAG) {
            readRanges(repairedRangesBySource, input);
            skippedCount = input.readLong();
        }
        if (skippedCount == EXTENSION_TAG) {
            readRanges(matchedRangesByShard, input);
            for (long remaining = input.readLong(); remaining > 0; remaining--) {
                keyLossMillisByShard.put((int) input.readLong(), input.readLong());
            }
            skippedCount = input.readLong();
        }
        for (long remaining = skippedCount; remaining > 0; remaining--) {
            skippedShards.add((int) input.readLong());
        }
        legacyLostGeneration = input.readLong();
        upgradeGeneration = input.readLong();
        for (long remaining = input.readLong(); remaining > 0; remaining--) {
            upgradeBacklogShards.add((int) input.readLong());
        }
        readRanges(settledRangesByShard, input);
    }

    private static void writeRanges(SortedMap<Integer, List<MessageRange>> rangesByShard, LongStream.Builder values) {
        values.add(rangesByShard.values().stream().mapToLong(List::size).sum());
        rangesByShard.forEach((shard, ranges) -> ranges.forEach(range -> values.add(shard)
                .add(range.generation())
                .add(range.firstNumber())
                .add(range.lastNumber())));
    }

    private static void readRanges(Map<Integer, List<MessageRange>> rangesByShard, DataInput input) throws IOException {
        for (long remaining = input.readLong(); remaining > 0; remaining--) {
            addRange(
                    rangesByShard,
                    (int) input.readLong(),
                    new MessageRange(input.readLong(), input.readLong(), input.readLong()));
        }
    }

    private static void addRange(
            Map<Integer, List<MessageRange>> rangesByShard, int destinationShard, MessageRange range) {
        range.appendTo(rangesByShard.computeIfAbsent(destinationShard, unused -> new ArrayList<>()));
    }
}
