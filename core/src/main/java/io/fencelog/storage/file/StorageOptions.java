package io.fencelog.storage.file;

import io.fencelog.api.Limits;
import io.fencelog.storage.disk.Disk;

/**
 * File sizes and pacing of one node's storage. A directory may be reopened with different options.
 *
 * @param walFileBytes the size of a write-ahead log file
 * @param walRetainedBytes the length of the write-ahead log above which its oldest file is recycled; start-up reads it
 * @param segmentBytes the size at which a segment is sealed
 * @param blockBytes the size at which a block, the unit of checksums, indexes and reads in a segment, is cut
 * @param ioBytes the size of one background write, which bounds how long it can delay a write-ahead log write
 * @param reserveBytes the free space below which the disk counts as full
 * @param scrubBytesPerSecond the rate at which stored checksums are verified; 0 disables the scrub
 * @param keyMemoryBytes the memory of the key index: an eighth on the heap for its memory tables, and the rest outside it for its filters
 * @param diskNodeCount the nodes that share the disk, this one included. They divide its bandwidth and its reserve
 */
public record StorageOptions(
        int walFileBytes,
        long walRetainedBytes,
        int segmentBytes,
        int blockBytes,
        int ioBytes,
        long reserveBytes,
        long scrubBytesPerSecond,
        long keyMemoryBytes,
        int diskNodeCount) {
    private static final int MAX_FILE_BYTES = 1 << 30;

    public StorageOptions {
        checkPageMultiple("walFileBytes", walFileBytes, 4);
        checkPageMultiple("ioBytes", ioBytes, 1);
        Limits.checkRange("walRetainedBytes", walRetainedBytes, walFileBytes, Long.MAX_VALUE);
        Limits.checkRange("segmentBytes", segmentBytes, 1, MAX_FILE_BYTES);
        Limits.checkRange("blockBytes", blockBytes, 1, segmentBytes);
        Limits.checkRange("reserveBytes", reserveBytes, 0, Long.MAX_VALUE);
        Limits.checkRange("scrubBytesPerSecond", scrubBytesPerSecond, 0, Long.MAX_VALUE);
        Limits.checkRange("diskNodeCount", diskNodeCount, 1, Integer.MAX_VALUE);
    }

    /** Returns the defaults for a node that may use {@code heapBytes}. */
    public static StorageOptions forHeap(long heapBytes) {
        int walFileBytes = (int) Math.max(2 << 20, Math.min(32 << 20, Long.highestOneBit(heapBytes / 24)));
        return new StorageOptions(
                walFileBytes,
                4L * walFileBytes,
                64 << 20,
                64 << 10,
                256 << 10,
                16L * walFileBytes,
                walFileBytes / 16,
                Math.max(8 << 20, Math.min(heapBytes / 8, 384 << 20)),
                1);
    }

    public StorageOptions withKeyMemoryBytes(long memoryBytes) {
        return copy(memoryBytes, diskNodeCount);
    }

    public StorageOptions withDiskNodeCount(int nodeCount) {
        return copy(keyMemoryBytes, nodeCount);
    }

    private StorageOptions copy(long memoryBytes, int nodeCount) {
        return new StorageOptions(
                walFileBytes,
                walRetainedBytes,
                segmentBytes,
                blockBytes,
                ioBytes,
                reserveBytes,
                scrubBytesPerSecond,
                memoryBytes,
                nodeCount);
    }

    private static void checkPageMultiple(String field, int bytes, int minimumPages) {
        Limits.checkRange(field, bytes, (long) minimumPages * Disk.PAGE_BYTES, MAX_FILE_BYTES);
        if (bytes % Disk.PAGE_BYTES != 0) {
            throw new IllegalArgumentException(field + "=" + bytes + " must be a multiple of " + Disk.PAGE_BYTES);
        }
    }
}
