package io.fencelog.server.config;

import io.fencelog.api.Limits;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.replica.core.Tuning;
import io.fencelog.storage.file.StorageOptions;
import io.netty.util.internal.PlatformDependent;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * The configuration file of a cluster. Once the cluster exists, its replicated metadata decides membership and
 * addresses, and {@code nodes} only seeds them.
 *
 * @param stateMachine {@code log}, {@code ledger} or a class name
 * @param insecure allows a listener without TLS on an address other than loopback
 * @param faultInjection enables {@link NodeConfig#getDiskDelayFile()}. Off by default, because whoever can write that
 *     file can stall the node; turn it on for fault tests only (journal/server-event-loop.md)
 * @param limits the limits that differ from their defaults
 * @param tuning the timeouts and memory limits that differ from their defaults
 */
public record ClusterConfig(
        String clusterId,
        int shards,
        int replicas,
        String stateMachine,
        @Nullable Path stateMachineJar,
        @Nullable ArchiveConfig archive,
        List<NodeConfig> nodes,
        boolean insecure,
        boolean faultInjection,
        Map<Limit, Integer> limits,
        Map<TuningKey, Long> tuning) {
    private static final int MAX_SHARDS = 4096;
    private static final int MAX_REPLICAS = 9;

    public ClusterConfig {
        Limits.checkName("clusterId", clusterId);
        Limits.checkRange("shards", shards, 1, MAX_SHARDS);
        Limits.checkRange("replicas", replicas, 1, MAX_REPLICAS);
        if (replicas > nodes.size()) {
            throw new IllegalArgumentException(
                    "replicas=%d exceeds the node count of %d".formatted(replicas, nodes.size()));
        }
        checkNodes(nodes);
        limits.forEach(Limit::checkValue);
        tuning.forEach(TuningKey::checkValue);
        nodes = List.copyOf(nodes);
        limits = Map.copyOf(limits);
        tuning = Map.copyOf(tuning);
    }

    /** Returns a configuration with the default of every optional setting. */
    public static ClusterConfig of(
            String clusterId, int shards, int replicas, String stateMachine, List<NodeConfig> nodes) {
        return new ClusterConfig(
                clusterId, shards, replicas, stateMachine, null, null, nodes, false, false, Map.of(), Map.of());
    }

    public NodeConfig getNode(int id) {
        return nodes.stream()
                .filter(node -> node.id() == id)
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("node=%d is not in the configuration, which lists %s"
                        .formatted(id, nodes.stream().map(NodeConfig::id).toList())));
    }

    /** Returns the nodes of one machine, or throws {@link IllegalArgumentException} if it has none. */
    public List<NodeConfig> getMachineNodes(String machine) {
        return NodeInfo.selectMachine(nodes.stream().map(NodeConfig::toNodeInfo).toList(), machine).stream()
                .map(node -> getNode(node.id()))
                .toList();
    }

    public int getLimit(Limit limit) {
        return limits.getOrDefault(limit, limit.getDefaultValue());
    }

    /** Returns the defaults for {@code heapBytes} with the configured overrides. */
    public Tuning createTuning(long heapBytes) {
        Tuning defaults = Tuning.forHeap(heapBytes);
        Tuning result = new Tuning(
                (int) getTuning(TuningKey.HEARTBEAT_MILLIS, defaults.heartbeatMillis()),
                (int) getTuning(TuningKey.FAILURE_TIMEOUT_MILLIS, defaults.failureTimeoutMillis()),
                (int) getTuning(TuningKey.QUORUM_TIMEOUT_MILLIS, defaults.quorumTimeoutMillis()),
                (int) getTuning(TuningKey.WARM_UP_MILLIS, defaults.warmUpMillis()),
                (int) getTuning(TuningKey.PROPOSAL_INTERVAL_MILLIS, defaults.proposalIntervalMillis()),
                getTuning(TuningKey.MAX_UNCOMMITTED_BYTES, defaults.maxUncommittedBytes()),
                (int) getTuning(TuningKey.MAX_WAITING_CALLS, defaults.maxWaitingCalls()),
                (int) getTuning(TuningKey.MAX_IN_FLIGHT_BYTES, defaults.maxInFlightBytes()),
                (int) getTuning(TuningKey.CHUNK_BYTES, defaults.chunkBytes()),
                getTuning(TuningKey.LOG_CACHE_BYTES, defaults.logCacheBytes()),
                getTuning(TuningKey.MAX_STATE_BYTES, defaults.maxStateBytes()),
                heapBytes);
        long minTimeoutMillis = 2L * result.heartbeatMillis();
        Limits.checkRange(
                "tuning.failureTimeoutMillis", result.failureTimeoutMillis(), minTimeoutMillis, Long.MAX_VALUE);
        Limits.checkRange("tuning.quorumTimeoutMillis", result.quorumTimeoutMillis(), minTimeoutMillis, Long.MAX_VALUE);
        return result;
    }

    /** Returns the storage options of a node that may use {@code heapBytes}. */
    public StorageOptions createStorageOptions(long heapBytes) {
        StorageOptions defaults = StorageOptions.forHeap(heapBytes);
        long keyMemoryBytes = getTuning(TuningKey.KEY_MEMORY_BYTES, defaults.keyMemoryBytes());
        // The filters grow with the keys, so they would exhaust the direct memory long after the start.
        long maxBytes = PlatformDependent.maxDirectMemory() / 4 * 3;
        if (keyMemoryBytes > maxBytes) {
            LoggerFactory.getLogger(ClusterConfig.class)
                    .warn(
                            "tuning.keyMemoryBytes={} is lowered to {}, three quarters of the JVM's direct memory; raise -XX:MaxDirectMemorySize",
                            keyMemoryBytes,
                            maxBytes);
        }
        return defaults.withKeyMemoryBytes(Math.min(keyMemoryBytes, maxBytes));
    }

    /** Returns what a node with an empty data directory knows about its cluster. */
    public ClusterMetadata createSeedMetadata() {
        List<NodeInfo> nodeInfos = nodes.stream()
                .map(NodeConfig::toNodeInfo)
                .sorted(Comparator.comparingInt(NodeInfo::id))
                .toList();
        return new ClusterMetadata(
                clusterId,
                0,
                shards,
                replicas,
                stateMachine,
                nodeInfos,
                Collections.emptySortedMap(),
                Collections.emptySortedMap());
    }

    public ClusterConfig withStateMachineJar(@Nullable Path stateMachineJar) {
        return copyWith(copy -> copy.stateMachineJar = stateMachineJar);
    }

    public ClusterConfig withArchive(@Nullable ArchiveConfig archive) {
        return copyWith(copy -> copy.archive = archive);
    }

    public ClusterConfig withNodes(List<NodeConfig> nodes) {
        return copyWith(copy -> copy.nodes = nodes);
    }

    public ClusterConfig withInsecure(boolean insecure) {
        return copyWith(copy -> copy.insecure = insecure);
    }

    public ClusterConfig withFaultInjection(boolean faultInjection) {
        return copyWith(copy -> copy.faultInjection = faultInjection);
    }

    public ClusterConfig withLimit(Limit limit, int value) {
        return copyWith(copy -> copy.limits.put(limit, value));
    }

    public ClusterConfig withTuning(TuningKey key, long value) {
        return copyWith(copy -> copy.tuning.put(key, value));
    }

    private ClusterConfig copyWith(Consumer<MutableFields> change) {
        MutableFields copy = new MutableFields(this);
        change.accept(copy);
        return new ClusterConfig(
                clusterId,
                shards,
                replicas,
                stateMachine,
                copy.stateMachineJar,
                copy.archive,
                copy.nodes,
                copy.insecure,
                copy.faultInjection,
                copy.limits,
                copy.tuning);
    }

    private long getTuning(TuningKey key, long defaultValue) {
        return tuning.getOrDefault(key, defaultValue);
    }

    private static void checkNodes(List<NodeConfig> nodes) {
        Set<String> usedValues = new HashSet<>();
        for (NodeConfig node : nodes) {
            Endpoints endpoints = node.advertised();
            for (String value : List.of(
                    "id=" + node.id(),
                    "address " + endpoints.host() + ":" + endpoints.clientPort(),
                    "address " + endpoints.host() + ":" + endpoints.httpPort(),
                    "address " + endpoints.host() + ":" + endpoints.peerPort(),
                    "dataDirectory=" + node.dataDirectory() + " on " + endpoints.host())) {
                if (!usedValues.add(value)) {
                    throw new IllegalArgumentException("node " + node.id() + ": " + value + " is used twice");
                }
            }
        }
    }

    private static final class MutableFields {
        @Nullable
        Path stateMachineJar;

        @Nullable
        ArchiveConfig archive;

        List<NodeConfig> nodes;
        boolean insecure;
        boolean faultInjection;
        final Map<Limit, Integer> limits;
        final Map<TuningKey, Long> tuning;

        MutableFields(ClusterConfig config) {
            stateMachineJar = config.stateMachineJar;
            archive = config.archive;
            nodes = config.nodes;
            insecure = config.insecure;
            faultInjection = config.faultInjection;
            limits = new HashMap<>(config.limits);
            tuning = new HashMap<>(config.tuning);
        }
    }
}
