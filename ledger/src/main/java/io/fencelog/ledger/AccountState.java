package io.fencelog.ledger;

import io.fencelog.api.Limits;
import java.nio.ByteBuffer;

/**
 * One account in one currency, at one instant.
 *
 * @param balance negative if the account is overdrawn
 * @param held the sum of its open holds
 * @param available {@code balance - held + overdraftLimit}, at most {@link Long#MAX_VALUE}: what a debit may take unless the
 *     account is {@code frozen}
 */
public record AccountState(long balance, long held, long available, long overdraftLimit, boolean frozen) {
    private static final int BYTES = 4 * Long.BYTES + 1;

    /** Decodes the answer to {@link LedgerQuery#encodeAccount}. */
    public static AccountState decode(byte[] answer) {
        Limits.checkRange("account answer length", answer.length, BYTES, BYTES);
        ByteBuffer input = OperationLayout.wrap(answer);
        return new AccountState(input.getLong(), input.getLong(), input.getLong(), input.getLong(), input.get() != 0);
    }

    byte[] encode() {
        return OperationLayout.wrap(new byte[BYTES])
                .putLong(balance)
                .putLong(held)
                .putLong(available)
                .putLong(overdraftLimit)
                .put((byte) (frozen ? 1 : 0))
                .array();
    }
}
