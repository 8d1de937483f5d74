package io.fencelog.ledger;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;

/** Finds what is wrong with a ledger from the totals of its shards. No rule requires them to be read at the same instant. */
public final class AuditRules {
    private final List<CreditTotals> shards;
    private final List<String> violations = new ArrayList<>();

    private final List<LedgerTotals> laterShards;
    private final Map<ShardPair, Orphans> orphansByPair;

    /** The credits from {@code source} to {@code target}. */
    public record ShardPair(int source, int target) {}

    /** All orphaned credits of a pair, according to their records. The counters miss the amount of some, and a second recovery. */
    public record Orphans(long count, long amount) {}

    private AuditRules(
            List<CreditTotals> shards, List<LedgerTotals> laterShards, Map<ShardPair, Orphans> orphansByPair) {
        this.laterShards = laterShards;
        this.orphansByPair = orphansByPair;
        this.shards = shards;
    }

    /**
     * Returns one sentence per violation.
     *
     * @param laterShards read after all of {@code shards}, so that they include the transfer of every credit in those
     */
    public static List<String> findViolations(List<CreditTotals> shards, List<LedgerTotals> laterShards) {
        return findViolations(shards, laterShards, Map.of());
    }

    /** As {@link #findViolations(List, List)}, with the orphans of those pairs whose records are all retained. */
    public static List<String> findViolations(
            List<CreditTotals> shards, List<LedgerTotals> laterShards, Map<ShardPair, Orphans> orphansByPair) {
        AuditRules rules = new AuditRules(shards, laterShards, orphansByPair);
        for (int target = 0; target < shards.size(); target++) {
            rules.checkShard(target);
            for (int source = 0; source < shards.size(); source++) {
                boolean hasLoss = rules.hasUnacceptedLoss(source, target);
                if (hasLoss) {
                    rules.checkOrphans(source, target);
                }
                rules.checkCredits(source, target);
                if (hasLoss && source < target) {
                    rules.checkClearing(source, target);
                }
            }
        }
        return List.copyOf(rules.violations);
    }

    /** Returns the pairs whose counters show unaccepted orphans or an unaccepted difference in either direction. */
    public static Set<ShardPair> findLosses(List<CreditTotals> shards, List<LedgerTotals> laterShards) {
        AuditRules rules = new AuditRules(shards, laterShards, Map.of());
        Set<ShardPair> losses = new LinkedHashSet<>();
        for (int source = 0; source < shards.size(); source++) {
            for (int target = 0; target < shards.size(); target++) {
                if (rules.hasUnacceptedLoss(source, target)) {
                    losses.add(new ShardPair(source, target));
                }
            }
        }
        return losses;
    }

    /** Returns the change that accepts the current losses of {@code pair} on its target. */
    public static AcceptedLoss createAcceptedLoss(
            List<CreditTotals> shards, List<LedgerTotals> laterShards, ShardPair pair, long orphanHash) {
        AuditRules rules = new AuditRules(shards, laterShards, Map.of());
        long difference = rules.findClearingDifference(pair.source(), pair.target())
                .orElse(rules.getAcceptedLoss(pair.source(), pair.target()).clearingDifference());
        return new AcceptedLoss(
                pair.source(), rules.countOrphans(pair.source(), pair.target()), difference, orphanHash);
    }

    private boolean hasUnacceptedLoss(int first, int second) {
        return exceedsAcceptedLoss(first, second) || exceedsAcceptedLoss(second, first);
    }

    private boolean exceedsAcceptedLoss(int source, int target) {
        AcceptedLoss accepted = getAcceptedLoss(source, target);
        return countOrphans(source, target) > accepted.orphanedCount()
                || findClearingDifference(source, target).orElse(accepted.clearingDifference())
                        != accepted.clearingDifference();
    }

    private AcceptedLoss getAcceptedLoss(int source, int target) {
        return shards.get(target).acceptedLosses().stream()
                .filter(loss -> loss.otherShard() == source)
                .findFirst()
                .orElse(new AcceptedLoss(source, 0, 0, 0));
    }

    private long countOrphans(int source, int target) {
        return getCredits(target, source).orphanedCount() + countExcessCredits(source, target);
    }

    /** Counts the orphans that no later credit has revealed to {@code target}. */
    private long countExcessCredits(int source, int target) {
        return Math.max(
                0,
                getCounts(target, source).creditedCount()
                        - laterShards.get(source).pairs().get(target).sentCount());
    }

    private void checkShard(int shard) {
        BigInteger netBalance = shards.get(shard).ledger().getNetBalance();
        if (netBalance.signum() != 0) {
            violations.add("the balances of shard %d sum to %d; expected 0".formatted(shard, netBalance));
        }
        for (MissingCredits range : shards.get(shard).missingRanges()) {
            violations.add(
                    "shard %d lacks the credits with pair numbers %d to %d from shard %d, which will not deliver them"
                            .formatted(shard, range.firstPairNumber(), range.lastPairNumber(), range.sourceShard()));
        }
    }

    private void checkOrphans(int source, int target) {
        CreditTotals.Pair credits = getCredits(target, source);
        long creditedCount = getCounts(target, source).creditedCount();
        long excessCount = countExcessCredits(source, target);
        if (excessCount > 0) {
            violations.add("shard %d posted %d credits from shard %d, which sent %d transfers"
                    .formatted(target, creditedCount, source, creditedCount - excessCount));
        }
        Optional<Orphans> recorded = findRecordedOrphans(source, target);
        Orphans orphans = recorded.orElse(new Orphans(credits.orphanedCount(), credits.orphanedAmount()));
        if (orphans.count() > 0) {
            boolean isAmountExact = recorded.isPresent()
                    || findClearingDifference(source, target).equals(OptionalLong.of(0));
            violations.add("shard %d paid %s in %d credits whose transfers shard %d lost with its history"
                    .formatted(
                            target, isAmountExact ? orphans.amount() : "an unknown amount", orphans.count(), source));
        }
    }

    private Optional<Orphans> findRecordedOrphans(int source, int target) {
        return Optional.ofNullable(orphansByPair.get(new ShardPair(source, target)))
                .filter(unused -> countExcessCredits(source, target) == 0);
    }

    /** Returns how much of the orphans' amount the counter of {@code target} lacks. */
    private long getUncountedAmount(int source, int target) {
        return findRecordedOrphans(source, target)
                .map(orphans -> orphans.amount() - getCredits(target, source).orphanedAmount())
                .orElse(0L);
    }

    private void checkCredits(int source, int target) {
        CreditTotals.Pair credits = getCredits(target, source);
        long creditedCount = getCounts(target, source).creditedCount();
        CreditTotals.Sums sent = credits.expectedExact()
                        && creditedCount == getCounts(source, target).sentCount()
                ? getCredits(source, target).sent()
                : credits.expected();
        if (!sent.equals(credits.received())) {
            violations.add(
                    "through pair number %d, shard %d sent %d with hash %016x, but shard %d credited %d with hash %016x"
                            .formatted(
                                    creditedCount,
                                    source,
                                    sent.amount(),
                                    sent.hash(),
                                    target,
                                    credits.received().amount(),
                                    credits.received().hash()));
        }
    }

    /** This rule also covers the credits without totals: those of an earlier release, and those that an administrator posted. */
    private void checkClearing(int first, int second) {
        OptionalLong difference = findClearingDifference(first, second);
        long unexplainedAmount =
                difference.orElse(0) + getUncountedAmount(first, second) + getUncountedAmount(second, first);
        if (difference.isPresent() && unexplainedAmount != 0) {
            BigInteger sum = sumClearingAccounts(first, second);
            violations.add("the clearing accounts of shards %d and %d sum to %d, but their unpaid transfers to %d"
                    .formatted(first, second, sum, sum.longValue() - unexplainedAmount));
        }
    }

    private OptionalLong findClearingDifference(int first, int second) {
        OptionalLong forward = findUnpaidAmount(first, second);
        OptionalLong backward = findUnpaidAmount(second, first);
        return forward.isPresent() && backward.isPresent()
                ? OptionalLong.of(
                        sumClearingAccounts(first, second).longValue() - forward.getAsLong() - backward.getAsLong())
                : OptionalLong.empty();
    }

    private BigInteger sumClearingAccounts(int first, int second) {
        return getCounts(first, second)
                .clearingBalance()
                .add(getCounts(second, first).clearingBalance());
    }

    /** Returns what {@code source} has sent and {@code target} has not paid, modulo 2^64, if their totals determine it. */
    private OptionalLong findUnpaidAmount(int source, int target) {
        CreditTotals.Pair credits = getCredits(target, source);
        boolean delivered = getCounts(source, target).sentCount()
                == getCounts(target, source).creditedCount();
        if (credits.missingCount() > 0 || !(delivered || credits.expectedExact())) {
            return OptionalLong.empty();
        }
        long undelivered = delivered
                ? 0
                : getCredits(source, target).sent().amount()
                        - credits.expected().amount();
        return OptionalLong.of(undelivered + credits.heldAmount() - credits.orphanedAmount());
    }

    private LedgerTotals.Pair getCounts(int shard, int otherShard) {
        return shards.get(shard).ledger().pairs().get(otherShard);
    }

    private CreditTotals.Pair getCredits(int shard, int otherShard) {
        return shards.get(shard).pairs().get(otherShard);
    }
}
