package io.fencelog.ledger;

import io.fencelog.api.Limits;
import io.fencelog.api.RecordView;
import io.fencelog.api.RequestId;
import io.fencelog.api.ShardMessage;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The message that pays a payee on another shard. It starts as a {@link LedgerOperation.Credit}. The credit of a plain transfer
 * has the first layout, which readers of every release decode, and that of any other payment the second.
 *
 * <pre>
 * credit,          origin, transferRequestId
 * credit of a leg, origin, int8 legIndex, int8 legCount, text idempotencyKey, text holdKey, transferRequestId
 *
 * origin: int64 debitAccount, int64 transferOffset, int64 sentAmount, int64 sentHash
 * text:   uint8 length, which is 0 for none, and ASCII characters
 * </pre>
 *
 * {@code sentAmount} and {@code sentHash} are the source's totals through this credit, or 0 in a message that is rebuilt from
 * the log. Release 0.4.0 omitted the request ID, and those zeros. A message that an administrator posts is only the credit.
 */
final class CreditMessage {
    // Indexes relative to the origin.
    private static final int TRANSFER_OFFSET_FIELD = Long.BYTES;
    private static final int SENT_AMOUNT_FIELD = TRANSFER_OFFSET_FIELD + Long.BYTES;
    private static final int SENT_HASH_FIELD = SENT_AMOUNT_FIELD + Long.BYTES;
    private static final int ORIGIN_BYTES = SENT_HASH_FIELD + Long.BYTES;

    static final int MAX_BYTES = OperationLayout.LEG_CREDIT_BYTES
            + ORIGIN_BYTES
            + 2 * Byte.BYTES
            + 2 * (Byte.BYTES + Limits.MAX_IDEMPOTENCY_KEY_LENGTH)
            + RequestId.MAX_ENCODED_BYTES;

    private final byte[] key = new byte[Accounts.MAX_DIGITS];
    private final byte[] payload = new byte[MAX_BYTES];
    private final ByteBuffer output = OperationLayout.wrap(payload);
    private int keyLength;
    private int payloadLength;

    static Optional<CreditOrigin> findOrigin(int sourceShard, byte[] payload) {
        if (payload.length == 0 || payload.length < getOriginIndex(payload[0]) + SENT_AMOUNT_FIELD) {
            return Optional.empty();
        }
        ByteBuffer input = OperationLayout.wrap(payload).position(getOriginIndex(payload[0]));
        long debitAccount = input.getLong();
        long transferOffset = input.getLong();
        input.position(Math.min(input.position() + 2 * Long.BYTES, payload.length));
        boolean hasLeg = payload[0] == OperationLayout.LEG_CREDIT;
        int legIndex = hasLeg ? input.get() : 0;
        int legCount = hasLeg ? input.get() : 1;
        String idempotencyKey = hasLeg ? readText(input) : null;
        String holdKey = hasLeg ? readText(input) : null;
        RequestId transferId = input.hasRemaining() ? RequestId.decode(sourceShard, payload, input.position()) : null;
        return Optional.of(new CreditOrigin(
                debitAccount, transferOffset, transferId, legIndex, legCount, idempotencyKey, holdKey));
    }

    static boolean hasTotals(RecordView credit) {
        return credit.getPayloadLength() >= getOriginIndex(credit.getArray()[credit.getPayloadIndex()]) + ORIGIN_BYTES
                && (getSentAmount(credit) | getSentHash(credit)) != 0;
    }

    static long getSentAmount(RecordView credit) {
        return getOriginField(credit, SENT_AMOUNT_FIELD);
    }

    static long getSentHash(RecordView credit) {
        return getOriginField(credit, SENT_HASH_FIELD);
    }

    /** Returns the message for one leg of {@code payment}, without totals. */
    static ShardMessage create(RecordView payment, int legIndex, int sourceShard, int targetShard, long pairNumber) {
        CreditMessage message = new CreditMessage();
        message.setLeg(payment, legIndex, sourceShard, pairNumber);
        return new ShardMessage(
                targetShard,
                pairNumber,
                Arrays.copyOf(message.key, message.keyLength),
                Arrays.copyOf(message.payload, message.payloadLength));
    }

    /** Overwrites this reusable message, without allocation. */
    void setLeg(RecordView payment, int legIndex, int sourceShard, long pairNumber) {
        byte[] array = payment.getArray();
        int index = payment.getPayloadIndex();
        boolean isPlain = array[index] == OperationLayout.TRANSFER;
        long creditAccount = OperationLayout.getLegAccount(array, index, legIndex);
        keyLength = Accounts.writeKey(creditAccount, key);
        output.clear()
                .put(isPlain ? OperationLayout.CREDIT : OperationLayout.LEG_CREDIT)
                .putLong(creditAccount)
                .putLong(OperationLayout.getLegAmount(array, index, legIndex))
                .putLong(pairNumber)
                .putInt(sourceShard);
        if (!isPlain) {
            output.putLong(OperationLayout.getCurrency(array, index));
        }
        output.putLong(OperationLayout.getAccount(array, index)).putLong(payment.getOffset());
        output.position(output.position() + 2 * Long.BYTES);
        if (!isPlain) {
            output.put((byte) legIndex).put((byte) OperationLayout.getLegCount(array, index));
            int textLength = payment.encodeIdempotencyKey(payload, output.position() + 1);
            output.put((byte) textLength).position(output.position() + textLength);
            if (array[index] == OperationLayout.CAPTURE) {
                output.put(
                        array,
                        index + OperationLayout.getHoldKeyField(array, index),
                        1 + OperationLayout.getHoldKeyLength(array, index));
            } else {
                output.put((byte) 0);
            }
        }
        payloadLength = output.position() + payment.encodeRequestId(payload, output.position());
    }

    void sendWithTotals(RecordView payment, int targetShard, long sentAmount, long sentHash) {
        int originIndex = getOriginIndex(payload[0]);
        output.putLong(originIndex + SENT_AMOUNT_FIELD, sentAmount).putLong(originIndex + SENT_HASH_FIELD, sentHash);
        payment.sendMessage(targetShard, key, keyLength, payload, payloadLength);
    }

    private static int getOriginIndex(byte type) {
        return type == OperationLayout.LEG_CREDIT ? OperationLayout.LEG_CREDIT_BYTES : LedgerOperation.Credit.BYTES;
    }

    private static long getOriginField(RecordView credit, int field) {
        int index = credit.getPayloadIndex();
        return OperationLayout.getLong(credit.getArray(), index + getOriginIndex(credit.getArray()[index]) + field);
    }

    private static @Nullable String readText(ByteBuffer input) {
        byte[] text = new byte[Byte.toUnsignedInt(input.get())];
        input.get(text);
        return text.length == 0 ? null : new String(text, StandardCharsets.US_ASCII);
    }
}
