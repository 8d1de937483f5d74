package io.fencelog.ledger;

import io.fencelog.api.Limits;
import io.fencelog.api.RecordView;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.zip.CRC32;

/** Maps account numbers, which are 0 or more, to record keys and shards. */
public final class Accounts {
    static final int MAX_DIGITS = 19;
    private static final int GROUP_DIGITS = 3;
    private static final int GROUP_VALUES = 1000;
    private static final int GROUP_COUNT = 7;

    /** The CRC-32 of the digit 0 repeated {@code index} times. */
    private static final int[] ZERO_CHECKSUMS = new int[MAX_DIGITS + 1];

    /** What each value of each three-digit group changes in the CRC-32, which is affine over XOR. */
    private static final int[] GROUP_CHECKSUMS = new int[GROUP_COUNT * GROUP_VALUES];

    static {
        Arrays.setAll(ZERO_CHECKSUMS, length -> computeChecksum("0".repeat(length)));
        int[][] digitChecksums = new int[GROUP_COUNT * GROUP_DIGITS][10];
        for (int position = 0; position < digitChecksums.length; position++) {
            String zeros = "0".repeat(position);
            int base = computeChecksum("0".repeat(position + 1));
            Arrays.setAll(digitChecksums[position], digit -> base ^ computeChecksum(digit + zeros));
        }
        Arrays.setAll(GROUP_CHECKSUMS, index -> {
            int position = index / GROUP_VALUES * GROUP_DIGITS;
            return digitChecksums[position][index % 10]
                    ^ digitChecksums[position + 1][index / 10 % 10]
                    ^ digitChecksums[position + 2][index / 100 % 10];
        });
    }

    private Accounts() {}

    /** Returns the record key of an account: its number in decimal digits. */
    public static byte[] getKey(long account) {
        checkAccount("account", account);
        return Long.toString(account).getBytes(StandardCharsets.US_ASCII);
    }

    /** Returns {@code Sharding.getShard(getKey(account), shardCount)} without building the key. */
    public static int getShard(long account, int shardCount) {
        checkAccount("account", account);
        int checksum = 0;
        int group = 0;
        long remainder = account;
        for (; remainder >= GROUP_VALUES; remainder /= GROUP_VALUES) {
            checksum ^= GROUP_CHECKSUMS[group++ * GROUP_VALUES + (int) (remainder % GROUP_VALUES)];
        }
        int digitCount = group * GROUP_DIGITS + 1 + (remainder >= 10 ? 1 : 0) + (remainder >= 100 ? 1 : 0);
        checksum ^= GROUP_CHECKSUMS[group * GROUP_VALUES + (int) remainder] ^ ZERO_CHECKSUMS[digitCount];
        return Integer.remainderUnsigned(checksum, shardCount);
    }

    static boolean hasKey(RecordView record, long account) {
        checkAccount("account", account);
        return parseKey(record.getArray(), record.getKeyIndex(), record.getKeyLength()) == account;
    }

    /** Writes {@link #getKey} to the start of {@code key} without allocation, and returns its length. */
    static int writeKey(long account, byte[] key) {
        int startIndex = key.length;
        long remainder = account;
        do {
            key[--startIndex] = (byte) ('0' + remainder % 10);
            remainder /= 10;
        } while (remainder > 0);
        System.arraycopy(key, startIndex, key, 0, key.length - startIndex);
        return key.length - startIndex;
    }

    /** Throws {@link IllegalArgumentException} if {@code key} reads as an account's number, but is not its {@link #getKey}. */
    static void checkSpelling(byte[] key) {
        if (parseKey(key, 0, key.length) >= 0) {
            return;
        }
        String text = new String(key, StandardCharsets.UTF_8);
        long account;
        try {
            account = Long.parseLong(text.strip());
        } catch (NumberFormatException notAnAccount) {
            return;
        }
        if (account >= 0) {
            throw new IllegalArgumentException("key=\"%s\" is not the record key of account=%d; expected key=%d"
                    .formatted(text, account, account));
        }
    }

    static void checkAccount(String field, long account) {
        Limits.checkRange(field, account, 0, Long.MAX_VALUE);
    }

    /** Returns the account whose {@link #getKey} is the given range, or a negative number. 19 digits overflow only into the sign. */
    private static long parseKey(byte[] array, int startIndex, int length) {
        if (length == 0 || length > MAX_DIGITS || (length > 1 && array[startIndex] == '0')) {
            return -1;
        }
        long account = 0;
        for (int index = startIndex; index < startIndex + length; index++) {
            int digit = array[index] - '0';
            if (digit < 0 || digit > 9) {
                return -1;
            }
            account = account * 10 + digit;
        }
        return account;
    }

    private static int computeChecksum(String digits) {
        CRC32 checksum = new CRC32();
        checksum.update(digits.getBytes(StandardCharsets.US_ASCII));
        return (int) checksum.getValue();
    }
}
