package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The leader's disk makes progress, but more slowly than the writes arrive. */
class DiskBacklogScenarioTest extends Scenario {
    @Test
    void leaderMovesBeforeItsDiskBacklogExhaustsTheBudgetOfAppends() {
        startCluster(Profile.createFixed(1, 256 << 10, 100_000, 0));
        events.runFor(simulation.context.profile().tuning().warmUpMillis());
        ActiveFault delay = cluster.getNode(1).disk.addDelay(33);

        long maxPendingCount = 0;
        for (int submittedCount = 1; submittedCount <= 6000; submittedCount++) {
            engine.submitPayment(createPayment(SHARD));
            events.runFor(1);
            maxPendingCount = Math.max(maxPendingCount, submittedCount - getEndOffset());
        }
        delay.heal();

        assertThat(getReplica(1).isLeading()).isFalse();
        assertThat(maxPendingCount).isLessThan(100);
    }
}
