package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.protocol.PeerMessage;
import io.fencelog.protocol.RaftMessage;
import io.fencelog.protocol.RecordVerdict;
import io.fencelog.storage.disk.MemoryDisk;
import java.util.List;
import org.junit.jupiter.api.Test;

/** All nodes restart, and nodes 1 and 2 are ready much later than nodes 3, 4 and 5. */
class UnevenRestartScenarioTest extends Scenario {
    private static final List<Integer> SLOW_NODE_IDS = List.of(1, 2);
    private static final List<Integer> FAST_NODE_IDS = List.of(3, 4, 5);
    private static final int SLOW_LOAD_MILLIS = 30_000;

    @Test
    void writeThatAnOldDiskLacksIsCopiedFromTheWalOfALoadingVoter() {
        commitAndRollBackNode3(() -> {});

        startWithSlowLoads();

        assertThat(resolveSequences(1)).containsExactly(RecordVerdict.Status.DUPLICATE);
        events.runFor(SLOW_LOAD_MILLIS);
    }

    @Test
    void loadIsAwaitedIfTheMissingWriteHasLeftTheWal() {
        commitAndRollBackNode3(() -> {
            events.runFor(300);
            SLOW_NODE_IDS.forEach(nodeId -> getReplica(nodeId).saveSnapshot());
            events.runFor(500);
        });

        startWithSlowLoads();

        checkServiceRefused(FAST_NODE_IDS);
        events.runFor(SLOW_LOAD_MILLIS);
        assertThat(resolveSequences(1)).containsExactly(RecordVerdict.Status.DUPLICATE);
    }

    @Test
    void bareMajorityWithAnOldDiskWaitsForVotersThatStartLater() {
        commitAndRollBackNode3(() -> {});

        startNodes(FAST_NODE_IDS);
        events.runFor(2700);
        startNodes(SLOW_NODE_IDS);

        assertThat(resolveSequences(1)).containsExactly(RecordVerdict.Status.DUPLICATE);
    }

    @Test
    void uncommittedTailOfALoadingVoterDoesNotDelayWrites() {
        ActiveFault loss = network.dropPackets(packet -> packet.message() instanceof RaftMessage.AppendEntries);
        var unused = sendAppend(1, 1);
        events.runFor(100);
        assertThat(getLog(1).getDurableIndex()).isGreaterThan(getLog(3).getLastIndex());
        crashNodes(ALL_NODE_IDS);
        loss.heal();

        startWithSlowLoads();

        simulation.checkWritesResume();
        events.runFor(SLOW_LOAD_MILLIS);
    }

    /** No peer sees a disk position of node 3 after the copy, so the rollback leaves no evidence. */
    private void commitAndRollBackNode3(Runnable beforeCrash) {
        network.dropPackets(packet -> packet.message() instanceof PeerMessage.Heartbeat && packet.senderId() == 3);
        MemoryDisk oldDisk = cluster.getNode(3).disk.getFiles().copy(true);
        ActiveFault lag = commitOnBareMajority();
        beforeCrash.run();
        crashNodes(ALL_NODE_IDS);
        lag.heal();
        cluster.getNode(3).replaceDirectory(oldDisk);
    }

    private void startWithSlowLoads() {
        startNodes(FAST_NODE_IDS);
        SLOW_NODE_IDS.forEach(nodeId -> cluster.getNode(nodeId).startWithLoadTime(SLOW_LOAD_MILLIS));
    }
}
