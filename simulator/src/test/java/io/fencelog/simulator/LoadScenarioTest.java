package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.Committed;
import io.fencelog.api.RequestId;
import io.fencelog.api.Routing;
import io.fencelog.api.TimeoutPolicy;
import io.fencelog.client.core.ClientOptions;
import io.fencelog.protocol.FailureDetails;
import io.fencelog.protocol.Membership;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.protocol.Setting;
import io.fencelog.protocol.TrafficClass;
import io.fencelog.raft.Leader;
import io.fencelog.replica.core.ReplicaMetrics;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Overload, slow peers, compaction and membership changes under load. */
class LoadScenarioTest extends Scenario {
    @Test
    void payloadsOfCallsThatWaitForAMajorityAreBounded() {
        startCluster(Profile.createFixed(1, 1024, 100, 0));
        network.partitionNodes(List.of(1));
        Request query = new Request.Query(new byte[2048]);
        List<CompletableFuture<Reply>> admitted = List.of(sendCall(1, query), sendCall(1, query));
        events.runFor(10);

        assertThat(awaitReply(sendCall(1, query)).toString()).contains("OVERLOADED", "4096 bytes in waiting calls");
        assertThat(admitted).noneMatch(CompletableFuture::isDone);
        assertThat(admitted).map(this::awaitReply).hasOnlyElementsOfType(Reply.Failure.class);
    }

    @Test
    void membershipChangeCompletesWhileFullQueuesShedAFlood() {
        int maxWaitingCalls = 8;
        startCluster(Profile.createFixed(1, 1024, maxWaitingCalls, 0));
        List<ActiveFault> slowDisks =
                cluster.getNodes().stream().map(node -> node.disk.addDelay(30)).toList();
        Workload workload = new Workload(simulation.context, cluster, false);
        events.runFor(1000);

        simulation.operator.replaceNode(1);
        simulation.pollUntil("node-1-replaced", () -> {
            engine.submitPayment(createPayment(SHARD));
            for (SimulatedNode node : cluster.getNodes()) {
                assertThat(getStatus(node.id).replicas())
                        .allMatch(replica -> replica.waitingRequests() <= 3L * maxWaitingCalls);
            }
            return cluster.getNode(1).getReplicas().isEmpty();
        });

        assertThat(getCount(RareState.OVERLOADED_REFUSAL)).isPositive();
        slowDisks.forEach(ActiveFault::heal);
        simulation.checkPaymentsSettle(workload);
    }

    @Test
    void appendsBeyondTheUncommittedLimitWaitAndThenCommit() {
        // The 40 appends take about 11 KiB.
        startCluster(Profile.createFixed(1, 4 << 10, 100_000, 0));
        List<ActiveFault> slowDisks =
                cluster.getNodes().stream().map(node -> node.disk.addDelay(400)).toList();
        long firstIndex = getLog(1).getLastIndex();

        List<CompletableFuture<Reply>> replies = new ArrayList<>();
        for (int sequence = 1; sequence <= 40; sequence++) {
            replies.add(sendAppend(1, sequence));
            events.runFor(5);
        }

        assertThat(getLog(1).getBytesBetween(firstIndex, getLog(1).getLastIndex()))
                .isBetween(1L, 4L << 10);
        slowDisks.forEach(ActiveFault::heal);
        assertThat(replies).map(this::awaitReply).hasOnlyElementsOfType(Reply.Applied.class);
    }

    @Test
    void busyDiskKeepsItsLeaderUnlessItHangs() {
        startCluster(Profile.createFixed(1, 16 << 10, 100_000, 0));
        // No peer accepts a transfer during its warm-up.
        events.runFor(simulation.context.profile().tuning().warmUpMillis());
        long term = getReplica(1).getRaft().getTerm();

        ActiveFault stall = cluster.getNode(1).disk.addDelay(300);
        commitPayments(20);
        events.runFor(220);
        stall.heal();
        events.runFor(1000);
        assertThat(getReplica(1).getRaft().getTerm()).isEqualTo(term);

        ActiveFault hang = cluster.getNode(1).disk.addDelay(3000);
        commitPayments(20);
        events.runFor(700);
        assertThat(getReplica(1).isLeading()).isFalse();
        hang.heal();
    }

    @Test
    void proposalIntervalBoundsTheEntryCount() {
        int intervalMillis = 20;
        int paymentCount = 40;
        int gapMillis = 10;
        startCluster(Profile.createFixed(1, 16 << 20, 100_000, intervalMillis));
        commitPayments(1);
        long firstIndex = getLog(1).getLastIndex();
        long firstOffset = getEndOffset();

        for (int index = 0; index < paymentCount; index++) {
            engine.submitPayment(createPayment(SHARD));
            events.runFor(gapMillis);
        }
        simulation.waitUntil("payments-commit", engine::isSettled);

        assertThat(getEndOffset() - firstOffset).isEqualTo(paymentCount);
        assertThat(getLog(1).getLastIndex() - firstIndex)
                .isLessThanOrEqualTo(paymentCount * gapMillis / intervalMillis + 1);
    }

    @Test
    void followerThatStopsReadingCausesNoElectionBacklogOrDelay() {
        long healthyMillis = measureCommitMillis(500);
        long term = getReplica(1).getRaft().getTerm();

        network.stallPackets(packet -> packet.receiverId() == 5, 10_000);
        long stalledMillis = measureCommitMillis(500);

        assertThat(getReplica(1).getRaft().getTerm()).isEqualTo(term);
        assertThat(stalledMillis).isLessThan(healthyMillis * 11 / 10);
        assertThat(network.getInFlightCount(1, 5, TrafficClass.REPLICATION))
                .isBetween(1, SimulatedNetwork.CONGESTED_PACKET_COUNT);
        assertThat(getReplica(1).getCachedBytes())
                .isLessThan(2 * simulation.context.profile().tuning().logCacheBytes());
    }

    @Test
    void subscriberGetsARecordWhenItCommitsAndNotAtTheNextTick() {
        for (int sequence = 1; sequence <= 10; sequence++) {
            CompletableFuture<Reply> poll = sendCall(1, new Request.Read(getEndOffset(), 10, 4096, 1000, 0));
            events.runFor(7);
            assertThat(poll).isNotDone();

            assertThat(awaitReply(sendAppend(1, sequence))).isInstanceOf(Reply.Applied.class);
            events.runFor(1);
            assertThat(poll)
                    .isCompletedWithValueMatching(
                            reply -> ((Reply.Entries) reply).entries().size() == 1);
        }
    }

    @Test
    void pollNeedsNoRoundBesideTheEntryOfItsRecord() {
        commitPayments(1);
        Leader leader = Objects.requireNonNull(getReplica(1).getRaft().getLeader());
        long previousRound = leader.getConfirmedReadRound();
        CompletableFuture<Reply> poll = sendCall(1, new Request.Read(getEndOffset(), 10, 4096, 1000, 0));
        events.runFor(7);
        var unused = sendAppend(1, 1);

        assertThat(awaitReply(poll)).isInstanceOf(Reply.Entries.class);
        assertThat(leader.getConfirmedReadRound()).isEqualTo(previousRound);
    }

    @Test
    void subscriberGetsSmallerPagesThanALinearizableRead() {
        commitPayments(3000);

        Reply.Entries read = (Reply.Entries) awaitReply(sendCall(1, new Request.Read(0, 10_000, 1 << 20, 0, 0)));
        Reply.Entries polled = (Reply.Entries) awaitReply(sendCall(1, new Request.Read(0, 10_000, 1 << 20, 100, 0)));

        assertThat(polled.entries()).isNotEmpty().hasSizeLessThan(read.entries().size());
    }

    @Test
    void throttledReplicaAndSlowReaderSurviveRepeatedCompaction() {
        crashNodes(List.of(5));
        commitPayments(1000);
        simulation.operator.setSetting(Setting.CATCH_UP_BYTES_PER_SECOND, 16 << 10);
        startNodes(List.of(5));

        long readOffset = 0;
        for (int round = 1; round <= 10; round++) {
            commitPayments(20);
            events.runFor(400);
            for (int readCount = 0; readCount < 3; readCount++) {
                Reply reply = awaitReply(sendCall(2, new Request.Read(readOffset, 10, 4096, 100, 0)));
                readOffset = reply instanceof Reply.Entries entries
                        ? cluster.getHistory(SHARD).checkEntries(readOffset, entries.entries())
                        : ((FailureDetails.RetainedRecords) ((Reply.Failure) reply).details()).firstRetainedOffset();
            }
            trimBefore(100L * round);
        }

        assertThat(readOffset).isGreaterThan(900);
        assertThat(getCount(RareState.READ_BELOW_TRIM_OFFSET)).isPositive();
        assertThat(getCount(ReplicaMetrics.Event.CATCH_UP_COMPACTED_RECORDS)).isPositive();
    }

    @Test
    void oldResolvesCompleteAlthoughTheirDiskReadsOutlastTheRequestTimeout() {
        commitPayments(600);
        ActiveFault slowDisk = cluster.getNode(1).disk.addDelay(30);
        ClientProcess auditor = new ClientProcess(
                simulation.context, cluster, new ClientOptions(2000, 60_000, TimeoutPolicy.RETRY, Routing.LEADER));
        List<RequestId> oldIds = engine.getIssuedIds().subList(0, 400);
        List<Object> answers = new ArrayList<>();

        oldIds.forEach(id -> auditor.core.resolve(id, answers::add, answers::add));
        simulation.pollUntil("resolves-answered", () -> answers.size() == oldIds.size());

        assertThat(answers).hasOnlyElementsOfType(Committed.class);
        slowDisk.heal();
    }

    @Test
    void clientKeepsWritingWhileAllFiveNodesAreReplaced() {
        for (int nodeId : ALL_NODE_IDS) {
            simulation.operator.replaceNode(nodeId);
            simulation.pollUntil("node-removed", () -> {
                assertThat(measureCommitMillis(1)).isLessThan(2000);
                simulation.operator.removeDrainedNode();
                return cluster.getNode(nodeId).isDecommissioned();
            });
        }
        commitPayments(1);

        assertThat(cluster.getLog(SHARD).getMembership().voters()).containsExactlyInAnyOrder(6, 7, 8, 9, 10);
    }

    /** A replica that is elected before its removal commits is in the state that this test creates directly. */
    @Test
    void placedLeaderThatIsNoVoterPromotesItself() {
        long term = getReplica(1).getRaft().getTerm();
        Membership others = new Membership(cluster.getMetadata().version(), List.of(2, 3, 4, 5), List.of());
        Objects.requireNonNull(getReplica(1).getRaft().getLeader()).changeMembership(others);

        simulation.waitUntil(
                "leader-promoted", () -> getLog(1).getMembership().voters().contains(1));

        assertThat(getReplica(1).isLeading()).isTrue();
        assertThat(getReplica(1).getRaft().getTerm()).isEqualTo(term);
    }

    /** Returns simulated time, which does not depend on the machine that runs the test. */
    private long measureCommitMillis(int paymentCount) {
        long startMillis = events.getNowMillis();
        commitPayments(paymentCount);
        return events.getNowMillis() - startMillis;
    }
}
