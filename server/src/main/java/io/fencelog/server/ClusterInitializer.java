package io.fencelog.server;

import io.fencelog.api.internal.Futures;
import io.fencelog.node.Node;
import io.fencelog.node.enrollment.UnverifiedFounders;
import io.fencelog.node.metadata.Placement;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.ClusterVersion;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.protocol.transport.TlsContexts;
import io.fencelog.protocol.transport.TlsFiles;
import io.fencelog.server.config.ClusterConfig;
import io.fencelog.server.config.NodeConfig;
import io.fencelog.server.net.MetadataProbe;
import io.fencelog.server.net.NodeLoop;
import io.fencelog.server.net.Sockets;
import io.fencelog.storage.DiskStorage;
import io.fencelog.storage.disk.LocalDisk;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Creates a cluster by formatting data directories. A formatted directory is trusted to have lost nothing, so formatting
 * a member of an existing cluster could erase its votes and acknowledged entries. Both checks here prevent that.
 */
public final class ClusterInitializer {
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(3);

    private ClusterInitializer() {}

    /** Formats the data directories of {@code nodeIds}. It changes nothing unless every check passes. */
    public static void initialize(ClusterConfig config, List<Integer> nodeIds) throws IOException {
        List<NodeConfig> nodes = checkNodes(config, nodeIds);
        ClusterMetadata metadata = createMetadata(config);
        List<Integer> otherIds = config.nodes().stream()
                .map(NodeConfig::id)
                .filter(nodeId -> !nodeIds.contains(nodeId))
                .toList();
        BackgroundThreads.awaitResult(Futures.collectResults(nodes.stream()
                .map(node -> BackgroundThreads.runStep(
                        () -> formatDirectory(node, metadata, otherIds), ForkJoinPool.commonPool()))
                .toList()));
    }

    /** Returns the nodes {@code nodeIds}, or throws if they cannot found a cluster. */
    static List<NodeConfig> checkNodes(ClusterConfig config, List<Integer> nodeIds) throws IOException {
        if (nodeIds.isEmpty()) {
            throw new IllegalArgumentException(
                    "no node of the configuration has its host on this machine; select one with --node");
        }
        List<NodeConfig> nodes =
                nodeIds.stream().distinct().map(config::getNode).toList();
        List<NodeInfo> founders = config.createSeedMetadata().nodes();
        founders.forEach(node -> node.checkZoneBeside(founders));
        StateMachines.loadFactory(config);
        for (NodeConfig node : nodes) {
            checkDirectoryUnused(node);
        }
        checkClusterNotRunning(config, nodes.get(0).tls());
        return nodes;
    }

    static ClusterMetadata createMetadata(ClusterConfig config) {
        return Placement.createInitial(
                config.clusterId(),
                config.shards(),
                config.replicas(),
                config.stateMachine(),
                config.createSeedMetadata().nodes());
    }

    /** Returns the IDs of the nodes whose advertised host is an address of this machine. */
    public static List<Integer> findLocalNodes(ClusterConfig config) throws IOException {
        List<Integer> nodeIds = new ArrayList<>();
        for (NodeConfig node : config.nodes()) {
            InetAddress address = new InetSocketAddress(node.advertised().host(), 0).getAddress();
            if (address != null
                    && (address.isLoopbackAddress() || NetworkInterface.getByInetAddress(address) != null)) {
                nodeIds.add(node.id());
            }
        }
        return nodeIds;
    }

    private static Path formatDirectory(NodeConfig node, ClusterMetadata metadata, List<Integer> otherIds)
            throws IOException {
        try (DiskStorage storage =
                DiskStorage.openOffline(new LocalDisk(node.dataDirectory()), metadata.clusterId(), node.id())) {
            UnverifiedFounders.saveNodeIds(storage, otherIds);
            Node.bootstrap(
                    storage, node.id(), metadata, ClusterVersion.of(metadata).replicatedFormat());
            storage.flush();
        }
        return node.dataDirectory();
    }

    /** An empty directory is allowed, because it may be a mount point or may have been created by the service manager. */
    private static void checkDirectoryUnused(NodeConfig node) throws IOException {
        Path directory = node.dataDirectory();
        if (!Files.exists(directory)) {
            return;
        }
        if (!Files.isDirectory(directory)) {
            throw new IOException("dataDirectory=%s of node %d is not a directory".formatted(directory, node.id()));
        }
        try (Stream<Path> files = Files.list(directory)) {
            if (files.anyMatch(file -> !file.endsWith("lost+found"))) {
                throw new IOException(
                        "dataDirectory=%s of node %d already exists and is not empty; init runs once, before the first start"
                                .formatted(directory, node.id()));
            }
        }
    }

    private static void checkClusterNotRunning(ClusterConfig config, @Nullable TlsFiles tlsFiles) throws IOException {
        TlsContexts tls = tlsFiles == null ? null : TlsContexts.load(tlsFiles);
        AtomicReference<Throwable> loopFailure = new AtomicReference<>();
        NodeLoop loop = new NodeLoop("init", loopFailure::set);
        try {
            Sockets sockets = new Sockets(loop, config.clusterId(), NodeInfo.NO_NODE, tls);
            Map<Integer, CompletableFuture<Optional<ClusterMetadata>>> probes = new TreeMap<>();
            for (NodeConfig node : config.nodes()) {
                probes.put(node.id(), MetadataProbe.fetchMetadata(sockets, node.toNodeInfo(), PROBE_TIMEOUT));
            }
            for (var probe : probes.entrySet()) {
                if (probe.getValue()
                        .join()
                        .filter(metadata -> metadata.version() > 0)
                        .isPresent()) {
                    throw new IOException(
                            "node %d already runs clusterId=%s; to add a node or replace a disk, start the server on an empty dataDirectory without init"
                                    .formatted(probe.getKey(), config.clusterId()));
                }
            }
        } finally {
            loop.stop();
        }
        if (loopFailure.get() != null) {
            throw new IOException(
                    "cannot check whether the cluster is running: " + loopFailure.get(), loopFailure.get());
        }
    }
}
