package io.fencelog.testkit;

import io.fencelog.api.StateMachine;
import io.fencelog.client.ClientBuilder;
import io.fencelog.client.FencelogClient;
import io.fencelog.client.FencelogTransport;
import io.fencelog.client.admin.ClusterAdmin;
import io.fencelog.node.NodeStatus;
import io.fencelog.node.generation.GenerationPlanner;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.protocol.Reply;
import io.fencelog.replica.ReplicaRole;
import io.fencelog.replica.ReplicaStatus;
import io.fencelog.replica.core.Tuning;
import io.fencelog.server.ClusterInitializer;
import io.fencelog.server.FencelogServer;
import io.fencelog.server.ServerOptions;
import io.fencelog.server.config.ClusterConfig;
import io.fencelog.server.config.Endpoints;
import io.fencelog.server.config.NodeConfig;
import io.fencelog.server.config.PortReservation;
import io.fencelog.server.config.TuningKey;
import io.fencelog.server.recovery.OnlineRecovery;
import io.fencelog.server.service.NodeService;
import io.fencelog.server.status.ExpectedCluster;
import io.fencelog.server.status.StatusClient;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Queue;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the production server on free loopback ports and a temporary directory. Nodes are numbered from 1. Thread-safe,
 * except that one node is started and stopped by one thread at a time.
 *
 * <pre>{@code
 * try (EmbeddedCluster cluster = EmbeddedCluster.builder().stateMachine("ledger").start();
 *         FencelogClient client = FencelogClient.builder().servers(cluster.getServers()).clientId("test").connect()) {
 *     cluster.dropNextCommitReply();
 *     ...
 * }
 * }</pre>
 */
public final class EmbeddedCluster implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(EmbeddedCluster.class);
    private static final long NODE_HEAP_BYTES = 64 << 20;
    private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(60);
    private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(5);

    private final Path directory;
    private final Map<Integer, FencelogServer> servers = new ConcurrentHashMap<>();
    private final Queue<CompletableFuture<Void>> pendingDrops = new ConcurrentLinkedQueue<>();
    private final AtomicReference<Throwable> fatalError = new AtomicReference<>();
    private final List<PortReservation> reservations;
    private volatile ClusterConfig config;

    private EmbeddedCluster(Path directory, List<PortReservation> reservations, ClusterConfig config) {
        this.directory = directory;
        this.reservations = reservations;
        this.config = config;
    }

    /** Returns a builder for 3 nodes and 2 shards of the {@code log} state machine. */
    public static Builder builder() {
        return new Builder();
    }

    public ClusterConfig getConfig() {
        return config;
    }

    /** Returns the client addresses of all nodes, as {@code HOST:PORT,...}. */
    public String getServers() {
        return config.nodes().stream().map(node -> getServer(node.id())).collect(Collectors.joining(","));
    }

    /** Connects a transport with default options to all nodes. The caller closes it. */
    public FencelogTransport connectTransport() {
        return FencelogClient.builder().servers(getServers()).connectTransport();
    }

    /** Returns the client address of one node, as {@code HOST:PORT}. */
    public String getServer(int nodeId) {
        Endpoints endpoints = config.getNode(nodeId).advertised();
        return endpoints.host() + ":" + endpoints.clientPort();
    }

    /** Returns the base of a node's HTTP interface, without a trailing slash. */
    public URI getHttpUri(int nodeId) {
        NodeConfig node = config.getNode(nodeId);
        return URI.create((node.tls() == null ? "http://" : "https://")
                + node.advertised().host() + ":" + node.advertised().httpPort());
    }

    /** Returns the status and the in-process calls of a running node. */
    public NodeService getService(int nodeId) {
        return checkRunning(nodeId, servers.get(nodeId)).getService();
    }

    /** Waits until a running node leads {@code shard}, and returns its ID. */
    public int awaitLeader(int shard) {
        awaitCurrentStatus();
        return awaitValue("a leader of shard " + shard, () -> findLeader(shard)).leader();
    }

    /** Waits until every shard has a leader that all of its running replicas follow as voters, with none of them recovering. */
    public void awaitReady() {
        awaitCurrentStatus();
        for (int index = ClusterMetadata.METADATA_SHARD; index < config.shards(); index++) {
            int shard = index;
            awaitValue(
                    "shard " + shard + " to be ready",
                    () -> findLeader(shard).filter(this::hasAllRunningVoters).filter(this::isFollowed));
        }
    }

    /**
     * Drops the next reply that tells a Java client that its append committed, so the client must retry or resolve.
     *
     * @return completes when the reply has been dropped
     */
    public CompletableFuture<Void> dropNextCommitReply() {
        CompletableFuture<Void> dropped = new CompletableFuture<>();
        pendingDrops.add(dropped);
        // The caller's continuations may crash a node, so they must not run on its event loop.
        return dropped.thenRunAsync(() -> {});
    }

    /** Crashes the leader of {@code shard}, and returns its node ID. */
    public int crashLeader(int shard) {
        int nodeId = awaitLeader(shard);
        crashNode(nodeId);
        return nodeId;
    }

    /** Stops a node at once, without a leader transfer or any further reply. Its data directory stays. */
    public void crashNode(int nodeId) {
        checkRunning(nodeId, servers.remove(nodeId)).crash();
    }

    /** Stops a node gracefully, as SIGTERM does. */
    public void stopNode(int nodeId) {
        checkRunning(nodeId, servers.remove(nodeId)).close();
    }

    /** Starts a stopped node. It catches up in the background; {@link #awaitReady} waits for that. */
    public void startNode(int nodeId) throws IOException {
        checkStopped(nodeId);
        CompletableFuture<Void> failed = new CompletableFuture<>();
        Consumer<Throwable> fatalErrorHandler = cause -> {
            LOG.error("node {} failed and is being stopped", nodeId, cause);
            fatalError.compareAndSet(null, cause);
            failed.complete(null);
        };
        FencelogServer server = FencelogServer.start(
                config,
                config.getNode(nodeId),
                new ServerOptions(NODE_HEAP_BYTES, fatalErrorHandler, this::shouldDeliver));
        servers.put(nodeId, server);
        failed.thenRunAsync(() -> {
            servers.remove(nodeId, server);
            server.crash();
        });
    }

    /** Crashes a node if it is running, and starts it again. */
    public void restartNode(int nodeId) throws IOException {
        if (servers.containsKey(nodeId)) {
            crashNode(nodeId);
        }
        startNode(nodeId);
    }

    /** Deletes the data directory of a stopped node. */
    public void wipeNode(int nodeId) throws IOException {
        checkStopped(nodeId);
        FileUtils.deleteDirectory(config.getNode(nodeId).dataDirectory().toFile());
    }

    /** Does what {@code fencelog confirm-copy} does, with the stopped nodes as lost. Returns the new generation. */
    public long confirmCopy() throws IOException, InterruptedException {
        return startGeneration(true);
    }

    /** Does what {@code fencelog unsafe-recover --all-shards} does, as {@link #confirmCopy} does. */
    public long recoverUnsafely() throws IOException, InterruptedException {
        return startGeneration(false);
    }

    /** Does what {@code fencelog keys reconcile} does, which opens the shards that a recovery or a restore has closed. The stopped nodes count as lost. */
    public void reconcileKeys() {
        ClientBuilder builder = FencelogClient.builder().servers(getServers()).deadline(WAIT_TIMEOUT);
        Optional.ofNullable(config.nodes().get(0).tls())
                .ifPresent(tls -> builder.tls(tls.ca(), tls.certificate(), tls.key()));
        try (FencelogTransport transport = builder.connectTransport()) {
            for (int shard = 0; shard < config.shards(); shard++) {
                new ClusterAdmin(transport)
                        .openShard(shard, transport.describe(shard).join().generation(), 0, findStoppedIds())
                        .join();
            }
        }
    }

    /** Starts a further node on an empty directory. It hosts nothing until an administrator adds it to the cluster. */
    public NodeConfig startNewNode() throws IOException {
        NodeConfig node = createNode(directory, reservations, config.nodes().size() + 1)
                .withTls(config.nodes().get(0).tls());
        config = config.withNodes(
                Stream.concat(config.nodes().stream(), Stream.of(node)).toList());
        startNode(node.id());
        return node;
    }

    /** Stops all nodes and deletes their data. Throws {@link IllegalStateException} if a node had a fatal error. */
    @Override
    public void close() throws IOException {
        servers.values().forEach(FencelogServer::crash);
        servers.clear();
        releaseResources(directory, reservations);
        checkNoFatalError();
    }

    private Set<Integer> findStoppedIds() {
        return config.nodes().stream()
                .map(NodeConfig::id)
                .filter(nodeId -> !servers.containsKey(nodeId))
                .collect(Collectors.toSet());
    }

    private long startGeneration(boolean wholeCopy) throws IOException, InterruptedException {
        Set<Integer> stoppedIds = findStoppedIds();
        awaitCurrentStatus();
        awaitValue(
                "the running replicas to notice the stopped nodes",
                () -> Optional.of(stoppedIds).filter(this::hasNoObsoleteLeader));
        OnlineRecovery recovery = new OnlineRecovery(
                new StatusClient(config.nodes().get(0).tls(), WAIT_TIMEOUT),
                new ExpectedCluster(config.clusterId(), null),
                config.createSeedMetadata().nodes(),
                WAIT_TIMEOUT,
                LOG::info);
        GenerationPlanner.Plan plan =
                recovery.createPlan(new GenerationPlanner.Decision(Set.of(), stoppedIds, wholeCopy));
        if (plan.chosen().isEmpty()) {
            throw new IllegalStateException("every shard has a trusted majority");
        }
        recovery.executePlan(plan);
        return plan.generation();
    }

    /** A replica refuses a new generation while it follows a leader, and names one for a timeout after the loss of the majority. */
    private boolean hasNoObsoleteLeader(Set<Integer> stoppedIds) {
        return servers.values().stream()
                .flatMap(server -> server.getService().getStatus().node().replicas().stream())
                .filter(replica -> 2
                                * replica.voters().stream()
                                        .filter(stoppedIds::contains)
                                        .count()
                        >= Math.max(1, replica.voters().size()))
                .allMatch(replica -> replica.leader() == NodeInfo.NO_NODE);
    }

    /**
     * Waits until each running node has collected a status since this call began. That takes two publications, because the first
     * may have been under way. A node that is stalled for {@link #STATUS_TIMEOUT} keeps its old status.
     */
    @SuppressWarnings("ReferenceEquality") // An idle node publishes equal statuses.
    private void awaitCurrentStatus() {
        for (int round = 0; round < 2; round++) {
            Map<FencelogServer, NodeStatus> previousStatuses = servers.values().stream()
                    .collect(Collectors.toMap(
                            server -> server,
                            server -> server.getService().getStatus().node()));
            Polling.pollCondition(
                    () -> servers.values().stream()
                            .allMatch(server -> server.getService().getStatus().node() != previousStatuses.get(server)),
                    STATUS_TIMEOUT);
        }
    }

    private boolean shouldDeliver(Reply reply) {
        CompletableFuture<Void> drop = reply instanceof Reply.Applied ? pendingDrops.poll() : null;
        return drop == null || !drop.complete(null);
    }

    private Optional<ReplicaStatus> findLeader(int shard) {
        return servers.values().stream()
                .flatMap(server -> findReplica(server, shard).stream())
                .filter(replica -> replica.role() == ReplicaRole.LEADER)
                .max(Comparator.comparingLong(ReplicaStatus::term));
    }

    /** After a recovery, the placement has nodes that are not voters yet. */
    private boolean hasAllRunningVoters(ReplicaStatus leader) {
        return servers.values().stream()
                .map(server -> server.getService().getStatus().node().metadata())
                .max(Comparator.comparingLong(ClusterMetadata::version))
                .stream()
                .flatMap(metadata -> metadata.getPlacement(leader.shard()).stream())
                .filter(servers::containsKey)
                .allMatch(leader.voters()::contains);
    }

    private boolean isFollowed(ReplicaStatus leader) {
        return leader.voters().stream()
                .map(servers::get)
                .filter(Objects::nonNull)
                .allMatch(server -> server.getService().getStatus().health().isReady()
                        && findReplica(server, leader.shard())
                                .filter(replica -> replica.leader() == leader.leader()
                                        && replica.voters().equals(leader.voters())
                                        && replica.role() != ReplicaRole.RECOVERING)
                                .isPresent());
    }

    private static Optional<ReplicaStatus> findReplica(FencelogServer server, int shard) {
        return server.getService().getStatus().node().replicas().stream()
                .filter(replica -> replica.shard() == shard)
                .findFirst();
    }

    private <T> T awaitValue(String description, Supplier<Optional<T>> source) {
        return Polling.awaitValue(
                WAIT_TIMEOUT,
                () -> description + "; status: "
                        + servers.values().stream()
                                .map(server -> server.getService().getStatus())
                                .toList(),
                () -> {
                    checkNoFatalError();
                    return source.get();
                });
    }

    private void checkNoFatalError() {
        Throwable cause = fatalError.get();
        if (cause != null) {
            throw new IllegalStateException("a node stopped after a fatal error: " + cause, cause);
        }
    }

    private void checkStopped(int nodeId) {
        if (servers.containsKey(nodeId)) {
            throw new IllegalStateException("node " + nodeId + " is running; stop it first");
        }
    }

    private static FencelogServer checkRunning(int nodeId, @Nullable FencelogServer server) {
        if (server == null) {
            throw new IllegalStateException("node " + nodeId + " is not running");
        }
        return server;
    }

    private static NodeConfig createNode(Path directory, List<PortReservation> reservations, int nodeId)
            throws IOException {
        PortReservation ports = PortReservation.reserveBlocks(1);
        reservations.add(ports);
        return NodeConfig.of(
                nodeId,
                ports.getEndpoints(),
                directory.resolve("node-" + nodeId).resolve("data"));
    }

    private static void releaseResources(Path directory, List<PortReservation> reservations) throws IOException {
        for (PortReservation reservation : reservations) {
            reservation.close();
        }
        FileUtils.deleteDirectory(directory.toFile());
    }

    /** The size and configuration of an embedded cluster. */
    public static final class Builder {
        private static final int MAX_DEFAULT_REPLICAS = 5;

        private int nodeCount = 3;
        private int shardCount = 2;
        private OptionalInt replicaCount = OptionalInt.empty();
        private String stateMachine = "log";
        private UnaryOperator<ClusterConfig> customizer = UnaryOperator.identity();

        private Builder() {}

        public Builder nodes(int count) {
            nodeCount = count;
            return this;
        }

        public Builder shards(int count) {
            shardCount = count;
            return this;
        }

        /** Defaults to the node count, and at most 5. */
        public Builder replicas(int count) {
            replicaCount = OptionalInt.of(count);
            return this;
        }

        /** Selects {@code log} or {@code ledger}. */
        public Builder stateMachine(String name) {
            stateMachine = name;
            return this;
        }

        /** Selects a public class with a public no-argument constructor. */
        public Builder stateMachine(Class<? extends StateMachine> type) {
            return stateMachine(type.getName());
        }

        /** Changes the generated configuration, for example to set limits or TLS files. */
        public Builder configure(UnaryOperator<ClusterConfig> customizer) {
            this.customizer = customizer;
            return this;
        }

        /** Starts the cluster, and returns when every shard serves. */
        public EmbeddedCluster start() throws IOException {
            Path directory = Files.createTempDirectory("fencelog-");
            List<PortReservation> reservations = new CopyOnWriteArrayList<>();
            EmbeddedCluster cluster = null;
            try {
                cluster = new EmbeddedCluster(
                        directory, reservations, customizer.apply(createConfig(directory, reservations)));
                List<Integer> nodeIds =
                        cluster.config.nodes().stream().map(NodeConfig::id).toList();
                ClusterInitializer.initialize(cluster.config, nodeIds);
                for (int nodeId : nodeIds) {
                    cluster.startNode(nodeId);
                }
                cluster.awaitReady();
                return cluster;
            } catch (IOException | RuntimeException e) {
                if (cluster != null) {
                    cluster.servers.values().forEach(FencelogServer::crash);
                }
                releaseResources(directory, reservations);
                throw e;
            }
        }

        /** Timeouts are longer than in production, because all nodes share a JVM on a possibly busy machine. */
        private ClusterConfig createConfig(Path directory, List<PortReservation> reservations) throws IOException {
            List<NodeConfig> nodes = new ArrayList<>();
            for (int nodeId = 1; nodeId <= nodeCount; nodeId++) {
                nodes.add(createNode(directory, reservations, nodeId));
            }
            int replicas = replicaCount.orElse(Math.min(nodeCount, MAX_DEFAULT_REPLICAS));
            return ClusterConfig.of("embedded-" + UUID.randomUUID(), shardCount, replicas, stateMachine, nodes)
                    .withTuning(TuningKey.FAILURE_TIMEOUT_MILLIS, 400)
                    .withTuning(TuningKey.QUORUM_TIMEOUT_MILLIS, 800)
                    .withTuning(
                            TuningKey.MAX_STATE_BYTES,
                            Tuning.getMaxStateBytes(Runtime.getRuntime().maxMemory() / nodeCount));
        }
    }
}
