package io.fencelog.checker;

import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * What a {@link SampleChecker} needs of the ledger, read before or after the load.
 *
 * @param balances of the sampled accounts
 */
public record LedgerReading(List<Shard> shards, Map<Long, Long> balances) {
    /**
     * One shard's part.
     *
     * @param fromOffset the end offset before the reading waited for the credits in transit
     * @param toOffset the end offset after everything else was read
     * @param netTransferAmount the sum of the balances minus all deposits, modulo 2^64
     * @param pairHash {@link #hashSentCounts} of the shard's last pair numbers
     */
    public record Shard(long fromOffset, long toOffset, long netTransferAmount, long pairHash) {}

    /** Element N of {@code sentCounts} is the last pair number of a transfer to shard N. */
    public static long hashSentCounts(long[] sentCounts) {
        return IntStream.range(0, sentCounts.length)
                .mapToLong(target -> hashSentCount(target, sentCounts[target]))
                .sum();
    }

    /**
     * Returns what taking {@code pairNumber} adds to {@link #hashSentCounts}. The terms of consecutive numbers cancel, so the sum over a set
     * of transfers equals the growth of that hash only if they took each number once.
     */
    static long hashPairNumber(int targetShard, long pairNumber) {
        return hashSentCount(targetShard, pairNumber) - hashSentCount(targetShard, pairNumber - 1);
    }

    private static long hashSentCount(int targetShard, long sentCount) {
        return new SplittableRandom(sentCount * Integer.MAX_VALUE + targetShard).nextLong();
    }
}
