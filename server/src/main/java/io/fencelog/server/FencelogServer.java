package io.fencelog.server;

import io.fencelog.api.StateMachine;
import io.fencelog.protocol.TimeSource;
import io.fencelog.protocol.transport.TlsContexts;
import io.fencelog.server.config.ClusterConfig;
import io.fencelog.server.config.NodeConfig;
import io.fencelog.server.http.HttpListener;
import io.fencelog.server.metrics.NodeMetrics;
import io.fencelog.server.net.IoThreads;
import io.fencelog.server.net.NodeLoop;
import io.fencelog.server.security.AuditLog;
import io.fencelog.server.service.NodeService;
import io.fencelog.storage.DiskStorage;
import io.fencelog.storage.disk.Disk;
import io.fencelog.storage.disk.LocalDisk;
import io.fencelog.storage.file.StorageExecutors;
import io.fencelog.storage.file.StorageOptions;
import java.io.IOException;
import java.net.InetAddress;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One running node: its event loop, storage threads and listeners. */
public final class FencelogServer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(FencelogServer.class);
    private static final int MAX_RECOVERY_THREADS = 8;

    private final NodeRuntime runtime;

    /** Closed from first to last: listeners, then storage, then the threads that storage needs to close. */
    private final Deque<AutoCloseable> resources;

    private final AtomicBoolean stopped = new AtomicBoolean();

    private FencelogServer(NodeRuntime runtime, Deque<AutoCloseable> resources) {
        this.runtime = runtime;
        this.resources = resources;
    }

    /**
     * Starts a node, and returns once it has recovered its data directory. A failure leaves nothing open.
     *
     * @throws IOException if a port is in use, or the data directory is locked or belongs to another node or cluster
     */
    public static FencelogServer start(ClusterConfig config, NodeConfig node, ServerOptions options)
            throws IOException {
        Deque<AutoCloseable> resources = new ArrayDeque<>();
        try {
            long startNanos = System.nanoTime();
            NodeRuntime runtime = startRuntime(config, node, options, resources);
            LOG.info(
                    "node {} of cluster {} started in {} ms: {}, dataDirectory={}, tls={}",
                    node.id(),
                    config.clusterId(),
                    TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos),
                    node.listen(),
                    node.dataDirectory(),
                    node.tls() != null);
            return new FencelogServer(runtime, resources);
        } catch (IOException | RuntimeException e) {
            closeResources(resources);
            throw e;
        }
    }

    public NodeService getService() {
        return runtime;
    }

    /** Lets a busy event loop poll instead of sleeping, while {@code hasOwnProcessor} holds. */
    void allowPollingWhile(BooleanSupplier hasOwnProcessor) {
        runtime.allowPollingWhile(hasOwnProcessor);
    }

    /** Transfers this node's leaders to other nodes, then stops it. */
    @Override
    public void close() {
        if (stopped.compareAndSet(false, true)) {
            LOG.info(
                    "node {} is transferring its leaders and stopping",
                    runtime.getNodeConfig().id());
            runtime.drainNode();
            closeResources(resources);
        }
    }

    /** Stops at once, with no leader transfer and no further reply. Peers and clients see it as a killed process. */
    public void crash() {
        if (stopped.compareAndSet(false, true)) {
            closeResources(resources);
        }
    }

    /** Reads the write-ahead log, loads the network classes and starts HTTP in parallel, then recovers the shards. */
    private static NodeRuntime startRuntime(
            ClusterConfig config, NodeConfig node, ServerOptions options, Deque<AutoCloseable> resources)
            throws IOException {
        InetAddress address = ListenerSecurity.resolveListenAddress(config, node);
        Supplier<StateMachine> stateMachines = StateMachines.loadFactory(config);
        BackgroundThreads threads = new BackgroundThreads(node.id(), options.fatalErrorHandler());
        resources.push(threads);
        CompletableFuture<NodeLoop> loop = threads.startStep(
                "start-loop",
                () -> new NodeLoop(
                        "loop-" + node.id(),
                        IoThreads.getThreadCount(options.processorCount(), node.tls() != null),
                        options.fatalErrorHandler()));
        NodeMetrics metrics = new NodeMetrics();
        StorageOptions storageOptions =
                config.createStorageOptions(options.heapBytes()).withDiskNodeCount(options.processNodeCount());
        StorageExecutors executors = threads.createStorageExecutors(
                task -> loop.join().executeGuarded(task), () -> loop.join().isHalted());
        Disk localDisk = new LocalDisk(node.dataDirectory());
        Disk disk = config.faultInjection() ? new SlowDisk(localDisk, node) : localDisk;
        CompletableFuture<DiskStorage> storage = threads.startStep(
                "start-storage",
                () -> DiskStorage.open(
                        disk, config.clusterId(), node.id(), storageOptions, executors, TimeSource.SYSTEM));
        resources.push(() -> closeIfStarted(storage));
        if (disk instanceof SlowDisk slowDisk) {
            threads.repeatTask("disk-delay", slowDisk::reloadControls, SlowDisk.POLL_MILLIS);
            resources.push(slowDisk::disableFaults);
        }
        resources.push(() -> loop.join().stop());

        CompletableFuture<Optional<ServerArchive>> archive =
                threads.startStep("start-archive", () -> ServerArchive.open(config, options, threads, loop.join()));
        resources.push(() -> closeIfStarted(archive.thenApply(Optional::orElseThrow)));

        TlsContexts tls = ListenerSecurity.loadTls(node, threads);
        AuditLog auditLog = new AuditLog(node.dataDirectory(), threads.createSerialExecutor("audit"));
        NodeRuntime runtime = new NodeRuntime(
                config,
                node,
                options,
                tls,
                auditLog,
                BackgroundThreads.awaitResult(loop),
                ApplyPool.create(threads, options.processorCount(), BackgroundThreads.awaitResult(loop)::wakeUp));
        metrics.setLoopTimes(loop.join().getTimes(), loop.join().getIoThreads().getTimes());
        CompletableFuture<HttpListener> http =
                threads.startStep("start-http", () -> HttpListener.start(runtime, metrics));
        resources.push(() -> closeIfStarted(http));
        runtime.bindPorts(address);

        int threadCount = Math.min(MAX_RECOVERY_THREADS, options.processorCount());
        ExecutorService recoveryExecutor =
                Executors.newFixedThreadPool(threadCount, threads.createThreadFactory("recovery"));
        try {
            DiskStorage openedStorage = BackgroundThreads.awaitResult(storage);
            openedStorage.getScheduler().commits.setSyncListener(metrics::recordSyncLatency);
            metrics.setDiskMeter(openedStorage.getMeter());
            auditLog.fillReserve();
            LOG.info(
                    "node {} has read its write-ahead log, and is loading replicaCount={}",
                    node.id(),
                    openedStorage.getShards().size());
            runtime.startNode(
                    openedStorage,
                    stateMachines,
                    metrics,
                    BackgroundThreads.awaitResult(archive)
                            .map(ServerArchive::archive)
                            .orElse(null),
                    recoveryExecutor,
                    threadCount);
        } finally {
            recoveryExecutor.shutdown();
        }
        runtime.setChangeGuard(BackgroundThreads.awaitResult(http).getChangeGuard());
        return runtime;
    }

    private static void closeIfStarted(CompletableFuture<? extends AutoCloseable> step) throws Exception {
        if (step.handle((resource, failure) -> failure == null).join()) {
            step.join().close();
        }
    }

    private static void closeResources(Deque<AutoCloseable> resources) {
        for (AutoCloseable resource : resources) {
            try {
                resource.close();
            } catch (Exception e) {
                LOG.warn("a step of the shutdown failed; continuing with the next", e);
            }
        }
    }
}
