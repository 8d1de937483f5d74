package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.protocol.Request;
import io.fencelog.protocol.Setting;
import java.util.List;
import org.junit.jupiter.api.Test;

class KeyClockStartScenarioTest extends KeyScenario {
    private static final long HOUR_MILLIS = 3_600_000;

    @Test
    void jumpBeforeTheShardHasSeenTheRetentionExpiresNoKey() {
        List<KeyedPayment> payments = commitKeys(1, this::createOrdered);
        simulation.operator.setSetting(Setting.KEY_RETENTION_MILLIS, HOUR_MILLIS);
        simulation.waitUntil(
                "retention-set", () -> cluster.getMetadata().getSetting(Setting.KEY_RETENTION_MILLIS) != 0);
        crashNodes(ALL_NODE_IDS);
        assertThat(getClockMillis()).isZero();

        cluster.getNodes().forEach(node -> node.clock.shiftWallClock(SimulatedClock.YEAR_MILLIS));
        startNodes(ALL_NODE_IDS);
        simulation.pollUntil("key-clock-starts", () -> getClockMillis() != 0);

        assertDuplicates(payments);
    }

    @Test
    void earlierJumpDoesNotAdvanceTheStartOfTheClock() {
        cluster.getNodes().forEach(node -> node.clock.shiftWallClock(SimulatedClock.YEAR_MILLIS));
        events.runFor(500);
        simulation.operator.setSetting(Setting.ACCEPTED_KEY_LOSS_MILLIS, 1);
        simulation.waitUntil(
                "setting-applied", () -> cluster.getMetadata().getSetting(Setting.ACCEPTED_KEY_LOSS_MILLIS) != 0);
        cluster.getNodes().forEach(node -> node.clock.shiftWallClock(-SimulatedClock.YEAR_MILLIS));
        events.runFor(500);

        jumpBeforeTheShardHasSeenTheRetentionExpiresNoKey();
    }

    @Test
    void clockThatWasWrongAtTheStartOfTheTermDelaysNoExpiry() {
        cluster.getNode(2).clock.shiftWallClock(-SimulatedClock.YEAR_MILLIS);
        callWithRetries(new Request.TransferLeader(2), SHARD);
        cluster.getNode(2).clock.shiftWallClock(SimulatedClock.YEAR_MILLIS);
        events.runFor(2000);
        long settingMillis = SimulatedClock.getTrueWallMillis(events);

        simulation.operator.setSetting(Setting.KEY_RETENTION_MILLIS, HOUR_MILLIS);
        simulation.pollUntil("key-clock-starts", () -> getClockMillis() != 0);

        assertThat(getClockMillis()).isBetween(settingMillis - 2000, settingMillis + 2000);
    }

    private long getClockMillis() {
        return cluster.getLog(SHARD).getState().getKeys().getClockMillis();
    }
}
