package io.fencelog.storage.keys;

import io.fencelog.protocol.KeyTimes;
import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Entries with consecutive ordinals that are in no run yet. They fill chunks of equal size, so that growth copies nothing. An entry's
 * address is its chunk's number times that size, plus its index there. Once no more are added, any thread may call {@link #writeTo}.
 */
final class MemoryTable {
    /** The average size of the buckets into which a flush first distributes random IDs. */
    private static final int ENTRIES_PER_BUCKET = 4;

    /** A flush loads this many entries and filter blocks ahead, so that their cache misses overlap. */
    private static final int PREFETCH_COUNT = 32;

    /** The first of {@link KeyEntries#getDigit} that follows the time. */
    private static final int FIRST_DIGEST_DIGIT = 2;

    final long fromOrdinal;

    private final long seed;
    private final TableChunks pool;
    private final int expectedCount;
    private final int chunkShift;
    private byte[][] chunks = new byte[1][];

    /** The address after the last entry of each chunk. */
    private int[] chunkEnds = new int[1];

    private int chunkCount;
    private int entryBytes;
    private int entryCount;
    private long maxTimeMillis;
    private boolean hasStoredExpiry;

    /** The first lookup creates them, so followers have none. */
    private @Nullable TableSlots slots;

    /** Keeps the compiler from removing the loads of {@link #writeTo}. */
    @SuppressWarnings("unused")
    private long prefetchedSum;

    /** {@code expectedCount} is the likely final number of entries. */
    MemoryTable(long fromOrdinal, long seed, TableChunks pool, int expectedCount) {
        this.fromOrdinal = fromOrdinal;
        this.seed = seed;
        this.pool = pool;
        this.expectedCount = expectedCount;
        chunkShift = Integer.numberOfTrailingZeros(pool.chunkBytes);
    }

    /** Copies the entry at {@code index} of {@code entries}, and gives it the next ordinal. */
    void addEntry(byte[] entries, int index) {
        int length = KeyEntries.getLength(entries, index);
        if (chunkCount == 0 || chunkEnds[chunkCount - 1] + length > chunkCount << chunkShift) {
            addChunk();
        }
        int address = chunkEnds[chunkCount - 1];
        System.arraycopy(entries, index, getChunk(address), getIndex(address), length);
        KeyEntries.putOrdinal(getChunk(address), getIndex(address), getEndOrdinal());
        chunkEnds[chunkCount - 1] += length;
        entryBytes += length;
        entryCount++;
        maxTimeMillis = Math.max(maxTimeMillis, KeyEntries.getTimeMillis(entries, index));
        hasStoredExpiry |= KeyEntries.getStoredExpiryMillis(entries, index) != KeyTimes.NO_TIME;
        if (slots != null) {
            indexEntry(slots, address);
        }
    }

    /** {@code hash} is {@link KeyEntries#hashId} with this table's seed. */
    KeyLookup.@Nullable Settled findVerdict(byte[] id, long hash) {
        TableSlots table = slots == null ? createSlots() : slots;
        int address = table.getAddress(findSlot(table, id, 0, hash));
        return address < 0 ? null : KeyEntries.decodeVerdict(getChunk(address), getIndex(address));
    }

    /** Loads the slot of the ID at {@code index} of {@code array}, and returns an arbitrary number. */
    int prefetchSlot(byte[] array, int index) {
        return slots == null ? 0 : slots.getAddress(slots.getHomeSlot(KeyEntries.hashId(array, index, seed)));
    }

    /** No thread may use this table afterwards. */
    void releaseChunks() {
        for (int index = 0; index < chunkCount; index++) {
            pool.releaseChunk(chunks[index]);
        }
    }

    int getEntryCount() {
        return entryCount;
    }

    long getEndOrdinal() {
        return fromOrdinal + entryCount;
    }

    long getMaxTimeMillis() {
        return maxTimeMillis;
    }

    int getEntryBytes() {
        return entryBytes;
    }

    long getHeapBytes() {
        return ((long) chunkCount << chunkShift) + (slots == null ? 0 : slots.getHeapBytes());
    }

    /** Also adds the keys to {@code filter}. Of the entries with one ID, only that with the highest ordinal is written. */
    void writeTo(RunWriter writer, @Nullable MemoryFilter filter, long horizonMillis) throws IOException {
        if (hasStoredExpiry) {
            // An expired key may be here twice. Without a horizon, the run would seem to have lost one entry.
            writer.raiseHorizon(horizonMillis);
        }
        long[] order = sortEntries();
        for (int position = 0; position < entryCount; position++) {
            if (position % PREFETCH_COUNT == 0) {
                prefetchEntries(order, position, Math.min(entryCount, position + PREFETCH_COUNT + 1), filter);
            }
            int address = (int) order[position];
            if (position + 1 == entryCount || !haveSameId(address, (int) order[position + 1])) {
                writer.addEntry(getChunk(address), getIndex(address));
            }
            if (filter != null) {
                filter.addEntry(getChunk(address), getIndex(address));
            }
        }
    }

    private void prefetchEntries(long[] order, int from, int end, @Nullable MemoryFilter filter) {
        long sum = 0;
        for (int position = from; position < end; position++) {
            byte[] chunk = getChunk((int) order[position]);
            int index = getIndex((int) order[position]);
            sum += chunk[index] + KeyEntries.getLength(chunk, index);
        }
        for (int position = from; filter != null && position < end; position++) {
            int address = (int) order[position];
            sum += filter.prefetchBlock(KeyEntries.getHighBits(getChunk(address), getIndex(address)));
        }
        prefetchedSum = sum;
    }

    /** Returns the addresses in the low 32 bits, by ID and then by ordinal. Digests are uniform, so most comparisons are spared. */
    private long[] sortEntries() {
        boolean hasTimes = maxTimeMillis != KeyTimes.NO_TIME;
        int digitIndex = hasTimes ? 0 : FIRST_DIGEST_DIGIT;
        int bucketCount = hasTimes ? 1 : 1 + entryCount / ENTRIES_PER_BUCKET;
        int[] nextPositions = new int[bucketCount + 1];
        for (int position = 0, address = 0; position < entryCount; position++, address = findNextAddress(address)) {
            nextPositions[selectBucket(address, bucketCount) + 1]++;
        }
        for (int bucket = 1; bucket < bucketCount; bucket++) {
            nextPositions[bucket] += nextPositions[bucket - 1];
        }
        long[] order = new long[entryCount];
        for (int position = 0, address = 0; position < entryCount; position++, address = findNextAddress(address)) {
            order[nextPositions[selectBucket(address, bucketCount)]++] = addDigit(address, digitIndex);
        }
        for (int bucket = 0, from = 0; bucket < bucketCount; from = nextPositions[bucket++]) {
            sortRange(order, from, nextPositions[bucket], digitIndex);
        }
        return order;
    }

    /** Sorts a range whose IDs are equal before {@code digitIndex}. Each element is {@link #addDigit} for that digit. */
    private void sortRange(long[] order, int from, int end, int digitIndex) {
        Arrays.sort(order, from, end);
        for (int start = from, position = from + 1; position <= end; position++) {
            if (position < end && (order[position] >> Integer.SIZE) == (order[start] >> Integer.SIZE)) {
                continue;
            }
            if (position - start > 1 && digitIndex + 1 < KeyEntries.DIGIT_COUNT) {
                for (int tied = start; tied < position; tied++) {
                    order[tied] = addDigit((int) order[tied], digitIndex + 1);
                }
                sortRange(order, start, position, digitIndex + 1);
            }
            start = position;
        }
    }

    private long addDigit(int address, int digitIndex) {
        return ((long) KeyEntries.getDigit(getChunk(address), getIndex(address), digitIndex) << Integer.SIZE) | address;
    }

    private int selectBucket(int address, int bucketCount) {
        return KeyFilter.selectOrderedBlock(KeyEntries.getHighBits(getChunk(address), getIndex(address)), bucketCount);
    }

    private void addChunk() {
        if (chunkCount == chunks.length) {
            chunks = Arrays.copyOf(chunks, 2 * chunkCount);
            chunkEnds = Arrays.copyOf(chunkEnds, 2 * chunkCount);
        }
        chunks[chunkCount] = pool.acquireChunk();
        chunkEnds[chunkCount] = chunkCount << chunkShift;
        chunkCount++;
    }

    /** Adds the entries in order, so that the last one of an ID keeps its slot. */
    private TableSlots createSlots() {
        TableSlots table = new TableSlots(Math.max(entryCount, expectedCount));
        for (int position = 0, address = 0; position < entryCount; position++, address = findNextAddress(address)) {
            indexEntry(table, address);
        }
        slots = table;
        return table;
    }

    private void indexEntry(TableSlots table, int address) {
        long hash = KeyEntries.hashId(getChunk(address), getIndex(address), seed);
        table.putAddress(findSlot(table, getChunk(address), getIndex(address), hash), hash, address);
    }

    /** Returns the slot of the ID at {@code index} of {@code array}, or the free one that it would get. */
    private int findSlot(TableSlots table, byte[] array, int index, long hash) {
        for (int slot = table.getHomeSlot(hash); ; slot++) {
            slot = table.findCandidate(hash, slot);
            int address = table.getAddress(slot);
            if (address < 0 || KeyEntries.haveSameId(getChunk(address), getIndex(address), array, index)) {
                return slot;
            }
        }
    }

    private int findNextAddress(int address) {
        int chunk = address >>> chunkShift;
        int endAddress = address + KeyEntries.getLength(getChunk(address), getIndex(address));
        return endAddress == chunkEnds[chunk] ? (chunk + 1) << chunkShift : endAddress;
    }

    private boolean haveSameId(int left, int right) {
        return KeyEntries.haveSameId(getChunk(left), getIndex(left), getChunk(right), getIndex(right));
    }

    private byte[] getChunk(int address) {
        return chunks[address >>> chunkShift];
    }

    private int getIndex(int address) {
        return address & ((1 << chunkShift) - 1);
    }
}
