package io.fencelog.checker;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Compares how the ledger has changed with the sums of all transfers that the generators saw commit. */
public final class SumCheck {
    private final List<SampleEvidence> generators;
    private final List<SampleEvidence.ShardSums> sums;
    private final Violations violations = new Violations();

    private SumCheck(List<SampleEvidence> generators) {
        this.generators = generators;
        sums = IntStream.range(0, generators.get(0).shards().size())
                .mapToObj(shard -> generators.stream()
                        .map(generator -> generator.shards().get(shard))
                        .reduce(SampleEvidence.ShardSums::add)
                        .orElseThrow())
                .toList();
    }

    /**
     * Checks the evidence of every process that wrote to the cluster. If a transfer is unsettled, no balance is checked.
     *
     * @throws IllegalArgumentException if a generator read its initial state after another had started its load
     */
    public static CheckReport checkEvidence(List<SampleEvidence> generators) {
        return new SumCheck(generators).checkSums();
    }

    private CheckReport checkSums() {
        List<LedgerReading> initialReadings =
                generators.stream().map(SampleEvidence::initialReading).toList();
        if (!initialReadings.stream()
                .allMatch(reading -> matchesAllShards(reading, (shard, sum) -> shard.toOffset() <= sum.minOffset()))) {
            throw new IllegalArgumentException(
                    "a transfer committed before every generator had read its initial balances; synchronize the generators' clocks, or choose a later start");
        }
        // The last reading follows the funding of all generators.
        LedgerReading initial = selectLatest(initialReadings.stream()).orElseThrow();
        // The generator that finished last has read after every commit.
        Optional<LedgerReading> last = selectLatest(generators.stream()
                .flatMap(generator -> Stream.ofNullable(generator.finalReading()))
                .filter(reading -> matchesAllShards(reading, (shard, sum) -> shard.fromOffset() > sum.maxOffset())));
        long checkedCount = 0;
        if (last.isEmpty()) {
            violations.add(
                    Promise.DURABILITY,
                    "no generator could read a final state that includes every acknowledged offset");
        } else if (generators.stream().allMatch(SampleEvidence::isSettled)) {
            for (int shard = 0; shard < sums.size(); shard++) {
                checkShard(
                        shard,
                        initial.shards().get(shard),
                        last.orElseThrow().shards().get(shard));
            }
            initial.balances().forEach((account, balance) -> checkBalance(account, balance, last.orElseThrow()));
            checkedCount = initial.balances().size();
        }
        long creditCount = checkedCount == 0
                ? 0
                : sums.stream().mapToLong(SampleEvidence.ShardSums::creditCount).sum();
        return new CheckReport(
                0,
                0,
                creditCount,
                checkedCount,
                initial.balances().size() - checkedCount,
                0,
                0,
                0,
                violations.countAll(),
                violations.getCounts(),
                violations.getExamples());
    }

    private void checkShard(int shard, LedgerReading.Shard initial, LedgerReading.Shard last) {
        SampleEvidence.ShardSums expected = sums.get(shard);
        long recordCount = last.toOffset() - initial.toOffset();
        if (recordCount != expected.recordCount()) {
            violations.add(
                    recordCount > expected.recordCount() ? Promise.AT_MOST_ONCE : Promise.DURABILITY,
                    "shard=%d gained %d records; expected %d transfers and credits"
                            .formatted(shard, recordCount, expected.recordCount()));
        }
        long amount = last.netTransferAmount() - initial.netTransferAmount();
        if (amount != expected.netTransferAmount()) {
            violations.add(
                    Promise.LEDGER,
                    "the balances of shard=%d changed by %d; expected %d"
                            .formatted(shard, amount, expected.netTransferAmount()));
        }
        if (expected.trimmedCount() == 0 && last.pairHash() - initial.pairHash() != expected.pairHash()) {
            violations.add(
                    Promise.LEDGER, "the transfers of shard=" + shard + " did not take each of its pair numbers once");
        }
    }

    private void checkBalance(long account, long initialBalance, LedgerReading last) {
        long expected = initialBalance
                + generators.stream()
                        .mapToLong(generator -> generator.balanceChanges().getOrDefault(account, 0L))
                        .sum();
        Long actual = last.balances().get(account);
        if (actual == null || actual != expected) {
            violations.add(
                    Promise.LEDGER,
                    "account=%d has the final balance=%d; expected %d".formatted(account, actual, expected));
        }
    }

    private boolean matchesAllShards(
            LedgerReading reading, BiPredicate<LedgerReading.Shard, SampleEvidence.ShardSums> condition) {
        return IntStream.range(0, sums.size())
                .allMatch(shard -> condition.test(reading.shards().get(shard), sums.get(shard)));
    }

    private static Optional<LedgerReading> selectLatest(Stream<LedgerReading> readings) {
        return readings.max(Comparator.comparingLong(reading -> reading.shards().stream()
                .mapToLong(LedgerReading.Shard::fromOffset)
                .sum()));
    }
}
