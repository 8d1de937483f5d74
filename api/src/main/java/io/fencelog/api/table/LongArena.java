package io.fencelog.api.table;

import io.fencelog.api.Limits;
import io.fencelog.api.StateMachine;
import java.io.DataInput;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** A growable array of {@code long} values that start as 0. An address stays valid forever. A page takes memory from its first write. */
public final class LongArena {
    private static final int PAGE_SHIFT = 7;
    private static final int PAGE_VALUES = 1 << PAGE_SHIFT;
    private static final int GENERATION = 0;
    private static final int FIRST_VALUE = 1;
    private static final int CACHE_LINE_VALUES = 8;

    /** Loading this many consecutive values takes less time than one cache miss. */
    private static final int PREFETCHED_VALUES_PER_ACCESS = 128;

    /** A snapshot of at least this size omits the unwritten pages, if they are the majority. */
    private static final long MIN_SPARSE_SIZE = 4096;

    /** Stands for every unwritten page of every arena. Its generation precedes all others. */
    private static final long[] ZERO_PAGE = new long[FIRST_VALUE + PAGE_VALUES];

    private final List<long[]> pages = new ArrayList<>();

    /** Invariant: a page of an earlier generation may belong to a snapshot, so it is copied before a write. */
    private long generation = 1;

    private int writtenPageCount;
    private long size;
    private long contentHash;

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the loads of prefetch.
    private long prefetchSink;

    /** Reads exactly the bytes that a {@link #snapshot} wrote. */
    public static LongArena restore(DataInput input) throws IOException {
        LongArena arena = new LongArena();
        long sizeOrComplement = input.readLong();
        if (sizeOrComplement >= 0) {
            arena.readValues(input, sizeOrComplement);
            return arena;
        }
        long size = ~sizeOrComplement;
        Limits.checkRange("sparse arena size", size, 0, Integer.MAX_VALUE);
        while (arena.size < size) {
            int zeroCount = input.readInt();
            int valueCount = input.readInt();
            Limits.checkRange("zeroCount", zeroCount, 0, size - arena.size);
            Limits.checkRange("valueCount", valueCount, 1, size - arena.size - zeroCount);
            arena.allocate(zeroCount);
            arena.readValues(input, valueCount);
        }
        return arena;
    }

    /** Adds {@code count} values and returns the address of the first. */
    public long allocate(int count) {
        Limits.checkRange("count", count, 0, Integer.MAX_VALUE);
        size += count;
        while ((long) pages.size() * PAGE_VALUES < size) {
            pages.add(ZERO_PAGE);
        }
        return size - count;
    }

    public long get(long address) {
        return pages.get(getPageIndex(address))[getValueIndex(address)];
    }

    public void set(long address, long value) {
        int pageIndex = getPageIndex(address);
        long[] page = pages.get(pageIndex);
        if (page[GENERATION] != generation) {
            writtenPageCount += isWritten(page) ? 0 : 1;
            page = page.clone();
            page[GENERATION] = generation;
            pages.set(pageIndex, page);
        }
        contentHash += Hashing.hashChange(address, page[getValueIndex(address)], value);
        page[getValueIndex(address)] = value;
    }

    /** Loads all values into the processor's cache, if that is faster than the misses of {@code accessCount} random accesses. */
    public void prefetch(int accessCount) {
        if (size > (long) accessCount * PREFETCHED_VALUES_PER_ACCESS) {
            return;
        }
        long sum = 0;
        long remaining = size;
        for (long[] page : pages) {
            int endIndex = FIRST_VALUE + (int) Math.min(remaining, PAGE_VALUES);
            for (int index = 0; index < endIndex; index += CACHE_LINE_VALUES) {
                sum += page[index];
            }
            remaining -= PAGE_VALUES;
        }
        prefetchSink = sum;
    }

    public long size() {
        return size;
    }

    /** Returns the size of the written pages in constant time. */
    public long getHeapBytes() {
        return (long) writtenPageCount * PAGE_VALUES * Long.BYTES;
    }

    /** Returns a hash of the non-zero values and their addresses in constant time. */
    public long getContentHash() {
        return contentHash;
    }

    /**
     * Returns a frozen view, written as an int64 size and an int64 per value (big-endian). A sparse arena has the complement of its
     * size, and then runs: an int32 count of omitted zeros, an int32 count of values, and those values.
     */
    public StateMachine.Snapshot snapshot() {
        List<long[]> frozenPages = new ArrayList<>(pages);
        long frozenSize = size;
        long frozenHash = contentHash;
        boolean isSparse = size >= MIN_SPARSE_SIZE && size <= Integer.MAX_VALUE && writtenPageCount < pages.size() / 2;
        generation++;
        return stream -> {
            DataOutputStream output = new DataOutputStream(stream);
            output.writeLong(isSparse ? ~frozenSize : frozenSize);
            ByteBuffer buffer = ByteBuffer.allocate(PAGE_VALUES * Long.BYTES);
            long address = 0;
            int zeroCount = 0;
            long computedHash = 0;
            for (long[] page : frozenPages) {
                int count = (int) Math.min(frozenSize - address, PAGE_VALUES);
                if (isSparse && !isWritten(page) && address + count < frozenSize) {
                    zeroCount += count;
                } else {
                    if (isSparse) {
                        output.writeInt(zeroCount);
                        output.writeInt(count);
                        zeroCount = 0;
                    }
                    buffer.asLongBuffer().put(page, FIRST_VALUE, count);
                    output.write(buffer.array(), 0, count * Long.BYTES);
                    for (int index = 0; index < count; index++) {
                        computedHash += Hashing.hashChange(address + index, 0, page[FIRST_VALUE + index]);
                    }
                }
                address += count;
            }
            CorruptStateException.checkHash(computedHash, frozenHash);
        };
    }

    /** Appends {@code valueCount} values, and leaves a page of zeros unwritten. */
    private void readValues(DataInput input, long valueCount) throws IOException {
        ByteBuffer buffer = ByteBuffer.allocate(PAGE_VALUES * Long.BYTES);
        for (long remaining = valueCount; remaining > 0; remaining -= PAGE_VALUES) {
            int count = (int) Math.min(remaining, PAGE_VALUES);
            input.readFully(buffer.array(), 0, count * Long.BYTES);
            buffer.clear();
            for (long address = allocate(count); address < size; address++) {
                long value = buffer.getLong();
                if (value != 0) {
                    set(address, value);
                }
            }
        }
    }

    private static boolean isWritten(long[] page) {
        return page[GENERATION] != 0;
    }

    private int getPageIndex(long address) {
        return (int) (Objects.checkIndex(address, size) >> PAGE_SHIFT);
    }

    private static int getValueIndex(long address) {
        return FIRST_VALUE + ((int) address & (PAGE_VALUES - 1));
    }
}
