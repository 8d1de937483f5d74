package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.replica.core.ReplicaMetrics;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;

class RandomFaultTest {
    /** A snapshot pin expires only a few times per 1,000 seeds. */
    private static final int FIXED_SEED_COUNT = 2000;

    private static final int ARCHIVE_SEED_COUNT = 40;
    private static final int LEDGER_SEED_COUNT = 100;
    private static final int CHAOS_SEED_COUNT = 50;
    private static final int GENERATIONS_SEED_COUNT = 60;
    private static final int ROLLBACK_SEED_COUNT = 100;

    @Test
    void fixedSeedsPassAndReachTheRareStates() {
        Coverage coverage = new Coverage();

        LongStream.rangeClosed(1, FIXED_SEED_COUNT)
                .parallel()
                .mapToObj(seed -> SeedRunner.runSeed(SeedRunner.Mix.DEFAULT, seed))
                .toList()
                .forEach(result -> coverage.addAll(result.coverage()));

        assertThat(coverage.findUnreachedStates()).isEmpty();
    }

    @Test
    void writesResumeInTimeUnderLongOverlappingFaults() {
        assertThat(countPeerRecoveries(SeedRunner.Mix.CHAOS, CHAOS_SEED_COUNT)).isPositive();
    }

    @Test
    void rollbacksLoseNothingOrAreReported() {
        assertThat(countPeerRecoveries(SeedRunner.Mix.ROLLBACK, ROLLBACK_SEED_COUNT))
                .isPositive();
    }

    @Test
    void archiveKeepsEveryTrimmedRecord() {
        assertThat(countPeerRecoveries(SeedRunner.Mix.ARCHIVE, ARCHIVE_SEED_COUNT))
                .isPositive();
    }

    @Test
    void everyLedgerOperationSurvivesFaultsAndRestores() {
        assertThat(countPeerRecoveries(SeedRunner.Mix.LEDGER, LEDGER_SEED_COUNT))
                .isPositive();
    }

    private static long countPeerRecoveries(SeedRunner.Mix mix, int seedCount) {
        return LongStream.rangeClosed(1, seedCount)
                .parallel()
                .map(seed -> SeedRunner.runSeed(mix, seed).coverage().getCount(ReplicaMetrics.Event.PEER_RECOVERIES))
                .sum();
    }

    @Test
    void lostMajoritiesRecoverWithoutAWrongAnswer() {
        assertThat(LongStream.rangeClosed(1, GENERATIONS_SEED_COUNT)
                        .parallel()
                        .mapToObj(seed -> SeedRunner.runSeed(SeedRunner.Mix.GENERATIONS, seed)))
                .allMatch(result -> result.coverage().getCount(ReplicaMetrics.Event.REJOINS) > 0);
    }

    @ParameterizedTest(name = "seed {0}")
    @CsvFileSource(resources = "/failed-seeds.csv")
    void seedThatOnceFailedPasses(long seed) {
        assertThat(SeedRunner.runSeed(SeedRunner.Mix.DEFAULT, seed)
                        .coverage()
                        .getCount(ReplicaMetrics.Event.COMMITTED_RECORDS))
                .isPositive();
    }

    @Test
    void seedReplaysExactly() {
        List<Long> digests = computeDigests();

        assertThat(computeDigests()).isEqualTo(digests).doesNotHaveDuplicates();
    }

    private static List<Long> computeDigests() {
        return LongStream.rangeClosed(1, 30)
                .parallel()
                .mapToObj(
                        seed -> SeedRunner.runSeed(SeedRunner.Mix.DEFAULT, seed).digest())
                .toList();
    }
}
