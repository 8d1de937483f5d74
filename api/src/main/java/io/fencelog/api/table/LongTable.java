package io.fencelog.api.table;

import io.fencelog.api.Limits;
import io.fencelog.api.StateMachine;
import java.io.DataInput;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * A map from non-negative {@code long} keys to {@code long} values. An absent key has the value 0.
 *
 * <p>It uses extendible hashing: the high bits of a key's hash select a page through a directory, and the low bits
 * start a linear probe in that page. A full page splits in two, so one insertion rehashes one page, never the table.
 * An entry takes 18 to 37 bytes. Pages never merge, so a removal only makes room for later entries.
 */
public final class LongTable {
    static final int SLOT_COUNT = 1024;
    private static final int MAX_PAGE_ENTRIES = SLOT_COUNT / 8 * 7;
    private static final int MAX_DEPTH = 30;
    private static final int ENTRY_BYTES = 2 * Long.BYTES;

    /** Most probes end within this many slots, which span at most two cache lines. */
    private static final int PREFETCHED_SLOTS = 4;

    // A page is a header, then slots of two elements: the key's complement, which is 0 only if empty, and the value.
    private static final int GENERATION = 0;
    private static final int DEPTH = 1;
    private static final int ENTRY_COUNT = 2;
    static final int FIRST_SLOT = 4;
    private static final int PAGE_LENGTH = FIRST_SLOT + 2 * SLOT_COUNT;

    /** Starts a snapshot of pages. Releases before 1e01aa45 wrote the size there, and then a key and a value per entry. */
    private static final long PAGED_LAYOUT = -1;

    private static final long PROCESS_SEED = new SplittableRandom().nextLong();

    /**
     * Unknown to clients, because keys chosen to share a hash prefix would double the directory until every replica ran
     * out of memory. A snapshot keeps it. It affects only the positions of entries.
     */
    private final long seed;

    /** Invariant: a page of depth d fills an aligned range of {@code 2^(depth - d)} elements. */
    private long[][] directory;

    private int depth;

    /** Invariant: a page of an earlier generation may belong to a snapshot, so a write must preserve its contents. */
    private long generation;

    /** Pages through this generation may belong to an unfinished snapshot before the latest, so a write copies them. */
    private long sharedGeneration = -1;

    /** Of the latest snapshot. */
    private @Nullable UndoLog undoLog;

    private long pageCount;
    private long size;
    private long contentHash;

    /** Java has no prefetch instruction, and the compiler removes a load unless its value is stored. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchSink;

    public LongTable() {
        this(PROCESS_SEED, 0);
        addEmptyPages();
    }

    private LongTable(long seed, int depth) {
        this.seed = seed;
        this.depth = depth;
        directory = new long[1 << depth][];
    }

    /** Reads exactly the bytes that a {@link #snapshot} of this or an earlier release wrote. */
    public static LongTable restore(DataInput input) throws IOException {
        long layoutOrSize = input.readLong();
        return layoutOrSize == PAGED_LAYOUT ? restorePages(input) : restoreEntries(input, layoutOrSize);
    }

    public long get(long key) {
        long hash = hashKey(key);
        long[] page = directory[getDirectoryIndex(hash)];
        return page[findSlot(page, key, hash) + 1];
    }

    /** Returns whether {@code key} is present, even with the value 0. */
    public boolean containsKey(long key) {
        long hash = hashKey(key);
        long[] page = directory[getDirectoryIndex(hash)];
        return page[findSlot(page, key, hash)] != 0;
    }

    /**
     * Loads the slots of the first {@code count} keys into the processor's cache. No branch depends on these loads, so
     * their misses overlap, unlike those of {@link #get}.
     */
    public void prefetch(long[] keys, int count) {
        long sum = 0;
        for (int index = 0; index < count; index++) {
            long hash = hashKey(keys[index]);
            long[] page = directory[getDirectoryIndex(hash)];
            sum += page[getHomeSlot(hash)] + page[getHomeSlot(hash + PREFETCHED_SLOTS - 1)];
        }
        prefetchSink = sum;
    }

    public void put(long key, long value) {
        Limits.checkRange("key", key, 0, Long.MAX_VALUE);
        long hash = hashKey(key);
        long[] page = directory[getDirectoryIndex(hash)];
        int slot = findSlot(page, key, hash);
        if (page[GENERATION] != generation) {
            page = prepareWrite(page, slot, hash);
        }
        if (page[slot] == 0) {
            while (page[ENTRY_COUNT] == MAX_PAGE_ENTRIES) {
                page = splitPage(page, hash);
                slot = findSlot(page, key, hash);
            }
            page[slot] = ~key;
            page[ENTRY_COUNT]++;
            size++;
        }
        contentHash += Hashing.hashChange(key, page[slot + 1], value);
        page[slot + 1] = value;
    }

    /** Removes {@code key} if it is present. Later entries of its probe sequence move up, so that no tombstone remains. */
    public void remove(long key) {
        long hash = hashKey(key);
        long[] page = directory[getDirectoryIndex(hash)];
        int gap = findSlot(page, key, hash);
        if (page[gap] == 0) {
            return;
        }
        contentHash += Hashing.hashChange(key, page[gap + 1], 0);
        for (int slot = getNextSlot(gap); page[slot] != 0; slot = getNextSlot(slot)) {
            int homeSlot = getHomeSlot(hashKey(~page[slot]));
            if (Math.floorMod(slot - homeSlot, 2 * SLOT_COUNT) >= Math.floorMod(slot - gap, 2 * SLOT_COUNT)) {
                page = writeSlot(page, gap, hash, page[slot], page[slot + 1]);
                gap = slot;
            }
        }
        writeSlot(page, gap, hash, 0, 0)[ENTRY_COUNT]--;
        size--;
    }

    /** Returns the number of keys that are present. */
    public long size() {
        return size;
    }

    /** Returns the size of the pages in constant time. */
    public long getHeapBytes() {
        return pageCount * PAGE_LENGTH * Long.BYTES;
    }

    /** Returns a hash of the non-zero entries in constant time. */
    public long getContentHash() {
        return contentHash;
    }

    /**
     * Returns a frozen view, which takes 8 to 17 bytes per entry. It is written as int64 -1, int64 seed and int8 depth,
     * and for each page an int8 depth and the slots.
     */
    public StateMachine.Snapshot snapshot() {
        long[][] pages = directory.clone();
        long frozenHash = contentHash;
        if (undoLog != null && !undoLog.isFinished()) {
            sharedGeneration = generation - 1;
        }
        UndoLog log = new UndoLog(pages.length);
        undoLog = log;
        generation++;
        return stream -> {
            DataOutputStream output = new DataOutputStream(stream);
            output.writeLong(PAGED_LAYOUT);
            output.writeLong(seed);
            output.writeByte(Integer.numberOfTrailingZeros(pages.length));
            SlotCodec codec = new SlotCodec();
            long[] copy = new long[PAGE_LENGTH];
            long computedHash = 0;
            for (int index = 0; index < pages.length; index += pages.length >> copy[DEPTH]) {
                log.readPage(index, pages[index], copy);
                output.writeByte((int) copy[DEPTH]);
                codec.writeSlots(copy, output);
                computedHash += hashEntries(copy);
            }
            log.markFinished();
            CorruptStateException.checkHash(computedHash, frozenHash);
        };
    }

    /** Includes the empty slots, because {@link #get} returns their values for absent keys. */
    private static long hashEntries(long[] page) {
        long hash = 0;
        for (int slot = FIRST_SLOT; slot < PAGE_LENGTH; slot += 2) {
            hash += Hashing.hashChange(~page[slot], 0, page[slot + 1]);
        }
        return hash;
    }

    /** Allocates the directory last, so that an invalid depth causes an exception and not an {@link OutOfMemoryError}. */
    private static LongTable restorePages(DataInput input) throws IOException {
        LongTable table = new LongTable(input.readLong(), 0);
        int depth = input.readByte();
        Limits.checkRange("table depth", depth, 0, MAX_DEPTH);
        SlotCodec codec = new SlotCodec();
        List<long[]> pages = new ArrayList<>();
        for (int index = 0; index < 1 << depth; ) {
            long[] page = table.createPage(input.readByte());
            // The page's range of the directory must be aligned.
            Limits.checkRange(
                    "page depth", page[DEPTH], Math.max(0, depth - Integer.numberOfTrailingZeros(index)), depth);
            page[ENTRY_COUNT] = codec.readSlots(input, page);
            Limits.checkRange("page entryCount", page[ENTRY_COUNT], 0, MAX_PAGE_ENTRIES);
            table.size += page[ENTRY_COUNT];
            table.contentHash += hashEntries(page);
            table.depth = Math.max(table.depth, (int) page[DEPTH]);
            pages.add(page);
            index += 1 << (depth - page[DEPTH]);
        }
        table.pageCount = pages.size();
        table.directory = pages.stream()
                .flatMap(page -> Collections.nCopies(1 << (table.depth - page[DEPTH]), page).stream())
                .toArray(long[][]::new);
        return table;
    }

    private static LongTable restoreEntries(DataInput input, long size) throws IOException {
        LongTable table = new LongTable(PROCESS_SEED, Long.SIZE - Long.numberOfLeadingZeros(size / MAX_PAGE_ENTRIES));
        table.addEmptyPages();
        ByteBuffer entries = ByteBuffer.allocate(SLOT_COUNT * ENTRY_BYTES);
        long[] keys = new long[SLOT_COUNT];
        for (long remaining = size; remaining > 0; remaining -= SLOT_COUNT) {
            int entryCount = (int) Math.min(remaining, SLOT_COUNT);
            input.readFully(entries.array(), 0, entryCount * ENTRY_BYTES);
            Arrays.setAll(keys, index -> entries.getLong(index * ENTRY_BYTES));
            table.prefetch(keys, entryCount);
            for (int index = 0; index < entryCount; index++) {
                table.put(keys[index], entries.getLong(index * ENTRY_BYTES + Long.BYTES));
            }
        }
        return table;
    }

    private void addEmptyPages() {
        Arrays.setAll(directory, index -> createPage(depth));
        pageCount = directory.length;
    }

    private long hashKey(long key) {
        return Hashing.mix(key ^ seed);
    }

    private int getDirectoryIndex(long hash) {
        // Two shifts, because Java reduces a shift by 64 to a shift by 0.
        return (int) (hash >>> 1 >>> (Long.SIZE - 1 - depth));
    }

    private static int getHomeSlot(long hash) {
        return FIRST_SLOT + 2 * ((int) hash & (SLOT_COUNT - 1));
    }

    /** Returns the slot that holds {@code key}, or the empty slot where it belongs. A page always has an empty slot. */
    private static int findSlot(long[] page, long key, long hash) {
        int slot = getHomeSlot(hash);
        while (page[slot] != ~key && page[slot] != 0) {
            slot = getNextSlot(slot);
        }
        return slot;
    }

    private static int getNextSlot(int slot) {
        return slot + 2 == PAGE_LENGTH ? FIRST_SLOT : slot + 2;
    }

    /** Returns the page that has the slot afterwards. */
    private long[] writeSlot(long[] page, int slot, long hash, long keyComplement, long value) {
        long[] target = page[GENERATION] == generation ? page : prepareWrite(page, slot, hash);
        target[slot] = keyComplement;
        target[slot + 1] = value;
        return target;
    }

    private long[] createPage(long pageDepth) {
        long[] page = new long[PAGE_LENGTH];
        page[GENERATION] = generation;
        page[DEPTH] = pageDepth;
        return page;
    }

    /** Returns {@code page} or a copy that replaces it, in which {@code slot} can change without affecting a snapshot. */
    private long[] prepareWrite(long[] page, int slot, long hash) {
        if (undoLog != null && page[GENERATION] > sharedGeneration) {
            int frozenLength = undoLog.getDirectoryLength();
            int pageIndex =
                    (getDirectoryIndex(hash) / (directory.length / frozenLength)) & -(frozenLength >> page[DEPTH]);
            if (undoLog.tryRecordSlot(pageIndex, page, slot)) {
                return page;
            }
            if (undoLog.isPageRead(pageIndex)) {
                page[GENERATION] = generation;
                return page;
            }
        }
        long[] copy = page.clone();
        copy[GENERATION] = generation;
        linkPage(copy, hash);
        return copy;
    }

    /** Makes {@code page} the page of every hash that shares its prefix with {@code hash}. */
    private void linkPage(long[] page, long hash) {
        int span = 1 << (depth - page[DEPTH]);
        int firstIndex = getDirectoryIndex(hash) & -span;
        Arrays.fill(directory, firstIndex, firstIndex + span, page);
    }

    /** Replaces {@code page} with two pages, and returns the one for {@code hash}. */
    private long[] splitPage(long[] page, long hash) {
        if (page[DEPTH] == depth) {
            doubleDirectory();
        }
        long splitBit = Long.MIN_VALUE >>> page[DEPTH];
        long[] low = createPage(page[DEPTH] + 1);
        long[] high = createPage(page[DEPTH] + 1);
        for (int slot = FIRST_SLOT; slot < PAGE_LENGTH; slot += 2) {
            if (page[slot] != 0) {
                long entryHash = hashKey(~page[slot]);
                long[] target = (entryHash & splitBit) == 0 ? low : high;
                int targetSlot = findSlot(target, ~page[slot], entryHash);
                target[targetSlot] = page[slot];
                target[targetSlot + 1] = page[slot + 1];
                target[ENTRY_COUNT]++;
            }
        }
        pageCount++;
        linkPage(low, hash & ~splitBit);
        linkPage(high, hash | splitBit);
        return (hash & splitBit) == 0 ? low : high;
    }

    private void doubleDirectory() {
        long[][] doubled = new long[2 * directory.length][];
        for (int index = 0; index < doubled.length; index++) {
            doubled[index] = directory[index >> 1];
        }
        directory = doubled;
        depth++;
    }
}
