package io.fencelog.ledger.client;

import io.fencelog.api.internal.Futures;
import io.fencelog.client.LogOperations;
import io.fencelog.ledger.AuditRules;
import io.fencelog.ledger.CreditCalls;
import io.fencelog.ledger.CreditDecision;
import io.fencelog.ledger.CreditMatch;
import io.fencelog.ledger.CreditTotals;
import io.fencelog.ledger.LedgerOperation;
import io.fencelog.ledger.LedgerQuery;
import io.fencelog.ledger.LedgerStatus;
import io.fencelog.ledger.LedgerTotals;
import io.fencelog.ledger.MissingCredits;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Checks, also under load, that every shard sums to zero and that each credit has the payee and amount of its transfer. */
public final class LedgerAudit {
    private LedgerAudit() {}

    /** Reads all shards twice, because only a later read is sure to show the transfer of every credit seen before. */
    public static CompletableFuture<AuditReport> run(LogOperations log) {
        LedgerRecords.checkStateMachine(log);
        return Futures.collectShards(log.getShardCount(), shard -> queryCreditTotals(log, shard))
                .thenCompose(shards -> Futures.collectShards(shards.size(), shard -> queryTotals(log, shard))
                        .thenCompose(laterShards -> OrphanRanges.readRanges(log, shards, Set.of())
                                .thenCompose(orphanRanges -> auditTotals(log, shards, laterShards, orphanRanges))));
    }

    /**
     * Records that an administrator has accounted for the current orphaned credits and differences of clearing accounts, so that
     * later audits report only new ones. It moves no money, and completes with the number of changed pairs.
     */
    public static CompletableFuture<Integer> acceptLosses(LogOperations log) {
        LedgerRecords.checkStateMachine(log);
        return Futures.collectShards(log.getShardCount(), shard -> queryCreditTotals(log, shard))
                .thenCompose(shards -> Futures.collectShards(shards.size(), shard -> queryTotals(log, shard))
                        .thenCompose(laterShards -> commitLosses(log, shards, laterShards)));
    }

    private static CompletableFuture<Integer> commitLosses(
            LogOperations log, List<CreditTotals> shards, List<LedgerTotals> laterShards) {
        CreditCalls calls = new ClientCreditCalls(log);
        Set<AuditRules.ShardPair> losses = AuditRules.findLosses(shards, laterShards);
        return OrphanRanges.readRanges(log, shards, losses)
                .thenCompose(pairs -> Futures.collectResults(pairs.stream()
                        .filter(ranges -> losses.contains(ranges.pair())
                                || !ranges.findViolations(shards).isEmpty())
                        .map(ranges -> calls.commitChange(
                                ranges.pair().target(),
                                AuditRules.createAcceptedLoss(shards, laterShards, ranges.pair(), ranges.computeHash())
                                        .encode()))
                        .toList()))
                .thenApply(List::size);
    }

    /** Reads the internal accounts and pair counters of one shard linearizably. */
    public static CompletableFuture<LedgerTotals> queryTotals(LogOperations log, int shard) {
        return log.query(shard, LedgerQuery.encodeTotals()).thenApply(LedgerTotals::decode);
    }

    /**
     * Pays one of {@link AuditReport#missingCredits}. It requires an administrator, who must know the payee and the amount,
     * and it is safe to repeat. A credit that is not missing moves no money; see {@link CreditCalls#postMissingCredit}.
     */
    public static CompletableFuture<LedgerStatus> postMissingCredit(LogOperations log, LedgerOperation.Credit credit) {
        return postMissingCredit(log, credit, CreditDecision.NONE);
    }

    /** Also settles a disputed credit that the retained records do not decide. A wrong {@code decision} pays twice, or never. */
    public static CompletableFuture<LedgerStatus> postMissingCredit(
            LogOperations log, LedgerOperation.Credit credit, CreditDecision decision) {
        LedgerRecords.checkStateMachine(log);
        return new ClientCreditCalls(log).postMissingCredit(credit, decision, log.getShardCount());
    }

    private static CompletableFuture<CreditTotals> queryCreditTotals(LogOperations log, int shard) {
        return log.query(shard, LedgerQuery.encodeCreditTotals()).thenApply(CreditTotals::decode);
    }

    private static CompletableFuture<AuditReport> auditTotals(
            LogOperations log,
            List<CreditTotals> shards,
            List<LedgerTotals> laterShards,
            List<OrphanRanges> orphanRanges) {
        Set<AuditRules.ShardPair> pairs = new LinkedHashSet<>(AuditRules.findLosses(shards, laterShards));
        orphanRanges.stream()
                .filter(ranges -> !ranges.findViolations(shards).isEmpty())
                .forEach(ranges -> pairs.add(ranges.pair()));
        // A missing credit hides the difference of the clearing accounts, which may be the only trace of an orphan in
        // the totals.
        shards.stream()
                .flatMap(shard -> shard.missingRanges().stream())
                .forEach(range -> pairs.add(new AuditRules.ShardPair(range.sourceShard(), range.targetShard())));
        OrphanReader reader = new OrphanReader(log);
        return new ClientCreditCalls(log)
                .findStoppedPairs(shards)
                .thenCompose(stopped -> matchMissingCredits(log, shards)
                        .thenCombine(reader.readOrphans(pairs), (matches, orphans) -> {
                            List<String> violations =
                                    new ArrayList<>(AuditRules.findViolations(shards, laterShards, reader.getTotals()));
                            violations.addAll(stopped);
                            violations.addAll(reader.describeUndecidedCredits());
                            orphanRanges.forEach(ranges -> violations.addAll(ranges.findViolations(shards)));
                            return createReport(shards, matches, orphans, violations);
                        }));
    }

    /** Matches one pair at a time, which bounds the reads in flight. */
    private static CompletableFuture<List<CreditMatch>> matchMissingCredits(
            LogOperations log, List<CreditTotals> shards) {
        CreditCalls calls = new ClientCreditCalls(log);
        Map<List<Integer>, List<MissingCredits>> rangesByPair = shards.stream()
                .flatMap(shard -> shard.missingRanges().stream())
                .collect(Collectors.groupingBy(
                        range -> List.of(range.sourceShard(), range.targetShard()),
                        LinkedHashMap::new,
                        Collectors.toList()));
        List<CreditMatch> matches = new ArrayList<>();
        CompletableFuture<Boolean> matched = CompletableFuture.completedFuture(true);
        for (List<MissingCredits> ranges : rangesByPair.values()) {
            matched = matched.thenCompose(unused -> calls.matchCredits(ranges, shards.size()))
                    .thenApply(matches::add);
        }
        return matched.thenApply(unused -> matches);
    }

    private static Stream<String> describeArrivals(CreditMatch match) {
        return match.paid().stream()
                .limit(1)
                .map(first ->
                        "%d of the missing credits from shard %d have arrived; `fencelog ledger post-missing %d %d %d %d` records that, and moves no money"
                                .formatted(
                                        match.paid().size(),
                                        first.sourceShard(),
                                        first.sourceShard(),
                                        first.pairNumber(),
                                        first.account(),
                                        first.amount()));
    }

    private static AuditReport createReport(
            List<CreditTotals> shards,
            List<CreditMatch> matches,
            List<OrphanedCredit> orphans,
            List<String> violations) {
        List<LedgerTotals> totals = shards.stream().map(CreditTotals::ledger).toList();
        List<CreditTotals.Pair> pairs =
                shards.stream().flatMap(shard -> shard.pairs().stream()).toList();
        long heldCount = pairs.stream().mapToLong(CreditTotals.Pair::heldCount).sum();
        return new AuditReport(
                totals.size(),
                totals.stream().mapToLong(LedgerTotals::accountCount).sum(),
                sumAmounts(totals.stream().map(LedgerTotals::externalBalance)).negate(),
                sumAmounts(totals.stream().map(LedgerTotals::balanceSum)),
                sumAmounts(totals.stream()
                        .flatMap(shard -> shard.pairs().stream())
                        .map(LedgerTotals.Pair::clearingBalance)),
                LedgerTotals.countUndelivered(totals, totals)
                        + heldCount
                        + pairs.stream()
                                .mapToLong(CreditTotals.Pair::missingCount)
                                .sum(),
                heldCount,
                matches.stream()
                        .flatMap(match -> match.findRemainingRanges().stream())
                        .toList(),
                matches.stream()
                        .flatMap(match -> match.unpaid().stream())
                        .map(AuditReport.UnpaidCredit::of)
                        .toList(),
                orphans,
                Stream.concat(violations.stream(), matches.stream().flatMap(LedgerAudit::describeArrivals))
                        .toList());
    }

    private static BigInteger sumAmounts(Stream<BigInteger> amounts) {
        return amounts.reduce(BigInteger.ZERO, BigInteger::add);
    }
}
