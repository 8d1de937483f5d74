package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.node.Node;
import io.fencelog.protocol.LogEntry;
import io.fencelog.protocol.RaftMessage;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.replica.Replica;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Nodes 2 and 4 have apply workers, and node 5 applies on its event loop. Node 4 hands off even the smallest awaited entry. */
class FollowerApplyScenarioTest extends Scenario {
    @Test
    void formerLeaderLendsItsStateOnlyAfterItsReadsOfTheHistory() {
        commitPayments(300);
        events.runFor(2000);
        callWithRetries(new Request.TransferLeader(2), SHARD);
        ActiveFault hungDisk = cluster.getNode(2).getProcess().hangDisk();
        CompletableFuture<Reply> page = sendCall(2, new Request.Read(0, 1, 1024, 0, 0));
        events.runFor(10);
        callWithRetries(new Request.TransferLeader(1), SHARD);
        ActiveFault lag = network.dropPackets(packet -> packet.receiverId() == 2
                && (packet.message() instanceof RaftMessage.AppendEntries
                        || packet.message() instanceof RaftMessage.ResultQuery));
        commitPayments(1);
        long lastIndex = getLog(1).getCommitIndex();
        deliverEntries(2, lastIndex, lastIndex);
        assertThat(getReplica(2).getAppliedIndex()).isLessThan(lastIndex);

        simulation.waitUntil("entries-applied", () -> {
            assertThat(getReplica(2).isStateLent()).isFalse();
            return getReplica(2).getAppliedIndex() >= lastIndex;
        });

        assertThat(page).isNotDone();
        lag.heal();
        hungDisk.heal();
        assertThat(awaitReply(page)).isInstanceOf(Reply.Entries.class);
        commitPayments(1);
        simulation.waitUntil("state-lent", getReplica(2)::isStateLent);
    }

    @Test
    void awaitedEntryGoesToAWorkerWithoutWaitingForATick() {
        crashNodes(List.of(2, 3));
        commitPayments(5);
        for (int sequence = 1; sequence <= 20; sequence++) {
            CompletableFuture<Reply> reply = sendAppend(1, sequence);
            simulation.waitUntil("state-lent", getReplica(4)::isStateLent);
            events.runFor(2);

            assertThat(getReplica(4).isStateLent()).isFalse();
            assertThat(awaitReply(reply)).isInstanceOf(Reply.Applied.class);
        }
    }

    @Test
    void recallAfterEveryEventDoesNotStopAFollower() {
        commitPayments(1);
        long endOffset = getEndOffset();

        simulation.waitUntil("entries-applied", () -> getReplica(2).getState().getEndOffset() == endOffset);

        assertThat(getReplica(2).isStateLent()).isFalse();
    }

    @Test
    void followerDropsEntriesWhileItHasTooManyToApply() {
        startCluster(Profile.createFixed(1, 2048, 100_000, 0));
        network.dropPackets(packet ->
                packet.message() instanceof RaftMessage.Row && packet.senderId() == 1 && packet.receiverId() == 5);
        commitPayments(30);
        long lastIndex = getLog(1).getCommitIndex();
        Node node = cluster.getNode(5).getProcess().getNode();

        // The entries reach the disk before they commit, because a backlog of writes drops entries too.
        deliverEntries(5, lastIndex - 1, 0);
        events.runFor(20);
        deliverEntries(5, lastIndex - 1, lastIndex);
        node.flush();
        node.tick();
        deliverEntries(5, lastIndex, lastIndex);
        assertThat(getLog(5).getLastIndex()).isEqualTo(lastIndex - 1);

        events.runFor(3 * Node.TICK_MILLIS);
        deliverEntries(5, lastIndex, lastIndex);
        assertThat(getLog(5).getLastIndex()).isEqualTo(lastIndex);
    }

    private void deliverEntries(int nodeId, long lastIndex, long commitIndex) {
        long previousIndex = getLog(nodeId).getLastIndex();
        long previousTerm = getReplica(nodeId).getLogStatus().lastTerm();
        long term = getReplica(1).getTerm();
        List<LogEntry> entries = getLog(1).getSlices(previousIndex, lastIndex, Integer.MAX_VALUE);
        getReplica(nodeId)
                .onMessage(
                        1,
                        new RaftMessage.AppendEntries(
                                SHARD, term, previousIndex, previousTerm, 0, commitIndex, 0, false, entries));
    }

    @Test
    void restartedNodeFirstAppliesTheShardsThatItIsLikelyToLead() {
        startCluster(Profile.createForBacklogs(10));
        commitPayments(300);
        events.runFor(200);
        crashNodes(List.of(1, 2, 3, 4, 5));
        cluster.stepMicros = 300;
        startNodes(List.of(1, 5));
        Replica likelyLeader = findReplicaOfNode5(5);
        Replica likelyFollower = findReplicaOfNode5(1);
        long storedBytes = likelyFollower.getUnappliedBytes();

        simulation.waitUntil("entries-applied", () -> likelyLeader.getUnappliedBytes() == 0);

        cluster.stepMicros = 0;
        assertThat(likelyFollower.getUnappliedBytes()).isGreaterThan(storedBytes / 2);
    }

    @Test
    void restartedNodeNextAppliesTheShardsWhoseMajorityItIsLikelyToComplete() {
        startCluster(Profile.createForBacklogs(10));
        commitPayments(600);
        events.runFor(200);
        crashNodes(ALL_NODE_IDS);
        cluster.stepMicros = 300;
        startNodes(ALL_NODE_IDS);
        long storedBytes = countUnappliedBytesOfNode5(false);

        simulation.waitUntil("entries-applied", () -> countUnappliedBytesOfNode5(true) == 0);

        cluster.stepMicros = 0;
        assertThat(countUnappliedBytesOfNode5(false)).isGreaterThan(storedBytes / 3);
    }

    @Test
    void longBacklogDoesNotDelayTheShortOnesOfOtherShards() {
        startCluster(Profile.createForBacklogs(10));
        commitPayments(50);
        int busyShard = IntStream.range(0, 10)
                .filter(shard -> cluster.getMetadata().getPlacement(shard).indexOf(5) == 1)
                .findFirst()
                .orElseThrow();
        for (int count = 0; count < 1000; count++) {
            engine.submitPayment(createPayment(busyShard));
            simulation.waitUntil("payment-commits", engine::isSettled);
        }
        events.runFor(200);
        crashNodes(ALL_NODE_IDS);
        cluster.stepMicros = 300;
        startNodes(ALL_NODE_IDS);
        Replica busyReplica = cluster.getNode(5).findReplica(busyShard).orElseThrow();
        long storedBytes = busyReplica.getUnappliedBytes();

        simulation.waitUntil(
                "entries-applied", () -> countUnappliedBytesOfNode5(true) == busyReplica.getUnappliedBytes());

        cluster.stepMicros = 0;
        assertThat(busyReplica.getUnappliedBytes()).isGreaterThan(storedBytes / 2);
    }

    @Test
    void likelyLeaderGetsAThirdOfALoopWithLongIterations() {
        startCluster(Profile.createForBacklogs(5));
        commitPayments(300);
        events.runFor(200);
        crashNodes(ALL_NODE_IDS);
        cluster.stepMicros = 1000;
        startNodes(List.of(1, 5));
        Replica likelyLeader = findReplicaOfNode5(5);
        assertThat(likelyLeader.getUnappliedBytes()).isPositive();

        runLongIterationsOfNode5(15);

        assertThat(likelyLeader.getUnappliedBytes()).isZero();
    }

    @Test
    void followerThatNothingAwaitsGetsAThirdOfALoopWithLongIterations() {
        startCluster(Profile.createForBacklogs(1));
        commitPayments(1);
        events.runFor(200);
        assertThat(cluster.getMetadata().getPlacement(SHARD).indexOf(5)).isGreaterThan(2);
        network.dropPackets(packet ->
                packet.message() instanceof RaftMessage.Row && packet.senderId() == 1 && packet.receiverId() == 5);
        for (int count = 0; count < 200; count++) {
            commitPayments(1);
        }
        long lastIndex = getLog(1).getCommitIndex();
        deliverEntries(5, lastIndex, lastIndex);
        cluster.stepMicros = 1000;

        runLongIterationsOfNode5(15);

        assertThat(getReplica(5).getAppliedIndex()).isEqualTo(lastIndex);
    }

    private void runLongIterationsOfNode5(int iterationCount) {
        for (int iteration = 0; iteration < iterationCount; iteration++) {
            events.runFor(1);
            ActiveFault pause = cluster.getNode(5).getProcess().pause();
            events.runFor(200);
            pause.heal();
        }
        cluster.stepMicros = 0;
    }

    private long countUnappliedBytesOfNode5(boolean isInFirstMajority) {
        return cluster.getNode(5).getProcess().getNode().getReplicas().stream()
                .filter(replica ->
                        (cluster.getMetadata().getPlacement(replica.getShard()).indexOf(5) < 3) == isInFirstMajority)
                .mapToLong(Replica::getUnappliedBytes)
                .sum();
    }

    private Replica findReplicaOfNode5(int preferredLeaderId) {
        return cluster.getNode(5).getProcess().getNode().getReplicas().stream()
                .filter(replica -> replica.getShard() >= 0)
                .filter(replica ->
                        cluster.getMetadata().getPlacement(replica.getShard()).get(0) == preferredLeaderId)
                .findFirst()
                .orElseThrow();
    }
}
