package io.fencelog.ledger;

import io.fencelog.api.Limits;
import io.fencelog.ledger.LedgerOperation.Credit;
import io.fencelog.ledger.LedgerOperation.Deposit;
import io.fencelog.ledger.LedgerOperation.Transfer;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;

/**
 * Reads the fields of a {@link LedgerOperation} that starts at {@code index} of an array, without allocation. Each starts with
 * {@code int8 type, int64 account, int64 amount}, and continues as follows. Integers are little-endian.
 *
 * <pre>
 * 1 deposit
 * 2 transfer            int64 creditAccount
 * 3 credit              int64 pairNumber, int32 sourceShard
 * 4 currency deposit    int64 currency
 * 5 transfer with legs  int64 currency, int8 legCount, (int64 creditAccount, int64 amount) per leg
 * 6 credit of a leg     int64 pairNumber, int32 sourceShard, int64 currency
 * 7 withdrawal          int64 currency
 * 8 account settings    int64 currency, int8 frozen; amount is the overdraft limit
 * 9 hold                int64 currency, int64 timeoutMillis
 * 10 capture            the fields of type 5, uint8 length, holdKey
 * 11 void               int64 currency, uint8 length, holdKey; amount is holdCreatedAtMillis, or 0
 * </pre>
 *
 * The types above {@link #CREDIT} need machine version 2.
 */
final class OperationLayout {
    static final byte DEPOSIT = 1;
    static final byte TRANSFER = 2;
    static final byte CREDIT = 3;
    static final byte CURRENCY_DEPOSIT = 4;
    static final byte LEGS_TRANSFER = 5;
    static final byte LEG_CREDIT = 6;
    static final byte WITHDRAWAL = 7;
    static final byte ACCOUNT_SETTINGS = 8;
    static final byte HOLD = 9;
    static final byte CAPTURE = 10;
    static final byte VOID = 11;

    /** An administrative change with the layout of a credit: that credit is listed as missing, but has arrived. */
    static final byte ARRIVAL = 75;

    /** In place of a setting that keeps its value. */
    static final byte UNCHANGED = -1;

    static final int LEG_CREDIT_BYTES = Credit.BYTES + Long.BYTES;
    static final int LEG_BYTES = 2 * Long.BYTES;

    /** The length of the fields through {@code currency}, except in a credit. */
    static final int CURRENCY_HEADER_BYTES = 25;

    private static final int ACCOUNT_FIELD = 1;
    private static final int AMOUNT_FIELD = 9;
    private static final int CREDIT_ACCOUNT_FIELD = 17;
    private static final int PAIR_NUMBER_FIELD = 17;
    private static final int SOURCE_SHARD_FIELD = 25;
    private static final int CURRENCY_FIELD = 17;
    private static final int LEG_COUNT_FIELD = CURRENCY_HEADER_BYTES;
    private static final int FIRST_LEG_FIELD = LEG_COUNT_FIELD + 1;
    private static final int FROZEN_FIELD = CURRENCY_HEADER_BYTES;
    private static final int TIMEOUT_FIELD = CURRENCY_HEADER_BYTES;
    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private OperationLayout() {}

    static ByteBuffer wrap(byte[] array) {
        return ByteBuffer.wrap(array).order(ByteOrder.LITTLE_ENDIAN);
    }

    /** Returns the index of the memo, which exceeds {@code payloadLength} if the payload is truncated or has an unknown type. */
    static int getFieldsLength(byte[] array, int index, int payloadLength) {
        if (payloadLength < Deposit.BYTES) {
            return Deposit.BYTES;
        }
        return switch (array[index]) {
            case DEPOSIT -> Deposit.BYTES;
            case TRANSFER -> Transfer.BYTES;
            case CREDIT -> Credit.BYTES;
            case CURRENCY_DEPOSIT, WITHDRAWAL -> CURRENCY_HEADER_BYTES;
            case LEGS_TRANSFER -> payloadLength < FIRST_LEG_FIELD ? FIRST_LEG_FIELD : getLegsEnd(array, index);
            case LEG_CREDIT -> LEG_CREDIT_BYTES;
            case ACCOUNT_SETTINGS -> FROZEN_FIELD + 1;
            case HOLD -> TIMEOUT_FIELD + Long.BYTES;
            case CAPTURE, VOID ->
                payloadLength < FIRST_LEG_FIELD || payloadLength <= getHoldKeyField(array, index)
                        ? payloadLength + 1
                        : getHoldKeyField(array, index) + 1 + getHoldKeyLength(array, index);
            default -> Integer.MAX_VALUE;
        };
    }

    /** Returns whether the payload has all its fields, and whether those that every machine version checks before the shard are in range. */
    static boolean isWellFormed(byte[] array, int index, int payloadLength) {
        if (getFieldsLength(array, index, payloadLength) > payloadLength || getAccount(array, index) < 0) {
            return false;
        }
        long amount = getAmount(array, index);
        if (array[index] <= CREDIT) {
            return amount > 0;
        }
        return Currencies.isValidCode(getCurrency(array, index))
                && switch (array[index]) {
                    case LEGS_TRANSFER -> hasValidLegs(array, index);
                    case ACCOUNT_SETTINGS -> hasValidSettings(amount, getFrozen(array, index));
                    case HOLD ->
                        amount > 0
                                && getTimeoutMillis(array, index) > 0
                                && getTimeoutMillis(array, index) <= LedgerOperation.Hold.MAX_TIMEOUT_MILLIS;
                    case CAPTURE -> hasValidLegs(array, index) && hasValidHoldKey(array, index);
                    case VOID -> (amount == 0 || Limits.isKeyTime(amount)) && hasValidHoldKey(array, index);
                    default -> amount > 0;
                };
    }

    static long getAccount(byte[] array, int index) {
        return getLong(array, index + ACCOUNT_FIELD);
    }

    static long getAmount(byte[] array, int index) {
        return getLong(array, index + AMOUNT_FIELD);
    }

    static long getCurrency(byte[] array, int index) {
        return array[index] <= CREDIT
                ? Currencies.UNNAMED
                : getLong(array, index + (array[index] == LEG_CREDIT ? Credit.BYTES : CURRENCY_FIELD));
    }

    /** Returns 0 unless the operation is a payment. */
    static int getLegCount(byte[] array, int index) {
        return switch (array[index]) {
            case TRANSFER -> 1;
            case LEGS_TRANSFER, CAPTURE -> Byte.toUnsignedInt(array[index + LEG_COUNT_FIELD]);
            default -> 0;
        };
    }

    static long getLegAccount(byte[] array, int index, int legIndex) {
        return getLong(
                array,
                index + (array[index] == TRANSFER ? CREDIT_ACCOUNT_FIELD : FIRST_LEG_FIELD + legIndex * LEG_BYTES));
    }

    static long getLegAmount(byte[] array, int index, int legIndex) {
        return getLong(
                array,
                index
                        + (array[index] == TRANSFER
                                ? AMOUNT_FIELD
                                : FIRST_LEG_FIELD + legIndex * LEG_BYTES + Long.BYTES));
    }

    /** Returns 0, 1 or {@link #UNCHANGED}. */
    static byte getFrozen(byte[] array, int index) {
        return array[index + FROZEN_FIELD];
    }

    static long getTimeoutMillis(byte[] array, int index) {
        return getLong(array, index + TIMEOUT_FIELD);
    }

    /** Returns the index, within a capture or a void, of the length that precedes the characters of {@code holdKey}. */
    static int getHoldKeyField(byte[] array, int index) {
        return array[index] == CAPTURE ? getLegsEnd(array, index) : CURRENCY_HEADER_BYTES;
    }

    static int getHoldKeyLength(byte[] array, int index) {
        return Byte.toUnsignedInt(array[index + getHoldKeyField(array, index)]);
    }

    static String decodeHoldKey(byte[] array, int index) {
        return new String(
                array,
                index + getHoldKeyField(array, index) + 1,
                getHoldKeyLength(array, index),
                StandardCharsets.ISO_8859_1);
    }

    static long getPairNumber(byte[] array, int index) {
        return getLong(array, index + PAIR_NUMBER_FIELD);
    }

    static int getSourceShard(byte[] array, int index) {
        return (int) INT.get(array, index + SOURCE_SHARD_FIELD);
    }

    static long getLong(byte[] array, int index) {
        return (long) LONG.get(array, index);
    }

    static void putLong(byte[] array, int index, long value) {
        LONG.set(array, index, value);
    }

    private static int getLegsEnd(byte[] array, int index) {
        return FIRST_LEG_FIELD + getLegCount(array, index) * LEG_BYTES;
    }

    private static boolean hasValidLegs(byte[] array, int index) {
        int legCount = getLegCount(array, index);
        long remainingAmount = getAmount(array, index);
        for (int legIndex = 0; legIndex < legCount; legIndex++) {
            long amount = getLegAmount(array, index, legIndex);
            if (getLegAccount(array, index, legIndex) < 0 || amount <= 0 || amount > remainingAmount) {
                return false;
            }
            remainingAmount -= amount;
        }
        return legCount > 0 && legCount <= Leg.MAX_COUNT && remainingAmount == 0;
    }

    private static boolean hasValidHoldKey(byte[] array, int index) {
        int startIndex = index + getHoldKeyField(array, index) + 1;
        int length = getHoldKeyLength(array, index);
        for (int keyIndex = 0; keyIndex < length; keyIndex++) {
            if (!Limits.isKeyCharacter(array[startIndex + keyIndex])) {
                return false;
            }
        }
        return length > 0;
    }

    private static boolean hasValidSettings(long overdraftLimit, byte frozen) {
        return overdraftLimit >= UNCHANGED
                && (frozen == 0 || frozen == 1 || (frozen == UNCHANGED && overdraftLimit != UNCHANGED));
    }
}
