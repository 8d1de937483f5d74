package io.fencelog.ledger;

import java.nio.ByteBuffer;

/**
 * What an administrator has accounted for between a shard and {@code otherShard}. The audit reports only further differences.
 *
 * @param orphanedCount the orphaned credits from {@code otherShard}
 * @param clearingDifference the part of the two clearing accounts' sum that no counter explains, modulo 2^64
 * @param orphanHash identifies the orphans by generation and pair number, since another recovery can leave both figures unchanged
 */
public record AcceptedLoss(int otherShard, long orphanedCount, long clearingDifference, long orphanHash) {
    /** The first byte of the administrative change. */
    static final byte TYPE = 76;

    static final int BYTES = Byte.BYTES + Integer.BYTES + 3 * Long.BYTES;

    static AcceptedLoss decode(ByteBuffer input) {
        input.get();
        return new AcceptedLoss(input.getInt(), input.getLong(), input.getLong(), input.getLong());
    }

    /** Returns the change for {@link LedgerStateMachine#applyChange}. */
    public byte[] encode() {
        return OperationLayout.wrap(new byte[BYTES])
                .put(TYPE)
                .putInt(otherShard)
                .putLong(orphanedCount)
                .putLong(clearingDifference)
                .putLong(orphanHash)
                .array();
    }
}
