package io.fencelog.ledger;

import io.fencelog.api.table.Hashing;
import java.nio.ByteBuffer;

/**
 * Consecutive transfers that were debited, and whose credits the source shard will not deliver.
 *
 * @param disputed whether any of the credits may have arrived before the pair stopped
 */
public record MissingCredits(
        int sourceShard, int targetShard, long firstPairNumber, long lastPairNumber, boolean disputed) {
    static final int BYTES = 2 * Integer.BYTES + 2 * Long.BYTES;

    /** A bit of the encoded {@code targetShard}, which release 0.4.0 never set. */
    private static final int DISPUTED_FLAG = 1 << 31;

    public MissingCredits(int sourceShard, int targetShard, long firstPairNumber, long lastPairNumber) {
        this(sourceShard, targetShard, firstPairNumber, lastPairNumber, false);
    }

    static MissingCredits decode(ByteBuffer input) {
        int sourceShard = input.getInt();
        int targetField = input.getInt();
        return new MissingCredits(
                sourceShard,
                targetField & ~DISPUTED_FLAG,
                input.getLong(),
                input.getLong(),
                (targetField & DISPUTED_FLAG) != 0);
    }

    byte[] encode() {
        return OperationLayout.wrap(new byte[BYTES])
                .putInt(sourceShard)
                .putInt(disputed ? targetShard | DISPUTED_FLAG : targetShard)
                .putLong(firstPairNumber)
                .putLong(lastPairNumber)
                .array();
    }

    boolean contains(int shard, long pairNumber) {
        return shard == sourceShard && pairNumber >= firstPairNumber && pairNumber <= lastPairNumber;
    }

    long getCount() {
        return lastPairNumber - firstPairNumber + 1;
    }

    /** Returns the part between two pair numbers, whose count is not positive if there is none. */
    MissingCredits intersect(long first, long last) {
        return new MissingCredits(
                sourceShard, targetShard, Math.max(first, firstPairNumber), Math.min(last, lastPairNumber), disputed);
    }

    long computeHash() {
        long hash = Hashing.combine(Hashing.combine(sourceShard, firstPairNumber), lastPairNumber);
        return Hashing.mix(disputed ? ~hash : hash);
    }
}
