package io.fencelog.ledger;

import io.fencelog.api.Limits;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the queries of one ledger shard.
 *
 * <pre>
 * balances: int8 1, an int64 per account; answered with an int64 balance per account
 * totals:   int8 2; answered with {@link LedgerTotals}                                  (little-endian)
 * credits:  int8 3; answered with {@link CreditTotals}
 * status:   int8 4, int32 sourceShard, int64 pairNumber; answered with a {@link LedgerResult}
 * account:  int8 5, int64 account, int64 currency; answered with {@link AccountState}
 * currency: int8 6, int32 firstIndex; answered with a {@link CurrencyTotals.Page}
 * last:     int8 7, int64 account, int64 currency; answered with the int64 offset of its last entry
 * </pre>
 */
public final class LedgerQuery {
    /** The most accounts in one query, which bounds the time that it occupies an event loop. */
    public static final int MAX_ACCOUNTS = 4096;

    static final byte BALANCES = 1;
    static final byte TOTALS = 2;
    static final byte CREDIT_TOTALS = 3;
    static final byte CREDIT_STATUS = 4;
    static final byte ACCOUNT = 5;
    static final byte CURRENCY_TOTALS = 6;
    static final byte LAST_OFFSET = 7;
    static final int CREDIT_STATUS_BYTES = 1 + Integer.BYTES + Long.BYTES;
    static final int ACCOUNT_BYTES = 1 + 2 * Long.BYTES;
    static final int CURRENCY_TOTALS_BYTES = 1 + Integer.BYTES;

    private LedgerQuery() {}

    /** Returns the query for one balance in the unnamed currency; see {@link #decodeBalance}. */
    public static byte[] encodeBalance(long account) {
        return encodeBalances(new long[] {account});
    }

    /** Returns the query for the balances of accounts of one shard at one instant; see {@link #decodeBalances}. */
    public static byte[] encodeBalances(long[] accounts) {
        Limits.checkRange("account count", accounts.length, 1, MAX_ACCOUNTS);
        byte[] query = new byte[1 + accounts.length * Long.BYTES];
        ByteBuffer output = OperationLayout.wrap(query).put(BALANCES);
        for (long account : accounts) {
            Accounts.checkAccount("account", account);
            output.putLong(account);
        }
        return query;
    }

    /** Returns the query for one account in {@code currency}; see {@link AccountState#decode}. */
    public static byte[] encodeAccount(long account, @Nullable String currency) {
        return encodeAccountQuery(ACCOUNT, account, currency);
    }

    /** Returns the query for where the statement of a balance starts; see {@link #decodeLastOffset}. */
    public static byte[] encodeLastOffset(long account, @Nullable String currency) {
        return encodeAccountQuery(LAST_OFFSET, account, currency);
    }

    /** Returns the offset of the last entry, as {@link io.fencelog.api.RecordLink#previousOffset} has it. */
    public static long decodeLastOffset(byte[] answer) {
        return decodeBalance(answer);
    }

    private static byte[] encodeAccountQuery(byte type, long account, @Nullable String currency) {
        Accounts.checkAccount("account", account);
        return OperationLayout.wrap(new byte[ACCOUNT_BYTES])
                .put(type)
                .putLong(account)
                .putLong(Currencies.encodeName(currency))
                .array();
    }

    /** Returns the query for a shard's currencies from {@code firstIndex} on; see {@link CurrencyTotals.Page#decode}. */
    public static byte[] encodeCurrencyTotals(int firstIndex) {
        return OperationLayout.wrap(new byte[CURRENCY_TOTALS_BYTES])
                .put(CURRENCY_TOTALS)
                .putInt(firstIndex)
                .array();
    }

    /** Returns the query for a shard's totals; see {@link LedgerTotals#decode}. */
    public static byte[] encodeTotals() {
        return new byte[] {TOTALS};
    }

    /** Returns the query for what the audit needs; see {@link CreditTotals#decode}. */
    public static byte[] encodeCreditTotals() {
        return new byte[] {CREDIT_TOTALS};
    }

    /**
     * Returns the query for one credit on its payee's shard. The status is {@link LedgerStatus#ALREADY_CREDITED} if it is
     * paid, {@link LedgerStatus#OVERFLOW} if it is held, and otherwise {@link LedgerStatus#CREDIT_OUT_OF_ORDER}.
     */
    public static byte[] encodeCreditStatus(int sourceShard, long pairNumber) {
        return OperationLayout.wrap(new byte[CREDIT_STATUS_BYTES])
                .put(CREDIT_STATUS)
                .putInt(sourceShard)
                .putLong(pairNumber)
                .array();
    }

    public static long decodeBalance(byte[] answer) {
        Limits.checkRange("balance answer length", answer.length, Long.BYTES, Long.BYTES);
        return OperationLayout.wrap(answer).getLong();
    }

    public static long[] decodeBalances(byte[] answer) {
        return decodeLongs(answer, 0);
    }

    /** Reverses {@link #encodeBalances}. */
    static long[] decodeAccounts(byte[] query) {
        Limits.checkRange("account count", (query.length - 1) / Long.BYTES, 1, MAX_ACCOUNTS);
        return decodeLongs(query, 1);
    }

    private static long[] decodeLongs(byte[] bytes, int startIndex) {
        int length = bytes.length - startIndex;
        if (length % Long.BYTES != 0) {
            throw new IllegalArgumentException("int64 array length=" + length + " bytes is not a multiple of 8");
        }
        long[] values = new long[length / Long.BYTES];
        ByteBuffer input = OperationLayout.wrap(bytes);
        Arrays.setAll(values, index -> input.getLong(startIndex + index * Long.BYTES));
        return values;
    }
}
