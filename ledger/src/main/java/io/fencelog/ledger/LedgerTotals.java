package io.fencelog.ledger;

import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The internal accounts and pair counters of one shard at one instant. Sums can exceed 64 bits. They add up all currencies, so
 * they serve as checksums; {@link CurrencyTotals} has the amounts.
 *
 * @param accountCount the accounts that have ever had a posting in the unnamed currency
 * @param balanceSum the sum of the users' balances
 * @param externalBalance the withdrawals minus the deposits
 * @param pairs this shard's relation to each shard, by shard number; its own element is all zeros
 */
public record LedgerTotals(long accountCount, BigInteger balanceSum, BigInteger externalBalance, List<Pair> pairs) {
    static final int MAX_SUM_BYTES = 17;

    /**
     * The transfers between this shard and one other.
     *
     * @param clearingBalance the amounts sent to the other shard minus the amounts credited from it; the two shards'
     *     clearing balances add up to the amount in transit between them
     * @param sentCount the last pair number taken by a transfer to the other shard
     * @param creditedCount the last pair number from the other shard that is paid, held or known to be missing
     */
    public record Pair(BigInteger clearingBalance, long sentCount, long creditedCount) {}

    public LedgerTotals {
        pairs = List.copyOf(pairs);
    }

    /** Returns the sum of every balance on the shard, internal accounts included, which must be zero. */
    public BigInteger getNetBalance() {
        return balanceSum.add(externalBalance).add(getClearingBalance());
    }

    /** Returns the sum of all pair counters. While it stays the same, the shard sends and receives no credit. */
    public long countCredits() {
        return pairs.stream()
                .mapToLong(pair -> pair.sentCount + pair.creditedCount)
                .sum();
    }

    BigInteger getClearingBalance() {
        return pairs.stream().map(Pair::clearingBalance).reduce(BigInteger.ZERO, BigInteger::add);
    }

    /** Returns the transfers that {@code sources} have sent and {@code targets} have not received. Both list all shards in order. */
    public static long countUndelivered(List<LedgerTotals> sources, List<LedgerTotals> targets) {
        long count = 0;
        for (int source = 0; source < sources.size(); source++) {
            for (int target = 0; target < targets.size(); target++) {
                count += Math.max(
                        0,
                        sources.get(source).pairs.get(target).sentCount
                                - targets.get(target).pairs.get(source).creditedCount);
            }
        }
        return count;
    }

    /** Decodes the answer to {@link LedgerQuery#encodeTotals}. */
    public static LedgerTotals decode(byte[] answer) {
        ByteBuffer input = OperationLayout.wrap(answer);
        long accountCount = input.getLong();
        BigInteger balanceSum = getSum(input);
        BigInteger externalBalance = getSum(input);
        List<Pair> pairs = new ArrayList<>();
        while (input.hasRemaining()) {
            pairs.add(new Pair(getSum(input), input.getLong(), input.getLong()));
        }
        return new LedgerTotals(accountCount, balanceSum, externalBalance, pairs);
    }

    /** Writes the components in order; a sum is an int8 length and {@link BigInteger#toByteArray}. */
    byte[] encode() {
        byte[] answer = new byte[(2 + pairs.size()) * (MAX_SUM_BYTES + 2 * Long.BYTES)];
        ByteBuffer output = OperationLayout.wrap(answer);
        output.putLong(accountCount);
        putSum(output, balanceSum);
        putSum(output, externalBalance);
        for (Pair pair : pairs) {
            putSum(output, pair.clearingBalance());
            output.putLong(pair.sentCount()).putLong(pair.creditedCount());
        }
        return Arrays.copyOf(answer, output.position());
    }

    static void putSum(ByteBuffer output, BigInteger sum) {
        byte[] bytes = sum.toByteArray();
        output.put((byte) bytes.length).put(bytes);
    }

    static BigInteger getSum(ByteBuffer input) {
        byte[] bytes = new byte[input.get()];
        input.get(bytes);
        return new BigInteger(bytes);
    }
}
