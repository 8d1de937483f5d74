package io.fencelog.ledger.client;

import io.fencelog.ledger.CurrencyTotals;
import io.fencelog.ledger.LedgerOperation;
import io.fencelog.ledger.MissingCredits;
import java.math.BigInteger;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The totals of a ledger, in which {@code depositedAmount = balanceSum + uncreditedAmount}. Each shard is read at its
 * own instant, so under load the uncredited figures are approximate; a violation is never an effect of that. The account count
 * and the amounts are those of the unnamed currency.
 *
 * @param depositedAmount the deposits minus the withdrawals
 * @param currencies the account count and the amounts of each named currency
 * @param uncreditedAmount the amount of cross-shard transfers that are debited and not yet credited
 * @param heldCount the uncredited transfers whose credit would overflow its account
 * @param missingCredits the uncredited transfers that need {@link LedgerAudit#postMissingCredit}
 * @param unpaidCredits those of {@code missingCredits} whose transfer is retained and is known to have no credit
 * @param orphanedCredits the retained credits whose transfers are lost, by payer and in their original order
 * @param missingLegs the other legs of the payments of {@code orphanedCredits}
 * @param violations empty for a sound ledger
 */
public record AuditReport(
        int shardCount,
        long accountCount,
        BigInteger depositedAmount,
        BigInteger balanceSum,
        BigInteger uncreditedAmount,
        List<Currency> currencies,
        long uncreditedCount,
        long heldCount,
        List<MissingCredits> missingCredits,
        List<UnpaidCredit> unpaidCredits,
        List<OrphanedCredit> orphanedCredits,
        List<MissingLeg> missingLegs,
        List<String> violations) {
    /** Returns a copy whose {@code currencies} has only {@code currency}, unless that is null. The findings still cover all currencies. */
    public AuditReport selectCurrency(@Nullable String currency) {
        if (currency == null) {
            return this;
        }
        Currency selected = currencies.stream()
                .filter(totals -> totals.currency().equals(currency))
                .findAny()
                .orElse(new Currency(currency, 0, BigInteger.ZERO, BigInteger.ZERO, BigInteger.ZERO));
        return new AuditReport(
                shardCount,
                accountCount,
                depositedAmount,
                balanceSum,
                uncreditedAmount,
                List.of(selected),
                uncreditedCount,
                heldCount,
                missingCredits,
                unpaidCredits,
                orphanedCredits,
                missingLegs,
                violations);
    }

    /** The totals of one named currency. */
    public record Currency(
            String currency,
            long accountCount,
            BigInteger depositedAmount,
            BigInteger balanceSum,
            BigInteger uncreditedAmount) {
        static Currency of(CurrencyTotals totals) {
            return new Currency(
                    Objects.requireNonNull(totals.currency()),
                    totals.accountCount(),
                    totals.externalBalance().negate(),
                    totals.balanceSum(),
                    totals.clearingBalance());
        }
    }

    /** The arguments of {@code ledger post-missing} for one transfer. */
    public record UnpaidCredit(
            int sourceShard,
            long pairNumber,
            long account,
            long amount,
            @Nullable String currency) {
        public UnpaidCredit(int sourceShard, long pairNumber, long account, long amount) {
            this(sourceShard, pairNumber, account, amount, null);
        }

        static UnpaidCredit of(LedgerOperation.Credit credit) {
            return new UnpaidCredit(
                    credit.sourceShard(), credit.pairNumber(), credit.account(), credit.amount(), credit.currency());
        }
    }
}
