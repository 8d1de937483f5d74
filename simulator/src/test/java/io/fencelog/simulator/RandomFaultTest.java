package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.replica.ReplicaMetrics;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;

class RandomFaultTest {
    /** A snapshot pin expires only a few times per 1,000 seeds. */
    private static final int FIXED_SEED_COUNT = 2000;

    @Test
    void fixedSeedsPassAndReachTheRareStates() {
        Coverage coverage = new Coverage();

        LongStream.rangeClosed(1, FIXED_SEED_COUNT)
                .parallel()
                .mapToObj(SeedRunner::runSeed)
                .toList()
                .forEach(result -> coverage.addAll(result.coverage()));

        assertThat(coverage.findUnreachedStates()).isEmpty();
    }

    @ParameterizedTest(name = "seed {0}")
    @CsvFileSource(resources = "/failed-seeds.csv")
    void seedThatOnceFailedPasses(long seed) {
        assertThat(SeedRunner.runSeed(seed).coverage().getCount(ReplicaMetrics.Event.COMMITTED_RECORDS))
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
                .mapToObj(seed -> SeedRunner.runSeed(seed).digest())
                .toList();
    }
}
