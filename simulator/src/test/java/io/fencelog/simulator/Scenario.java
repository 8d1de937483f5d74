package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.ErrorCode;
import io.fencelog.api.Sharding;
import io.fencelog.client.core.ClientOptions;
import io.fencelog.ledger.LedgerOperation;
import io.fencelog.node.NodeStatus;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.Message;
import io.fencelog.protocol.PeerMessage;
import io.fencelog.protocol.RaftMessage;
import io.fencelog.protocol.RecordBatch;
import io.fencelog.protocol.RecordVerdict;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.protocol.SessionId;
import io.fencelog.protocol.Setting;
import io.fencelog.raft.RaftLog;
import io.fencelog.replica.Replica;
import io.fencelog.replica.core.StateGrowth;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;

/**
 * The base of directed tests: five nodes, one data shard that node 1 leads, and an open session for raw calls. All
 * safety checks run throughout, and each test ends by healing every fault and checking liveness and convergence.
 */
abstract class Scenario {
    static final int SHARD = 0;
    static final List<Integer> ALL_NODE_IDS = List.of(1, 2, 3, 4, 5);

    static final SessionId SESSION = new SessionId("scenario", 1);
    private static final int PADDING_BYTES = 200;

    Simulation simulation;
    SimulatedCluster cluster;
    SimulatedNetwork network;
    EventQueue events;
    TransferEngine engine;

    private ClientProcess retryingClient;

    @BeforeEach
    final void startDefaultCluster() {
        startCluster(Profile.createFixed(1));
    }

    @AfterEach
    final void checkRecovery() {
        simulation.healAll();
        simulation.checkWritesResume();
        simulation.pollUntil("payments-settle", engine::isSettled);
        simulation.checkConvergence();
    }

    /** Replaces the default cluster. */
    final void startCluster(Profile profile) {
        startCluster(profile, Release.CURRENT);
    }

    final void startCluster(Profile profile, Release release) {
        simulation = new Simulation(profile, createRandom(), release);
        cluster = simulation.cluster;
        network = cluster.network;
        events = simulation.context.events();
        engine = new TransferEngine(simulation.context, cluster, "engine", ClientOptions.DEFAULT);
        retryingClient = new ClientProcess(simulation.context, cluster, ClientOptions.DEFAULT);
        callWithRetries(
                new Command.GrantEpoch(SESSION.clientId(), 0, "nonce"),
                Sharding.getHomeShard(SESSION.clientId(), profile.shardCount()));
        callWithRetries(new Command.Open(SESSION), SHARD);
        simulation.operator.setSetting(Setting.LEADER_BALANCING, 0);
        commitPayments(1);
        events.runFor(500);
        assertThat(getReplica(cluster.getMetadata().getPlacement(SHARD).get(0)).isServing())
                .isTrue();
    }

    static SplittableRandom createRandom() {
        return new SplittableRandom(Long.getLong("simulator.scenarioSeed", 1));
    }

    final Replica getReplica(int nodeId) {
        return cluster.getNode(nodeId).findReplica(SHARD).orElseThrow();
    }

    final RaftLog getLog(int nodeId) {
        return getReplica(nodeId).getRaft().getLog();
    }

    final NodeStatus getStatus(int nodeId) {
        return cluster.getNode(nodeId).getProcess().getNode().getStatus();
    }

    final long getCount(Enum<?> event) {
        return simulation.context.coverage().getCount(event);
    }

    final void crashNodes(List<Integer> nodeIds) {
        nodeIds.forEach(nodeId -> cluster.getNode(nodeId).crash(SimulatedNode.CrashMode.POWER_LOSS));
    }

    final void startNodes(List<Integer> nodeIds) {
        nodeIds.forEach(nodeId -> cluster.getNode(nodeId).start());
    }

    /** Drops the vote requests of all nodes but {@code candidateIds}. */
    final ActiveFault restrictCandidates(List<Integer> candidateIds) {
        return network.dropPackets(packet ->
                packet.message() instanceof RaftMessage.VoteRequest && !candidateIds.contains(packet.senderId()));
    }

    /** Makes node 1 believe that node 5 is at its state limit, while the two exchange entries. */
    final ActiveFault reportFullState() {
        List<PeerMessage.Heartbeat> heartbeats = new ArrayList<>();
        ActiveFault interception = network.dropPackets(packet -> packet.senderId() == 5
                && packet.receiverId() == 1
                && packet.message() instanceof PeerMessage.Heartbeat heartbeat
                && heartbeats.add(heartbeat));
        simulation.waitUntil("heartbeat-sent", () -> !heartbeats.isEmpty());
        PeerMessage.Heartbeat sent = heartbeats.get(0);
        cluster.getNode(1)
                .getProcess()
                .getNode()
                .onPeerMessage(
                        5,
                        new PeerMessage.Heartbeat(
                                sent.diskPosition(),
                                sent.observedDiskPosition(),
                                sent.metadataVersion(),
                                sent.machineVersion(),
                                sent.health(),
                                StateGrowth.GROWING_RECORD.getMask(),
                                sent.wallMillis(),
                                sent.timing(),
                                sent.leaders(),
                                sent.load()));
        events.runFor(60);
        return interception;
    }

    final Payment createPayment(int shard) {
        return Payment.createDeposit(simulation.context, shard, PADDING_BYTES);
    }

    /** Commits {@code count} entries on every shard, through the production client. */
    final void commitPayments(int count) {
        for (int index = 0; index < count; index++) {
            for (int shard = 0; shard < cluster.getMetadata().shardCount(); shard++) {
                engine.submitPayment(createPayment(shard));
            }
            simulation.waitUntil("payment-commits", engine::isSettled);
        }
    }

    /** Sends one attempt to one node. */
    final CompletableFuture<Reply> sendCall(int nodeId, Request request) {
        CompletableFuture<Reply> reply = new CompletableFuture<>();
        SimulatedClientSocket socket =
                new SimulatedClientSocket(cluster, network.allocateClientId(), nodeId, (senderId, message) -> {
                    if (message instanceof Message.CallReply callReply) {
                        reply.complete(callReply.reply());
                    }
                });
        socket.sendToNode(new Message.Call(1, SHARD, request));
        return reply;
    }

    final Reply awaitReply(CompletableFuture<Reply> reply) {
        simulation.waitUntil("call-answered", reply::isDone);
        return reply.join();
    }

    final CompletableFuture<Reply> sendAppend(int nodeId, long sequence) {
        return sendCall(nodeId, createAppend(sequence));
    }

    final Request createAppend(long sequence) {
        return new Command.Append(RecordBatch.encode(SESSION, sequence, List.of(createPayment(SHARD))));
    }

    /** Commits sequence 1 on nodes 1, 2 and 3. Nodes 4 and 5 stay without it until the result is healed. */
    final ActiveFault commitOnBareMajority() {
        ActiveFault fault = network.dropPackets(
                packet -> packet.message() instanceof RaftMessage.AppendEntries && packet.receiverId() > 3);
        assertThat(awaitReply(sendAppend(1, 1))).isInstanceOf(Reply.Applied.class);
        return fault;
    }

    /** Like {@link #commitOnBareMajority}, but returns before a follower knows of the commit, and so before the reply. */
    final ActiveFault commitUnannounced(int holderCount) {
        ActiveFault fault = network.dropPackets(packet -> packet.message() instanceof RaftMessage.ResultQuery
                || (packet.message() instanceof RaftMessage.AppendEntries && packet.receiverId() > holderCount));
        long endOffset = getEndOffset();
        var unused = sendAppend(1, 1);
        simulation.waitUntil("record-commits", () -> getEndOffset() > endOffset);
        return fault;
    }

    static Request createResolve(long firstSequence, int count) {
        return new Command.Resolve(SESSION, firstSequence, count);
    }

    /** Resolves sequences 1 through {@code count}. */
    final List<RecordVerdict.Status> resolveSequences(int count) {
        Reply.Verdicts reply = (Reply.Verdicts) callWithRetries(createResolve(1, count), SHARD);
        return reply.verdicts().stream().map(RecordVerdict::status).toList();
    }

    final void trimBefore(long offset) {
        callWithRetries(
                new Command.SetCheckpoint(LedgerOperation.Credit.RELAY_CONSUMER, Command.SetCheckpoint.DELETE), SHARD);
        callWithRetries(new Command.Trim(offset), SHARD);
    }

    final long getEndOffset() {
        return cluster.getHistory(SHARD).getEndOffset();
    }

    /** Requires that each node refuses reads and Resolves for 10 seconds, which outlasts every recovery timeout. */
    final void checkServiceRefused(List<Integer> nodeIds) {
        for (long endMillis = events.getNowMillis() + 10_000; events.getNowMillis() < endMillis; ) {
            for (int nodeId : nodeIds) {
                for (Request request : List.of(new Request.Describe(), createResolve(1, 1))) {
                    assertThat(awaitReply(sendCall(nodeId, request)))
                            .isInstanceOfSatisfying(
                                    Reply.Failure.class,
                                    failure -> assertThat(failure.code())
                                            .isIn(ErrorCode.NO_QUORUM, ErrorCode.LEADER_CHANGED));
                }
            }
        }
    }

    final Reply callWithRetries(Request request, int shard) {
        CompletableFuture<Reply> reply = new CompletableFuture<>();
        retryingClient.core.call(shard, request, reply::complete);
        assertThat(awaitReply(reply)).isNotInstanceOf(Reply.Failure.class);
        return reply.join();
    }
}
