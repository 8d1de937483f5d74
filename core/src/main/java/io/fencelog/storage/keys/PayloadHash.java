package io.fencelog.storage.keys;

import io.fencelog.protocol.KeyId;
import io.fencelog.protocol.KeyedBatch;
import io.fencelog.protocol.LittleEndian;
import io.fencelog.protocol.LookalikeKey;
import io.fencelog.protocol.PaddedSpelling;
import io.fencelog.protocol.RecordBatch;
import io.fencelog.protocol.ReplicatedFormat;
import java.security.DigestException;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.function.ToIntFunction;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** The hashes by which a repeated idempotency key's payload is compared. The length of a stored hash identifies its function. */
public final class PayloadHash {
    public static final int DIGEST_BYTES = 16;
    public static final int CHECKSUM_BYTES = 6;

    /** A digest, and the int32 {@link LookalikeKey#computeUpperCaseMask}. */
    public static final int SPELLED_DIGEST_BYTES = DIGEST_BYTES + Integer.BYTES;

    /** The length of a whole SHA-256 digest. */
    static final int BUFFER_BYTES = 32;

    private static final int SPELLING_INDEX = DIGEST_BYTES - Character.BYTES;

    private PayloadHash() {}

    /** Returns the hash that {@code formatVersion} stores for the current record. */
    public static byte[] computeHash(RecordBatch batch, int formatVersion) {
        byte[] hash = new byte[BUFFER_BYTES];
        return Arrays.copyOf(hash, putHash(batch, formatVersion, hash));
    }

    /** Writes {@link #computeHash} to {@code output}, which has {@link #BUFFER_BYTES}, and returns its length. */
    static int putHash(RecordBatch batch, int formatVersion, byte[] output) {
        if (formatVersion < ReplicatedFormat.V5) {
            byte[] hash = formatVersion < ReplicatedFormat.V4 ? computeChecksum(batch) : computeDigest(batch);
            System.arraycopy(hash, 0, output, 0, hash.length);
            return hash.length;
        }
        putSha256(batch, output);
        LookalikeKey key = LookalikeKey.findInRecord(batch);
        if (key == null) {
            return DIGEST_BYTES;
        }
        LittleEndian.putInt(output, DIGEST_BYTES, key.computeUpperCaseMask());
        return SPELLED_DIGEST_BYTES;
    }

    /** Returns the hash of format 4: 128 bits of the payload's SHA-256 digest. A {@link PaddedSpelling} replaces the last 16. */
    static byte[] computeDigest(RecordBatch batch) {
        return computeDigest(batch, PaddedSpelling::upperCaseMask);
    }

    /** Like {@link #computeDigest}, for a record of an earlier format. Format 3 logged every spelling in lower case, so that proves none. */
    static byte[] computeEarlierDigest(RecordBatch batch) {
        return computeDigest(
                batch,
                spelling -> spelling.upperCaseMask() == 0 ? PaddedSpelling.UNKNOWN_MASK : spelling.upperCaseMask());
    }

    private static byte[] computeDigest(RecordBatch batch, ToIntFunction<PaddedSpelling> maskFunction) {
        byte[] hash = Arrays.copyOf(computeSha256(batch), DIGEST_BYTES);
        PaddedSpelling spelling = findSpelling(batch);
        if (spelling != null) {
            LittleEndian.wrap(hash).putChar(SPELLING_INDEX, (char) maskFunction.applyAsInt(spelling));
        }
        return hash;
    }

    private static byte[] computeSha256(RecordBatch batch) {
        byte[] output = new byte[BUFFER_BYTES];
        putSha256(batch, output);
        return output;
    }

    private static void putSha256(RecordBatch batch, byte[] output) {
        MessageDigest digest = KeyId.getThreadDigest();
        digest.update(batch.getArray(), batch.getPayloadIndex(), batch.getPayloadLength());
        try {
            digest.digest(output, 0, BUFFER_BYTES);
        } catch (DigestException e) {
            throw new IllegalStateException("SHA-256 does not fit into length=" + BUFFER_BYTES, e);
        }
    }

    /** Returns whether {@code storedHash} shows that its record's key had another letter case than {@code key}. */
    public static boolean hasOtherSpelling(byte[] storedHash, LookalikeKey key) {
        if (storedHash.length == SPELLED_DIGEST_BYTES) {
            return LittleEndian.getInt(storedHash, DIGEST_BYTES) != key.computeUpperCaseMask();
        }
        PaddedSpelling spelling = PaddedSpelling.parseKey(key.text());
        return storedHash.length == DIGEST_BYTES
                && spelling != null
                && spelling.conflictsWith(LittleEndian.wrap(storedHash).getChar(SPELLING_INDEX));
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
        if (storedHash.length == CHECKSUM_BYTES) {
            return Arrays.equals(storedHash, computeChecksum(batch));
        }
        int length = storedHash.length == DIGEST_BYTES && findSpelling(batch) != null ? SPELLING_INDEX : DIGEST_BYTES;
        return Arrays.equals(storedHash, 0, length, computeSha256(batch), 0, length);
    }

    private static @Nullable PaddedSpelling findSpelling(RecordBatch batch) {
        return PaddedSpelling.parseKey(KeyedBatch.findIdempotencyKey(batch));
    }
}
