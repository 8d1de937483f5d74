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
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** The replicated results of a shard's searches for orphans. */
public final class OrphanState {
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
        addSettledRange(command.destinationShard(), command.range());
        contentHash = Hashing.combine(
                contentHash + command.destinationShard(), command.range().lastNumber());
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
        LongStream.Builder values = LongStream.builder().add(contentHash).add(skippedShards.size());
        skippedShards.forEach(values::add);
        values.add(legacyLostGeneration).add(upgradeGeneration).add(upgradeBacklogShards.size());
        upgradeBacklogShards.forEach(values::add);
        values.add(settledRangesByShard.values().stream().mapToLong(List::size).sum());
        settledRangesByShard.forEach((shard, ranges) -> ranges.forEach(range -> values.add(shard)
                .add(range.generation())
                .add(range.firstNumber())
                .add(range.lastNumber())));
        return StateMachine.Snapshot.ofLongs(values.build().toArray());
    }

    void restore(DataInput input) throws IOException {
        contentHash = input.readLong();
        for (long remaining = input.readLong(); remaining > 0; remaining--) {
            skippedShards.add((int) input.readLong());
        }
        legacyLostGeneration = input.readLong();
        upgradeGeneration = input.readLong();
        for (long remaining = input.readLong(); remaining > 0; remaining--) {
            upgradeBacklogShards.add((int) input.readLong());
        }
        for (long remaining = input.readLong(); remaining > 0; remaining--) {
            addSettledRange(
                    (int) input.readLong(), new MessageRange(input.readLong(), input.readLong(), input.readLong()));
        }
    }

    private void addSettledRange(int destinationShard, MessageRange range) {
        range.appendTo(settledRangesByShard.computeIfAbsent(destinationShard, unused -> new ArrayList<>()));
    }
}
