package io.fencelog.checker;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What the committed transfers of one generator add up to, between its two readings of the ledger.
 *
 * @param finalReading null if the ledger could not be read
 * @param balanceChanges by sampled account
 * @param isSettled whether every transfer that was sent has a verdict
 */
public record SampleEvidence(
        LedgerReading initialReading,
        @Nullable LedgerReading finalReading,
        List<ShardSums> shards,
        Map<Long, Long> balanceChanges,
        boolean isSettled) {
    /**
     * The sums of one shard. Those of all generators add up to the change between the readings.
     *
     * @param recordCount the transfers from the shard, and the credits that other shards owe it
     * @param trimmedCount the transfers whose offset and pair number no client saw
     */
    public record ShardSums(
            long recordCount,
            long creditCount,
            long netTransferAmount,
            long pairHash,
            long trimmedCount,
            long minOffset,
            long maxOffset) {
        ShardSums add(ShardSums other) {
            return new ShardSums(
                    recordCount + other.recordCount,
                    creditCount + other.creditCount,
                    netTransferAmount + other.netTransferAmount,
                    pairHash + other.pairHash,
                    trimmedCount + other.trimmedCount,
                    Math.min(minOffset, other.minOffset),
                    Math.max(maxOffset, other.maxOffset));
        }
    }
}
