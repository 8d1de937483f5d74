package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.protocol.Setting;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Which node leads while the disk of the preferred one, node 1, is slow. */
class SlowDiskScenarioTest extends Scenario {
    /** Slow, but below the lag at which a node reports itself impaired. */
    private static final int DELAY_MILLIS = 60;

    @BeforeEach
    void moveTheLeaderAwayFromAHungDisk() {
        simulation.operator.setSetting(Setting.LEADER_BALANCING, 1);
        runLoad(6000);
        ActiveFault hang = cluster.getNode(1).getProcess().hangDisk();
        runLoad(400);
        hang.heal();
        assertThat(getReplica(1).isLeading()).isFalse();
    }

    @Test
    void leaderReturnsOnlyOnceTheDiskKeepsUpWithTheOthers() {
        ActiveFault delay = cluster.getNode(1).disk.addDelay(DELAY_MILLIS);
        long term = getReplica(2).getTerm();
        runLoad(20_000);
        assertThat(getReplica(2).getTerm()).isEqualTo(term);

        delay.heal();
        runLoad(4000);
        assertThat(getReplica(1).isServing()).isTrue();
    }

    @Test
    void leaderReturnsIfAllDisksAreEquallySlow() {
        List<ActiveFault> delays = cluster.getNodes().stream()
                .map(node -> node.disk.addDelay(DELAY_MILLIS))
                .toList();
        runLoad(20_000);
        assertThat(getReplica(1).isServing()).isTrue();
        delays.forEach(ActiveFault::heal);
    }

    private void runLoad(long durationMillis) {
        for (long elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 100) {
            engine.submitPayment(createPayment(SHARD));
            events.runFor(100);
        }
    }
}
