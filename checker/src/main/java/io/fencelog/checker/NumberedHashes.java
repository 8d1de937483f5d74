package io.fencelog.checker;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import org.agrona.collections.IntArrayList;

/** A 32-bit hash of the payee and amount of each observed transfer or credit of one shard pair, by pair number. */
final class NumberedHashes {
    /** Each run of consecutive numbers, by its first number. */
    private final NavigableMap<Long, IntArrayList> runs = new TreeMap<>();

    private IntArrayList lastRun = new IntArrayList(0, 0);
    private long nextNumber = -1;

    void add(long pairNumber, long account, long amount) {
        if (pairNumber != nextNumber) {
            lastRun = new IntArrayList();
            runs.put(pairNumber, lastRun);
        }
        lastRun.addInt(Long.hashCode((account * 0x9E3779B97F4A7C15L + amount) * 0xBF58476D1CE4E5B9L));
        nextNumber = pairNumber + 1;
    }

    /**
     * Passes {@code listener} each number of these credits whose transfer differs.
     *
     * @param complete whether {@code transfers} lacks no number after its first, so that an absent one is a mismatch too
     */
    void findMismatches(NumberedHashes transfers, boolean complete, LongConsumer listener) {
        runs.forEach((firstNumber, hashes) -> {
            for (int index = 0; index < hashes.size(); index++) {
                if (transfers.contradicts(firstNumber + index, hashes.getInt(index), complete)) {
                    listener.accept(firstNumber + index);
                }
            }
        });
    }

    private boolean contradicts(long pairNumber, int hash, boolean complete) {
        Map.Entry<Long, IntArrayList> run = runs.floorEntry(pairNumber);
        if (run == null) {
            return false;
        }
        long index = pairNumber - run.getKey();
        return index < run.getValue().size() ? run.getValue().getInt((int) index) != hash : complete;
    }
}
