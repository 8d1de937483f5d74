package io.fencelog.server;

import io.fencelog.api.ErrorCode;
import io.fencelog.api.StateMachine;
import io.fencelog.node.Node;
import io.fencelog.node.call.Archive;
import io.fencelog.node.core.ReplicaSet;
import io.fencelog.node.enrollment.PeerAdmission;
import io.fencelog.node.flow.CallLimits;
import io.fencelog.node.membership.NodeObservation;
import io.fencelog.node.startup.NodeEnvironment;
import io.fencelog.node.startup.StartupMonitor;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.ReplicatedFormat;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.TimeSource;
import io.fencelog.protocol.transport.TlsContexts;
import io.fencelog.replica.core.ReplicaMetrics;
import io.fencelog.replica.core.Tuning;
import io.fencelog.server.config.ClusterConfig;
import io.fencelog.server.config.Limit;
import io.fencelog.server.config.NodeConfig;
import io.fencelog.server.http.ChangeGuard;
import io.fencelog.server.net.CallAuthorizer;
import io.fencelog.server.net.ClientTransport;
import io.fencelog.server.net.ConnectionLimit;
import io.fencelog.server.net.InProcessCalls;
import io.fencelog.server.net.NodeLoop;
import io.fencelog.server.net.PeerTransport;
import io.fencelog.server.net.Sockets;
import io.fencelog.server.security.AuditLog;
import io.fencelog.server.security.Caller;
import io.fencelog.server.service.NodeService;
import io.fencelog.server.service.ServerStatus;
import io.fencelog.server.service.ServerStatus.Phase;
import io.fencelog.storage.Storage;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The part of a server that lives on the event loop: the node, its sockets and its published status. */
final class NodeRuntime implements NodeService {
    private static final int MIN_STATUS_INTERVAL_MILLIS = 50;
    private static final int MAX_STATUS_INTERVAL_MILLIS = 200;

    /** A status is slow to collect with many replicas, and on cold code. The next one waits this many times as long. */
    private static final int STATUS_DELAY_FACTOR = 50;

    private static final long MIN_PEER_BUFFER_BYTES = 8 << 20;
    private static final long MAX_PEER_BUFFER_BYTES = 64 << 20;

    /** Twice the interval at which a node polls each replica of the metadata shard. */
    private static final int PEER_IDLE_TIMEOUT_MILLIS = 10_000;

    /** Ends the wait when no other node can take over, as when the whole cluster stops. */
    private static final int LEADER_TRANSFER_TIMEOUT_MILLIS = 1000;

    /** Lets clients learn the new leaders, and lets the replies to forwarded calls return. */
    private static final int DRAIN_MILLIS = 100;

    /**
     * How long a node that has read its WAL but cannot load its replicas still answers its peers from that WAL. A bare majority
     * awaits that answer for as long as a supervisor restarts the node.
     */
    private static final int FAILED_START_DELAY_MILLIS = 2000;

    private final ClusterConfig config;
    private final NodeConfig nodeConfig;
    private final @Nullable TlsContexts tls;
    private final Tuning tuning;
    private final NodeLoop loop;
    private final NodeDriver driver;
    private final @Nullable ApplyPool applyPool;
    private final Sockets sockets;
    private final PeerTransport peers;
    private final CallAuthorizer authorizer;
    private final ClientTransport clients;
    private final InProcessCalls inProcessCalls;
    private final StatusPublisher status;
    private final AtomicBoolean probeQueued = new AtomicBoolean();
    private volatile @Nullable Storage openedStorage;
    private volatile Phase phase = Phase.STARTING;

    NodeRuntime(
            ClusterConfig config,
            NodeConfig nodeConfig,
            ServerOptions options,
            @Nullable TlsContexts tls,
            AuditLog auditLog,
            NodeLoop loop,
            @Nullable ApplyPool applyPool) {
        this.config = config;
        this.nodeConfig = nodeConfig;
        this.tls = tls;
        this.loop = loop;
        tuning = config.createTuning(options.heapBytes());
        status = new StatusPublisher(nodeConfig.id(), config.createSeedMetadata(), TimeSource.SYSTEM);
        driver = new NodeDriver(loop, tuning, status);
        this.applyPool = applyPool;
        sockets = new Sockets(loop, config.clusterId(), nodeConfig.id(), tls);
        long peerBufferBytes =
                Math.max(MIN_PEER_BUFFER_BYTES, Math.min(MAX_PEER_BUFFER_BYTES, options.heapBytes() / 32));
        peers = new PeerTransport(
                sockets,
                driver,
                new PeerTransport.Options(
                        new ConnectionLimit(ConnectionLimit.Port.PEER, config),
                        peerBufferBytes,
                        4 * tuning.quorumTimeoutMillis(),
                        PEER_IDLE_TIMEOUT_MILLIS + tuning.heartbeatMillis()));
        authorizer = new CallAuthorizer(config, TimeSource.SYSTEM, auditLog, loop, sockets::mayBeRevoked);
        authorizer.setNodeSource(() -> getStatus().node().metadata().nodes());
        clients = new ClientTransport(sockets, driver, authorizer, config, TimeSource.SYSTEM, options.replyFilter());
        inProcessCalls = new InProcessCalls(loop, driver, authorizer, config);
    }

    void setChangeGuard(ChangeGuard guard) {
        authorizer.setChangeCheck(guard::findRefusal);
    }

    /** Binds both ports. Clients wait in the kernel's backlog until {@link #startNode} is done. */
    void bindPorts(InetAddress address) throws IOException {
        clients.listen(new InetSocketAddress(address, nodeConfig.listen().clientPort()));
        peers.listen(new InetSocketAddress(address, nodeConfig.listen().peerPort()));
        loop.executeGuarded(peers::startReportingWalRead);
    }

    /** Recovers the node and blocks until it runs. Meanwhile the loop only polls the peers: storage posts no callback before the first tick. */
    void startNode(
            Storage storage,
            Supplier<StateMachine> stateMachines,
            ReplicaMetrics metrics,
            @Nullable Archive archive,
            Executor recoveryExecutor,
            int recoveryThreadCount)
            throws IOException {
        ClusterMetadata seedMetadata = config.createSeedMetadata();
        SplittableRandom random = new SplittableRandom(new SecureRandom().nextLong());
        PeerAdmission admission = PeerAdmission.load(nodeConfig.id(), seedMetadata, storage, TimeSource.SYSTEM, random);

        loop.executeGuarded(() -> peers.setAdmission(admission));
        openedStorage = storage;
        NodeEnvironment environment = new NodeEnvironment(
                storage,
                applyPool,
                recoveryThreadCount,
                peers,
                admission,
                TimeSource.SYSTEM,
                random,
                stateMachines,
                metrics,
                new CallLimits.Reads(config.getLimit(Limit.MAX_READS_IN_FLIGHT), config.getLimit(Limit.MAX_READ_BYTES)),
                archive,
                this::onMetadata,
                ReplicatedFormat.CURRENT);

        StartupMonitor monitor = new StartupMonitor(nodeConfig.id(), seedMetadata, environment);
        loop.executeGuarded(() -> {
            peers.updateMetadata(monitor.getMetadata());
            driver.startMonitor(monitor);
            peers.startAccepting();
        });
        Node node;
        try {
            checkConfiguration(monitor.getMetadata());
            node = BackgroundThreads.awaitResult(BackgroundThreads.runStep(
                    () -> new Node(nodeConfig.id(), seedMetadata, tuning, environment, recoveryExecutor),
                    Runnable::run));
        } catch (IOException | RuntimeException e) {
            new CompletableFuture<Void>()
                    .completeOnTimeout(null, FAILED_START_DELAY_MILLIS, TimeUnit.MILLISECONDS)
                    .join();
            throw e;
        }
        BackgroundThreads.awaitResult(CompletableFuture.runAsync(() -> runNode(node), loop));
    }

    /** Moves this node's leaders away, and blocks until clients no longer depend on it. */
    void drainNode() {
        CompletableFuture<Void> drained = new CompletableFuture<>();
        loop.executeGuarded(() -> {
            phase = Phase.STOPPING;
            publishStatus();
            driver.getNode().beginShutdown();
            awaitLeaderTransfers(drained);
        });
        drained.completeOnTimeout(null, LEADER_TRANSFER_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
                .join();
    }

    @Override
    public void submitCalls(List<Submission> calls, Caller caller) {
        if (phase == Phase.STARTING) {
            Reply refusal = new Reply.Failure(ErrorCode.UNAVAILABLE, "node " + nodeConfig.id() + " is starting");
            calls.forEach(call -> call.callback().accept(refusal));
        } else {
            inProcessCalls.submitCalls(calls, caller);
        }
    }

    @Override
    public ServerStatus getStatus() {
        return status.getStatus().withTlsProblem(tls == null ? null : tls.findProblem());
    }

    @Override
    public void probeDisk() {
        Storage storage = openedStorage;
        if (storage != null && phase != Phase.STARTING && probeQueued.compareAndSet(false, true)) {
            loop.executeGuarded(() -> {
                probeQueued.set(false);
                NodeObservation.probeDisk(storage);
            });
        }
    }

    @Override
    public ClusterConfig getConfig() {
        return config;
    }

    @Override
    public NodeConfig getNodeConfig() {
        return nodeConfig;
    }

    @Override
    public @Nullable TlsContexts getTls() {
        return tls;
    }

    private void runNode(Node node) {
        driver.start(node);
        phase = Phase.RUNNING;
        repeatStatus();
        sockets.startAccepting();
    }

    /** Applying the log with another state machine would give wrong results. */
    private void checkConfiguration(ClusterMetadata metadata) {
        if (!metadata.stateMachine().equals(config.stateMachine()) || metadata.shardCount() != config.shards()) {
            throw new IllegalArgumentException(
                    "the cluster was created with stateMachine=%s and shards=%d, but the configuration has stateMachine=%s and shards=%d"
                            .formatted(
                                    metadata.stateMachine(),
                                    metadata.shardCount(),
                                    config.stateMachine(),
                                    config.shards()));
        }
    }

    private void onMetadata(ClusterMetadata metadata) {
        checkConfiguration(metadata);
        // During start-up, this method runs on another thread.
        loop.executeGuarded(() -> peers.updateMetadata(metadata));
    }

    void allowPollingWhile(BooleanSupplier condition) {
        loop.allowPollingWhile(condition);
    }

    private void repeatStatus() {
        long startNanos = System.nanoTime();
        publishStatus();
        long delayMillis = TimeUnit.NANOSECONDS.toMillis(STATUS_DELAY_FACTOR * (System.nanoTime() - startNanos));
        // A status delays every request behind it.
        long minDelayMillis = driver.isLoaded() ? MAX_STATUS_INTERVAL_MILLIS : MIN_STATUS_INTERVAL_MILLIS;
        long maxDelayMillis = (long) MAX_STATUS_INTERVAL_MILLIS
                * ReplicaSet.computeSweepFactor(driver.getNode().getReplicas().size());
        loop.schedule(
                () -> loop.runGuarded(this::repeatStatus),
                Math.max(minDelayMillis, Math.min(maxDelayMillis, delayMillis)),
                TimeUnit.MILLISECONDS);
    }

    private void publishStatus() {
        status.publishStatus(driver.getNode().getStatus(), phase, clients.getConnectionCount());
    }

    private void awaitLeaderTransfers(CompletableFuture<Void> drained) {
        if (driver.getNode().isLeadingAnyShard()) {
            loop.schedule(
                    () -> loop.runGuarded(() -> awaitLeaderTransfers(drained)),
                    Node.TICK_MILLIS,
                    TimeUnit.MILLISECONDS);
        } else {
            drained.completeOnTimeout(null, DRAIN_MILLIS, TimeUnit.MILLISECONDS);
        }
    }
}
