package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.client.core.ClientOptions;
import io.fencelog.protocol.CatchUpMessage;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.Message;
import io.fencelog.protocol.RaftMessage;
import io.fencelog.protocol.RecordVerdict;
import io.fencelog.protocol.RecordVerdict.Status;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.replica.core.ReplicaMetrics;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Stale entries, stale requests and lost replies. */
class GhostWriteScenarioTest extends Scenario {
    @Test
    void staleTailDoesNotReappearAfterCompaction() {
        ActiveFault partition = isolateLeaderWithTail(50);
        assertThat(resolveSequences(50)).containsOnly(Status.NEVER);
        commitPayments(300);
        long endOffset = getEndOffset();
        trimBefore(endOffset);
        events.runFor(3000);
        assertThat(getLog(2).getBaseIndex()).isGreaterThan(getLog(1).getLastIndex());

        partition.heal();
        simulation.checkConvergence();

        assertThat(getReplica(1).getState().getEndOffset()).isEqualTo(endOffset);
        assertThat(resolveSequences(50)).containsOnly(Status.NEVER);
    }

    @Test
    void oneSnapshotReplacesATailThatReachesBeyondIt() {
        ActiveFault partition = isolateLeaderWithTail(400);
        commitPayments(200);
        assertThat(getLog(1).getLastIndex()).isGreaterThan(getLog(2).getLastIndex());
        Set<Long> downloadNonces = new HashSet<>();
        network.observePackets((packet, delivery) -> {
            if (packet.message() instanceof CatchUpMessage.ChunkFetch fetch
                    && fetch.shard() == SHARD
                    && ChunkMessages.getSnapshotPosition(fetch) == 0) {
                downloadNonces.add(fetch.nonce());
            }
        });

        partition.heal();
        simulation.checkConvergence();

        assertThat(downloadNonces).hasSize(1);
        assertThat(getLog(1).getLastIndex()).isEqualTo(getLog(2).getLastIndex());
    }

    @Test
    void resolveDuringAnElectionGivesNoVerdictThatALaterLeaderChanges() {
        ActiveFault partition = network.partitionNodes(List.of(1, 2));
        long recordIndex = appendUntilDurableOn(2);
        crashNodes(List.of(1));
        partition.heal();
        ActiveFault election = restrictCandidates(List.of(2));
        network.stallPackets(
                packet -> packet.message() instanceof RaftMessage.AppendReply && packet.receiverId() == 2, 2000);
        simulation.waitUntil("node-2-leads", getReplica(2)::isLeading);

        assertThat(awaitReply(sendCall(2, createResolve(1, 1)))).isInstanceOf(Reply.Failure.class);
        assertThat(getLog(2).getCommitIndex()).isLessThan(recordIndex);
        crashNodes(List.of(2));
        election.heal();
        List<Status> verdicts = resolveSequences(1);
        checkRecovery();

        assertThat(resolveSequences(1)).isEqualTo(verdicts);
    }

    /** Figure 8 of the Raft paper. */
    @Test
    void entryOfAnOlderTermOnAMajorityIsNotCommitted() {
        ActiveFault ownTermEntries =
                network.dropPackets(packet -> packet.message() instanceof RaftMessage.AppendEntries append
                        && append.entries().stream().anyMatch(entry -> entry.term() == append.term()));
        long recordIndex = getLog(1).getLastIndex() + 1;
        appendTail(20);
        events.runFor(50);
        crashNodes(List.of(1));
        electLeader(5);
        crashNodes(List.of(5));
        startNodes(List.of(1));
        electLeader(1);
        simulation.waitUntil(
                "majority-holds-record",
                () -> Stream.of(2, 3, 4).allMatch(nodeId -> getLog(nodeId).getDurableIndex() >= recordIndex));
        events.runFor(50);
        crashNodes(List.of(1));
        startNodes(List.of(5));
        ownTermEntries.heal();
        electLeader(5);

        assertThat(resolveSequences(20)).containsOnly(Status.NEVER);
        assertThat(getCount(RareState.MAJORITY_HELD_TAIL_TRUNCATED)).isPositive();
    }

    @Test
    void delayedRequestStaysNeverOnTheSameLeader() {
        ActiveFault stall = network.stallPackets(packet -> packet.message() instanceof Message.Call, 1000);
        CompletableFuture<Reply> delayedAppend = sendAppend(1, 1);
        stall.heal();

        assertThat(resolveSequences(1)).containsExactly(Status.NEVER);
        assertThat(delayedAppend).isNotDone();
        assertThat(((Reply.Verdicts) awaitReply(delayedAppend)).verdicts())
                .extracting(RecordVerdict::status)
                .containsExactly(Status.NEVER);
    }

    @Test
    void refusalAfterALostReplyCausesNoNewRequestId() {
        long endOffset = getEndOffset();
        int issuedIdCount = engine.getIssuedIds().size();
        long refusalCount = getCount(ReplicaMetrics.Event.REFUSED_CALLS);
        ActiveFault lostReplies = network.dropPackets(packet -> packet.message() instanceof Message.CallReply);
        engine.submitPayment(createPayment(SHARD));
        simulation.waitUntil("payment-commits", () -> getEndOffset() > endOffset);
        lostReplies.heal();
        ActiveFault noQuorum = network.dropPackets(Packet::isBetweenNodes);
        simulation.waitUntil("retry-refused", () -> getCount(ReplicaMetrics.Event.REFUSED_CALLS) > refusalCount + 1);
        assertThat(engine.isSettled()).isFalse();

        noQuorum.heal();
        simulation.waitUntil("payment-settles", engine::isSettled);

        assertThat(engine.getIssuedIds()).hasSize(issuedIdCount + 1);
        assertThat(getEndOffset()).isEqualTo(endOffset + 1);
    }

    @Test
    void replayOfAClientAppliesNothingAndDoesNotFenceItsSuccessor() {
        List<Request> recordedRequests = new ArrayList<>();
        ActiveFault recording = network.observePackets((packet, delivery) -> {
            if (packet.message() instanceof Message.Call call && !packet.isBetweenNodes()) {
                recordedRequests.add(call.request());
            }
        });
        engine = new TransferEngine(simulation.context, cluster, "replayed", ClientOptions.DEFAULT);
        commitPayments(5);
        recording.heal();
        engine.restart(0, false);
        commitPayments(1);
        long endOffset = getEndOffset();

        assertThat(recordedRequests)
                .hasAtLeastOneElementOfType(Command.GrantEpoch.class)
                .hasAtLeastOneElementOfType(Command.Append.class);
        recordedRequests.forEach(request -> awaitReply(sendCall(2, request)));
        commitPayments(1);

        assertThat(getEndOffset()).isEqualTo(endOffset + 1);
        assertThat(getReplica(1).getState().getGrantedEpoch("replayed")).isEqualTo(2);
    }

    @Test
    void everyReadDuringAnElectionIncludesTheLastAcknowledgedWrite() {
        long offset = getEndOffset();
        commitUnannounced(5);
        assertThat(getLog(2).getCommitIndex()).isLessThan(getLog(1).getCommitIndex());
        crashNodes(List.of(1));

        List<CompletableFuture<Reply>> reads = new ArrayList<>();
        for (int count = 0; count < 400; count++) {
            reads.add(sendCall(2 + count % 4, new Request.Describe()));
            events.runFor(1);
        }

        assertThat(reads.stream().map(this::awaitReply).filter(Reply.ShardInfo.class::isInstance))
                .isNotEmpty()
                .allMatch(reply -> ((Reply.ShardInfo) reply).endOffset() > offset);
    }

    @Test
    void resumedLeaderServesNoStaleRead() {
        ActiveFault pause = cluster.getNode(1).getProcess().pause();
        network.partitionNodes(List.of(1));
        commitPayments(1);
        CompletableFuture<Reply> read = sendCall(1, new Request.Describe());
        events.runFor(10_000);
        assertThat(getReplica(1).isServing()).isTrue();

        pause.heal();

        assertThat(awaitReply(read)).isInstanceOf(Reply.Failure.class);
    }

    private ActiveFault isolateLeaderWithTail(int entryCount) {
        ActiveFault partition = network.partitionNodes(List.of(1));
        appendTail(entryCount);
        return partition;
    }

    private void appendTail(int entryCount) {
        for (int sequence = 1; sequence <= entryCount; sequence++) {
            long lastIndex = getLog(1).getLastIndex();
            sendAppend(1, sequence);
            simulation.waitUntil("entry-appended", () -> getLog(1).getLastIndex() > lastIndex);
        }
    }

    private long appendUntilDurableOn(int nodeId) {
        appendTail(1);
        long recordIndex = getLog(1).getLastIndex();
        simulation.waitUntil("entry-durable", () -> getLog(nodeId).getDurableIndex() == recordIndex);
        return recordIndex;
    }

    private void electLeader(int nodeId) {
        ActiveFault election = restrictCandidates(List.of(nodeId));
        simulation.waitUntil(
                "leader-elected",
                () -> getReplica(nodeId).isLeading()
                        && getLog(nodeId).getDurableIndex() == getLog(nodeId).getLastIndex());
        election.heal();
    }
}
