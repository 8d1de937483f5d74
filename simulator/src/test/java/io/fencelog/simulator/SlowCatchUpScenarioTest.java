package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.protocol.Command;
import io.fencelog.replica.core.ReplicaMetrics;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Node 5 returns behind the leader's log cache, over links that are slow or partly cut. */
class SlowCatchUpScenarioTest extends Scenario {
    /** One chunk takes about 4 s, which exceeds every timeout of a transfer and the lease of its snapshot. */
    private static final int BYTES_PER_SECOND = 64_000;

    @Test
    void catchUpEndsAlthoughEachChunkOutlastsTheTimeouts() {
        startCluster(Profile.createForBacklogs(1).withLogCacheBytes(32 << 10));
        crashNodes(List.of(5));
        for (int client = 0; client < 5000; client++) {
            callWithRetries(new Command.GrantEpoch("c".repeat(50) + client, 0, "nonce"), SHARD);
        }
        commitLargePayments(200);
        getReplica(1).saveSnapshot();
        trimBefore(getEndOffset() - 50);
        events.runFor(1000);

        network.limitBulkBandwidth(BYTES_PER_SECOND);
        startNodes(List.of(5));

        simulation.pollUntil("node-5-caught-up", () -> cluster.isCaughtUp(cluster.getNode(5)));
        assertThat(getCount(ReplicaMetrics.Event.SNAPSHOTS_INSTALLED)).isOne();
        assertThat(getCount(ReplicaMetrics.Event.EXPIRED_PINS)).isZero();
    }

    @Test
    void recoveringMemberOfABareMajorityCopiesTheLogOverASlowLink() {
        startCluster(Profile.createForBacklogs(1));
        crashNodes(List.of(5));
        commitLargePayments(60);
        crashNodes(List.of(3, 4));
        simulation.waitUntil("leader-steps-down", () -> !getReplica(1).isLeading());

        network.limitBulkBandwidth(BYTES_PER_SECOND);
        startNodes(List.of(5));

        simulation.pollUntil("node-5-recovers", () -> !getReplica(5).isRecovering());
        simulation.checkWritesResume();
    }

    @Test
    void followerThatReachesOnlyItsLeaderInstallsTheSnapshot() {
        crashNodes(List.of(5));
        commitPayments(300);

        network.dropPackets(packet -> packet.crossesPartition(List.of(5)) && !packet.hasEndpoint(1));
        startNodes(List.of(5));

        simulation.pollUntil("node-5-caught-up", () -> cluster.isCaughtUp(cluster.getNode(5)));
        assertThat(getCount(ReplicaMetrics.Event.SNAPSHOTS_INSTALLED)).isOne();
    }

    private void commitLargePayments(int count) {
        for (int index = 0; index < count; index++) {
            engine.submitPayment(Payment.createDeposit(simulation.context, SHARD, 10_000));
            simulation.waitUntil("payment-commits", engine::isSettled);
        }
    }
}
