package io.fencelog.ledger;

import io.fencelog.api.StateMachine;
import io.fencelog.api.table.Hashing;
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

    private final NavigableSet<HeldCredit> byAccount = new TreeSet<>(Comparator.comparingLong(HeldCredit::account)
            .thenComparingLong(HeldCredit::amount)
            .thenComparingLong(HeldCredit::offset));
    private final NavigableSet<HeldCredit> byPairNumber = new TreeSet<>(Comparator.comparingInt(HeldCredit::sourceShard)
            .thenComparingLong(HeldCredit::pairNumber)
            .thenComparingLong(HeldCredit::offset));
    private long contentHash;

    /** {@code offset} is that of the credit's record, which is unique even if a source issues a pair number again. */
    record HeldCredit(int sourceShard, long pairNumber, long account, long amount, long offset) {
        long computeHash() {
            return Hashing.mix(Hashing.combine(Hashing.combine(offset, account), amount));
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
        HeldCredit next = byPairNumber.ceiling(new HeldCredit(sourceShard, pairNumber, 0, 0, 0));
        return next != null && next.sourceShard == sourceShard && next.pairNumber == pairNumber;
    }

    /** Removes and returns the smallest credit of {@code account}, unless it exceeds {@code maxAmount}. */
    @Nullable
    HeldCredit removeSmallest(long account, long maxAmount) {
        HeldCredit credit = byAccount.ceiling(new HeldCredit(0, 0, account, 0, 0));
        if (credit == null || credit.account != account || credit.amount > maxAmount) {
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
                StateMachine.Snapshot.ofLongs(
                                credit.sourceShard, credit.pairNumber, credit.account, credit.amount, credit.offset)
                        .writeTo(output);
            }
        };
    }

    void restore(DataInput input) throws IOException {
        for (long remaining = input.readLong(); remaining > 0; remaining--) {
            add(new HeldCredit(
                    (int) input.readLong(), input.readLong(), input.readLong(), input.readLong(), input.readLong()));
        }
    }
}
