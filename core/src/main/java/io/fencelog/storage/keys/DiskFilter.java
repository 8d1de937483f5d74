package io.fencelog.storage.keys;

import io.fencelog.protocol.LittleEndian;
import io.fencelog.storage.disk.DiskFile;
import io.fencelog.storage.disk.FileSource;
import io.fencelog.storage.file.DamagedFileException;
import io.fencelog.storage.file.FileBytes;
import io.fencelog.storage.file.FileName;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * One filter over the older runs of a replica, in an immutable file: its {@link FilterPage}s, and a page that identifies them. A test reads one
 * page, and tells which runs may have the key. It omits the keys that have a time, since the time ranges of the runs exclude new ones.
 *
 * @param keyCounts for each tag, the keys that were added, some of which may have left the index since
 * @param maxTimeMillis the highest time among the omitted keys
 */
record DiskFilter(FileName name, long seed, int pageCount, List<Long> keyCounts, long maxTimeMillis) {
    long getCapacity() {
        return (long) pageCount * FilterPage.MAX_MEAN_KEYS;
    }

    /** Returns the number of an ID's bucket among those of all pages. It never decreases with the ID. */
    static int selectBucket(byte[] array, int index, int pageCount) {
        return KeyFilter.selectOrderedBlock(
                KeyEntries.getHighBits(array, index), Math.multiplyExact(pageCount, FilterPage.BUCKET_COUNT));
    }

    /** Returns the contents of the last page. A restore may bring back another file with the same ID. */
    static ByteBuffer encodeTrailer(long seed, List<Long> keyCounts) {
        ByteBuffer trailer =
                LittleEndian.wrap(new byte[(1 + keyCounts.size()) * Long.BYTES]).putLong(seed);
        keyCounts.forEach(trailer::putLong);
        return trailer.flip();
    }

    /** Verifies that the file holds this filter. Blocks. */
    void verifyTrailer(FileSource source) throws IOException {
        try (DiskFile file = FileBytes.openExisting(source, name)) {
            if (!encodeTrailer(seed, keyCounts)
                    .equals(ByteBuffer.wrap(RunPages.readContents(file, name.getFileId(), pageCount, 1)))) {
                throw new DamagedFileException(name + " holds another filter than the one with seed=" + seed);
            }
        }
    }

    /** Returns {@link FilterPage#findTags} for an ID without a time. {@code page} is a buffer of one page. Blocks. */
    int findTags(DiskFile file, byte[] id, ByteBuffer page) throws IOException {
        int bucket = selectBucket(id, 0, pageCount);
        RunPages.readPages(file, name.getFileId(), bucket / FilterPage.BUCKET_COUNT, page.clear());
        return FilterPage.findTags(page, bucket % FilterPage.BUCKET_COUNT, KeyEntries.hashId(id, 0, seed));
    }
}
