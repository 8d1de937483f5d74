package io.fencelog.ledger;

import io.fencelog.api.RecordView;
import io.fencelog.api.StateMachine;
import io.fencelog.api.table.Hashing;
import io.fencelog.api.table.LongArena;
import io.fencelog.ledger.HeldCredits.HeldCredit;
import java.io.DataInput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The state that a shard has once credits are messages: the figures of {@link CreditTotals.Pair} for each other shard, and the
 * credits that are held or missing.
 */
final class CreditAccounts {
    // Addresses relative to a pair, in the order of CreditTotals.Pair. Sums take two values: the amount, then the hash.
    private static final int SENT = 0;
    private static final int EXPECTED = 2;
    private static final int RECEIVED = 4;
    private static final int EXPECTED_EXACT = 6;
    private static final int HELD_COUNT = 7;
    private static final int MISSING_COUNT = 9;
    private static final int ORPHANED_COUNT = 10;
    private static final int PAIR_VALUES = 12;

    /** Set beside the number of missing ranges in a snapshot that includes accepted losses. */
    private static final long ACCEPTED_LOSSES_FLAG = 1L << Integer.SIZE;

    private final LongArena values;
    private final HeldCredits held = new HeldCredits();
    private final List<MissingCredits> missingRanges = new ArrayList<>();
    private long missingHash;
    private final SortedMap<Integer, AcceptedLoss> acceptedLosses = new TreeMap<>();

    CreditAccounts(int shardCount) {
        values = new LongArena();
        values.allocate(shardCount * PAIR_VALUES);
    }

    CreditAccounts(DataInput input) throws IOException {
        values = LongArena.restore(input);
        held.restore(input);
        missingHash = input.readLong();
        byte[] range = new byte[MissingCredits.BYTES];
        long countAndFlag = input.readLong();
        for (long remaining = countAndFlag & ~ACCEPTED_LOSSES_FLAG; remaining > 0; remaining--) {
            input.readFully(range);
            missingRanges.add(MissingCredits.decode(OperationLayout.wrap(range)));
        }
        byte[] loss = new byte[AcceptedLoss.BYTES];
        for (long remaining = (countAndFlag & ACCEPTED_LOSSES_FLAG) == 0 ? 0 : input.readLong();
                remaining > 0;
                remaining--) {
            input.readFully(loss);
            acceptLoss(AcceptedLoss.decode(OperationLayout.wrap(loss)));
        }
    }

    void recordSent(int targetShard, long pairNumber, long currency, long account, long amount) {
        addValues(targetShard, SENT, amount, hashCredit(pairNumber, currency, account, amount));
    }

    long getSentAmount(int targetShard) {
        return getValue(targetShard, SENT);
    }

    long getSentHash(int targetShard) {
        return getValue(targetShard, SENT + 1);
    }

    /**
     * Adds a delivered credit to the received sums, and takes the expected sums from its message. The difference between
     * them changes only if a credit differs from its transfer.
     *
     * @param lastPairNumber the last number that was received or skipped before
     */
    void recordReceived(RecordView credit, long lastPairNumber, long currency, long account, long amount) {
        int source = credit.getSourceShard();
        long pairNumber = credit.getPairNumber();
        long hash = hashCredit(pairNumber, currency, account, amount);
        boolean hasTotals = CreditMessage.hasTotals(credit);
        long expectedAmount = hasTotals ? CreditMessage.getSentAmount(credit) - getValue(source, EXPECTED) : amount;
        long expectedHash = hasTotals ? CreditMessage.getSentHash(credit) - getValue(source, EXPECTED + 1) : hash;
        boolean reissued = pairNumber <= lastPairNumber;
        if (reissued) {
            long undeliveredCount = removeMissing(source, pairNumber, lastPairNumber);
            addValues(
                    source,
                    ORPHANED_COUNT,
                    lastPairNumber - pairNumber + 1 - undeliveredCount,
                    amount - expectedAmount);
        }
        addValues(source, EXPECTED, expectedAmount, expectedHash);
        if (!reissued && (pairNumber == 1 || getValue(source, EXPECTED_EXACT) != 0)) {
            addValues(source, RECEIVED, amount, hash);
        } else {
            // The source's totals before this credit are unknown, so the comparison starts again after it.
            addValues(source, RECEIVED, expectedAmount, expectedHash);
        }
        setValue(source, EXPECTED_EXACT, hasTotals ? 1 : 0);
    }

    void acceptLoss(AcceptedLoss loss) {
        acceptedLosses.put(loss.otherShard(), loss);
    }

    void recordSkipped(MissingCredits range) {
        addMissing(range);
        setValue(range.sourceShard(), EXPECTED_EXACT, 0);
    }

    boolean isMissing(int sourceShard, long pairNumber) {
        return missingRanges.stream().anyMatch(range -> range.contains(sourceShard, pairNumber));
    }

    /** Removes an inclusive range of pair numbers from the missing ones, and returns how many of them were missing. */
    long removeMissing(int sourceShard, long first, long last) {
        long previousCount = getValue(sourceShard, MISSING_COUNT);
        for (MissingCredits range : List.copyOf(missingRanges)) {
            if (range.sourceShard() == sourceShard
                    && range.intersect(first, last).getCount() > 0) {
                missingRanges.remove(range);
                countMissing(range, -1);
                addMissing(range.intersect(1, first - 1));
                addMissing(range.intersect(last + 1, Long.MAX_VALUE));
            }
        }
        return previousCount - getValue(sourceShard, MISSING_COUNT);
    }

    void holdCredit(HeldCredit credit) {
        held.add(credit);
        addValues(credit.sourceShard(), HELD_COUNT, 1, credit.amount());
    }

    boolean hasMissingCredits() {
        return !missingRanges.isEmpty();
    }

    boolean hasHeldCredits() {
        return !held.isEmpty();
    }

    boolean isHeld(int sourceShard, long pairNumber) {
        return held.contains(sourceShard, pairNumber);
    }

    /** Removes and returns a held credit of {@code account} of at most {@code maxAmount}, if there is one. */
    @Nullable
    HeldCredit releaseCredit(long currency, long account, long maxAmount) {
        HeldCredit credit = held.removeSmallest(currency, account, maxAmount);
        if (credit != null) {
            addValues(credit.sourceShard(), HELD_COUNT, -1, -credit.amount());
        }
        return credit;
    }

    /** Writes the length and bytes of {@code ledger}, the values of each pair, the accepted losses, and the missing ranges. */
    byte[] encodeTotals(LedgerTotals ledger) {
        byte[] ledgerBytes = ledger.encode();
        List<MissingCredits> ranges = missingRanges.subList(0, Math.min(missingRanges.size(), CreditTotals.MAX_RANGES));
        byte[] answer = new byte
                [Integer.BYTES
                        + ledgerBytes.length
                        + (int) values.size() * Long.BYTES
                        + Integer.BYTES
                        + acceptedLosses.size() * AcceptedLoss.BYTES
                        + ranges.size() * MissingCredits.BYTES];
        ByteBuffer output =
                OperationLayout.wrap(answer).putInt(ledgerBytes.length).put(ledgerBytes);
        LongStream.range(0, values.size()).map(values::get).forEach(output::putLong);
        output.putInt(acceptedLosses.size());
        acceptedLosses.values().forEach(loss -> output.put(loss.encode()));
        ranges.forEach(range -> output.put(range.encode()));
        return answer;
    }

    /** Reverses {@link #encodeTotals}. */
    static CreditTotals decodeTotals(byte[] answer) {
        ByteBuffer input = OperationLayout.wrap(answer);
        byte[] ledgerBytes = new byte[input.getInt()];
        input.get(ledgerBytes);
        LedgerTotals ledger = LedgerTotals.decode(ledgerBytes);
        List<CreditTotals.Pair> pairs = new ArrayList<>();
        while (pairs.size() < ledger.pairs().size()) {
            pairs.add(new CreditTotals.Pair(
                    decodeSums(input),
                    decodeSums(input),
                    decodeSums(input),
                    input.getLong() != 0,
                    input.getLong(),
                    input.getLong(),
                    input.getLong(),
                    input.getLong(),
                    input.getLong()));
        }
        List<AcceptedLoss> losses = Stream.generate(() -> AcceptedLoss.decode(input))
                .limit(input.getInt())
                .toList();
        List<MissingCredits> ranges = new ArrayList<>();
        while (input.hasRemaining()) {
            ranges.add(MissingCredits.decode(input));
        }
        return new CreditTotals(ledger, List.copyOf(pairs), List.copyOf(ranges), losses);
    }

    void prefetchPairs(int accessCount) {
        values.prefetch(accessCount);
    }

    long getContentHash() {
        long hash = Hashing.combine(Hashing.combine(values.getContentHash(), held.getContentHash()), missingHash);
        return acceptedLosses.values().stream()
                .mapToLong(loss -> Arrays.hashCode(loss.encode()))
                .reduce(hash, Hashing::combine);
    }

    long getHeapBytes() {
        return held.getHeapBytes();
    }

    StateMachine.Snapshot snapshot() {
        List<MissingCredits> frozenRanges = List.copyOf(missingRanges);
        List<AcceptedLoss> frozenLosses = List.copyOf(acceptedLosses.values());
        return StateMachine.Snapshot.concat(
                values.snapshot(),
                held.snapshot(),
                StateMachine.Snapshot.ofLongs(
                        missingHash, frozenRanges.size() | (frozenLosses.isEmpty() ? 0 : ACCEPTED_LOSSES_FLAG)),
                output -> {
                    for (MissingCredits range : frozenRanges) {
                        output.write(range.encode());
                    }
                    if (!frozenLosses.isEmpty()) {
                        StateMachine.Snapshot.ofLongs(frozenLosses.size()).writeTo(output);
                    }
                    for (AcceptedLoss loss : frozenLosses) {
                        output.write(loss.encode());
                    }
                });
    }

    private static CreditTotals.Sums decodeSums(ByteBuffer input) {
        return new CreditTotals.Sums(input.getLong(), input.getLong());
    }

    /** The unnamed currency adds nothing, as in machine version 1. */
    static long hashCredit(long number, long currency, long account, long amount) {
        return Hashing.mix(Hashing.combine(Hashing.combine(number, account), amount)
                + Hashing.hashChange(0, Currencies.UNNAMED, currency));
    }

    private void addMissing(MissingCredits range) {
        if (range.getCount() > 0) {
            missingRanges.add(range);
            countMissing(range, 1);
        }
    }

    private void countMissing(MissingCredits range, int sign) {
        missingHash += sign * range.computeHash();
        setValue(
                range.sourceShard(),
                MISSING_COUNT,
                getValue(range.sourceShard(), MISSING_COUNT) + sign * range.getCount());
    }

    /** Adds to the value at {@code field} and to the one after it. */
    private void addValues(int shard, int field, long firstChange, long secondChange) {
        setValue(shard, field, getValue(shard, field) + firstChange);
        setValue(shard, field + 1, getValue(shard, field + 1) + secondChange);
    }

    private long getValue(int shard, int field) {
        return values.get((long) shard * PAIR_VALUES + field);
    }

    private void setValue(int shard, int field, long value) {
        values.set((long) shard * PAIR_VALUES + field, value);
    }
}
