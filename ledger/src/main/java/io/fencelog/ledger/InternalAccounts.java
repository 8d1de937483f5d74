package io.fencelog.ledger;

import io.fencelog.api.StateMachine;
import io.fencelog.api.table.LongArena;
import java.io.DataInput;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * A shard's external account, its clearing account and pair counters for each other shard, and the sum of its users'
 * balances. These balances add up many 64-bit amounts, so they have 128 bits, and no user's operation is refused because
 * of them. They add up all currencies; each {@link Book} has its own part.
 */
final class InternalAccounts {
    // Addresses in the arena. A balance takes two values: the high half, then the unsigned low half.
    private static final int BALANCE_SUM = 0;
    private static final int EXTERNAL = 2;
    private static final int FIRST_PAIR = 4;

    // Addresses relative to a pair.
    private static final int CLEARING = 0;
    private static final int SENT_COUNT = 2;
    private static final int CREDITED_COUNT = 3;
    private static final int PAIR_VALUES = 4;

    private final LongArena values;

    InternalAccounts(int shardCount) {
        values = new LongArena();
        values.allocate(FIRST_PAIR + shardCount * PAIR_VALUES);
    }

    InternalAccounts(DataInput input) throws IOException {
        values = LongArena.restore(input);
    }

    void addToBalanceSum(long amount) {
        addToBalance(BALANCE_SUM, amount);
    }

    void debitExternal(long amount) {
        addToBalance(EXTERNAL, -amount);
    }

    /** Posts {@code amount} to the clearing account for {@code targetShard}, and returns the pair's next number. */
    long postOutgoing(int targetShard, long amount) {
        addToBalance(getPairAddress(targetShard) + CLEARING, amount);
        return incrementCounter(getPairAddress(targetShard) + SENT_COUNT);
    }

    /** Draws {@code amount} from the clearing account for {@code sourceShard}. */
    void postIncoming(int sourceShard, long amount) {
        addToBalance(getPairAddress(sourceShard) + CLEARING, -amount);
    }

    long getSentCount(int targetShard) {
        return values.get(getPairAddress(targetShard) + SENT_COUNT);
    }

    void setCreditedCount(int sourceShard, long pairNumber) {
        values.set(getPairAddress(sourceShard) + CREDITED_COUNT, pairNumber);
    }

    long getCreditedCount(int sourceShard) {
        return values.get(getPairAddress(sourceShard) + CREDITED_COUNT);
    }

    LedgerTotals getTotals(long accountCount) {
        List<LedgerTotals.Pair> pairs = new ArrayList<>();
        for (long pair = FIRST_PAIR; pair < values.size(); pair += PAIR_VALUES) {
            pairs.add(new LedgerTotals.Pair(
                    getBalance(pair + CLEARING), values.get(pair + SENT_COUNT), values.get(pair + CREDITED_COUNT)));
        }
        return new LedgerTotals(accountCount, getBalance(BALANCE_SUM), getBalance(EXTERNAL), pairs);
    }

    void prefetchPairs(int accessCount) {
        values.prefetch(accessCount);
    }

    long getContentHash() {
        return values.getContentHash();
    }

    StateMachine.Snapshot snapshot() {
        return values.snapshot();
    }

    private static long getPairAddress(int shard) {
        return FIRST_PAIR + (long) shard * PAIR_VALUES;
    }

    private long incrementCounter(long address) {
        long count = values.get(address) + 1;
        values.set(address, count);
        return count;
    }

    private void addToBalance(long address, long amount) {
        long low = values.get(address + 1) + amount;
        values.set(address + 1, low);
        long highChange = computeCarry(low, amount);
        if (highChange != 0) {
            values.set(address, values.get(address) + highChange);
        }
    }

    private BigInteger getBalance(long address) {
        return joinHalves(values.get(address), values.get(address + 1));
    }

    /** Returns the change of a sum's high half, if adding {@code amount} has made its low half {@code newLow}. */
    static long computeCarry(long newLow, long amount) {
        return (amount < 0 ? -1 : 0) + (Long.compareUnsigned(newLow, amount) < 0 ? 1L : 0L);
    }

    static BigInteger joinHalves(long high, long low) {
        return new BigInteger(
                ByteBuffer.allocate(2 * Long.BYTES).putLong(high).putLong(low).array());
    }
}
