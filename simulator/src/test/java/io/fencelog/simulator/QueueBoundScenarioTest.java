package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.ErrorCode;
import io.fencelog.protocol.CatchUpMessage;
import io.fencelog.protocol.ChunkRequest.FetchHistory;
import io.fencelog.protocol.ChunkRequest.FetchSnapshot;
import io.fencelog.protocol.LogEntry;
import io.fencelog.protocol.RaftMessage;
import io.fencelog.protocol.Reply;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Input that arrives faster than a replica can process it. */
class QueueBoundScenarioTest extends Scenario {
    @Test
    void repeatedFetchesQueueALimitedNumberOfReads() {
        commitPayments(1);
        getReplica(1).saveSnapshot();
        events.runFor(500);
        Set<Long> snapshotNonces = new HashSet<>();
        Set<Long> historyNonces = new HashSet<>();
        network.dropPackets(packet -> packet.message() instanceof CatchUpMessage.ChunkReply chunk
                && chunk.request() instanceof FetchSnapshot
                && snapshotNonces.add(chunk.nonce()));
        network.dropPackets(packet -> packet.message() instanceof CatchUpMessage.ChunkReply chunk
                && chunk.request() instanceof FetchHistory
                && historyNonces.add(chunk.nonce()));

        for (int nonce = 1; nonce <= 100; nonce++) {
            getReplica(1).onMessage(5, new CatchUpMessage.ChunkFetch(SHARD, nonce, 1, new FetchSnapshot(0, 0, 0, 0)));
            getReplica(1).onMessage(5, new CatchUpMessage.ChunkFetch(SHARD, nonce, 1, new FetchHistory(0, 1, 2, 0)));
        }
        events.runFor(1000);

        assertThat(snapshotNonces).hasSizeBetween(1, 16);
        assertThat(historyNonces).hasSizeBetween(1, 8);
    }

    @Test
    void followerAppliesEntriesAsFastAsItReceivesThem() {
        long previousIndex = getLog(5).getLastIndex();
        ActiveFault loss = network.dropPackets(
                packet -> packet.message() instanceof RaftMessage.AppendEntries && packet.receiverId() == 5);
        ActiveFault noSnapshot =
                network.dropPackets(packet -> packet.message() instanceof RaftMessage.SnapshotRequired);
        List<LogEntry> entries = new ArrayList<>();
        while (entries.size() < 600) {
            commitPayments(1);
            entries.add(getLog(1).getEntry(previousIndex + entries.size() + 1));
        }
        long lastIndex = previousIndex + entries.size();
        long term = getReplica(1).getTerm();

        getReplica(5)
                .onMessage(
                        1,
                        new RaftMessage.AppendEntries(
                                SHARD, term, previousIndex, term, 0, lastIndex, 0, false, entries));
        cluster.getNode(5).getProcess().getNode().flush();
        cluster.getNode(5).getProcess().getNode().runDeferredWork();

        assertThat(getReplica(5).getAppliedIndex()).isEqualTo(lastIndex);
        loss.heal();
        noSnapshot.heal();
    }

    @Test
    void shardThatHoldsAllUncommittedBytesDoesNotStarveAnother() {
        startCluster(Profile.createFixed(10, 4096, 100_000, 0));
        int leaderId = cluster.findLeader(SHARD).orElseThrow().id;
        int otherShard = IntStream.range(1, 10)
                .filter(shard -> cluster.findLeader(shard).orElseThrow().id == leaderId)
                .findFirst()
                .orElseThrow();
        network.dropPackets(
                packet -> packet.message() instanceof RaftMessage.AppendReply reply && reply.shard() == SHARD);
        CompletableFuture<Reply> refusal = sendAppend(leaderId, 1);
        for (int sequence = 2; !events.runUntil(refusal::isDone, 5); sequence++) {
            refusal = sendAppend(leaderId, sequence);
        }
        assertThat(((Reply.Failure) refusal.join()).code()).isEqualTo(ErrorCode.OVERLOADED);

        engine.submitPayment(createPayment(otherShard));

        assertThat(events.runUntil(engine::isSettled, 100)).isTrue();
    }
}
