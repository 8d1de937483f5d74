package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.node.Node;
import io.fencelog.protocol.RaftMessage;
import io.fencelog.replica.Replica;
import io.fencelog.storage.Storage;
import java.util.List;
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

    @Test
    void steadyFollowersDropAFailedLeaderInTheTickThatDetectsIt() {
        startCluster(Profile.createFixed(40));
        List<Replica> followers = cluster.getNode(2).getReplicas();
        assertThat(followers).filteredOn(replica -> replica.getLeaderId() == 1).hasSizeGreaterThan(5);
        restrictCandidates(List.of());

        ActiveFault pause = cluster.getNode(1).getProcess().pause();
        simulation.waitUntil(
                "failure-detected", () -> getStatus(2).unreachablePeers().contains(1));
        events.runFor(Node.TICK_MILLIS);

        assertThat(followers).noneMatch(replica -> replica.getLeaderId() == 1);
        pause.heal();
    }

    @Test
    void idleLeadersOfACrowdedNodeRepeatALostEntryInTimeAndStepDownWhenIsolated() {
        startCluster(Profile.createFixed(270).withNodes(3, 3));
        events.runFor(2000);
        List<Replica> leaders = cluster.getNode(1).getReplicas().stream()
                .filter(replica -> replica.isLeading() && replica.getShard() >= 0)
                .toList();
        assertThat(leaders).hasSize(90);
        ActiveFault loss = network.dropPackets(packet -> packet.message() instanceof RaftMessage.AppendEntries);
        leaders.forEach(leader -> engine.submitPayment(createPayment(leader.getShard())));
        events.runFor(5);
        loss.heal();
        long startMillis = events.getNowMillis();
        simulation.waitUntil("payments-settle", engine::isSettled);

        assertThat(events.getNowMillis() - startMillis).isLessThan(150);

        events.runFor(3000);
        network.partitionNodes(List.of(1));
        events.runFor(simulation.context.profile().tuning().quorumTimeoutMillis() + 150);

        assertThat(leaders).noneMatch(Replica::isLeading);
    }

    private long countEntriesDuring(int durationMillis) {
        events.runFor(100);
        long startIndex = getReplica(1).getAppliedIndex();
        events.runFor(durationMillis);
        return getReplica(1).getAppliedIndex() - startIndex;
    }
}
