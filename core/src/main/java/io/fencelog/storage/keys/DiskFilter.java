package io.fencelog.storage.keys;

import io.fencelog.protocol.LittleEndian;
import io.fencelog.storage.disk.DiskFile;
import io.fencelog.storage.disk.FileSource;
import io.fencelog.storage.file.DamagedFileException;
import io.fencelog.storage.file.FileBytes;
import io.fencelog.storage.file.FileName;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * One Bloom filter over the older runs of a replica, in an immutable file: its blocks, and a page that identifies them. A test reads one page.
 * It omits the keys that have a time, since the time ranges of the runs exclude new ones.
 *
 * @param keyCount the keys that were added, some of which may have left the index since
 * @param maxTimeMillis the highest time among the omitted keys
 */
record DiskFilter(FileName name, long seed, int blockCount, long keyCount, long maxTimeMillis) {
    /** A full filter has about one false positive in 550 tests. */
    static final int BITS_PER_KEY = 14;

    long getCapacity() {
        return KeyFilter.computeCapacity(blockCount, BITS_PER_KEY);
    }

    long getBlockBytes() {
        return (long) blockCount * KeyFilter.BLOCK_BYTES;
    }

    /** Returns the contents of the last page. A restore may bring back another file with the same ID. */
    static ByteBuffer encodeTrailer(long seed, long keyCount) {
        return LittleEndian.wrap(new byte[2 * Long.BYTES])
                .putLong(seed)
                .putLong(keyCount)
                .flip();
    }

    /** Verifies that the file holds this filter. Blocks. */
    void verifyTrailer(FileSource source) throws IOException {
        try (DiskFile file = FileBytes.openExisting(source, name)) {
            int page = (blockCount + KeyFilter.BLOCKS_PER_PAGE - 1) / KeyFilter.BLOCKS_PER_PAGE;
            if (!encodeTrailer(seed, keyCount)
                    .equals(ByteBuffer.wrap(RunPages.readContents(file, name.getFileId(), page, 1)))) {
                throw new DamagedFileException(name + " holds another filter than the one with seed=" + seed);
            }
        }
    }

    /** Tests an ID without a time. {@code page} is a buffer of one page. Blocks. */
    boolean mayContain(DiskFile file, byte[] id, ByteBuffer page) throws IOException {
        int block = KeyFilter.selectOrderedBlock(KeyEntries.getHighBits(id, 0), blockCount);
        RunPages.readPages(file, name.getFileId(), block / KeyFilter.BLOCKS_PER_PAGE, page.clear());
        return KeyFilter.mayContain(page, block % KeyFilter.BLOCKS_PER_PAGE, KeyEntries.hashId(id, 0, seed));
    }
}
