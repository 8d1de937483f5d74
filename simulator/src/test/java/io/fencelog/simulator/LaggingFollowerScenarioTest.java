package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.protocol.Setting;
import io.fencelog.storage.file.StorageOptions;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A follower starts behind the leader's log cache, while a flood of payments fills every write of the slow disks. */
class LaggingFollowerScenarioTest extends Scenario {
    private static final int LEADER_ID = 1;
    private static final int FOLLOWER_ID = 5;
    private static final int DISK_DELAY_MILLIS = 30;
    private static final int PAYMENTS_PER_MILLI = 2;
    private static final int TIMEOUT_MILLIS = 30_000;

    /** With the usual small files, these disks could not even write the segments. */
    private static final StorageOptions LARGE_FILES =
            new StorageOptions(1 << 20, 4 << 20, 1 << 20, 16 << 10, 256 << 10, 0, 0, 8 << 10, 1);

    private List<ActiveFault> slowDisks = List.of();

    @AfterEach
    void healDisks() {
        slowDisks.forEach(ActiveFault::heal);
    }

    @ParameterizedTest
    @CsvSource({"4000,30", "5100,30", "7700,30", "4000,90"})
    void followerCatchesUpDuringTheFlood(int outageMillis, int followerDelayMillis) {
        startFloodAndFollower(outageMillis, followerDelayMillis);

        floodUntil(() -> getReplica(LEADER_ID).findLeadership().isCaughtUp(FOLLOWER_ID));
    }

    @Test
    void statusNamesFollowerThatCannotCatchUpWhileAppendsKeepHalfOfTheirRate() {
        startFloodAndFollower(4000, 400);
        floodUntil(() -> findLeaderProblem().contains("nodes [5] cannot catch up"));
        long startOffset = getEndOffset();

        floodFor(5000);

        assertThat(getEndOffset() - startOffset).isGreaterThan(5000 * PAYMENTS_PER_MILLI / 2);
        assertThat(findLeaderProblem()).contains("cannot catch up");
    }

    private void startFloodAndFollower(int outageMillis, int followerDelayMillis) {
        startCluster(Profile.createFixed(1, 64 << 10, 1000, 0).withStorageOptions(LARGE_FILES));
        simulation.operator.setSetting(Setting.SNAPSHOT_INTERVAL_BYTES, 1 << 20);
        crashNodes(List.of(FOLLOWER_ID));
        slowDisks = cluster.getNodes().stream()
                .map(node -> node.disk.addDelay(node.id == FOLLOWER_ID ? followerDelayMillis : DISK_DELAY_MILLIS))
                .toList();
        floodFor(outageMillis);
        startNodes(List.of(FOLLOWER_ID));
        assertThat(getLog(FOLLOWER_ID).getLastIndex())
                .isLessThan(getLog(LEADER_ID).getBaseIndex());
    }

    private String findLeaderProblem() {
        return getStatus(LEADER_ID).replicas().stream()
                .filter(replica -> replica.shard() == SHARD)
                .map(replica -> String.valueOf(replica.problem()))
                .findFirst()
                .orElseThrow();
    }

    private void floodUntil(BooleanSupplier condition) {
        long deadlineMillis = events.getNowMillis() + TIMEOUT_MILLIS;
        while (!condition.getAsBoolean()) {
            assertThat(events.getNowMillis()).isLessThan(deadlineMillis);
            floodFor(5);
        }
    }

    private void floodFor(int durationMillis) {
        for (int millis = 0; millis < durationMillis; millis++) {
            for (int count = 0; count < PAYMENTS_PER_MILLI; count++) {
                engine.submitPayment(createPayment(SHARD));
            }
            events.runFor(1);
        }
    }
}
