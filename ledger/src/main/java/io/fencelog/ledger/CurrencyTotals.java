package io.fencelog.ledger;

import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One currency's part of the {@link LedgerTotals} of a shard, or the sum of several such parts.
 *
 * @param currency null for the unnamed one
 * @param accountCount the accounts that have ever had a posting in it
 * @param externalBalance the withdrawals minus the deposits
 * @param clearingBalance the amounts sent to other shards minus the amounts credited from them
 */
public record CurrencyTotals(
        @Nullable String currency,
        long accountCount,
        BigInteger balanceSum,
        BigInteger externalBalance,
        BigInteger clearingBalance) {
    /** Returns the sum of the three balances, which must be zero. */
    public BigInteger getNetBalance() {
        return balanceSum.add(externalBalance).add(clearingBalance);
    }

    /** Returns the sum of these totals and {@code other}, with this currency. */
    public CurrencyTotals add(CurrencyTotals other) {
        return new CurrencyTotals(
                currency,
                accountCount + other.accountCount,
                balanceSum.add(other.balanceSum),
                externalBalance.add(other.externalBalance),
                clearingBalance.add(other.clearingBalance));
    }

    /**
     * The answer to {@link LedgerQuery#encodeCurrencyTotals}.
     *
     * @param creditCount see {@link LedgerTotals#countCredits}
     * @param currencies at most {@link #MAX_CURRENCIES}; a shorter list is the last
     */
    public record Page(long creditCount, List<CurrencyTotals> currencies) {
        public static final int MAX_CURRENCIES = 1024;

        private static final int MAX_BYTES_PER_CURRENCY = 2 * Long.BYTES + 3 * LedgerTotals.MAX_SUM_BYTES;

        public static Page decode(byte[] answer) {
            ByteBuffer input = OperationLayout.wrap(answer);
            long creditCount = input.getLong();
            List<CurrencyTotals> currencies = new ArrayList<>();
            while (input.hasRemaining()) {
                currencies.add(new CurrencyTotals(
                        Currencies.decodeName(input.getLong()),
                        input.getLong(),
                        LedgerTotals.getSum(input),
                        LedgerTotals.getSum(input),
                        LedgerTotals.getSum(input)));
            }
            return new Page(creditCount, List.copyOf(currencies));
        }

        byte[] encode() {
            byte[] answer = new byte[Long.BYTES + currencies.size() * MAX_BYTES_PER_CURRENCY];
            ByteBuffer output = OperationLayout.wrap(answer).putLong(creditCount);
            for (CurrencyTotals totals : currencies) {
                output.putLong(Currencies.encodeName(totals.currency)).putLong(totals.accountCount);
                LedgerTotals.putSum(output, totals.balanceSum);
                LedgerTotals.putSum(output, totals.externalBalance);
                LedgerTotals.putSum(output, totals.clearingBalance);
            }
            return Arrays.copyOf(answer, output.position());
        }
    }
}
