package io.fencelog.checker;

import org.agrona.collections.Long2ObjectHashMap;

/** Two bytes for each transfer ID, in pages. The IDs of one source are consecutive multiples of 64 plus its number. */
final class TransferFingerprints {
    /** The fingerprint of a transfer that has not committed. */
    static final char NONE = 0;

    private static final int SOURCE_COUNT = 64;
    private static final int PAGE_SIZE = 1 << 16;

    private final Long2ObjectHashMap<char[]> pages = new Long2ObjectHashMap<>();

    char get(long transferId) {
        return getPage(transferId)[getIndex(transferId)];
    }

    void set(long transferId, char fingerprint) {
        getPage(transferId)[getIndex(transferId)] = fingerprint;
    }

    private char[] getPage(long transferId) {
        long pageId = transferId / SOURCE_COUNT / PAGE_SIZE * SOURCE_COUNT + transferId % SOURCE_COUNT;
        return pages.computeIfAbsent(pageId, (long unused) -> new char[PAGE_SIZE]);
    }

    private static int getIndex(long transferId) {
        return (int) (transferId / SOURCE_COUNT % PAGE_SIZE);
    }
}
