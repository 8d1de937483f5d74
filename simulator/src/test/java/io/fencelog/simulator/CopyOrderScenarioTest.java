package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.protocol.CatchUpMessage;
import io.fencelog.protocol.ChunkRequest.FetchHistory;
import io.fencelog.protocol.Membership;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.protocol.RaftMessage;
import io.fencelog.protocol.Request;
import io.fencelog.protocol.Setting;
import io.fencelog.protocol.admin.MetadataChange;
import io.fencelog.replica.Replica;
import io.fencelog.replica.core.CopyQueue;
import io.fencelog.storage.disk.MemoryDisk;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The order and the rate in which replicas are copied. */
class CopyOrderScenarioTest extends Scenario {
    private static final int SHARD_COUNT = 12;

    @Test
    void leaderMovesTwoShardsAtATimeAndThoseWithAFailedVoterFirst() {
        startCluster(Profile.createFixed(2 * SHARD_COUNT).withNodes(4, 3));
        List<Integer> movingShards = listShards(2 * SHARD_COUNT).stream()
                .filter(shard -> cluster.getMetadata().getPlacement(shard).containsAll(List.of(1, 2)))
                .toList();
        movingShards.forEach(shard -> callWithRetries(new Request.TransferLeader(1), shard));
        int failedId = 4;
        List<Integer> exposedShards = movingShards.stream()
                .filter(shard -> cluster.getMetadata().getPlacement(shard).contains(failedId))
                .toList();
        assertThat(exposedShards).hasSizeGreaterThan(1).hasSizeLessThan(movingShards.size());
        crashNodes(List.of(failedId));
        events.runFor(1000);
        List<Integer> startedShards = new ArrayList<>();

        simulation.operator.replaceNode(2);
        simulation.waitUntil("moves-start", () -> {
            List<Integer> copyingShards = cluster.getNode(1).getReplicas().stream()
                    .filter(replica -> replica.isLeading()
                            && replica.getMembership().learners().contains(5))
                    .map(Replica::getShard)
                    .toList();
            assertThat(copyingShards).hasSizeLessThanOrEqualTo(2);
            copyingShards.stream()
                    .filter(shard -> movingShards.contains(shard) && !startedShards.contains(shard))
                    .forEach(startedShards::add);
            return startedShards.size() == movingShards.size();
        });

        assertThat(startedShards.subList(0, exposedShards.size())).containsExactlyInAnyOrderElementsOf(exposedShards);
    }

    @Test
    void shardCopiesToOneNodeAtATime() {
        List<NodeInfo> addedNodes = new ArrayList<>();
        for (int index = 0; index < ALL_NODE_IDS.size(); index++) {
            SimulatedNode node = cluster.addNode();
            node.start();
            addedNodes.add(SimulatedCluster.createNodeInfo(node.id));
        }

        simulation.operator.sendChange(
                new MetadataChange.ChangeNodes(cluster.getMetadata().version(), addedNodes, ALL_NODE_IDS));

        simulation.waitUntil("voters-replaced", () -> {
            Membership membership = cluster.getLog(SHARD).getMembership();
            assertThat(membership.learners()).hasSizeLessThanOrEqualTo(1);
            return Collections.disjoint(membership.voters(), ALL_NODE_IDS);
        });
    }

    @Test
    void slowLearnerIsPromotedOnlyAfterATimeout() {
        simulation.operator.replaceNode(2);
        simulation.waitUntil(
                "learner-added", () -> getLog(1).getMembership().learners().contains(6));
        events.repeatWhile(
                () -> !getLog(1).getMembership().voters().contains(6),
                () -> 100,
                () -> events.scheduleMillis(50, cluster.getNode(6).getProcess().pause()::heal));
        int warmUpMillis = simulation.context.profile().tuning().warmUpMillis();

        events.runFor(3 * warmUpMillis / 2);
        assertThat(getLog(1).getMembership().learners()).containsExactly(6);

        events.runFor(warmUpMillis);
        assertThat(getLog(1).getMembership().voters()).contains(6);
    }

    @Test
    void noVotersDependOnOneZoneWhileAllNodesAreReplaced() {
        startCluster(Profile.createFixed(4).withZones(3));
        List<NodeInfo> addedNodes = new ArrayList<>();
        // Nodes 1 to 5 are in the zones 1, 2, 3, 1 and 2, and these in 3, 1, 2, 3 and 1.
        for (int index = 0; index < ALL_NODE_IDS.size(); index++) {
            SimulatedNode node = cluster.addNode();
            node.start();
            addedNodes.add(SimulatedCluster.createNodeInfo(
                    node.id, simulation.context.profile().getZone(node.id)));
        }

        simulation.operator.sendChange(
                new MetadataChange.ChangeNodes(cluster.getMetadata().version(), addedNodes, ALL_NODE_IDS));

        simulation.waitUntil("voters-replaced", () -> {
            List<Membership> memberships = listShards(4).stream()
                    .map(shard -> cluster.getLog(shard).getMembership())
                    .toList();
            for (String zone : List.of("zone-1", "zone-2", "zone-3")) {
                IntPredicate survives =
                        nodeId -> !simulation.context.profile().getZone(nodeId).equals(zone);
                if (!memberships.stream().allMatch(membership -> membership.isQuorum(survives))) {
                    throw new Violation("quorum-survives-zone", zone + " is needed by one of " + memberships);
                }
            }
            return memberships.stream().allMatch(membership -> Collections.disjoint(membership.voters(), ALL_NODE_IDS));
        });
    }

    @Test
    void nodesStayReadyWhileMostOfTheirShardsWaitToMove() {
        startCluster(Profile.createFixed(3 * SHARD_COUNT).withNodes(9, 3));
        events.runFor(simulation.context.profile().tuning().warmUpMillis());
        List<Integer> remainingIds = List.of(1, 2, 3);
        // No move ends, so all but the first few wait.
        network.dropPackets(packet -> packet.message() instanceof RaftMessage.AppendEntries entries
                && cluster.getLog(entries.shard()).getMembership().learners().contains(packet.receiverId()));

        simulation.operator.sendChange(
                new MetadataChange.ChangeNodes(cluster.getMetadata().version(), List.of(), List.of(4, 5, 6, 7, 8, 9)));
        events.runFor(2000);

        assertThat(remainingIds).allSatisfy(nodeId -> {
            assertThat(cluster.getNode(nodeId).getReplicas())
                    .anyMatch(replica -> replica.getRaft().isAwaitingAdmission());
            assertThat(getStatus(nodeId).health().isReliable())
                    .as("node %d", nodeId)
                    .isTrue();
        });
    }

    @Test
    void emptyNodeCompletesAFewShardsBeforeItCopiesTheOthers() {
        startCluster(Profile.createFixed(SHARD_COUNT));
        commitPayments(150);
        simulation.operator.setSetting(Setting.CATCH_UP_BYTES_PER_SECOND, 256 << 10);
        restartEmpty();
        simulation.pollUntil("snapshots-installed", () -> countIncompleteShards() == SHARD_COUNT);

        simulation.pollUntil("first-shard-complete", () -> countIncompleteShards() < SHARD_COUNT);

        assertThat(cluster.getNode(5).getReplicas())
                .filteredOn(replica -> replica.getStatus().missingRecords() > 120)
                .hasSizeGreaterThanOrEqualTo(SHARD_COUNT - CopyQueue.MAX_ACTIVE_SHARDS);
    }

    @Test
    void recordsLargerThanAChunkAreCopiedAtTheTransferLimit() {
        int bytesPerSecond = 32 << 10;
        for (int index = 0; index < 60; index++) {
            engine.submitPayment(Payment.createDeposit(simulation.context, SHARD, 4000));
            simulation.waitUntil("payment-commits", engine::isSettled);
        }
        simulation.operator.setSetting(Setting.CATCH_UP_BYTES_PER_SECOND, bytesPerSecond);
        AtomicLong byteCount = new AtomicLong();
        network.observePackets((packet, delivery) -> {
            if (ChunkMessages.isReply(packet.message(), FetchHistory.class)) {
                byteCount.addAndGet(
                        ((CatchUpMessage.ChunkReply) packet.message()).chunk().bytes().length);
            }
        });
        restartEmpty();
        simulation.waitUntil("copy-starts", () -> byteCount.get() > 0);

        events.runFor(4000);

        assertThat(byteCount.get()).isBetween(3L * bytesPerSecond, 9L * bytesPerSecond / 2);
    }

    private void restartEmpty() {
        events.runFor(500);
        cluster.getNode(5).replaceDirectory(new MemoryDisk());
        startNodes(List.of(5));
    }

    private long countIncompleteShards() {
        return cluster.getNode(5).getReplicas().stream()
                .filter(replica -> !replica.isHistoryComplete())
                .count();
    }

    private static List<Integer> listShards(int shardCount) {
        return IntStream.range(0, shardCount).boxed().toList();
    }
}
