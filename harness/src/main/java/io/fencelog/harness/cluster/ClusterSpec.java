package io.fencelog.harness.cluster;

import io.fencelog.api.Limits;
import io.fencelog.ledger.LedgerStateMachine;
import io.fencelog.server.config.ClusterConfig;
import io.fencelog.server.config.Endpoints;
import io.fencelog.server.config.NodeConfig;
import io.fencelog.server.config.PortReservation;
import io.fencelog.server.config.TuningKey;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The shape of a new local cluster.
 *
 * @param basePort node N listens on {@code basePort + 10 * N} for clients, and on the next two ports for HTTP and peers
 * @param heapMebibytes each node's heap, or 0 to size it from the node's share of the data
 * @param proxied whether nodes advertise client and peer ports of the fault proxy, each 5 above their own. The proxy's
 *     control port is {@code basePort}
 * @param tls whether the cluster gets a certificate authority of its own, and requires mutual TLS
 */
public record ClusterSpec(
        int nodes,
        int shards,
        int replicas,
        String stateMachine,
        @Nullable Path stateMachineJar,
        int basePort,
        int heapMebibytes,
        boolean proxied,
        boolean tls,
        NodeLayout layout) {
    static final int PORTS_PER_NODE = PortReservation.PORTS_PER_BLOCK;

    private static final int PROXY_PORT_OFFSET = 5;

    /** From this node count, the fixed costs of each process and its fsyncs decide latency; see journal/scale.md. */
    private static final int MIN_DENSE_NODE_COUNT = 40;

    /** The budget of all nodes of a dense cluster, which share one disk. */
    private static final int FSYNCS_PER_MILLISECOND = 20;

    private static final int DENSE_HEARTBEAT_MILLIS = 100;
    private static final int MAX_SERIAL_HEAP_MEBIBYTES = 192;

    private static final int MAX_COMPILER_THREADS = 6;

    /** For nodes whose compilers compete with their event loops for processors; see journal/restart-cost.md. */
    private static final List<String> SCARCE_PROCESSOR_OPTIONS = List.of(
            // Profiling and C2 delay the first write after a restart by seconds, although a warm cluster is faster with
            // them.
            "-XX:TieredStopAtLevel=1",
            // At a random address, each process copies and rewrites the class archive.
            "-XX:+UnlockDiagnosticVMOptions",
            "-XX:ArchiveRelocationMode=0");

    private static final int BASE_HEAP_MEBIBYTES = 40;

    private static final int MAX_DEFAULT_HEAP_MEBIBYTES = 1200;

    public ClusterSpec {
        Limits.checkRange("nodes", nodes, 1, 1000);
        Limits.checkRange("heapMebibytes", heapMebibytes, 0, Integer.MAX_VALUE);
        Limits.checkRange("zones", layout.zoneCount(), 0, nodes);
        Limits.checkRange("machines", layout.machineCount(), 0, nodes);
        if (layout.delayMillis() > 0 && !proxied) {
            throw new IllegalArgumentException("zoneDelayMillis=" + layout.delayMillis() + " requires the fault proxy");
        }
    }

    /** Returns a cluster without machines and zones. */
    public ClusterSpec(
            int nodes,
            int shards,
            int replicas,
            String stateMachine,
            @Nullable Path stateMachineJar,
            int basePort,
            int heapMebibytes,
            boolean proxied,
            boolean tls) {
        this(
                nodes,
                shards,
                replicas,
                stateMachine,
                stateMachineJar,
                basePort,
                heapMebibytes,
                proxied,
                tls,
                NodeLayout.NONE);
    }

    /** Returns a ledger cluster with a replica of every shard on every node. */
    public static ClusterSpec ofLedger(int nodes, int shards, int basePort) {
        return new ClusterSpec(nodes, shards, nodes, LedgerStateMachine.NAME, null, basePort, 0, false, false);
    }

    /** Returns a base port for {@code nodeCount} nodes. Their ports stay reserved until this JVM exits. */
    public static int reserveBasePort(int nodeCount) throws IOException {
        return PortReservation.reserveBlocks(nodeCount + 1).getBasePort();
    }

    static NodeConfig createNode(Path directory, int basePort, int nodeId, boolean proxied, NodeLayout layout) {
        int port = basePort + PORTS_PER_NODE * nodeId;
        int advertisedPort = proxied ? port + PROXY_PORT_OFFSET : port;
        return new NodeConfig(
                nodeId,
                new Endpoints("127.0.0.1", advertisedPort, port + 1, advertisedPort + 2),
                new Endpoints("127.0.0.1", port, port + 1, port + 2),
                layout.getZone(nodeId),
                layout.getMachine(nodeId),
                directory.resolve("node-" + nodeId).resolve("data"),
                null,
                0);
    }

    ClusterConfig createConfig(Path directory) {
        List<NodeConfig> nodeConfigs = IntStream.rangeClosed(1, nodes)
                .mapToObj(nodeId -> createNode(directory, basePort, nodeId, proxied, layout))
                .toList();
        ClusterConfig config = ClusterConfig.of(
                        "local-" + UUID.randomUUID(), shards, replicas, stateMachine, nodeConfigs)
                .withStateMachineJar(stateMachineJar)
                .withFaultInjection(true);
        return nodes < MIN_DENSE_NODE_COUNT
                ? config
                : config.withTuning(TuningKey.PROPOSAL_INTERVAL_MILLIS, nodes / FSYNCS_PER_MILLISECOND)
                        .withTuning(TuningKey.HEARTBEAT_MILLIS, DENSE_HEARTBEAT_MILLIS)
                        .withTuning(TuningKey.FAILURE_TIMEOUT_MILLIS, 3 * DENSE_HEARTBEAT_MILLIS);
    }

    /** Divides memory and processors among the nodes, by each node's share of the data. */
    List<String> createJvmOptions(int machineProcessorCount) {
        int sharedHeap = BASE_HEAP_MEBIBYTES + (MAX_DEFAULT_HEAP_MEBIBYTES - BASE_HEAP_MEBIBYTES) * replicas / nodes;
        int heap = heapMebibytes > 0 ? heapMebibytes : sharedHeap;
        if (nodes >= MIN_DENSE_NODE_COUNT && heap <= MAX_SERIAL_HEAP_MEBIBYTES) {
            // Each process would spend 5 s in C2, and concurrent collectors would compete for the same processors.
            return List.of(
                    "-Xms" + heap + "m",
                    "-Xmx" + heap + "m",
                    "-Xmn8m",
                    "-XX:-UseShenandoahGC",
                    "-XX:+UseSerialGC",
                    "-XX:TieredStopAtLevel=1",
                    // At a random address, the class archive takes 41 MiB in each process instead of being shared.
                    "-XX:+UnlockDiagnosticVMOptions",
                    "-XX:ArchiveRelocationMode=0",
                    "-XX:ActiveProcessorCount=2");
        }
        int processors = Math.max(2, machineProcessorCount / nodes);
        // A low processor count would leave one C2 thread, for which the load of a restarted node then waits.
        // More compiler threads than processors would delay the loading threads instead.
        List<String> options = new ArrayList<>(List.of(
                "-Xms" + heap + "m",
                "-Xmx" + heap + "m",
                "-XX:CICompilerCount=" + Math.min(MAX_COMPILER_THREADS, processors),
                "-XX:ActiveProcessorCount=" + processors));
        if (machineProcessorCount < 2 * nodes) {
            options.addAll(SCARCE_PROCESSOR_OPTIONS);
        }
        return options;
    }
}
