package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.protocol.Message;
import io.fencelog.protocol.RecordVerdict;
import io.fencelog.protocol.Request;
import io.fencelog.protocol.Setting;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Nodes 4 and 5 miss the removal of a retention, and serve their shard with outdated metadata. */
class StaleRetentionScenarioTest extends Scenario {
    private static final List<Integer> STALE_NODE_IDS = List.of(4, 5);
    private static final long HOUR_MILLIS = 3_600_000;

    private int shard;

    @Test
    void staleRetentionTrimsNoRecord() {
        missRemoval(Setting.RETENTION_BYTES);

        for (int count = 0; count < 400; count++) {
            callWithRetries(
                    KeyedPayment.createUnordered(simulation.context, createPayment(shard))
                            .createAppend(),
                    shard);
        }
        events.runFor(5000);

        assertThat(cluster.getLog(shard).getState().getTrimOffset()).isZero();
    }

    @Test
    void staleRetentionExpiresNoKey() {
        missRemoval(Setting.KEY_RETENTION_MILLIS);
        KeyedPayment payment = KeyedPayment.createOrdered(simulation.context, createPayment(shard));

        callWithRetries(payment.createAppend(), shard);
        events.runFor(30_000);

        assertThat(RecordVerdict.ofFirstRecord(callWithRetries(payment.createAppend(), shard))
                        .status())
                .isEqualTo(RecordVerdict.Status.DUPLICATE);
    }

    @Test
    void staleClockStartExpiresNoKey() {
        startPartlyReplicatedCluster();
        callWithRetries(new Request.TransferLeader(4), shard);
        ActiveFault blockedReads =
                network.dropPackets(packet -> packet.message() instanceof Message.Call && packet.senderId() == 4);
        shiftWallClocks(SimulatedClock.YEAR_MILLIS);
        changeSetting(Setting.KEY_RETENTION_MILLIS, HOUR_MILLIS);
        shiftWallClocks(-SimulatedClock.YEAR_MILLIS);
        ActiveFault staleMetadata = network.dropPackets(
                packet -> packet.message() instanceof Message.Topology && STALE_NODE_IDS.contains(packet.receiverId()));
        changeSetting(Setting.KEY_RETENTION_MILLIS, 0);
        changeSetting(Setting.KEY_RETENTION_MILLIS, HOUR_MILLIS);
        KeyedPayment payment = KeyedPayment.createOrdered(simulation.context, createPayment(shard));
        callWithRetries(payment.createAppend(), shard);
        assertThat(getClockMillis()).isZero();

        shiftWallClocks(SimulatedClock.YEAR_MILLIS);
        blockedReads.heal();
        events.runFor(8000);
        staleMetadata.heal();
        simulation.pollUntil("key-clock-starts", () -> getClockMillis() != 0);

        assertThat(RecordVerdict.ofFirstRecord(callWithRetries(payment.createAppend(), shard))
                        .status())
                .isEqualTo(RecordVerdict.Status.DUPLICATE);
    }

    private long getClockMillis() {
        return cluster.getLog(shard).getState().getKeys().getClockMillis();
    }

    private void shiftWallClocks(long shiftMillis) {
        cluster.getNodes().forEach(node -> node.clock.shiftWallClock(shiftMillis));
        events.runFor(500);
    }

    private void startPartlyReplicatedCluster() {
        startCluster(Profile.createFixed(5).withNodes(5, 3));
        shard = IntStream.range(0, 5)
                .filter(candidate ->
                        cluster.getMetadata().getPlacement(candidate).containsAll(STALE_NODE_IDS))
                .findFirst()
                .orElseThrow();
    }

    private void missRemoval(Setting setting) {
        startPartlyReplicatedCluster();
        changeSetting(setting, 5000);
        crashNodes(STALE_NODE_IDS);
        changeSetting(setting, 0);
        crashNodes(List.of(1, 2, 3));
        startNodes(STALE_NODE_IDS);
    }

    private void changeSetting(Setting setting, long value) {
        simulation.operator.setSetting(setting, value);
        events.runFor(3000);
        assertThat(cluster.getMetadata().getSetting(setting)).isEqualTo(value);
    }
}
