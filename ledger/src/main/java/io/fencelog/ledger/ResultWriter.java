package io.fencelog.ledger;

import java.util.Arrays;

/** Encodes a {@link LedgerResult} without allocation. A returned array is valid until the next call. */
final class ResultWriter {
    /** By the count of their numbers. */
    private final byte[][] results = new byte[Leg.MAX_COUNT + 1][];

    ResultWriter() {
        Arrays.setAll(results, numberCount -> new byte[1 + numberCount * Long.BYTES]);
    }

    /**
     * A plain transfer can meet a frozen account, and a client of release 0.5.0 throws for an unknown code. So that refusal has the
     * code of {@link LedgerStatus#INSUFFICIENT_FUNDS}, followed by its own code negated.
     */
    byte[] encode(LedgerStatus status) {
        return status == LedgerStatus.ACCOUNT_FROZEN
                ? encode(LedgerStatus.INSUFFICIENT_FUNDS, -status.getCode())
                : startResult(status, 0);
    }

    byte[] encode(LedgerStatus status, long pairNumber) {
        byte[] result = startResult(status, 1);
        setPairNumber(result, 0, pairNumber);
        return result;
    }

    /** Returns a result whose {@code numberCount} numbers the caller must set. */
    byte[] startResult(LedgerStatus status, int numberCount) {
        byte[] result = results[numberCount];
        result[0] = status.getCode();
        return result;
    }

    static void setPairNumber(byte[] result, int legIndex, long pairNumber) {
        OperationLayout.putLong(result, 1 + legIndex * Long.BYTES, pairNumber);
    }
}
