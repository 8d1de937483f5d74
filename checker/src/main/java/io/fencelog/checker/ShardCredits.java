package io.fencelog.checker;

import io.fencelog.checker.history.Event;
import io.fencelog.checker.history.HistoryFileReader;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.agrona.collections.Long2LongCounterMap;
import org.agrona.collections.LongArrayList;
import org.agrona.collections.LongHashSet;

/**
 * The credits that one shard is owed. Those in its final log are compared with their transfers one by one. For the trimmed
 * ones, each payee's final balance must exceed what the observed records explain by exactly the sum of their transfers.
 * An account is one of {@link BalanceKeys}.
 */
final class ShardCredits {
    private final int shard;
    private final PairCredits[] pairs;
    private final boolean trimmed;
    /** By account: the transfers to it, minus what it received. Empty unless {@link #trimmed}. */
    private final Long2LongCounterMap owedAmounts = new Long2LongCounterMap(0);
    /** The payees of transfers that may or may not have been posted. */
    private final LongHashSet uncertainPayees = new LongHashSet();
    /** The accounts whose final balance the model could compare. Empty unless {@link #trimmed}. */
    private final LongArrayList comparedAccounts = new LongArrayList();

    ShardCredits(HistoryFileReader history, int shard, int shardCount) {
        this.shard = shard;
        pairs = new PairCredits[shardCount];
        // A history of a release before 0.4.0 has no ranges, and requires no credit.
        Arrays.setAll(pairs, source -> new PairCredits(new Event.CreditRange(shard, source, -1, -1)));
        history.readEach(shard, Event.CreditRange.class, range -> pairs[range.sourceShard()] = new PairCredits(range));
        List<Event.ShardStart> starts = history.readAll(shard, Event.ShardStart.class);
        trimmed = history.readAll(shard, Event.ShardEnd.class).stream()
                .anyMatch(end -> starts.stream().anyMatch(start -> end.retainedOffset() > start.fromOffset()));
    }

    PairCredits getPair(int sourceShard) {
        return pairs[sourceShard];
    }

    void addOwedAmount(long account, long amount) {
        if (trimmed) {
            synchronized (this) {
                owedAmounts.addAndGet(account, amount);
            }
        }
    }

    synchronized void addUncertainPayee(long account) {
        uncertainPayees.add(account);
    }

    /** Notes the part of an account's final balance that only trimmed credits can explain. */
    void addUnobservedAmount(long account, long amount) {
        comparedAccounts.addLong(account);
        addOwedAmount(account, -amount);
    }

    long countCredits() {
        return Stream.of(pairs).mapToLong(PairCredits::countCredits).sum();
    }

    long countUnobservedCredits() {
        return Stream.of(pairs).mapToLong(PairCredits::countUnobservedCredits).sum();
    }

    /** Runs after every shard was replayed, and returns how many accounts of {@link #addUnobservedAmount} it checked. */
    long checkOwedAmounts(BalanceKeys keys, Violations violations) {
        if (!Stream.of(pairs).allMatch(PairCredits::hasAllTransfers)) {
            return 0;
        }
        comparedAccounts.removeIfLong(uncertainPayees::contains);
        comparedAccounts.forEachOrderedLong(account -> {
            long owedAmount = owedAmounts.get(account);
            if (owedAmount != 0) {
                violations.add(
                        Promise.LEDGER,
                        "the final balance of %s on shard=%d differs by %d from the sum of its transfers"
                                .formatted(keys.describeKey(account), shard, -owedAmount));
            }
        });
        return comparedAccounts.size();
    }
}
