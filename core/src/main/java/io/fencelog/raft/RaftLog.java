package io.fencelog.raft;

import io.fencelog.protocol.EntryDigest;
import io.fencelog.protocol.LogEntry;
import io.fencelog.protocol.Membership;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/**
 * The entries after {@link #getBaseIndex()}, in memory and written through to a {@link RaftStore}.
 *
 * <p>Invariant: {@code baseIndex <= commitIndex <= lastIndex} and {@code baseIndex <= durableIndex <= lastIndex}.
 */
public final class RaftLog {
    /** Each entry counts as this much more than its data, for the objects that send, write and apply it. */
    static final int ENTRY_OVERHEAD_BYTES = 160;

    private static final int INITIAL_CAPACITY = 64;

    private final RaftStore store;
    /** Holds a membership at or below the base, and every one after it. */
    private final NavigableMap<Long, Membership> memberships = new TreeMap<>();

    private final EntryList entries = new EntryList();

    /**
     * A ring buffer, addressed by log index, for the entries after {@code durableIndex}. With an ID per entry, the
     * completion of a truncated entry's write cannot mark its replacement durable.
     */
    private long[] writeIds = new long[INITIAL_CAPACITY];

    private Membership membership = Membership.EMPTY;

    private long baseTerm;

    /** {@link EntryDigest#NO_CHECKSUM} from a {@link #reset} until {@link #restoreChecksum}. */
    private int baseChecksum;

    private long commitIndex;
    private long durableIndex;

    public RaftLog(RaftStore store) {
        this.store = store;
        reset(LogBase.EMPTY);
    }

    /** Discards all entries in memory and continues after {@code base}. */
    public void reset(LogBase base) {
        entries.reset(base.index());
        baseTerm = base.term();
        baseChecksum = EntryDigest.NO_CHECKSUM;
        commitIndex = getBaseIndex();
        durableIndex = getBaseIndex();
        membership = base.membership();
        memberships.clear();
        memberships.put(getBaseIndex(), membership);
    }

    /** Adds an entry that was read from disk at start-up. */
    public void restore(LogEntry entry, boolean committed) {
        add(entry);
        durableIndex = getLastIndex();
        if (committed) {
            commitIndex = getLastIndex();
        }
    }

    void append(LogEntry entry) {
        if (getLastIndex() - durableIndex == writeIds.length) {
            // Each index now maps to its old slot or to that slot's copy.
            writeIds = Arrays.copyOf(writeIds, 2 * writeIds.length);
            System.arraycopy(writeIds, 0, writeIds, writeIds.length / 2, writeIds.length / 2);
        }
        writeIds[getSlot(entry.index())] = store.appendLastEntry(add(entry));
    }

    /**
     * Appends consecutive entries whose predecessor matches, truncating at the first conflict (Raft section 5.3).
     *
     * @return the number of truncated entries
     */
    long merge(List<LogEntry> newEntries) {
        long truncatedCount = 0;
        for (LogEntry entry : newEntries) {
            if (!contains(entry)) {
                if (entry.index() <= getLastIndex()) {
                    truncatedCount = getLastIndex() - entry.index() + 1;
                    truncateFrom(entry.index());
                }
                append(entry);
            }
        }
        return truncatedCount;
    }

    void commitThrough(long index) {
        commitIndex = Math.max(commitIndex, index);
    }

    /** Commits through an entry that an earlier boot or a peer shows to be committed, if the log still holds it. */
    public void restoreCommitIndex(long index, long term) {
        if (contains(index, term)) {
            commitThrough(index);
        }
    }

    /** Keeps the checksum of the stored entry at {@code index}, if that is the base. */
    public void restoreChecksum(long index, int checksum) {
        if (index == getBaseIndex()) {
            baseChecksum = checksum;
        }
    }

    void markDurable(long durableWriteId) {
        while (durableIndex < getLastIndex() && writeIds[getSlot(durableIndex + 1)] <= durableWriteId) {
            durableIndex++;
        }
    }

    /** Drops about {@code bytes} of the oldest durable entries from memory, through {@code appliedIndex} at most. */
    public void evict(long bytes, long appliedIndex) {
        long maxIndex = Math.min(appliedIndex, durableIndex);
        long index = findEndIndex(getBaseIndex(), maxIndex, bytes);
        baseChecksum = getDigest(index).checksum();
        baseTerm = getTerm(index);
        entries.removeThrough(index);
        if (memberships.size() > 1) {
            memberships.headMap(memberships.floorKey(getBaseIndex())).clear();
        }
    }

    /** Returns whether the entry at {@code index} has {@code term}. An evicted entry is committed, so any possible term matches. */
    boolean contains(long index, long term) {
        return index < getBaseIndex() ? term <= baseTerm : index <= getLastIndex() && getTerm(index) == term;
    }

    /** Also compares {@code checksum}, unless it is {@link EntryDigest#NO_CHECKSUM} or memory lacks that of the entry. */
    boolean contains(long index, long term, int checksum) {
        return contains(index, term)
                && (!canCompareChecksum(index, checksum) || getDigest(index).checksum() == checksum);
    }

    boolean canCompareChecksum(long index, int checksum) {
        return checksum != EntryDigest.NO_CHECKSUM
                && (index > getBaseIndex() || (index == getBaseIndex() && baseChecksum != EntryDigest.NO_CHECKSUM));
    }

    boolean contains(LogEntry entry) {
        return contains(entry.index(), entry.term())
                && (entry.index() <= getBaseIndex()
                        || entries.getSlice(entry.index()).hasSameData(entry));
    }

    /** Returns the first index at which a {@link #merge} of {@code newEntries} would replace an entry, or {@link Long#MAX_VALUE}. */
    long findConflictIndex(List<LogEntry> newEntries) {
        for (int i = 0; i < newEntries.size() && newEntries.get(i).index() <= getLastIndex(); i++) {
            if (!contains(newEntries.get(i))) {
                return newEntries.get(i).index();
            }
        }
        return Long.MAX_VALUE;
    }

    /** Returns whether an entry at or after {@code fromIndex}, which exceeds the base index, has {@code term}. */
    boolean hasTermFrom(long fromIndex, long term) {
        long index = findLastIndexWithTermAtMost(getLastIndex(), term);
        return index >= fromIndex && getTerm(index) == term;
    }

    /** Returns as much of the digest of the entry at {@code index} as memory holds. */
    public EntryDigest getDigest(long index) {
        if (index > getBaseIndex()) {
            return index > getLastIndex() ? EntryDigest.ABSENT : EntryDigest.of(entries.getSlice(index));
        }
        return index == getBaseIndex() ? new EntryDigest(baseTerm, baseChecksum) : EntryDigest.UNKNOWN;
    }

    /** Returns the last index through {@code maxIndex} with a term of at most {@code term}, or one below the base. */
    long findLastIndexWithTermAtMost(long maxIndex, long term) {
        long low = getBaseIndex();
        long high = Math.min(maxIndex, getLastIndex());
        while (low <= high) {
            long middle = (low + high) >>> 1;
            if (getTerm(middle) <= term) {
                low = middle + 1;
            } else {
                high = middle - 1;
            }
        }
        return high;
    }

    /** Returns a positive number if this log is more up to date than the given one (Raft section 5.4.1). */
    int compareEnd(long otherLastIndex, long otherLastTerm) {
        long lastTerm = getLastTerm();
        return lastTerm == otherLastTerm
                ? Long.compare(getLastIndex(), otherLastIndex)
                : Long.compare(lastTerm, otherLastTerm);
    }

    /** Returns the entries after {@code previousIndex} through {@code toIndex}, stopping once they reach {@code maxBytes}. */
    public List<LogEntry> getSlices(long previousIndex, long toIndex, long maxBytes) {
        int count = (int) (findEndIndex(previousIndex, toIndex, maxBytes) - previousIndex);
        List<LogEntry> slices = new ArrayList<>(count);
        for (int i = 1; i <= count; i++) {
            slices.add(entries.getSlice(previousIndex + i));
        }
        return slices;
    }

    /** Returns copies of {@link #getSlices}. */
    public List<LogEntry> getEntries(long previousIndex, long toIndex, long maxBytes) {
        return getSlices(previousIndex, toIndex, maxBytes).stream()
                .map(LogEntry::detachData)
                .toList();
    }

    private long findEndIndex(long previousIndex, long maxIndex, long maxBytes) {
        if (maxIndex <= previousIndex || maxBytes <= 0) {
            return previousIndex;
        }
        if (getBytesBetween(previousIndex, maxIndex) <= maxBytes) {
            return maxIndex;
        }
        int smallerCount = BinarySearch.findFloorIndex(
                (int) (maxIndex - previousIndex),
                count -> getBytesBetween(previousIndex, previousIndex + count),
                maxBytes - 1);
        return previousIndex + smallerCount + 1;
    }

    public List<LogEntry> getEntriesAfter(long previousIndex) {
        return getEntries(previousIndex, getLastIndex(), Long.MAX_VALUE);
    }

    public LogStatus getStatus(HardState state) {
        List<LogRun> runs = new ArrayList<>();
        for (long index = commitIndex; index <= getLastIndex(); index++) {
            long endIndex = Objects.requireNonNullElse(memberships.higherKey(index), getLastIndex() + 1);
            long firstLateIndex = state.findFirstLateIndex(getTerm(index));
            boolean late = index >= firstLateIndex;
            index = findLastIndexWithTermAtMost(
                    (late ? endIndex : Math.min(endIndex, firstLateIndex)) - 1, getTerm(index));
            runs.add(new LogRun(
                    getTerm(index),
                    index,
                    getMembershipAt(index).voters(),
                    late,
                    firstLateIndex == HardState.LateSuffix.UNKNOWN_INDEX,
                    getMembershipAt(index).isSwapping()));
        }
        return new LogStatus(state.trust().isTrusted(), getLastTerm(), getLastIndex(), runs);
    }

    /** Returns an entry that retains its whole chunk. */
    public LogEntry getSlice(long index) {
        return entries.getSlice(index);
    }

    /** Returns a copy. */
    public LogEntry getEntry(long index) {
        return entries.getSlice(index).detachData();
    }

    long getTerm(long index) {
        return index == getBaseIndex() ? baseTerm : entries.getTerm(index);
    }

    /** Returns the approximate heap size of the entries after {@code fromIndex} through {@code toIndex}. */
    public long getBytesBetween(long fromIndex, long toIndex) {
        return entries.getBytesBetween(fromIndex, toIndex) + (toIndex - fromIndex) * ENTRY_OVERHEAD_BYTES;
    }

    /** Describes a snapshot of the state at {@code index}. */
    public LogBase getBaseAt(long index) {
        return new LogBase(index, getTerm(index), getMembershipAt(index));
    }

    public Membership getMembership() {
        return membership;
    }

    public Membership getMembershipAt(long index) {
        return memberships.floorEntry(index).getValue();
    }

    /** Returns an index from which {@link #getMembership()} is in effect. */
    public long getMembershipIndex() {
        return memberships.lastKey();
    }

    public long getBaseIndex() {
        return entries.getBaseIndex();
    }

    public long getLastIndex() {
        return entries.getLastIndex();
    }

    public long getLastTerm() {
        return getTerm(getLastIndex());
    }

    public long getCommitIndex() {
        return commitIndex;
    }

    public long getDurableIndex() {
        return durableIndex;
    }

    private EntryChunk add(LogEntry entry) {
        if (entry.index() != getLastIndex() + 1 || entry.term() < getLastTerm()) {
            throw new InvariantViolationError("add: index=%d term=%d does not follow lastIndex=%d lastTerm=%d"
                    .formatted(entry.index(), entry.term(), getLastIndex(), getLastTerm()));
        }
        if (entry.kind() == LogEntry.Kind.MEMBERSHIP) {
            membership = Membership.decode(entry.data());
            memberships.put(entry.index(), membership);
        }
        return entries.append(entry);
    }

    /**
     * The removed entries conflict with the log of a later term, which holds all that committed before that term (Raft
     * section 5.4.3). So this replica is in no majority that has committed them.
     */
    private void truncateFrom(long fromIndex) {
        if (fromIndex <= commitIndex) {
            throw new InvariantViolationError(
                    "truncateFrom: fromIndex=" + fromIndex + " must exceed commitIndex=" + commitIndex);
        }
        entries.removeAfter(fromIndex - 1);
        durableIndex = Math.min(durableIndex, getLastIndex());
        memberships.tailMap(fromIndex).clear();
        membership = getMembershipAt(getLastIndex());
    }

    private int getSlot(long index) {
        return (int) (index & (writeIds.length - 1));
    }
}
