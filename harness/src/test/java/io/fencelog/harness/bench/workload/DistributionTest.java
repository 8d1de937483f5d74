package io.fencelog.harness.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.fencelog.ledger.LedgerOperation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class DistributionTest {
    private static final int SAMPLE_COUNT = 200_000;

    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void followsRateStepsWithExponentialGaps() {
        PoissonArrivals arrivals = new PoissonArrivals(
                new RateSchedule(List.of(
                        new RateSchedule.Step(1, 10_000),
                        new RateSchedule.Step(2, 0),
                        new RateSchedule.Step(3, 100_000),
                        new RateSchedule.Step(4, 0))),
                random);
        int[] countsBySecond = new int[4];
        int longGapCount = 0;
        double previous = 0;
        for (double second = arrivals.nextSecond(); Double.isFinite(second); second = arrivals.nextSecond()) {
            countsBySecond[(int) second]++;
            longGapCount += previous > 3 && second - previous > 1e-5 ? 1 : 0;
            previous = second;
        }
        assertThat(countsBySecond[0] + countsBySecond[2]).isZero();
        assertThat(countsBySecond[1]).isCloseTo(10_000, withinPercentage(4));
        assertThat(countsBySecond[3]).isCloseTo(100_000, withinPercentage(2));
        assertThat(longGapCount / 100_000.0).isCloseTo(1 / Math.E, withinPercentage(2));
    }

    @Test
    void drawsEveryAccountWithZipfFrequencies() {
        Map<Long, Long> counts = countAccounts("\"zipfExponent\": 1", 0);
        assertThat(counts.keySet())
                .containsExactlyInAnyOrderElementsOf(
                        LongStream.rangeClosed(1, 100).boxed().toList());
        List<Long> ranked =
                counts.values().stream().sorted(Comparator.reverseOrder()).toList();
        assertThat(ranked.get(0)).isCloseTo(2 * ranked.get(1), withinPercentage(4));
        assertThat(ranked.get(0)).isCloseTo(10 * ranked.get(9), withinPercentage(6));
    }

    @Test
    void rotatesHotAccounts() {
        String members =
                "\"zipfExponent\": 0, \"hotAccounts\": {\"count\": 3, \"share\": 0.3, \"rotateEverySeconds\": 20}";
        List<Set<Long>> hotSets = new ArrayList<>();
        for (double second : new double[] {0, 19, 20}) {
            Map<Long, Long> counts = new HashMap<>(countAccounts(members, second));
            counts.values().removeIf(count -> count < 0.1 * SAMPLE_COUNT || count > 0.115 * SAMPLE_COUNT);
            hotSets.add(counts.keySet());
        }
        assertThat(hotSets.get(0)).hasSize(3).isEqualTo(hotSets.get(1));
        assertThat(hotSets.get(2)).hasSize(3).doesNotContainAnyElementsOf(hotSets.get(0));
    }

    @Test
    void creditsHotPayeesThatAreNotHotPayers() {
        String hot = "{\"count\": 1, \"share\": 0.3}";
        TransferFactory factory = new TransferFactory(
                Workload.parse("{\"name\": \"x\", \"zipfExponent\": 0, \"hotAccounts\": %s, \"hotPayees\": %s}"
                        .formatted(hot, hot)),
                0,
                random);
        List<Transfer> transfers = Stream.generate(() -> factory.createScheduled(0, 0))
                .limit(10_000)
                .toList();

        Map.Entry<Long, Long> payer = findBusiestAccount(transfers, Transfer::debitAccount);
        Map.Entry<Long, Long> payee = findBusiestAccount(transfers, Transfer::creditAccount);
        assertThat(List.of(payer.getValue(), payee.getValue())).allMatch(count -> count > 2800 && count < 3200);
        assertThat(payee.getKey()).isNotEqualTo(payer.getKey());
    }

    @Test
    void createsPaddedTransfersWithUniqueIdsAndWeightedSizes() {
        Workload workload =
                Workload.parse("{\"name\": \"x\", \"recordBytes\": [{\"size\": 64, \"weight\": 3}, {\"size\": 1001}]}");
        List<TransferFactory> factories =
                List.of(new TransferFactory(workload, 0, random), new TransferFactory(workload, 1, random));
        List<Transfer> transfers = IntStream.range(0, 4000)
                .mapToObj(index -> factories.get(index % 2).createScheduled(0, 123))
                .toList();
        assertThat(transfers).extracting(Transfer::id).doesNotHaveDuplicates();
        assertThat(transfers)
                .filteredOn(transfer -> transfer.payload().length == 1001)
                .hasSizeBetween(900, 1100);
        assertThat(transfers).allSatisfy(transfer -> {
            assertThat(LedgerOperation.decode(transfer.payload()))
                    .isEqualTo(new LedgerOperation.Transfer(
                            transfer.debitAccount(), transfer.creditAccount(), transfer.amount()));
            assertThat(Transfer.readIntendedMicros(transfer.payload())).isEqualTo(123);
        });
    }

    private static Map.Entry<Long, Long> findBusiestAccount(List<Transfer> transfers, Function<Transfer, Long> field) {
        return Collections.max(
                transfers.stream()
                        .collect(Collectors.groupingBy(field, Collectors.counting()))
                        .entrySet(),
                Map.Entry.comparingByValue());
    }

    private Map<Long, Long> countAccounts(String members, double second) {
        AccountSampler sampler = new AccountSampler(
                Workload.parse("{\"name\": \"x\", \"seed\": 1, \"accounts\": 100, " + members + "}"), random);
        return Stream.generate(() -> sampler.sampleAccount(second))
                .limit(SAMPLE_COUNT)
                .collect(Collectors.groupingBy(account -> account, Collectors.counting()));
    }
}
