package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** How often a leader appends hash checks to a shard without writes. */
class HashCheckScenarioTest extends Scenario {
    @Test
    void stateIsRecordedAndComparedSoonAfterTheLastWrite() {
        events.runFor(40_000);
        commitPayments(1);

        assertThat(countEntriesDuring(60_000)).isEqualTo(2);
    }

    @Test
    void unchangedStateIsComparedEveryFiveMinutes() {
        events.runFor(40_000);

        assertThat(countEntriesDuring(300_000)).isEqualTo(1);
    }

    private long countEntriesDuring(int durationMillis) {
        events.runFor(100);
        long startIndex = getReplica(1).getAppliedIndex();
        events.runFor(durationMillis);
        return getReplica(1).getAppliedIndex() - startIndex;
    }
}
