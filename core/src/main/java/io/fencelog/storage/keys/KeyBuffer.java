package io.fencelog.storage.keys;

import io.fencelog.protocol.KeyId;
import io.fencelog.protocol.RecordBatch;
import io.fencelog.protocol.Results;
import java.util.Arrays;

/** Index entries on their way from apply to {@link KeyIndex#addKeys}, in their stored layout, so that a key needs no object. */
public final class KeyBuffer {
    private static final byte[] EMPTY = {};

    /** A larger array is released after use. */
    private static final int MAX_RETAINED_BYTES = 64 << 10;

    byte[] entries = EMPTY;
    int length;

    private final byte[] payloadHash = new byte[PayloadHash.BUFFER_BYTES];

    /**
     * Adds the current record of {@code batch}, whose result is at {@code resultIndex} of {@link Results}. See {@link KeyLookup.Settled}
     * for the times.
     */
    public void addRecord(
            RecordBatch batch,
            int formatVersion,
            long offset,
            byte[] results,
            int resultIndex,
            long createdAtMillis,
            long expiryMillis) {
        int startIndex = resultIndex + Short.BYTES;
        int resultLength = Results.getEndIndex(results, resultIndex) - startIndex;
        reserveBytes(KeyEntries.MAX_HEADER_BYTES + resultLength);
        int hashLength = PayloadHash.putHash(batch, formatVersion, payloadHash);
        KeyEntries.putId(
                entries, length, KeyId.getTimeMillis(batch), KeyId.getHighBits(batch), KeyId.getLowBits(batch));
        KeyEntries.putVerdict(entries, length, offset, payloadHash, hashLength, createdAtMillis, expiryMillis);
        KeyEntries.putResult(entries, length, results, startIndex, resultLength);
        length += KeyEntries.getLength(entries, length);
    }

    public void addVerdict(KeyId id, KeyLookup.Settled verdict) {
        byte[] entry = KeyEntries.encodeEntry(id, verdict);
        reserveBytes(entry.length);
        System.arraycopy(entry, 0, entries, length, entry.length);
        length += entry.length;
    }

    public void clear() {
        length = 0;
        if (entries.length > MAX_RETAINED_BYTES) {
            entries = EMPTY;
        }
    }

    private void reserveBytes(int byteCount) {
        if (length + byteCount > entries.length) {
            entries = Arrays.copyOf(entries, Math.max(2 * entries.length, length + byteCount));
        }
    }
}
