package io.fencelog.ledger;

import java.nio.ByteBuffer;

/** Encodes a {@link LedgerResult} without allocation. A returned array is valid until the next call. */
final class ResultWriter {
    private final byte[] plainResult = new byte[1];
    private final byte[] numberedResult = new byte[LedgerResult.NUMBERED_BYTES];
    private final ByteBuffer numberedResultBuffer = OperationLayout.wrap(numberedResult);

    byte[] encode(LedgerStatus status) {
        plainResult[0] = status.getCode();
        return plainResult;
    }

    byte[] encode(LedgerStatus status, long pairNumber) {
        numberedResultBuffer.put(0, status.getCode()).putLong(1, pairNumber);
        return numberedResult;
    }
}
