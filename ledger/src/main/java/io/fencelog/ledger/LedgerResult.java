package io.fencelog.ledger;

import java.util.Arrays;
import java.util.List;

/**
 * The result of a ledger record: int8 status, then the little-endian int64 {@code pairNumbers}.
 *
 * @param pairNumbers for a posted payment with a payee on another shard, the number of each leg's credit, or 0 for a leg without
 *     one; for {@link LedgerStatus#CREDIT_OUT_OF_ORDER}, the number that the shard expects next; otherwise empty
 */
public record LedgerResult(LedgerStatus status, List<Long> pairNumbers) {
    public LedgerResult {
        pairNumbers = List.copyOf(pairNumbers);
    }

    /** Creates a result with one number, or with none if {@code pairNumber} is 0. */
    public LedgerResult(LedgerStatus status, long pairNumber) {
        this(status, pairNumber == 0 ? List.of() : List.of(pairNumber));
    }

    /** Decodes the result of a record, or throws {@link IllegalArgumentException} if no ledger produced it. */
    public static LedgerResult decode(byte[] result) {
        if (result.length % Long.BYTES != 1 || result.length > 1 + Leg.MAX_COUNT * Long.BYTES) {
            throw new IllegalArgumentException("result length=" + result.length
                    + " is not 1 plus 8 for each leg; the cluster's state machine must be \"ledger\"");
        }
        Long[] numbers = new Long[result.length / Long.BYTES];
        Arrays.setAll(numbers, legIndex -> OperationLayout.getLong(result, 1 + legIndex * Long.BYTES));
        return numbers.length == 1 && numbers[0] < 0
                ? new LedgerResult(LedgerStatus.fromCode(-numbers[0]), 0)
                : new LedgerResult(LedgerStatus.fromCode(result[0]), List.of(numbers));
    }

    /** Returns the first of {@code pairNumbers} that is not 0, or else 0. */
    public long pairNumber() {
        for (long pairNumber : pairNumbers) {
            if (pairNumber != 0) {
                return pairNumber;
            }
        }
        return 0;
    }

    public boolean isPosted() {
        return status == LedgerStatus.OK;
    }

    /** Returns whether this is a posted payment with a leg whose second half is a {@link LedgerOperation.Credit}. */
    public boolean needsCredit() {
        return isPosted() && !pairNumbers.isEmpty();
    }

    long getPairNumber(int legIndex) {
        return pairNumbers.isEmpty() ? 0 : pairNumbers.get(legIndex);
    }
}
