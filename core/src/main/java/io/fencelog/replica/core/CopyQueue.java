package io.fencelog.replica.core;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * Orders the replicas of one node that copy records or keys: those with the fewest other live voters first, and then by arrival.
 * They share one transfer limit, so each is complete as early as possible if only a few copy at a time.
 */
public final class CopyQueue {
    /** Enough to use several donors, and to overlap round trips with writes. */
    public static final int MAX_ACTIVE_SHARDS = 4;

    private final Map<Integer, Entry> entriesByShard = new HashMap<>();
    private final SortedSet<Entry> entries =
            new TreeSet<>(Comparator.comparingInt(Entry::liveVoterCount).thenComparingLong(Entry::sequence));
    private long nextSequence;

    private record Entry(int shard, int liveVoterCount, long sequence) {}

    /** Adds {@code shard}, or updates its priority. */
    public void putShard(int shard, int liveVoterCount) {
        Entry previous = entriesByShard.get(shard);
        Entry entry = new Entry(shard, liveVoterCount, previous == null ? nextSequence++ : previous.sequence());
        removeShard(shard);
        entriesByShard.put(shard, entry);
        entries.add(entry);
    }

    public void removeShard(int shard) {
        Entry entry = entriesByShard.remove(shard);
        if (entry != null) {
            entries.remove(entry);
        }
    }

    public boolean isActive(int shard) {
        return entries.stream().limit(MAX_ACTIVE_SHARDS).anyMatch(entry -> entry.shard() == shard);
    }
}
