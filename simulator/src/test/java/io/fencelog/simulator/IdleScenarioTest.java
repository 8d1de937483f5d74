package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.storage.Storage;
import org.junit.jupiter.api.Test;

/** What a cluster writes while it has no requests. */
class IdleScenarioTest extends Scenario {
    @Test
    void stateIsRecordedAndComparedSoonAfterTheLastWrite() {
        events.runFor(40_000);
        commitPayments(1);

        long writeIndex = cluster.getLog(SHARD).getLastIndex();
        events.runFor(1100);

        assertThat(getReplica(1).getState().getHashCheck().getIndex()).isEqualTo(writeIndex + 1);
        assertThat(countEntriesDuring(60_000)).isZero();
    }

    @Test
    void unchangedStateIsComparedEveryFiveMinutes() {
        events.runFor(40_000);

        assertThat(countEntriesDuring(300_000)).isEqualTo(1);
    }

    @Test
    void nodeWritesNothingBetweenHashChecks() {
        events.runFor(40_000);
        Storage storage = cluster.getNode(1).getProcess().getStorage();
        long writeId = storage.getDurableWriteId();
        events.runFor(5000);

        assertThat(storage.getDurableWriteId()).isEqualTo(writeId);
    }

    private long countEntriesDuring(int durationMillis) {
        events.runFor(100);
        long startIndex = getReplica(1).getAppliedIndex();
        events.runFor(durationMillis);
        return getReplica(1).getAppliedIndex() - startIndex;
    }
}
