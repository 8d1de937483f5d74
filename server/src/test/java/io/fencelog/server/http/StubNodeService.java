package io.fencelog.server.http;

import io.fencelog.api.ErrorCode;
import io.fencelog.node.NodeStatus;
import io.fencelog.node.delivery.DeliveryStatus;
import io.fencelog.node.flow.FlowStatus;
import io.fencelog.node.membership.NodeCapacity;
import io.fencelog.node.metadata.Placement;
import io.fencelog.protocol.CallClass;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.Health;
import io.fencelog.protocol.KeyedAppends;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.protocol.RecordBatch;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.protocol.transport.TlsContexts;
import io.fencelog.replica.ReplicaStatus;
import io.fencelog.server.config.ClusterConfig;
import io.fencelog.server.config.Endpoints;
import io.fencelog.server.config.Limit;
import io.fencelog.server.config.NodeConfig;
import io.fencelog.server.config.PortReservation;
import io.fencelog.server.metrics.NodeMetrics;
import io.fencelog.server.security.Caller;
import io.fencelog.server.service.NodeService;
import io.fencelog.server.service.ServerStatus;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** A node behind a real HTTP listener that answers a call only when the test does, like a node whose loop is stuck. */
final class StubNodeService implements NodeService, AutoCloseable {
    final NodeMetrics metrics = new NodeMetrics();
    final BlockingQueue<Call> calls = new LinkedBlockingQueue<>();
    final BlockingQueue<Integer> submissionSizes = new LinkedBlockingQueue<>();

    /** While it is incomplete, each call blocks the thread that makes it. */
    volatile CompletableFuture<Void> callGate = CompletableFuture.completedFuture(null);

    /** Takes effect at the next {@link #publishStatus}. */
    Health health = Health.NORMAL;

    private final ClusterConfig config;
    private final List<NodeInfo> nodes;
    private final HttpListener listener;
    private volatile ServerStatus status;

    record Call(int shard, Request request, Consumer<Reply> callback) {
        long getSequence() {
            return new RecordBatch().wrap(((Command.Append) request).batch(), 0).getFirstSequence();
        }

        /** Answers an append with its sequence number as the offset, and the ledger's "ok" as the result. */
        void commitAppend() {
            byte[] result = {1, 0, 0};
            callback.accept(
                    request instanceof KeyedAppends batch
                            ? new Reply.Parts(
                                    Collections.nCopies(batch.getAppends().size(), new Reply.Applied(0, result)))
                            : new Reply.Applied(getSequence(), result));
        }

        void refuseWith(ErrorCode code) {
            callback.accept(new Reply.Failure(code, "refused by the test"));
        }
    }

    StubNodeService(Map<Limit, Integer> limits, NodeInfo... peers) throws IOException {
        Endpoints endpoints = PortReservation.reserveBlocks(1).getEndpoints();
        NodeConfig node = NodeConfig.of(1, endpoints, Path.of(".")).withProbePort(endpoints.peerPort());
        ClusterConfig limited = ClusterConfig.of("test", 1, 1, "ledger", List.of(node));
        for (Map.Entry<Limit, Integer> limit : limits.entrySet()) {
            limited = limited.withLimit(limit.getKey(), limit.getValue());
        }
        config = limited;
        nodes = Stream.concat(Stream.of(node.toNodeInfo()), Stream.of(peers)).toList();
        publishStatus(ServerStatus.Phase.RUNNING, 0, List.of());
        listener = HttpListener.start(this, metrics);
    }

    void publishStatus(ServerStatus.Phase phase, long loopLagMillis, List<ReplicaStatus> replicas) {
        ClusterMetadata metadata = Placement.createInitial("test", 1, 1, "ledger", nodes);
        status = new ServerStatus(
                new NodeStatus(
                        1,
                        health,
                        metadata,
                        DeliveryStatus.IDLE,
                        List.of(new FlowStatus(CallClass.APPEND, 4096, 500)),
                        0,
                        0,
                        0,
                        0,
                        List.of(),
                        List.of(),
                        replicas,
                        false,
                        NodeCapacity.UNKNOWN),
                health,
                phase,
                loopLagMillis,
                0);
    }

    Call takeCall() throws InterruptedException {
        return Objects.requireNonNull(calls.poll(30, TimeUnit.SECONDS), "no call within 30 s");
    }

    /** Returns a connection that runs on the calling thread. */
    EmbeddedChannel openEmbeddedChannel() {
        return listener.openEmbeddedChannel();
    }

    RawHttpConnection openConnection() throws IOException {
        return new RawHttpConnection(getNodeConfig().listen().httpPort());
    }

    @Override
    public void submitCalls(List<Submission> submissions, Caller caller) {
        submissionSizes.add(submissions.size());
        submissions.forEach(call -> calls.add(new Call(call.shard(), call.request(), call.callback())));
        callGate.join();
    }

    @Override
    public ServerStatus getStatus() {
        return status;
    }

    @Override
    public void probeDisk() {
        // The stub has no disk.
    }

    @Override
    public ClusterConfig getConfig() {
        return config;
    }

    @Override
    public NodeConfig getNodeConfig() {
        return config.getNode(1);
    }

    @Override
    public TlsContexts getTls() {
        return null;
    }

    @Override
    public void close() {
        listener.close();
    }
}
