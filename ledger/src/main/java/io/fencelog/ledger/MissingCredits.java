package io.fencelog.ledger;

import io.fencelog.api.table.Hashing;
import java.nio.ByteBuffer;

/** Consecutive transfers that were debited, and that the source shard no longer had when the target shard needed them. */
public record MissingCredits(int sourceShard, int targetShard, long firstPairNumber, long lastPairNumber) {
    static final int BYTES = 2 * Integer.BYTES + 2 * Long.BYTES;

    static MissingCredits decode(ByteBuffer input) {
        return new MissingCredits(input.getInt(), input.getInt(), input.getLong(), input.getLong());
    }

    byte[] encode() {
        return OperationLayout.wrap(new byte[BYTES])
                .putInt(sourceShard)
                .putInt(targetShard)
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
                sourceShard, targetShard, Math.max(first, firstPairNumber), Math.min(last, lastPairNumber));
    }

    long computeHash() {
        return Hashing.mix(Hashing.combine(Hashing.combine(sourceShard, firstPairNumber), lastPairNumber));
    }
}
