package io.fencelog.ledger.client;

import io.fencelog.api.internal.Futures;
import io.fencelog.client.LogOperations;
import io.fencelog.ledger.AuditRules;
import io.fencelog.ledger.CreditCalls;
import io.fencelog.ledger.CreditDecision;
import io.fencelog.ledger.CreditMatch;
import io.fencelog.ledger.CreditTotals;
import io.fencelog.ledger.CurrencyTotals;
import io.fencelog.ledger.LedgerOperation;
import io.fencelog.ledger.LedgerQuery;
import io.fencelog.ledger.LedgerStatus;
import io.fencelog.ledger.LedgerTotals;
import io.fencelog.ledger.MissingCredits;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Checks, also under load, that every shard sums to zero in each currency, and that each credit has the payee, amount and currency of its transfer. */
public final class LedgerAudit {
    private record CreditFindings(List<CreditMatch> matches, List<OrphanedCredit> orphans, List<String> violations) {}

    private LedgerAudit() {}

    public static CompletableFuture<AuditReport> run(LogOperations log) {
        LedgerRecords.checkStateMachine(log);
        return run(new ClientLedgerCalls(log));
    }

    /** Reads all shards twice, because only a later read is sure to show the transfer of every credit seen before. */
    public static CompletableFuture<AuditReport> run(LedgerCalls calls) {
        return queryCreditTotals(calls)
                .thenCompose(shards -> queryLaterTotals(calls)
                        .thenCompose(laterShards -> OrphanRanges.readRanges(calls, shards, Set.of())
                                .thenCompose(orphanRanges -> auditTotals(calls, shards, laterShards, orphanRanges))));
    }

    /**
     * Records that an administrator has accounted for the current orphaned credits and differences of clearing accounts, so that
     * later audits report only new ones. It moves no money, and completes with the number of changed pairs.
     */
    public static CompletableFuture<Integer> acceptLosses(LogOperations log) {
        LedgerRecords.checkStateMachine(log);
        LedgerCalls calls = new ClientLedgerCalls(log);
        return queryCreditTotals(calls)
                .thenCompose(shards ->
                        queryLaterTotals(calls).thenCompose(laterShards -> commitLosses(calls, shards, laterShards)));
    }

    private static CompletableFuture<Integer> commitLosses(
            LedgerCalls calls, List<CreditTotals> shards, List<LedgerTotals> laterShards) {
        Set<AuditRules.ShardPair> losses = AuditRules.findLosses(shards, laterShards);
        return OrphanRanges.readRanges(calls, shards, losses)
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
        return new ClientLedgerCalls(log).postMissingCredit(credit, decision, log.getShardCount());
    }

    private static CompletableFuture<List<CreditTotals>> queryCreditTotals(LedgerCalls calls) {
        return Futures.collectShards(
                calls.getShardCount(),
                shard -> calls.query(shard, LedgerQuery.encodeCreditTotals()).thenApply(CreditTotals::decode));
    }

    private static CompletableFuture<List<LedgerTotals>> queryLaterTotals(LedgerCalls calls) {
        return Futures.collectShards(
                calls.getShardCount(),
                shard -> calls.query(shard, LedgerQuery.encodeTotals()).thenApply(LedgerTotals::decode));
    }

    private static CompletableFuture<AuditReport> auditTotals(
            LedgerCalls calls,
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
        OrphanReader reader = new OrphanReader(calls);
        return calls.findStoppedPairs(shards)
                .thenCompose(stopped -> matchMissingCredits(calls, shards)
                        .thenCombine(reader.readOrphans(pairs), (matches, orphans) -> {
                            List<String> violations =
                                    new ArrayList<>(AuditRules.findViolations(shards, laterShards, reader.getTotals()));
                            violations.addAll(stopped);
                            violations.addAll(reader.describeUndecidedCredits());
                            orphanRanges.forEach(ranges -> violations.addAll(ranges.findViolations(shards)));
                            matches.stream()
                                    .flatMap(LedgerAudit::describeArrivals)
                                    .forEach(violations::add);
                            return new CreditFindings(matches, orphans, violations);
                        }))
                .thenCompose(findings -> CurrencyAudit.readTotals(calls)
                        .thenCombine(
                                MissingLegReader.readMissingLegs(calls, findings.orphans()),
                                (currencies, missingLegs) -> createReport(shards, findings, currencies, missingLegs)));
    }

    /** Matches one pair at a time, which bounds the reads in flight. */
    private static CompletableFuture<List<CreditMatch>> matchMissingCredits(
            LedgerCalls calls, List<CreditTotals> shards) {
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
                        "%d of the missing credits from shard %d have arrived; `fencelog ledger post-missing %d %d %d %d%s` records that, and moves no money"
                                .formatted(
                                        match.paid().size(),
                                        first.sourceShard(),
                                        first.sourceShard(),
                                        first.pairNumber(),
                                        first.account(),
                                        first.amount(),
                                        first.currency() == null ? "" : " --currency " + first.currency()));
    }

    private static AuditReport createReport(
            List<CreditTotals> shards,
            CreditFindings findings,
            CurrencyAudit currencies,
            List<MissingLeg> missingLegs) {
        List<String> violations = new ArrayList<>(findings.violations());
        violations.addAll(currencies.findUnbalancedShards());
        if (violations.isEmpty()) {
            violations.addAll(currencies.findUnclearedCurrencies(shards));
        }
        List<CurrencyTotals> sums = currencies.sumCurrencies();
        CurrencyTotals unnamed = sums.get(0);
        List<LedgerTotals> totals = shards.stream().map(CreditTotals::ledger).toList();
        List<CreditTotals.Pair> pairs =
                shards.stream().flatMap(shard -> shard.pairs().stream()).toList();
        long heldCount = pairs.stream().mapToLong(CreditTotals.Pair::heldCount).sum();
        return new AuditReport(
                totals.size(),
                unnamed.accountCount(),
                unnamed.externalBalance().negate(),
                unnamed.balanceSum(),
                unnamed.clearingBalance(),
                sums.stream().skip(1).map(AuditReport.Currency::of).toList(),
                LedgerTotals.countUndelivered(totals, totals)
                        + heldCount
                        + pairs.stream()
                                .mapToLong(CreditTotals.Pair::missingCount)
                                .sum(),
                heldCount,
                findings.matches().stream()
                        .flatMap(match -> match.findRemainingRanges().stream())
                        .toList(),
                findings.matches().stream()
                        .flatMap(match -> match.unpaid().stream())
                        .map(AuditReport.UnpaidCredit::of)
                        .toList(),
                findings.orphans(),
                missingLegs,
                List.copyOf(violations));
    }
}
