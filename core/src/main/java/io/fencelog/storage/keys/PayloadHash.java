package io.fencelog.storage.keys;

import io.fencelog.protocol.KeyId;
import io.fencelog.protocol.LittleEndian;
import io.fencelog.protocol.RecordBatch;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;

/** The hashes by which a repeated idempotency key's payload is compared. The length of a stored hash identifies its function. */
public final class PayloadHash {
    public static final int DIGEST_BYTES = 16;
    public static final int CHECKSUM_BYTES = 6;

    private PayloadHash() {}

    /** Returns 128 bits of the SHA-256 digest of the current record's payload. */
    public static byte[] computeDigest(RecordBatch batch) {
        MessageDigest digest = KeyId.getThreadDigest();
        digest.update(batch.getArray(), batch.getPayloadIndex(), batch.getPayloadLength());
        return Arrays.copyOf(digest.digest(), DIGEST_BYTES);
    }

    /** Returns the hash of replicated formats 2 and 3: 48 bits of two CRCs. It is linear, so a caller can choose a collision. */
    public static byte[] computeChecksum(RecordBatch batch) {
        CRC32C low = new CRC32C();
        CRC32 high = new CRC32();
        low.update(batch.getArray(), batch.getPayloadIndex(), batch.getPayloadLength());
        high.update(batch.getArray(), batch.getPayloadIndex(), batch.getPayloadLength());
        return LittleEndian.wrap(new byte[CHECKSUM_BYTES])
                .putInt((int) low.getValue())
                .putShort((short) high.getValue())
                .array();
    }

    /** Compares the current record's payload by the function that produced {@code storedHash}, and by no other. */
    public static boolean matchesPayload(byte[] storedHash, RecordBatch batch) {
        return Arrays.equals(
                storedHash, storedHash.length == DIGEST_BYTES ? computeDigest(batch) : computeChecksum(batch));
    }
}
