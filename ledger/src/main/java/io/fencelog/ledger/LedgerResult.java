package io.fencelog.ledger;

/**
 * The result of a ledger record: int8 status, then a little-endian int64 {@code pairNumber} unless it is 0.
 *
 * @param pairNumber for a posted cross-shard transfer, the number of its credit; for {@link
 *     LedgerStatus#CREDIT_OUT_OF_ORDER}, the number that the shard expects next; otherwise 0
 */
public record LedgerResult(LedgerStatus status, long pairNumber) {
    static final int NUMBERED_BYTES = 1 + Long.BYTES;

    /** Decodes the result of a record, or throws {@link IllegalArgumentException} if no ledger produced it. */
    public static LedgerResult decode(byte[] result) {
        if (result.length != 1 && result.length != NUMBERED_BYTES) {
            throw new IllegalArgumentException("result length=" + result.length + " is not 1 or " + NUMBERED_BYTES
                    + "; the cluster's state machine must be \"ledger\"");
        }
        long pairNumber = result.length == 1 ? 0 : OperationLayout.wrap(result).getLong(1);
        return new LedgerResult(LedgerStatus.fromCode(result[0]), pairNumber);
    }

    public boolean isPosted() {
        return status == LedgerStatus.OK;
    }

    /** Returns whether this is a posted transfer whose second half is a {@link LedgerOperation.Credit}. */
    public boolean needsCredit() {
        return isPosted() && pairNumber > 0;
    }
}
