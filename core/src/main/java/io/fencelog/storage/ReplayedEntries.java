package io.fencelog.storage;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The entries of one shard that a WAL replay has seen and not discarded. They need not be consecutive. */
final class ReplayedEntries {
    /** Invariant: all of these precede the first of {@link #appended}. */
    private final NavigableMap<Long, ReplayedEntry> rewritten = new TreeMap<>();

    private final Deque<ReplayedEntry> appended = new ArrayDeque<>();

    /** Discards the entries at and after the index of {@code entry}, then adds it. */
    void appendEntry(ReplayedEntry entry) {
        while (!appended.isEmpty() && appended.getLast().index() >= entry.index()) {
            appended.removeLast();
        }
        if (appended.isEmpty()) {
            rewritten.tailMap(entry.index()).clear();
        }
        appended.add(entry);
    }

    /** A rewritten entry is new only if its original precedes the replayed part of the WAL. */
    void addRewrittenEntry(ReplayedEntry entry) {
        if (appended.isEmpty() || entry.index() < appended.getFirst().index()) {
            rewritten.put(entry.index(), entry);
        }
    }

    void removeThrough(long index) {
        rewritten.headMap(index, true).clear();
        while (!appended.isEmpty() && appended.getFirst().index() <= index) {
            appended.removeFirst();
        }
    }

    int getEntryCount() {
        return rewritten.size() + appended.size();
    }

    /** Returns the entries in order of their indexes. */
    List<ReplayedEntry> getAll() {
        List<ReplayedEntry> entries = new ArrayList<>(rewritten.values());
        entries.addAll(appended);
        return entries;
    }

    /** Returns the leading entries that follow {@code index} without a gap. */
    List<ReplayedEntry> getConsecutiveAfter(long index) {
        List<ReplayedEntry> entries = getAll();
        int count = 0;
        while (count < entries.size() && entries.get(count).index() == index + 1 + count) {
            count++;
        }
        return entries.subList(0, count);
    }
}
