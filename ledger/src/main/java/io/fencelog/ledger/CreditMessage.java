package io.fencelog.ledger;

import io.fencelog.api.RecordView;
import io.fencelog.api.RequestId;
import io.fencelog.api.ShardMessage;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Optional;

/**
 * The message that pays the payee of a cross-shard transfer. It starts as a {@link LedgerOperation.Credit}, so readers of
 * every release decode it.
 *
 * <pre>
 * credit, int64 debitAccount, int64 transferOffset, int64 sentAmount, int64 sentHash, transferRequestId
 * </pre>
 *
 * {@code sentAmount} and {@code sentHash} are the source's totals through this transfer, or 0 in a message that is rebuilt from
 * the log. Release 0.4.0 omitted the request ID, and those zeros. A message that an administrator posts is only the credit.
 */
final class CreditMessage {
    private static final int DEBIT_ACCOUNT_FIELD = LedgerOperation.Credit.BYTES;
    private static final int TRANSFER_OFFSET_FIELD = DEBIT_ACCOUNT_FIELD + Long.BYTES;
    private static final int SENT_AMOUNT_FIELD = TRANSFER_OFFSET_FIELD + Long.BYTES;
    private static final int SENT_HASH_FIELD = SENT_AMOUNT_FIELD + Long.BYTES;
    private static final int REQUEST_ID_FIELD = SENT_HASH_FIELD + Long.BYTES;

    static final int MAX_BYTES = REQUEST_ID_FIELD + RequestId.MAX_ENCODED_BYTES;

    private final byte[] key = new byte[Accounts.MAX_DIGITS];
    private final byte[] payload = new byte[MAX_BYTES];
    private final ByteBuffer output = OperationLayout.wrap(payload);
    private int keyLength;
    private int payloadLength;

    static Optional<CreditOrigin> findOrigin(int sourceShard, byte[] payload) {
        return payload.length < SENT_AMOUNT_FIELD
                ? Optional.empty()
                : Optional.of(new CreditOrigin(
                        OperationLayout.getLong(payload, DEBIT_ACCOUNT_FIELD),
                        OperationLayout.getLong(payload, TRANSFER_OFFSET_FIELD),
                        payload.length > REQUEST_ID_FIELD
                                ? RequestId.decode(sourceShard, payload, REQUEST_ID_FIELD)
                                : null));
    }

    static boolean hasTotals(RecordView credit) {
        return credit.getPayloadLength() >= REQUEST_ID_FIELD && (getSentAmount(credit) | getSentHash(credit)) != 0;
    }

    static long getSentAmount(RecordView credit) {
        return OperationLayout.getLong(credit.getArray(), credit.getPayloadIndex() + SENT_AMOUNT_FIELD);
    }

    static long getSentHash(RecordView credit) {
        return OperationLayout.getLong(credit.getArray(), credit.getPayloadIndex() + SENT_HASH_FIELD);
    }

    /** Returns the message for {@code transfer}, without totals. */
    static ShardMessage create(RecordView transfer, int sourceShard, int targetShard, long pairNumber) {
        CreditMessage message = new CreditMessage();
        message.setTransfer(transfer, sourceShard, pairNumber);
        return new ShardMessage(
                targetShard,
                pairNumber,
                Arrays.copyOf(message.key, message.keyLength),
                Arrays.copyOf(message.payload, message.payloadLength));
    }

    /** Overwrites this reusable message, without allocation. */
    void setTransfer(RecordView transfer, int sourceShard, long pairNumber) {
        byte[] array = transfer.getArray();
        int index = transfer.getPayloadIndex();
        long creditAccount = OperationLayout.getCreditAccount(array, index);
        keyLength = Accounts.writeKey(creditAccount, key);
        output.clear()
                .put(OperationLayout.CREDIT)
                .putLong(creditAccount)
                .putLong(OperationLayout.getAmount(array, index))
                .putLong(pairNumber)
                .putInt(sourceShard)
                .putLong(OperationLayout.getAccount(array, index))
                .putLong(transfer.getOffset());
        payloadLength = REQUEST_ID_FIELD + transfer.encodeRequestId(payload, REQUEST_ID_FIELD);
    }

    void sendWithTotals(RecordView transfer, int targetShard, long sentAmount, long sentHash) {
        output.putLong(SENT_AMOUNT_FIELD, sentAmount).putLong(SENT_HASH_FIELD, sentHash);
        transfer.sendMessage(targetShard, key, keyLength, payload, payloadLength);
    }
}
