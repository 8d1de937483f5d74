package io.fencelog.ledger;

import io.fencelog.api.StateMachine;
import java.io.DataInput;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The delivered credits that would overflow their account. The smallest of an account is paid first, so none blocks another. */
final class HeldCredits {
    private static final int HEAP_BYTES_PER_CREDIT = 160;

    /** Set beside the source shard of a credit in a snapshot, if its currency follows. */
    private static final long CURRENCY_FLAG = 1L << Integer.SIZE;

    private final NavigableSet<HeldCredit> byAccount = new TreeSet<>(Comparator.comparingLong(HeldCredit::account)
            .thenComparingLong(HeldCredit::currency)
            .thenComparingLong(HeldCredit::amount)
            .thenComparingLong(HeldCredit::offset));
    private final NavigableSet<HeldCredit> byPairNumber = new TreeSet<>(Comparator.comparingInt(HeldCredit::sourceShard)
            .thenComparingLong(HeldCredit::pairNumber)
            .thenComparingLong(HeldCredit::offset));
    private long contentHash;

    /** {@code offset} is that of the credit's record, which is unique even if a source issues a pair number again. */
    record HeldCredit(int sourceShard, long pairNumber, long currency, long account, long amount, long offset) {
        long computeHash() {
            return CreditAccounts.hashCredit(offset, currency, account, amount);
        }
    }

    void add(HeldCredit credit) {
        byAccount.add(credit);
        byPairNumber.add(credit);
        contentHash += credit.computeHash();
    }

    boolean isEmpty() {
        return byAccount.isEmpty();
    }

    boolean contains(int sourceShard, long pairNumber) {
        HeldCredit next = byPairNumber.ceiling(new HeldCredit(sourceShard, pairNumber, 0, 0, 0, 0));
        return next != null && next.sourceShard == sourceShard && next.pairNumber == pairNumber;
    }

    /** Removes and returns the smallest credit of {@code account} in {@code currency}, unless it exceeds {@code maxAmount}. */
    @Nullable
    HeldCredit removeSmallest(long currency, long account, long maxAmount) {
        HeldCredit credit = byAccount.ceiling(new HeldCredit(0, 0, currency, account, 0, 0));
        if (credit == null || credit.account != account || credit.currency != currency || credit.amount > maxAmount) {
            return null;
        }
        byAccount.remove(credit);
        byPairNumber.remove(credit);
        contentHash -= credit.computeHash();
        return credit;
    }

    long getContentHash() {
        return contentHash;
    }

    long getHeapBytes() {
        return (long) HEAP_BYTES_PER_CREDIT * byAccount.size();
    }

    StateMachine.Snapshot snapshot() {
        List<HeldCredit> frozenCredits = List.copyOf(byAccount);
        return output -> {
            StateMachine.Snapshot.ofLongs(frozenCredits.size()).writeTo(output);
            for (HeldCredit credit : frozenCredits) {
                boolean isNamed = credit.currency != Currencies.UNNAMED;
                StateMachine.Snapshot.ofLongs(
                                credit.sourceShard | (isNamed ? CURRENCY_FLAG : 0),
                                credit.pairNumber,
                                credit.account,
                                credit.amount,
                                credit.offset)
                        .writeTo(output);
                if (isNamed) {
                    StateMachine.Snapshot.ofLongs(credit.currency).writeTo(output);
                }
            }
        };
    }

    void restore(DataInput input) throws IOException {
        for (long remaining = input.readLong(); remaining > 0; remaining--) {
            long shardAndFlag = input.readLong();
            long pairNumber = input.readLong();
            long account = input.readLong();
            long amount = input.readLong();
            long offset = input.readLong();
            long currency = (shardAndFlag & CURRENCY_FLAG) == 0 ? Currencies.UNNAMED : input.readLong();
            add(new HeldCredit((int) shardAndFlag, pairNumber, currency, account, amount, offset));
        }
    }
}
