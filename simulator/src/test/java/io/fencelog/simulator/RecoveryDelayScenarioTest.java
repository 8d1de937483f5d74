package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.protocol.RaftMessage;
import io.fencelog.protocol.TrafficClass;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** A restarted replica must not wait for one impaired peer while the others form a majority with it. */
class RecoveryDelayScenarioTest extends Scenario {
    @Test
    void replicaRecoversFromPeersIfItsLeaderCannotCommitTheRejoin() {
        crashNodes(List.of(3, 5));
        // Node 2 answers the empty messages, so node 1 keeps leading.
        network.dropPackets(packet -> packet.receiverId() == 2
                && packet.message() instanceof RaftMessage.AppendEntries append
                && !append.entries().isEmpty());

        startNodes(List.of(3));

        simulation.checkWritesResume();
    }

    @Test
    void donorThatLosesMostRequestsDelaysTheRecoveryOnlyBriefly() {
        ActiveFault loss = network.dropPackets(packet -> packet.message() instanceof RaftMessage.AppendEntries);
        var unused = sendAppend(1, 1);
        events.runFor(50);
        crashNodes(List.of(3, 5));
        restrictCandidates(List.of());
        events.runFor(1000);
        loss.heal();
        AtomicInteger probeCount = new AtomicInteger();
        AtomicInteger fetchCount = new AtomicInteger();
        network.dropPackets(packet -> packet.receiverId() == 1
                && packet.message() instanceof RaftMessage message
                && message.shard() == SHARD
                && ((message instanceof RaftMessage.Probe && probeCount.incrementAndGet() % 10 != 0)
                        || (message instanceof RaftMessage.LogFetch && fetchCount.incrementAndGet() % 10 != 0)));

        startNodes(List.of(3));
        events.runFor(2500);

        assertThat(getReplica(3).isRecovering()).isFalse();
        assertThat(getLog(3).getLastIndex()).isGreaterThan(getLog(2).getLastIndex());
    }

    @Test
    void tailIsCopiedWithoutTheBulkConnection() {
        checkTailIsCopied(List.of(TrafficClass.BULK));
    }

    @Test
    void tailIsCopiedWithOnlyTheControlConnection() {
        checkTailIsCopied(List.of(TrafficClass.BULK, TrafficClass.REPLICATION));
    }

    @Test
    void neededDonorIsAwaitedWhileItsChunkDelaysItsAnswers() {
        ActiveFault loss = network.dropPackets(packet -> packet.message() instanceof RaftMessage.AppendEntries);
        var unused = sendAppend(1, 1);
        events.runFor(50);
        long tailIndex = getLog(1).getDurableIndex();
        crashNodes(ALL_NODE_IDS);
        loss.heal();
        network.dropPackets(packet ->
                packet.message() instanceof RaftMessage.LogChunk && packet.trafficClass() != TrafficClass.CONTROL);
        network.limitBandwidth(
                packet -> packet.message() instanceof RaftMessage.LogChunk chunk
                        && packet.trafficClass() == TrafficClass.CONTROL
                        && chunk.shard() == SHARD
                        && !chunk.entries().isEmpty(),
                80);

        startNodes(List.of(1, 2, 3));
        events.runFor(1000);

        simulation.pollUntil("tail-is-copied", () -> getLog(2).getLastIndex() >= tailIndex);
    }

    private void checkTailIsCopied(List<TrafficClass> droppedClasses) {
        ActiveFault loss = network.dropPackets(packet -> packet.message() instanceof RaftMessage.AppendEntries);
        var unused = sendAppend(1, 1);
        events.runFor(50);
        long tailIndex = getLog(1).getDurableIndex();
        long tailTerm = getLog(1).getLastTerm();
        assertThat(tailIndex).isGreaterThan(getLog(2).getLastIndex());
        crashNodes(ALL_NODE_IDS);
        loss.heal();
        network.dropPackets(packet -> packet.senderId() == 1 && droppedClasses.contains(packet.trafficClass()));

        startNodes(ALL_NODE_IDS);

        simulation.checkWritesResume();
        assertThat(getLog(2).getDigest(tailIndex).term()).isEqualTo(tailTerm);
    }

    @Test
    void replicaThatGetsNoRejoinLeavesACommittingLeaderInItsTerm() {
        long term = getReplica(1).getTerm();
        crashNodes(List.of(3));
        network.dropPackets(packet -> packet.message() instanceof RaftMessage.RejoinGranted);

        startNodes(List.of(3));
        events.runFor(5000);

        assertThat(getReplica(3).isRecovering()).isTrue();
        assertThat(getReplica(1).getTerm()).isEqualTo(term);
    }

    @Test
    void longTailOfADelayedNodeIsCopiedInFewRoundTrips() {
        ActiveFault loss = network.dropPackets(packet -> packet.message() instanceof RaftMessage.AppendEntries);
        for (int sequence = 1; sequence <= 75; sequence++) {
            var unused = sendAppend(1, sequence);
            events.runFor(2);
        }
        events.runFor(50);
        assertThat(getLog(1)
                        .getBytesBetween(getLog(1).getCommitIndex(), getLog(1).getDurableIndex()))
                .isGreaterThan(25L * simulation.context.profile().tuning().chunkBytes());
        crashNodes(ALL_NODE_IDS);
        loss.heal();
        new LinkDelays(events, cluster).addDelay(packet -> packet.hasEndpoint(1), 200);

        startNodes(ALL_NODE_IDS);

        simulation.checkWritesResume();
    }
}
