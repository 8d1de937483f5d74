package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.protocol.CatchUpMessage.DigestReply;
import io.fencelog.protocol.CatchUpMessage.LogExtent;
import io.fencelog.protocol.ChunkRequest.FetchHistory;
import io.fencelog.protocol.EntryDigest;
import io.fencelog.protocol.RaftMessage;
import io.fencelog.protocol.RecordVerdict;
import io.fencelog.protocol.Reply;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes 2 and 3 hold an acknowledged record in a tail that no snapshot of format 2 decides. Nodes 4 and 5 have a gap there. */
class UpgradedTailScenarioTest extends KeyScenario {
    private static final int OVERFLOW_PAYMENT_COUNT = 300;

    @Test
    void recordSurvivesTheLossOfTheOnlyDiskThatAppliedIt() {
        upgradeWithLaggingFollowers();

        wipeNode1();
        startNodes(ALL_NODE_IDS);

        assertRecordSurvives();
    }

    @Test
    void keyedRecordFillsTheGapIfTheLaterEntriesConfirmIt() {
        List<KeyedPayment> payments = new ArrayList<>();
        upgradeWithLaggingFollowers(() -> payments.addAll(commitKeys(1, this::createKeyed)));

        wipeNode1();
        startNodes(ALL_NODE_IDS);

        assertRecordSurvives();
        assertDuplicates(payments);
    }

    @Test
    void tailIsKeptWhileTheOnlyNodeThatAppliedItIsDown() {
        upgradeWithLaggingFollowers();

        startNodes(List.of(2, 3, 4, 5));
        events.runFor(20_000);
        wipeNode1();
        startNodes(List.of(1));

        assertRecordSurvives();
    }

    @Test
    void tailIsComparedWithAVoterOtherThanTheDonor() {
        upgradeWithLaggingFollowers();
        ActiveFault droppedFetches = dropHistoryFetches();
        restrictCandidates(List.of(4, 5));
        startNodes(List.of(1, 4, 5));
        commitPayments(1);

        startNodes(List.of(2, 3));
        events.runFor(10_000);
        wipeNode1();
        droppedFetches.heal();
        startNodes(List.of(1));

        assertRecordSurvives();
    }

    /** The peers answer as if release 0.4.0 had lost the committed entries on every voter. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void replacedRecordIsNotCommittedAlthoughItFillsAGap(boolean isKeyed) {
        startCluster(Profile.createFixed(1), Release.FORMAT_2);
        ActiveFault loss = network.dropPackets(packet -> packet.message() instanceof RaftMessage.AppendEntries);
        KeyedPayment replaced = createKeyed();
        if (isKeyed) {
            getReplica(1).serve(replaced.createAppend(), reply -> {});
        } else {
            var unused = sendAppend(1, 1);
        }
        events.runFor(100);
        long staleIndex = getLog(1).getDurableIndex();
        assertThat(staleIndex).isGreaterThan(getLog(2).getLastIndex());
        LogExtent gap = new LogExtent(Long.MAX_VALUE, Long.MAX_VALUE, staleIndex, getEndOffset() + 1, 0);
        crashNodes(List.of(1));
        loss.heal();
        commitPayments(OVERFLOW_PAYMENT_COUNT);
        List<Integer> peerIds = List.of(2, 3, 4, 5);
        peerIds.forEach(nodeId -> getReplica(nodeId).saveSnapshot());
        events.runFor(3000);
        crashNodes(peerIds);
        cluster.installedRelease = Release.CURRENT;
        cluster.permitHistoryLoss();
        network.dropPackets(packet -> {
            if (packet.message() instanceof DigestReply reply && packet.receiverId() == 1) {
                DigestReply denial = new DigestReply(
                        SHARD, reply.nonce(), reply.lastTerm(), false, true, false, EntryDigest.UNKNOWN, gap);
                events.scheduleMillis(
                        1, () -> cluster.getNode(1).getProcess().deliverPeerMessage(packet.senderId(), denial));
                return reply.shard() == SHARD;
            }
            return false;
        });

        startNodes(ALL_NODE_IDS);
        simulation.pollUntil("snapshot-installed", () -> getLog(1).getBaseIndex() > staleIndex);

        assertThat(resolveSequences(1)).containsExactly(RecordVerdict.Status.NEVER);
        assertThat(settle(replaced.createResolve())).isEqualTo(RecordVerdict.Status.NEVER);
        assertThat(ForkedHistory.reportsLoss(cluster.getNode(1))).isTrue();
        startDefaultCluster();
    }

    @Test
    void recordSurvivesTheReuseOfTheWalFilesThatHeldIt() {
        upgradeWithLaggingFollowers();
        wipeNode1();
        startNodes(ALL_NODE_IDS);

        commitPayments(OVERFLOW_PAYMENT_COUNT);

        assertRecordSurvives();
    }

    private void upgradeWithLaggingFollowers() {
        upgradeWithLaggingFollowers(() -> {});
    }

    private void upgradeWithLaggingFollowers(Runnable lastWrite) {
        startCluster(Profile.createFixed(1), Release.FORMAT_2);
        crashNodes(List.of(4, 5));
        commitPayments(OVERFLOW_PAYMENT_COUNT);
        assertThat(awaitReply(sendAppend(1, 1))).isInstanceOf(Reply.Applied.class);
        lastWrite.run();
        crashNodes(List.of(2, 3));
        getReplica(1).saveSnapshot();
        getReplica(1).evictLog(Long.MAX_VALUE, true);
        events.runFor(3000);
        ActiveFault droppedFetches = dropHistoryFetches();
        startNodes(List.of(4, 5));
        commitPayments(OVERFLOW_PAYMENT_COUNT);
        crashNodes(List.of(1, 4, 5));
        droppedFetches.heal();
        cluster.installedRelease = Release.CURRENT;
    }

    private ActiveFault dropHistoryFetches() {
        return network.dropPackets(packet -> ChunkMessages.isFetch(packet.message(), FetchHistory.class));
    }

    private void wipeNode1() {
        SimulatedNode node = cluster.getNode(1);
        node.replaceDirectory(node.disk.getFiles().createEmptyDirectory());
    }

    private void assertRecordSurvives() {
        simulation.pollUntil("gaps-filled", () -> cluster.getNodes().stream().allMatch(cluster::isCaughtUp));
        assertThat(resolveSequences(1)).containsExactly(RecordVerdict.Status.DUPLICATE);
        assertThat(cluster.getNodes()).noneMatch(ForkedHistory::reportsLoss);
    }
}
