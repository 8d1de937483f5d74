package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BackfillFailureScenarioTest extends MessageScenario {
    @Test
    void leaderThatRebuildsOtherMessagesThanTheMajorityDeliversNone() {
        startFundedCluster(Release.PREVIOUS);
        commitTransfers(1, 5);
        commitTransfers(2, 1);
        ActiveFault outage = stopShard(1);
        new Upgrade(simulation).restartNodes();
        awaitCredits(2, 1, 10_000);
        DivergentMachine.omitRecoveredMessages(
                getReplica(cluster.findLeader(SHARD).orElseThrow().id));

        outage.heal();

        awaitCredits(1, 5, 10_000);
        assertThat(ALL_NODE_IDS).allMatch(nodeId -> getReplica(nodeId).getHaltReason() == null);
    }

    @Test
    void exceptionInRecoverMessagesDelaysOnlyItsPair() {
        startFundedCluster(Release.PREVIOUS);
        commitTransfers(1, 5);
        commitTransfers(2, 1);
        ActiveFault outage = stopShard(1);
        new Upgrade(simulation).restartNodes();
        awaitCredits(2, 1, 10_000);
        ALL_NODE_IDS.forEach(nodeId -> DivergentMachine.setRecoveryFailure(getReplica(nodeId), true));

        outage.heal();
        events.runFor(8000);

        assertThat(ALL_NODE_IDS).allMatch(nodeId -> getReplica(nodeId).getHaltReason() == null);
        assertThat(countCredits(1)).isZero();
        commitTransfers(2, 1);
        awaitCredits(2, 2, 5000);
        ALL_NODE_IDS.forEach(nodeId -> DivergentMachine.setRecoveryFailure(getReplica(nodeId), false));
        awaitCredits(1, 5, 10_000);
    }
}
