package io.fencelog.replica.core;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TuningTest {
    @ParameterizedTest
    @ValueSource(longs = {256, 384, 1200, 16_384})
    void bothCopiesOfASaturatedBacklogFitTheHeap(long heapMebibytes) {
        Tuning tuning = Tuning.forHeap(heapMebibytes << 20);

        assertThat(2 * tuning.getSaturatedBacklogBytes()).isLessThanOrEqualTo(tuning.heapBytes() * 3 / 8);
        assertThat(tuning.getSaturatedBacklogBytes()).isGreaterThan(tuning.getMaxBacklogBytes());
    }

    @ParameterizedTest
    @ValueSource(longs = {512, 1200, 16_384})
    void saturatedBacklogLeavesAFifthOfTheHeapBesideTheStateAndTheLogCache(long heapMebibytes) {
        Tuning tuning = Tuning.forHeap(heapMebibytes << 20);

        assertThat(2 * tuning.getSaturatedBacklogBytes() + tuning.maxStateBytes() + tuning.logCacheBytes())
                .isLessThanOrEqualTo(tuning.heapBytes() * 4 / 5);
    }
}
