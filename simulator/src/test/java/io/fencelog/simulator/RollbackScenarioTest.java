package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.protocol.PeerMessage;
import io.fencelog.protocol.RaftMessage;
import io.fencelog.protocol.RecordVerdict.Status;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One node restarts on an older disk without evidence. The other four run throughout. */
class RollbackScenarioTest extends Scenario {
    @Test
    void acknowledgementOfAnEarlierBootCannotCommitAfterRecoveryFromPeers() {
        var oldDisk = cluster.getNode(2).disk.getFiles().copy(true);
        long oldTerm = getReplica(1).getTerm();
        List<Runnable> delayedDeliveries = new ArrayList<>();
        network.observePackets((packet, delivery) -> {
            if (carriesEntries(packet, oldTerm) && packet.receiverId() == 3) {
                delayedDeliveries.add(delivery);
            }
        });
        network.dropPackets(packet -> carriesEntries(packet, oldTerm) && packet.receiverId() >= 3);
        long endOffset = getEndOffset();
        var unused = sendAppend(1, 1);
        events.runFor(10);

        // Node 1 has counted the acknowledgement of node 2, which now restarts on a 10 ms older disk.
        network.dropPackets(packet -> packet.hasEndpoint(1) && packet.hasEndpoint(2));
        cluster.getNode(2).replaceDirectory(oldDisk);
        cluster.getNode(2).disk.addDelay(10);
        startNodes(List.of(2));
        simulation.waitUntil("node-2-skips-a-term", () -> getReplica(2).getTerm() > oldTerm);

        delayedDeliveries.get(0).run();
        // Any of nodes 2, 4 and 5 may campaign first.
        ActiveFault election = restrictCandidates(List.of(2, 4, 5));
        simulation.waitUntil("record-commits", () -> getReplica(1).getState().getEndOffset() > endOffset);
        assertThat(getReplica(1).getTerm()).isEqualTo(oldTerm);
        events.runFor(1000);
        election.heal();
        assertThat(resolveSequences(1)).containsExactly(Status.DUPLICATE);
    }

    @Test
    void replicaThatWasCutOffWaitsForThePeersThatReconnectLast() {
        network.dropPackets(packet -> packet.message() instanceof PeerMessage.Heartbeat && packet.senderId() == 3);
        var oldDisk = cluster.getNode(3).disk.getFiles().copy(true);
        ActiveFault lag = commitOnBareMajority();
        ActiveFault election = restrictCandidates(List.of(3, 4, 5));
        cluster.getNode(3).replaceDirectory(oldDisk);
        ActiveFault partition = network.partitionNodes(List.of(3));
        startNodes(List.of(3));
        events.runFor(3000);

        network.stallPackets(packet -> packet.receiverId() == 3 && packet.senderId() < 3, 140);
        partition.heal();
        simulation.waitUntil("node-3-recovers", () -> !getReplica(3).getRaft().isRecovering());

        assertThat(getLog(3).getLastIndex()).isGreaterThanOrEqualTo(getLog(1).getCommitIndex());
        lag.heal();
        election.heal();
        assertThat(resolveSequences(1)).containsExactly(Status.DUPLICATE);
    }

    private static boolean carriesEntries(Packet packet, long term) {
        return packet.message() instanceof RaftMessage.AppendEntries append
                && append.shard() == SHARD
                && append.term() == term
                && !append.entries().isEmpty();
    }
}
