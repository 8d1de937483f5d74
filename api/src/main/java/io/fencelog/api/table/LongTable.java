package io.fencelog.api.table;

import static io.fencelog.api.table.PageLayout.DEPTH;
import static io.fencelog.api.table.PageLayout.ENTRY_COUNT;
import static io.fencelog.api.table.PageLayout.FIRST_SLOT;
import static io.fencelog.api.table.PageLayout.GENERATION;
import static io.fencelog.api.table.PageLayout.MAX_SLOT_COUNT;
import static io.fencelog.api.table.PageLayout.SLOT_COUNT;
import static io.fencelog.api.table.PageLayout.SLOT_STEP;
import static io.fencelog.api.table.PageLayout.VALUE;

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
 * A map from non-negative {@code long} keys to {@code long} values. An absent key has the value 0. In a {@linkplain #createTagged
 * tagged} table, each key also has a second {@code long}, its tag, which costs no further lookup.
 *
 * <p>It uses extendible hashing: the high bits of a key's hash select a page through a directory, and the low bits
 * start a linear probe in that page. A full page grows by a step, and the largest splits in two, so one insertion rehashes one page,
 * never the table. An entry takes 20 to 25 bytes, or 30 to 37 with a tag. Pages never shrink, so a removal only makes room for later entries.
 */
public final class LongTable {
    private static final int MAX_DEPTH = 30;
    private static final int ENTRY_BYTES = 2 * Long.BYTES;

    /** The elements of a page in one cache line. Most probes end within two lines. */
    private static final int CACHE_LINE_LENGTH = 8;

    // The first word of a snapshot. Releases before 1e01aa45 wrote the size there, and then a key and a value per
    // entry.
    private static final long FIXED_PAGES_FORMAT = -1;
    private static final long PLAIN_FORMAT = -2;
    private static final long TAGGED_FORMAT = -3;

    /** Of every page in {@link #FIXED_PAGES_FORMAT}, which releases through 0.5.0 wrote. */
    private static final int FIXED_SLOT_COUNT = 1024;

    private static final long PROCESS_SEED = new SplittableRandom().nextLong();

    /**
     * Unknown to clients, because keys chosen to share a hash prefix would double the directory until every replica ran
     * out of memory. A snapshot keeps it. It affects only the positions of entries.
     */
    private final long seed;

    private final PageLayout layout;

    /** Invariant: a page of depth d fills an aligned range of {@code 2^(depth - d)} elements. */
    private long[][] directory;

    /** The size of each page of {@link #directory}, in steps. With it, a prefetch need not wait for the page's header. */
    private byte[] stepCounts;

    private int depth;

    /** Invariant: a page of an earlier generation may belong to a snapshot, so a write must preserve its contents. */
    private long generation;

    /** Pages through this generation may belong to an unfinished snapshot before the latest, so a write copies them. */
    private long sharedGeneration = -1;

    /** Of the latest snapshot. */
    private @Nullable UndoLog undoLog;

    private long heapBytes;
    private long size;
    private long contentHash;

    /** Java has no prefetch instruction, and the compiler removes a load unless its value is stored. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchSink;

    public LongTable() {
        this(PageLayout.PLAIN, 0);
    }

    /** Creates an empty table whose pages have about the size for {@code expectedSize} entries. */
    private LongTable(PageLayout layout, long expectedSize) {
        this(
                layout,
                PROCESS_SEED,
                Long.SIZE - Long.numberOfLeadingZeros(expectedSize / PageLayout.getMaxEntryCount(MAX_SLOT_COUNT)));
        Arrays.setAll(directory, index -> createPage(depth, PageLayout.computeSlotCount(expectedSize >> depth)));
        computeStepCounts();
    }

    private LongTable(PageLayout layout, long seed, int depth) {
        this.layout = layout;
        this.seed = seed;
        this.depth = depth;
        directory = new long[1 << depth][];
        stepCounts = new byte[1 << depth];
    }

    /** Creates a table that accepts {@link #putTagged}. */
    public static LongTable createTagged() {
        return new LongTable(PageLayout.TAGGED, 0);
    }

    /** Reads exactly the bytes that a {@link #snapshot} of this or an earlier release wrote. */
    public static LongTable restore(DataInput input) throws IOException {
        return restore(input, PageLayout.PLAIN);
    }

    /** As {@link #restore}, but returns a tagged table even if the snapshot has no tags. */
    public static LongTable restoreTagged(DataInput input) throws IOException {
        return restore(input, PageLayout.TAGGED);
    }

    public long get(long key) {
        long hash = hashKey(key);
        long[] page = directory[getDirectoryIndex(hash)];
        return page[layout.findSlot(page, key, hash) + VALUE];
    }

    /** Returns the tag that {@link #putTagged} last set for {@code key}, or 0. */
    public long getTag(long key) {
        long hash = hashKey(key);
        long[] page = directory[getDirectoryIndex(hash)];
        return layout.getTag(page, layout.findSlot(page, key, hash));
    }

    /** Returns whether {@code key} is present, even with the value 0. */
    public boolean containsKey(long key) {
        long hash = hashKey(key);
        long[] page = directory[getDirectoryIndex(hash)];
        return page[layout.findSlot(page, key, hash)] != 0;
    }

    /**
     * Loads the slots of the first {@code count} keys into the processor's cache. No branch depends on these loads, so
     * their misses overlap, unlike those of {@link #get}.
     */
    public void prefetch(long[] keys, int count) {
        long sum = 0;
        for (int index = 0; index < count; index++) {
            long hash = hashKey(keys[index]);
            int directoryIndex = getDirectoryIndex(hash);
            long[] page = directory[directoryIndex];
            int slotCount = stepCounts[directoryIndex] * SLOT_STEP;
            int slot = layout.getHomeSlot(slotCount, hash);
            // The header often ends in the cache line after that of the array length.
            sum += page[SLOT_COUNT]
                    + page[slot]
                    + page[Math.min(slot + CACHE_LINE_LENGTH, layout.slotLength() * slotCount)];
        }
        prefetchSink = sum;
    }

    /** Sets the value of {@code key}, and keeps its tag. */
    public void put(long key, long value) {
        putEntry(key, value, 0, false);
    }

    /** Sets the value and the tag of {@code key}, and returns its previous tag. */
    public long putTagged(long key, long value, long tag) {
        if (!layout.hasTags()) {
            throw new IllegalStateException("putTagged needs a table from createTagged or restoreTagged");
        }
        return putEntry(key, value, tag, true);
    }

    /** Removes {@code key} if it is present. Later entries of its probe sequence move up, so that no tombstone remains. */
    public void remove(long key) {
        long hash = hashKey(key);
        long[] page = directory[getDirectoryIndex(hash)];
        int gap = layout.findSlot(page, key, hash);
        if (page[gap] == 0) {
            return;
        }
        contentHash -= PageLayout.hashChange(key, page[gap + VALUE], layout.getTag(page, gap));
        int slotsLength = page.length - FIRST_SLOT;
        for (int slot = layout.getNextSlot(page, gap); page[slot] != 0; slot = layout.getNextSlot(page, slot)) {
            int homeSlot = layout.getHomeSlot(page[SLOT_COUNT], hashKey(~page[slot]));
            if (Math.floorMod(slot - homeSlot, slotsLength) >= Math.floorMod(slot - gap, slotsLength)) {
                page = prepareWrite(page, gap, hash);
                System.arraycopy(page, slot, page, gap, layout.slotLength());
                gap = slot;
            }
        }
        page = prepareWrite(page, gap, hash);
        layout.setSlot(page, gap, 0, 0, 0);
        page[ENTRY_COUNT]--;
        size--;
    }

    /** Returns the number of keys that are present. */
    public long size() {
        return size;
    }

    /** Returns the size of the pages in constant time. */
    public long getHeapBytes() {
        return heapBytes;
    }

    /** Returns a hash of the non-zero values and tags in constant time. */
    public long getContentHash() {
        return contentHash;
    }

    /**
     * Returns a frozen view, which takes 8 to 17 bytes per entry, and 4 to 8 more with tags. It is written as int64 format, int64 seed
     * and int8 depth, and for each page an int8 depth, its size as an int8 number of steps, and the slots.
     */
    public StateMachine.Snapshot snapshot() {
        long[][] pages = directory.clone();
        long frozenHash = contentHash;
        if (undoLog != null && !undoLog.isFinished()) {
            sharedGeneration = generation - 1;
        }
        UndoLog log = new UndoLog(layout, pages.length);
        undoLog = log;
        generation++;
        return stream -> {
            DataOutputStream output = new DataOutputStream(stream);
            output.writeLong(layout.hasTags() ? TAGGED_FORMAT : PLAIN_FORMAT);
            output.writeLong(seed);
            output.writeByte(Integer.numberOfTrailingZeros(pages.length));
            SlotCodec codec = new SlotCodec(layout);
            long[] copy = new long[PageLayout.MAX_PAGE_LENGTH];
            long computedHash = 0;
            for (int index = 0; index < pages.length; index += pages.length >> copy[DEPTH]) {
                log.readPage(index, pages[index], copy);
                output.writeByte((int) copy[DEPTH]);
                output.writeByte(getStepCount(copy));
                codec.writeSlots(copy, output);
                computedHash += layout.hashEntries(copy);
            }
            log.markFinished();
            CorruptStateException.checkHash(computedHash, frozenHash);
        };
    }

    private static LongTable restore(DataInput input, PageLayout minLayout) throws IOException {
        long formatOrSize = input.readLong();
        Limits.checkRange("table format", formatOrSize, TAGGED_FORMAT, Long.MAX_VALUE);
        return formatOrSize < 0
                ? restorePages(input, formatOrSize, formatOrSize == TAGGED_FORMAT ? PageLayout.TAGGED : minLayout)
                : restoreEntries(input, formatOrSize, minLayout);
    }

    /** Allocates the directory last, so that an invalid depth causes an exception and not an {@link OutOfMemoryError}. */
    private static LongTable restorePages(DataInput input, long format, PageLayout layout) throws IOException {
        LongTable table = new LongTable(layout, input.readLong(), 0);
        int depth = input.readByte();
        Limits.checkRange("table depth", depth, 0, MAX_DEPTH);
        PageLayout storedLayout = format == TAGGED_FORMAT ? PageLayout.TAGGED : PageLayout.PLAIN;
        SlotCodec codec = new SlotCodec(storedLayout);
        List<long[]> pages = new ArrayList<>();
        for (int index = 0; index < 1 << depth; ) {
            int pageDepth = input.readByte();
            // The page's range of the directory must be aligned.
            Limits.checkRange(
                    "page depth", pageDepth, Math.max(0, depth - Integer.numberOfTrailingZeros(index)), depth);
            boolean isFixed = format == FIXED_PAGES_FORMAT;
            int slotCount = isFixed ? FIXED_SLOT_COUNT : input.readByte() * SLOT_STEP;
            Limits.checkRange("page slotCount", slotCount, SLOT_STEP, MAX_SLOT_COUNT);
            long[] page = storedLayout.createPage(0, pageDepth, slotCount);
            table.contentHash += codec.readSlots(input, page);
            Limits.checkRange(
                    "page entryCount",
                    page[ENTRY_COUNT],
                    0,
                    PageLayout.getMaxEntryCount(isFixed ? MAX_SLOT_COUNT : slotCount));
            table.heapBytes += getPageBytes(page);
            table.size += page[ENTRY_COUNT];
            table.depth = Math.max(table.depth, pageDepth);
            pages.add(isFixed || !storedLayout.equals(layout) ? table.resizePage(page, storedLayout) : page);
            index += 1 << (depth - pageDepth);
        }
        table.directory = pages.stream()
                .flatMap(page -> Collections.nCopies(1 << (table.depth - page[DEPTH]), page).stream())
                .toArray(long[][]::new);
        table.computeStepCounts();
        return table;
    }

    private static LongTable restoreEntries(DataInput input, long size, PageLayout layout) throws IOException {
        LongTable table = new LongTable(layout, size);
        long[] keys = new long[MAX_SLOT_COUNT];
        ByteBuffer entries = ByteBuffer.allocate(keys.length * ENTRY_BYTES);
        for (long remaining = size; remaining > 0; remaining -= keys.length) {
            int entryCount = (int) Math.min(remaining, keys.length);
            input.readFully(entries.array(), 0, entryCount * ENTRY_BYTES);
            Arrays.setAll(keys, index -> entries.getLong(index * ENTRY_BYTES));
            table.prefetch(keys, entryCount);
            for (int index = 0; index < entryCount; index++) {
                table.put(keys[index], entries.getLong(index * ENTRY_BYTES + Long.BYTES));
            }
        }
        return table;
    }

    /** Returns the previous tag. */
    private long putEntry(long key, long value, long tag, boolean setsTag) {
        Limits.checkRange("key", key, 0, Long.MAX_VALUE);
        long hash = hashKey(key);
        long[] page = directory[getDirectoryIndex(hash)];
        int slot = layout.findSlot(page, key, hash);
        page = prepareWrite(page, slot, hash);
        if (page[slot] == 0) {
            while (PageLayout.isFull(page)) {
                page = page[SLOT_COUNT] == MAX_SLOT_COUNT
                        ? splitPage(page, hash)
                        : linkPage(resizePage(page, layout), hash);
                slot = layout.findSlot(page, key, hash);
            }
            page[ENTRY_COUNT]++;
            size++;
        }
        long previousTag = layout.getTag(page, slot);
        long newTag = setsTag ? tag : previousTag;
        contentHash += PageLayout.hashChange(key, value - page[slot + VALUE], newTag - previousTag);
        layout.setSlot(page, slot, ~key, value, newTag);
        return previousTag;
    }

    private long hashKey(long key) {
        return Hashing.mix(key ^ seed);
    }

    private int getDirectoryIndex(long hash) {
        // Two shifts, because Java reduces a shift by 64 to a shift by 0.
        return (int) (hash >>> 1 >>> (Long.SIZE - 1 - depth));
    }

    private static long getPageBytes(long[] page) {
        return (long) page.length * Long.BYTES;
    }

    private long[] createPage(long pageDepth, int slotCount) {
        long[] page = layout.createPage(generation, pageDepth, slotCount);
        heapBytes += getPageBytes(page);
        return page;
    }

    /** Returns {@code page} or a copy that replaces it, in which {@code slot} can change without affecting a snapshot. */
    private long[] prepareWrite(long[] page, int slot, long hash) {
        return page[GENERATION] == generation ? page : preserveFrozenPage(page, slot, hash);
    }

    private long[] preserveFrozenPage(long[] page, int slot, long hash) {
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
        return linkPage(copy, hash);
    }

    /** Makes {@code page} the page of every hash that shares its prefix with {@code hash}, and returns it. */
    private long[] linkPage(long[] page, long hash) {
        int span = 1 << (depth - page[DEPTH]);
        int firstIndex = getDirectoryIndex(hash) & -span;
        Arrays.fill(directory, firstIndex, firstIndex + span, page);
        Arrays.fill(stepCounts, firstIndex, firstIndex + span, getStepCount(page));
        return page;
    }

    /** Returns a replacement for {@code page} that has room for one more entry, unless it is the largest. */
    private long[] resizePage(long[] page, PageLayout pageLayout) {
        long[] resized = createPage(page[DEPTH], PageLayout.computeSlotCount(page[ENTRY_COUNT]));
        moveEntries(page, pageLayout, 0, resized, resized);
        return resized;
    }

    /** Replaces {@code page} with two pages, and returns the one for {@code hash}. */
    private long[] splitPage(long[] page, long hash) {
        if (page[DEPTH] == depth) {
            doubleDirectory();
        }
        long splitBit = Long.MIN_VALUE >>> page[DEPTH];
        int highCount = 0;
        for (int slot = FIRST_SLOT; slot < page.length; slot += layout.slotLength()) {
            highCount += page[slot] != 0 && (hashKey(~page[slot]) & splitBit) != 0 ? 1 : 0;
        }
        long[] low = createPage(page[DEPTH] + 1, PageLayout.computeSlotCount(page[ENTRY_COUNT] - highCount));
        long[] high = createPage(page[DEPTH] + 1, PageLayout.computeSlotCount(highCount));
        moveEntries(page, layout, splitBit, low, high);
        linkPage(low, hash & ~splitBit);
        linkPage(high, hash | splitBit);
        return (hash & splitBit) == 0 ? low : high;
    }

    /** Inserts the entries of {@code page}, which a snapshot may still read, into {@code high} if their hash has {@code splitBit}. */
    private void moveEntries(long[] page, PageLayout pageLayout, long splitBit, long[] low, long[] high) {
        for (int slot = FIRST_SLOT; slot < page.length; slot += pageLayout.slotLength()) {
            if (page[slot] != 0) {
                long hash = hashKey(~page[slot]);
                long[] target = (hash & splitBit) == 0 ? low : high;
                layout.setSlot(
                        target,
                        layout.findSlot(target, ~page[slot], hash),
                        page[slot],
                        page[slot + VALUE],
                        pageLayout.getTag(page, slot));
                target[ENTRY_COUNT]++;
            }
        }
        heapBytes -= getPageBytes(page);
    }

    private void doubleDirectory() {
        long[][] doubled = new long[2 * directory.length][];
        for (int index = 0; index < doubled.length; index++) {
            doubled[index] = directory[index >> 1];
        }
        directory = doubled;
        depth++;
        computeStepCounts();
    }

    private void computeStepCounts() {
        stepCounts = new byte[directory.length];
        for (int index = 0; index < directory.length; index++) {
            stepCounts[index] = getStepCount(directory[index]);
        }
    }

    private static byte getStepCount(long[] page) {
        return (byte) (page[SLOT_COUNT] / SLOT_STEP);
    }
}
