package io.fencelog.ledger;

import java.util.List;

/**
 * Everything that the audit needs from one shard, at one instant.
 *
 * @param pairs by the other shard's number
 * @param missingRanges the first {@link #MAX_RANGES} ranges of credits that will never be delivered to this shard
 */
public record CreditTotals(
        LedgerTotals ledger, List<Pair> pairs, List<MissingCredits> missingRanges, List<AcceptedLoss> acceptedLosses) {
    public static final int MAX_RANGES = 4096;

    /** The sums, modulo 2^64, of the amounts of some transfers and of a hash of each one's pair number, currency, payee and amount. */
    public record Sums(long amount, long hash) {}

    /**
     * The credits between this shard and one other.
     *
     * @param sent the transfers to the other shard
     * @param expected the other shard's {@code sent} at the last pair number received here
     * @param received the credits from the other shard, through the same pair number
     * @param expectedExact whether {@code expected} came with the last credit, and so is comparable with a later {@code sent}
     * @param heldCount the received credits that do not fit their account yet
     * @param missingCount the credits that will never be delivered
     * @param orphanedCount the received credits whose transfers the other shard then lost with its history
     */
    public record Pair(
            Sums sent,
            Sums expected,
            Sums received,
            boolean expectedExact,
            long heldCount,
            long heldAmount,
            long missingCount,
            long orphanedCount,
            long orphanedAmount) {}

    /** Decodes the answer to {@link LedgerQuery#encodeCreditTotals}. */
    public static CreditTotals decode(byte[] answer) {
        return CreditAccounts.decodeTotals(answer);
    }
}
