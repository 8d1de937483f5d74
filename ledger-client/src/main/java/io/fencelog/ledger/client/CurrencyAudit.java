package io.fencelog.ledger.client;

import io.fencelog.api.internal.Futures;
import io.fencelog.ledger.CreditTotals;
import io.fencelog.ledger.CurrencyTotals;
import io.fencelog.ledger.LedgerQuery;
import io.fencelog.ledger.LedgerTotals;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * The part of the audit that separates the currencies.
 *
 * @param pagesByShard read after the {@link CreditTotals} of the same audit
 */
record CurrencyAudit(List<List<CurrencyTotals.Page>> pagesByShard) {
    static CompletableFuture<CurrencyAudit> readTotals(LedgerCalls calls) {
        return Futures.collectShards(calls.getShardCount(), shard -> readPages(calls, shard, new ArrayList<>()))
                .thenApply(CurrencyAudit::new);
    }

    /** Returns the sums of all shards: those of the unnamed currency, and then the others by name. */
    List<CurrencyTotals> sumCurrencies() {
        SortedMap<String, CurrencyTotals> sums = new TreeMap<>();
        pagesByShard.stream()
                .flatMap(Collection::stream)
                .flatMap(page -> page.currencies().stream())
                .forEach(totals -> sums.merge(Objects.toString(totals.currency(), ""), totals, CurrencyTotals::add));
        return List.copyOf(sums.values());
    }

    /** The rule for the sum of all currencies covers the unnamed one, whose totals are the remainder. */
    List<String> findUnbalancedShards() {
        return IntStream.range(0, pagesByShard.size())
                .boxed()
                .flatMap(shard -> pagesByShard.get(shard).stream()
                        .flatMap(page -> page.currencies().stream())
                        .filter(totals -> totals.currency() != null
                                && totals.getNetBalance().signum() != 0)
                        .map(totals -> "the balances of shard %d in currency %s sum to %d; expected 0"
                                .formatted(shard, totals.currency(), totals.getNetBalance())))
                .toList();
    }

    /**
     * Finds credits that were paid in another currency than that of their transfers. The hash of a pair shows that at any time, but it
     * omits the credits that an administrator has posted. This rule covers them once no credit is in transit.
     *
     * @param shards totals without a violation
     */
    List<String> findUnclearedCurrencies(List<CreditTotals> shards) {
        List<LedgerTotals> totals = shards.stream().map(CreditTotals::ledger).toList();
        boolean isSettled = LedgerTotals.countUndelivered(totals, totals) == 0
                && IntStream.range(0, shards.size()).allMatch(shard -> isSettled(shard, shards.get(shard)));
        return sumCurrencies().stream()
                .filter(sum -> isSettled
                        && sum.currency() != null
                        && sum.clearingBalance().signum() != 0)
                .map(sum -> "no credit is in transit, but the clearing accounts of currency %s sum to %d; expected 0"
                        .formatted(sum.currency(), sum.clearingBalance()))
                .toList();
    }

    private boolean isSettled(int shard, CreditTotals totals) {
        return totals.acceptedLosses().isEmpty()
                && totals.pairs().stream().allMatch(pair -> pair.heldCount() == 0)
                && pagesByShard.get(shard).stream()
                        .allMatch(page -> page.creditCount() == totals.ledger().countCredits());
    }

    private static CompletableFuture<List<CurrencyTotals.Page>> readPages(
            LedgerCalls calls, int shard, List<CurrencyTotals.Page> pages) {
        return calls.query(shard, LedgerQuery.encodeCurrencyTotals(pages.size() * CurrencyTotals.Page.MAX_CURRENCIES))
                .thenApply(CurrencyTotals.Page::decode)
                .thenCompose(page -> {
                    pages.add(page);
                    return page.currencies().size() < CurrencyTotals.Page.MAX_CURRENCIES
                            ? CompletableFuture.completedFuture(pages)
                            : readPages(calls, shard, pages);
                });
    }
}
