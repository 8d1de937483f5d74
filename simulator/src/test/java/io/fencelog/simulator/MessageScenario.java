package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.MessagePair;
import io.fencelog.api.Verdict;
import io.fencelog.ledger.LedgerOperation;
import io.fencelog.node.generation.GenerationPlanner;
import io.fencelog.protocol.MessageReplies;
import io.fencelog.protocol.RaftMessage;
import io.fencelog.protocol.Request;
import io.fencelog.replica.state.ShardState;
import java.util.Set;

/** The base of directed tests of credits. Nodes 1, 2 and 3 lead shards 0, 1 and 2, and shard 0 holds the payer. */
abstract class MessageScenario extends Scenario {
    static final int SHARD_COUNT = 3;

    final void startFundedCluster(Release release) {
        startFundedCluster(Profile.createFixed(SHARD_COUNT), release);
    }

    final void startFundedCluster(Profile profile, Release release) {
        startCluster(profile, release);
        for (int shard = 0; shard < SHARD_COUNT; shard++) {
            callWithRetries(new Request.TransferLeader(shard + 1), shard);
        }
        commitOperations(1, new LedgerOperation.Deposit(getAccount(SHARD), 1_000_000_000));
    }

    final long getAccount(int shard) {
        return cluster.getHistory(shard).getLedger().getAccount(0);
    }

    final void commitTransfers(int destination, int count) {
        commitOperations(count, new LedgerOperation.Transfer(getAccount(SHARD), getAccount(destination), count));
    }

    final void commitOperations(int count, LedgerOperation operation) {
        for (int index = 0; index < count; index++) {
            engine.submitPayment(Payment.create(simulation.context, operation, 0));
        }
        simulation.waitUntil("payment-commits", engine::isSettled);
    }

    final int countCredits(int destination) {
        return cluster.getHistory(destination).getLedger().getPaidCredits(SHARD).size();
    }

    final void awaitCredits(int destination, int expectedCount, long timeoutMillis) {
        events.runUntil(() -> countCredits(destination) >= expectedCount, timeoutMillis);
        assertThat(countCredits(destination)).isEqualTo(expectedCount);
    }

    final Verdict awaitDelivery(int destination, long pairNumber) {
        Request.AwaitDelivery request = new Request.AwaitDelivery(destination, pairNumber, 0);
        return MessageReplies.decodeVerdict(request, callWithRetries(request, SHARD));
    }

    final MessagePair describePair(int shard, int otherShard) {
        return MessageReplies.decodePairs(callWithRetries(new Request.DescribeMessages(), shard))
                .get(otherShard);
    }

    /** Leaves {@code shard} without a majority, while its nodes serve the other shards. */
    final ActiveFault stopShard(int shard) {
        ActiveFault fault = network.dropPackets(
                packet -> packet.message() instanceof RaftMessage message && message.shard() == shard);
        simulation.waitUntil(
                "leader-steps-down", () -> cluster.findLeader(shard).isEmpty());
        return fault;
    }

    /** Wipes every node but the last, and returns the generation that continues from its logs. */
    final long recoverFromLastNode() {
        cluster.permitHistoryLoss();
        ALL_NODE_IDS.subList(0, 4).stream()
                .map(cluster::getNode)
                .forEach(node -> node.replaceDirectory(node.disk.getFiles().createEmptyDirectory()));
        simulation.healAll();
        events.runFor(3000);
        RecoveryOperator operator = new RecoveryOperator(simulation);
        long generation = operator.startGeneration(
                        RecoveryOperator.Access.ONLINE, new GenerationPlanner.Decision(Set.of(), Set.of(), false))
                .generation();
        operator.awaitConvergence();
        return generation;
    }

    final int getLeaderId(int shard) {
        return cluster.findLeader(shard).orElseThrow().id;
    }

    final ShardState getSourceState() {
        return cluster.getLog(SHARD).getState();
    }
}
