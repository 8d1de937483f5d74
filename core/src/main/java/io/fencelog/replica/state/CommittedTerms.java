package io.fencelog.replica.state;

import io.fencelog.api.StateMachine;
import io.fencelog.protocol.LittleEndian;
import io.fencelog.protocol.LogEntry;
import java.io.DataInput;
import java.io.IOException;
import java.util.Collections;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.agrona.collections.LongArrayList;

/**
 * The last committed index of each term, and the hash of all results through it. It outlives the entries, so the receiver
 * of a snapshot can tell which of its own entries committed, and whether it stored the same results, even if no peer stores them.
 *
 * <p>From format 4 on, it also has the boot ID of each term's leader, which differs if two histories have used one term.
 *
 * <p>Snapshots before format 3 lack this table, which then begins with the term of such a snapshot. Replicas may
 * therefore begin at different terms, and the table is no part of the state hash.
 */
public final class CommittedTerms {
    private final LongArrayList terms = new LongArrayList();
    private final LongArrayList lastIndexes = new LongArrayList();
    private final LongArrayList resultsHashes = new LongArrayList();
    private final SortedMap<Long, Long> leaderBootIdsByTerm = new TreeMap<>();

    /** Notes the leader of the committed {@code entry}, if that names it. */
    void recordLeader(LogEntry entry) {
        findLeaderBootId(entry).ifPresent(bootId -> leaderBootIdsByTerm.putIfAbsent(entry.term(), bootId));
    }

    /** Returns whether {@code entry} names another leader than the committed entries of its term. */
    public boolean hasOtherLeaderThan(LogEntry entry) {
        OptionalLong bootId = findLeaderBootId(entry);
        return bootId.isPresent() && hasOtherLeader(entry.term(), bootId.getAsLong());
    }

    /** Returns whether the tables name different leaders for one term. */
    public boolean hasOtherLeaderThan(CommittedTerms other) {
        return other.leaderBootIdsByTerm.entrySet().stream()
                .anyMatch(row -> hasOtherLeader(row.getKey(), row.getValue()));
    }

    /** Returns whether both tables name one process as the leader of {@code term}. Their entries of that term are then equal. */
    public boolean hasSameLeader(CommittedTerms other, long term) {
        Long bootId = leaderBootIdsByTerm.get(term);
        return bootId != null && bootId.equals(other.leaderBootIdsByTerm.get(term));
    }

    private boolean hasOtherLeader(long term, long bootId) {
        return leaderBootIdsByTerm.getOrDefault(term, bootId) != bootId;
    }

    private static OptionalLong findLeaderBootId(LogEntry entry) {
        return entry.kind() == LogEntry.Kind.BARRIER && entry.length() == Long.BYTES
                ? OptionalLong.of(LittleEndian.wrap(entry.data()).getLong())
                : OptionalLong.empty();
    }

    /** Adds a committed entry, which does not precede any that was added before. */
    void addEntry(long index, long term, long resultsHash) {
        if (!terms.isEmpty() && terms.getLong(terms.size() - 1) == term) {
            lastIndexes.setLong(terms.size() - 1, index);
            resultsHashes.setLong(terms.size() - 1, resultsHash);
        } else {
            terms.addLong(term);
            lastIndexes.addLong(index);
            resultsHashes.addLong(resultsHash);
        }
    }

    /** Returns the hash of all results through the last entry. */
    public long getLastResultsHash() {
        return resultsHashes.isEmpty() ? 0 : resultsHashes.getLong(resultsHashes.size() - 1);
    }

    /** Returns whether a committed entry of the same term equals or follows {@code entry} (Raft section 5.3). */
    public boolean isCommitted(LogEntry entry) {
        int row = Collections.binarySearch(terms, entry.term());
        return row >= 0 && entry.index() <= lastIndexes.getLong(row);
    }

    /** Returns whether the table shows that no entry with {@code index} and {@code term} committed. */
    public boolean excludesEntry(long index, long term) {
        return term < terms.getLong(0) ? index >= lastIndexes.getLong(0) : !hasTermAfter(index - 1, term);
    }

    /** Returns the last index with a term of at most {@code term}, or the end of the first term if the table begins later. */
    public long findEndIndex(long term) {
        int row = Collections.binarySearch(terms, term);
        return lastIndexes.getLong(row >= 0 ? row : Math.max(0, -row - 2));
    }

    /** Returns the lowest term of this table with an entry at or after {@code index}, or 0. */
    public long findFirstTermFrom(long index) {
        int match = Collections.binarySearch(lastIndexes, index);
        int row = match >= 0 ? match : -match - 1;
        return row < terms.size() ? terms.getLong(row) : 0;
    }

    /** Returns whether an entry of {@code term} committed after {@code index}. */
    public boolean hasTermAfter(long index, long term) {
        int row = Collections.binarySearch(terms, term);
        return row >= 0 && lastIndexes.getLong(row) > index;
    }

    /** Returns whether {@code entry} precedes the table, so that it may have committed although {@link #isCommitted} is false. */
    public boolean isUndecided(LogEntry entry) {
        return entry.term() < terms.getLong(0) && entry.index() < lastIndexes.getLong(0);
    }

    /** Returns whether both tables end a term at the same index, with different results. */
    public boolean hasOtherResultsThan(CommittedTerms other) {
        for (int row = terms.size() - 1; row >= 0; row--) {
            int otherRow = Collections.binarySearch(other.terms, terms.getLong(row));
            if (otherRow >= 0 && other.lastIndexes.getLong(otherRow) == lastIndexes.getLong(row)) {
                return other.resultsHashes.getLong(otherRow) != resultsHashes.getLong(row);
            }
        }
        return false;
    }

    StateMachine.Snapshot snapshot() {
        long[] fields = new long[1 + 3 * terms.size()];
        fields[0] = terms.size();
        for (int row = 0; row < terms.size(); row++) {
            fields[1 + 3 * row] = lastIndexes.getLong(row);
            fields[2 + 3 * row] = terms.getLong(row);
            fields[3 + 3 * row] = resultsHashes.getLong(row);
        }
        return StateMachine.Snapshot.ofLongs(fields);
    }

    StateMachine.Snapshot snapshotLeaders() {
        LongStream rows = leaderBootIdsByTerm.entrySet().stream()
                .flatMapToLong(row -> LongStream.of(row.getKey(), row.getValue()));
        return StateMachine.Snapshot.ofLongs(LongStream.concat(LongStream.of(leaderBootIdsByTerm.size()), rows)
                .toArray());
    }

    void restoreLeaders(DataInput input) throws IOException {
        for (long remaining = input.readLong(); remaining > 0; remaining--) {
            leaderBootIdsByTerm.put(input.readLong(), input.readLong());
        }
    }

    /** Replaces the table with a stored one. */
    public void restore(DataInput input) throws IOException {
        terms.clear();
        lastIndexes.clear();
        resultsHashes.clear();
        for (long remaining = input.readLong(); remaining > 0; remaining--) {
            addEntry(input.readLong(), input.readLong(), input.readLong());
        }
    }
}
