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
    /** Holds the longest entry. */
    private static final int MIN_CHUNK_BYTES = 2048;

    private static final int CHUNKS_PER_FULL_TABLE = 128;
    private static final int MIN_SLOT_COUNT = 4;

    final long fromOrdinal;

    private final long seed;
    private final int chunkShift;
    private byte[][] chunks = new byte[1][];

    /** The address after the last entry of each chunk. */
    private int[] chunkEnds = new int[1];

    private int chunkCount;
    private int entryBytes;
    private int entryCount;
    private long maxTimeMillis;
    private boolean hasStoredExpiry;

    /** Open addressing; a slot holds an entry's address plus one. The first lookup creates them, so followers have none. */
    private int[] slots = new int[0];

    MemoryTable(long fromOrdinal, long seed, long maxTableBytes) {
        this.fromOrdinal = fromOrdinal;
        this.seed = seed;
        chunkShift = Long.numberOfTrailingZeros(
                Long.highestOneBit(Math.max(MIN_CHUNK_BYTES, maxTableBytes / CHUNKS_PER_FULL_TABLE)));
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
        if (2 * entryCount < slots.length) {
            slots[findSlot(entries, index)] = address + 1;
        }
    }

    KeyLookup.@Nullable Settled findVerdict(byte[] id) {
        if (2 * entryCount >= slots.length) {
            createSlots();
        }
        int address = slots[findSlot(id, 0)] - 1;
        return address < 0 ? null : KeyEntries.decodeVerdict(getChunk(address), getIndex(address));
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
        return ((long) chunkCount << chunkShift) + (long) Integer.BYTES * slots.length;
    }

    /** Also adds the keys to {@code filter}. Of the entries with one ID, only that with the highest ordinal is written. */
    void writeTo(RunWriter writer, @Nullable MemoryFilter filter, long horizonMillis) throws IOException {
        if (hasStoredExpiry) {
            // An expired key may be here twice. Without a horizon, the run would seem to have lost one entry.
            writer.raiseHorizon(horizonMillis);
        }
        long[] order = new long[entryCount];
        for (int position = 1; position < entryCount; position++) {
            order[position] = findNextAddress((int) order[position - 1]);
        }
        sortEntries(order, 0, entryCount, 0);
        for (int position = 0; position < entryCount; position++) {
            int address = (int) order[position];
            if (position + 1 == entryCount || !haveSameId(address, (int) order[position + 1])) {
                writer.addEntry(getChunk(address), getIndex(address));
            }
        }
        // A loop of its own lets the cache misses of the filter's blocks overlap.
        for (int position = 0; filter != null && position < entryCount; position++) {
            int address = (int) order[position];
            filter.addEntry(getChunk(address), getIndex(address));
        }
    }

    /** Sorts a range whose IDs are equal before {@code digitIndex}. Each element holds a digit above an entry's address. */
    private void sortEntries(long[] order, int from, int end, int digitIndex) {
        if (end - from < 2 || digitIndex == KeyEntries.DIGIT_COUNT) {
            return;
        }
        for (int position = from; position < end; position++) {
            int address = (int) order[position];
            long digit = KeyEntries.getDigit(getChunk(address), getIndex(address), digitIndex);
            order[position] = (digit << Integer.SIZE) | address;
        }
        Arrays.sort(order, from, end);
        for (int start = from, position = from + 1; position <= end; position++) {
            if (position == end || (order[position] >> Integer.SIZE) != (order[start] >> Integer.SIZE)) {
                sortEntries(order, start, position, digitIndex + 1);
                start = position;
            }
        }
    }

    private void addChunk() {
        if (chunkCount == chunks.length) {
            chunks = Arrays.copyOf(chunks, 2 * chunkCount);
            chunkEnds = Arrays.copyOf(chunkEnds, 2 * chunkCount);
        }
        chunks[chunkCount] = new byte[1 << chunkShift];
        chunkEnds[chunkCount] = chunkCount << chunkShift;
        chunkCount++;
    }

    /** Adds the entries in order, so that the last one of an ID keeps its slot. */
    private void createSlots() {
        slots = new int[Math.max(MIN_SLOT_COUNT, 8 * Integer.highestOneBit(entryCount))];
        for (int position = 0, address = 0; position < entryCount; position++, address = findNextAddress(address)) {
            slots[findSlot(getChunk(address), getIndex(address))] = address + 1;
        }
    }

    /** Returns the slot of the ID at {@code index} of {@code array}, or the free one that it would get. */
    private int findSlot(byte[] array, int index) {
        int slot = (int) KeyEntries.hashId(array, index, seed) & (slots.length - 1);
        while (slots[slot] != 0
                && !KeyEntries.haveSameId(getChunk(slots[slot] - 1), getIndex(slots[slot] - 1), array, index)) {
            slot = (slot + 1) & (slots.length - 1);
        }
        return slot;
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
