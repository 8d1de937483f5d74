package io.fencelog.server.metrics;

import io.fencelog.api.Version;
import io.fencelog.node.NodeStatus;
import io.fencelog.node.flow.FlowStatus;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.protocol.transport.TlsContexts;
import io.fencelog.replica.ReplicaRole;
import io.fencelog.replica.ReplicaStatus;
import io.fencelog.replica.core.ReplicaMetrics;
import io.fencelog.server.service.NodeService;
import io.fencelog.server.service.ServerStatus;
import io.fencelog.storage.file.DiskMeter;
import io.prometheus.metrics.model.registry.MultiCollector;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.InfoSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** Defines the {@code fencelog_} metrics. All gauges of one scrape come from the same published status. */
final class NodeCollector implements MultiCollector {
    private static final String PREFIX = "fencelog_";

    private final NodeService service;
    private final NodeMetrics metrics;
    private final DiskSpaceTrend diskSpace;

    NodeCollector(NodeService service, NodeMetrics metrics, DiskSpaceTrend diskSpace) {
        this.service = service;
        this.metrics = metrics;
        this.diskSpace = diskSpace;
    }

    private record ReplicaGauge(String name, String help, ToLongFunction<ReplicaStatus> value) {
        static final List<ReplicaGauge> ALL = List.of(
                new ReplicaGauge(
                        "is_leader",
                        "1 if this replica leads its shard.",
                        replica -> toFlag(replica.role() == ReplicaRole.LEADER)),
                new ReplicaGauge(
                        "has_leader",
                        "1 if this replica knows a leader.",
                        replica -> toFlag(replica.leader() != NodeInfo.NO_NODE)),
                new ReplicaGauge(
                        "is_recovering",
                        "1 if this replica may not vote yet.",
                        replica -> toFlag(replica.role() == ReplicaRole.RECOVERING)),
                new ReplicaGauge(
                        "has_problem",
                        "1 if status reports a problem of this replica.",
                        replica -> toFlag(replica.problem() != null)),
                new ReplicaGauge(
                        "is_closed",
                        "1 if the shard refuses writes after a loss of history.",
                        replica -> toFlag(replica.keys().refusesWrites())),
                new ReplicaGauge("term", "Current Raft term.", ReplicaStatus::term),
                new ReplicaGauge("commit_index", "Highest committed log index.", ReplicaStatus::commitIndex),
                new ReplicaGauge("applied_index", "Highest applied log index.", ReplicaStatus::appliedIndex),
                new ReplicaGauge("snapshot_index", "Log index of the last snapshot.", ReplicaStatus::snapshotIndex),
                new ReplicaGauge("trim_offset", "First retained offset.", ReplicaStatus::trimOffset),
                new ReplicaGauge("end_offset", "Offset after the last applied record.", ReplicaStatus::endOffset),
                new ReplicaGauge(
                        "uncommitted_records", "Records above the commit index.", ReplicaStatus::uncommittedRecords),
                new ReplicaGauge("waiting_requests", "Requests without a reply.", ReplicaStatus::waitingRequests),
                new ReplicaGauge(
                        "missing_records",
                        "Retained records yet to be fetched from peers.",
                        ReplicaStatus::missingRecords),
                new ReplicaGauge(
                        "idempotency_keys",
                        "Idempotency keys that the shard has settled.",
                        replica -> replica.keys().count()),
                new ReplicaGauge(
                        "missing_idempotency_keys",
                        "Idempotency keys yet to be fetched from peers.",
                        replica -> replica.keys().missingCount()),
                new ReplicaGauge(
                        "key_index_disk_bytes",
                        "Size of the runs of the key index.",
                        replica -> replica.keys().diskBytes()));

        GaugeSnapshot createSnapshot(List<ReplicaStatus> replicas) {
            return createGauge(
                    "replica_" + name,
                    help,
                    replicas.stream()
                            .map(replica -> createPoint((double) value.applyAsLong(replica), getLabels(replica))));
        }
    }

    @Override
    public MetricSnapshots collect() {
        ServerStatus status = service.getStatus();
        List<ReplicaStatus> replicas = status.node().replicas();
        List<MetricSnapshot> snapshots = new ArrayList<>(createNodeGauges(status));
        snapshots.add(InfoSnapshot.builder()
                .name(PREFIX + "build")
                .help("The release that this node runs.")
                .dataPoint(new InfoSnapshot.InfoDataPointSnapshot(Labels.of("version", Version.CURRENT)))
                .build());
        TlsContexts tls = service.getTls();
        snapshots.add(createGauge(
                "certificate_expiry_timestamp_seconds",
                "When the first certificate on the path from this node's to its CA expires.",
                tls == null
                        ? Double.POSITIVE_INFINITY
                        : (double) tls.getExpiry().getEpochSecond()));
        ReplicaGauge.ALL.forEach(gauge -> snapshots.add(gauge.createSnapshot(replicas)));
        snapshots.add(createGauge(
                "consumer_lag_records",
                "Records at or above a consumer's checkpoint.",
                replicas.stream().flatMap(NodeCollector::createConsumerLags)));
        metrics.getEventCounts().forEach((event, count) -> snapshots.add(createCounter(event, count)));
        snapshots.add(metrics.getCommitLatency()
                .createSnapshot(PREFIX + "commit_duration_seconds", "Time from proposing a log entry to applying it."));
        snapshots.add(metrics.getSyncLatency()
                .createSnapshot(PREFIX + "fsync_duration_seconds", "Time of one durable write-ahead log write."));
        DiskMeter disk = metrics.getDiskMeter();
        if (disk != null) {
            snapshots.add(createDiskCounter("disk_written_bytes", "Bytes sent to the disk.", disk::getWrittenBytes));
            snapshots.add(createDiskCounter("disk_syncs", "Number of fsyncs.", disk::getSyncCount));
        }
        return new MetricSnapshots(snapshots);
    }

    private static CounterSnapshot createDiskCounter(
            String name, String help, ToLongFunction<DiskMeter.Target> getter) {
        CounterSnapshot.Builder counter =
                CounterSnapshot.builder().name(PREFIX + name).help(help);
        for (DiskMeter.Target target : DiskMeter.Target.values()) {
            counter.dataPoint(CounterDataPointSnapshot.builder()
                    .value((double) getter.applyAsLong(target))
                    .labels(Labels.of("target", target.name().toLowerCase(Locale.ROOT)))
                    .build());
        }
        return counter.build();
    }

    private List<GaugeSnapshot> createNodeGauges(ServerStatus status) {
        NodeStatus node = status.node();
        Labels identity = Labels.of("cluster_id", node.metadata().clusterId(), "node", Integer.toString(node.nodeId()));
        return List.of(
                createGauge(
                        "healthy",
                        "1 if status reports no problem.",
                        Stream.of(createPoint(
                                toFlag(NodeHealth.findProblems(status).isEmpty()), identity))),
                createGauge(
                        "loop_lag_seconds", "Longest recent stall of the event loop.", status.loopLagMillis() / 1e3),
                createGauge(
                        "disk_lag_seconds", "Age of the oldest write that is not durable.", node.diskLagMillis() / 1e3),
                createFlowGauge("call_budget_bytes", "Cost of started calls at which further ones wait.", node, flow ->
                        (double) flow.budgetBytes()),
                createFlowGauge(
                        "call_queue_wait_seconds",
                        "Longest recent wait of a call before it started.",
                        node,
                        flow -> flow.queueWaitMillis() / 1e3),
                createGauge(
                        "undelivered_messages",
                        "Messages without a receipt, from the shards that this node leads.",
                        (double) node.messages().undeliveredCount()),
                createGauge(
                        "oldest_undelivered_message_seconds",
                        "Age of the oldest of those messages.",
                        node.messages().oldestAgeMillis() / 1e3),
                createGauge(
                        "stopped_message_pairs",
                        "Shard pairs whose two ends disagree about their messages.",
                        node.messages().stoppedPairs().size()),
                createGauge("state_bytes", "Heap size of the sessions and state machines.", (double) node.stateBytes()),
                createGauge("state_limit_bytes", "State size at which records that add state are refused.", (double)
                        node.maxStateBytes()),
                createGauge(
                        "lost_history_files",
                        "Files of committed entries that a shard has lost.",
                        node.lostHistoryFileCount()),
                createGauge("disk_free_bytes", "Free space on the data volume.", diskSpace.getFreeBytes()),
                createGauge(
                        "disk_time_until_full_seconds",
                        "Time until the data volume is full, at the rate of the last 10 minutes.",
                        diskSpace.getSecondsUntilFull()),
                createGauge(
                        "unreachable_peers",
                        "Peers that this node does not hear from.",
                        node.unreachablePeers().size()),
                createGauge("client_connections", "Open connections on the client port.", status.clientConnections()),
                createGauge("metadata_version", "Version of this node's cluster metadata.", (double)
                        node.metadata().version()));
    }

    private static GaugeSnapshot createFlowGauge(
            String name, String help, NodeStatus node, ToDoubleFunction<FlowStatus> getter) {
        return createGauge(
                name,
                help,
                node.flow().stream()
                        .map(flow -> createPoint(
                                getter.applyAsDouble(flow),
                                Labels.of("class", flow.callClass().name().toLowerCase(Locale.ROOT)))));
    }

    private static Stream<GaugeDataPointSnapshot> createConsumerLags(ReplicaStatus replica) {
        return replica.checkpoints().entrySet().stream()
                .map(checkpoint -> createPoint(
                        (double) (replica.endOffset() - checkpoint.getValue()),
                        getLabels(replica).add("consumer", checkpoint.getKey())));
    }

    private static CounterSnapshot createCounter(ReplicaMetrics.Event event, long count) {
        String name = event.name().toLowerCase(Locale.ROOT);
        return CounterSnapshot.builder()
                .name(PREFIX + name)
                .help("Number of " + name.replace('_', ' ') + " on this node.")
                .dataPoint(
                        CounterDataPointSnapshot.builder().value((double) count).build())
                .build();
    }

    private static GaugeSnapshot createGauge(String name, String help, double value) {
        return createGauge(name, help, Stream.of(createPoint(value, Labels.EMPTY)));
    }

    private static GaugeSnapshot createGauge(String name, String help, Stream<GaugeDataPointSnapshot> points) {
        GaugeSnapshot.Builder gauge =
                GaugeSnapshot.builder().name(PREFIX + name).help(help);
        points.forEach(gauge::dataPoint);
        return gauge.build();
    }

    private static GaugeDataPointSnapshot createPoint(double value, Labels labels) {
        return GaugeDataPointSnapshot.builder().value(value).labels(labels).build();
    }

    private static Labels getLabels(ReplicaStatus replica) {
        return Labels.of("shard", Integer.toString(replica.shard()));
    }

    private static int toFlag(boolean condition) {
        return condition ? 1 : 0;
    }
}
