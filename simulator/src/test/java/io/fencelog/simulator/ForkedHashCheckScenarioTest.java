package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.RequestId;
import io.fencelog.protocol.RaftMessage;
import io.fencelog.protocol.StateDigest;
import io.fencelog.replica.Replica;
import io.fencelog.simulator.ForkedHistory.Outage;
import io.fencelog.simulator.ForkedHistory.Plan;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Two histories of one shard end in hash checks with the same index and term. */
class ForkedHashCheckScenarioTest {
    private final Simulation simulation = new Simulation(Profile.createFixed(1), Scenario.createRandom());
    private final ForkedHistory fork = new ForkedHistory(simulation);

    @Test
    void holdersOfTheLostHistorySaveItInsteadOfHalting() {
        List<RequestId> lostIds = fork.injectFaults(
                new Plan(Scenario.ALL_NODE_IDS, Outage.PAUSE, List.of(1, 0), List.of(0, 0), false, false), () -> {
                    List<RequestId> ids = commitRecordsBetweenHashChecks("first");
                    simulation.cluster.network.dropPackets(packet -> packet.message() instanceof RaftMessage
                            && (packet.hasEndpoint(1) || packet.hasEndpoint(2)));
                    return ids;
                });
        commitRecordsBetweenHashChecks("second");
        StateDigest lost = getReplica(1).getState().getHashCheck().findDigest();
        StateDigest surviving = getReplica(3).getState().getHashCheck().findDigest();
        assertThat(List.of(lost.index(), lost.term())).containsExactly(surviving.index(), surviving.term());
        assertThat(lost.stateHash()).isNotEqualTo(surviving.stateHash());

        simulation.context.events().runFor(1000);

        assertThat(getReplica(1).getHaltReason()).isNull();
        simulation.healAll();
        fork.checkLossReported();
        assertThat(ForkedHistory.readLostIds(simulation.cluster.getNode(1))).isEqualTo(lostIds);
    }

    private List<RequestId> commitRecordsBetweenHashChecks(String clientId) {
        awaitHashCheck();
        List<RequestId> ids = fork.commitRecords(clientId, 2);
        awaitHashCheck();
        return ids;
    }

    private void awaitHashCheck() {
        simulation.context.events().runFor(50);
        simulation.waitUntil(
                "hash-checked",
                () -> getReplica(3).getState().getHashCheck().getIndex()
                        == getReplica(3).getLogStatus().lastIndex());
        simulation.context.events().runFor(50);
    }

    private Replica getReplica(int nodeId) {
        return simulation.cluster.getNode(nodeId).findReplica(Scenario.SHARD).orElseThrow();
    }
}
