package io.fencelog.ledger;

import io.fencelog.api.RequestId;
import io.fencelog.ledger.LedgerOperation.Credit;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What the retained records show about the missing credits of one shard pair. A credit in neither list cannot be matched,
 * because one of the two shards has trimmed the records that would decide it. Both lists are in pair number order.
 *
 * @param paid the credits that arrived, under their own pair number or another
 * @param paidCreditIds the request IDs of their records
 */
public record CreditMatch(
        List<MissingCredits> ranges, List<Credit> paid, List<Credit> unpaid, Set<RequestId> paidCreditIds) {
    /** Returns {@code ranges} without the numbers of {@code paid}. */
    public List<MissingCredits> findRemainingRanges() {
        List<MissingCredits> parts = new ArrayList<>();
        for (MissingCredits range : ranges) {
            long nextNumber = range.firstPairNumber();
            for (Credit credit : paid) {
                if (range.contains(credit.sourceShard(), credit.pairNumber())) {
                    parts.add(range.intersect(nextNumber, credit.pairNumber() - 1));
                    nextNumber = credit.pairNumber() + 1;
                }
            }
            parts.add(range.intersect(nextNumber, Long.MAX_VALUE));
        }
        return parts.stream().filter(part -> part.getCount() > 0).toList();
    }

    /** Returns whether every credit of {@code ranges} is known to be paid or unpaid. */
    public boolean isComplete() {
        return paid.size() + unpaid.size()
                == ranges.stream().mapToLong(MissingCredits::getCount).sum();
    }

    /** Returns whether {@code credit} may have arrived, and the retained records do not show whether it has. */
    boolean isUndecided(Credit credit) {
        return findCredit(credit.pairNumber()).isEmpty()
                && ranges.stream()
                        .anyMatch(
                                range -> range.disputed() && range.contains(credit.sourceShard(), credit.pairNumber()));
    }

    Optional<Credit> findCredit(long pairNumber) {
        return Stream.concat(paid.stream(), unpaid.stream())
                .filter(credit -> credit.pairNumber() == pairNumber)
                .findFirst();
    }
}
