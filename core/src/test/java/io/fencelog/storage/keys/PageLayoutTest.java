package io.fencelog.storage.keys;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.Limits;
import io.fencelog.protocol.KeyId;
import io.fencelog.protocol.KeyTimes;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

class PageLayoutTest {
    private final SplittableRandom random = new SplittableRandom(1);
    private final PageBuilder builder = new PageBuilder();

    @Test
    void restoresEntriesOfAnyLengthsThatShareAnyBytes() {
        for (int page = 0; page < 3000; page++) {
            long varyingMask = page % 2 == 0 ? random.nextLong() : random.nextLong() << random.nextInt(Long.SIZE);
            // The entries of a run differ in their IDs.
            long ownMask = (page % 100 < 2 ? -(page % 100) : varyingMask) | (1L << random.nextInt(KeyEntries.ID_BYTES));
            int minResultBytes = random.nextInt(40);
            int lengthCount = page % 3 == 0 ? 1 : 1 + random.nextInt(page % 3 == 1 ? 20 : Limits.MAX_RESULT_BYTES);

            fillAndVerifyPage(position -> createEntry(ownMask, minResultBytes + random.nextInt(lengthCount)));
        }
    }

    @Test
    void randomKeyOfTheLedgerTakes37BytesInsteadOf53() {
        int entryCount = fillAndVerifyPage(position -> {
            byte[] hash = new byte[PayloadHash.DIGEST_BYTES];
            random.nextBytes(hash);
            long ordinal = (1L << 32) + random.nextInt(1 << 20);
            byte[] entry = KeyEntries.encodeEntry(
                    new KeyId(KeyTimes.NO_TIME, random.nextLong(1L << 44), random.nextLong() >>> 5),
                    new KeyLookup.Settled(2 * ordinal, hash, new byte[1]));
            KeyEntries.putOrdinal(entry, 0, ordinal);
            return entry;
        });

        assertThat((double) RunPages.CONTENT_BYTES / entryCount).isBetween(35.0, 37.0);
    }

    /** Returns the number of entries that fit. */
    private int fillAndVerifyPage(IntFunction<byte[]> entryFunction) {
        ByteArrayOutputStream expected = new ByteArrayOutputStream();
        int entryCount = 0;
        for (byte[] entry = entryFunction.apply(0);
                builder.tryAddEntry(entry, 0);
                entry = entryFunction.apply(++entryCount)) {
            expected.writeBytes(entry);
        }
        ByteBuffer contents = builder.finishPage();
        assertThat(contents.limit()).isLessThanOrEqualTo(RunPages.CONTENT_BYTES);
        byte[] pages = new byte[2 * RunPages.CONTENT_BYTES];
        random.nextBytes(pages);
        contents.get(0, pages, 3, contents.limit());

        byte[] entries = new EntryPage().entries;
        int length = new PageLayout().unpackEntries(pages, 3, contents.limit(), entries);

        assertThat(Arrays.copyOf(entries, length)).isNotEmpty().isEqualTo(expected.toByteArray());
        return entryCount;
    }

    /** Bytes in {@code ownMask} are random, except for the entry's length. */
    private byte[] createEntry(long ownMask, int resultBytes) {
        byte[] entry = KeyEntries.encodeEntry(
                KeyId.MIN, new KeyLookup.Settled(-1, new byte[PayloadHash.CHECKSUM_BYTES], new byte[resultBytes]));
        for (int index = 0; index < entry.length; index++) {
            if (index < KeyEntries.FIXED_BYTES - Short.BYTES || index >= KeyEntries.FIXED_BYTES) {
                entry[index] = (byte) (((ownMask >>> index) & 1) == 0 ? index + 1 : random.nextInt());
            }
        }
        return entry;
    }
}
