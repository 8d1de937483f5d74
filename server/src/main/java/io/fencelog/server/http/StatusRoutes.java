package io.fencelog.server.http;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.fencelog.api.ErrorCode;
import io.fencelog.api.Version;
import io.fencelog.node.NodeStatus;
import io.fencelog.node.delivery.DeliveryStatus;
import io.fencelog.node.membership.NodeCapacity;
import io.fencelog.protocol.ClusterIdentity;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.ClusterVersion;
import io.fencelog.protocol.ReplicatedFormat;
import io.fencelog.protocol.TimeSource;
import io.fencelog.raft.LogStatus;
import io.fencelog.replica.KeyStatus;
import io.fencelog.replica.ReplicaRole;
import io.fencelog.replica.ReplicaStatus;
import io.fencelog.server.metrics.MetricsExporter;
import io.fencelog.server.metrics.NodeHealth;
import io.fencelog.server.metrics.NodeMetrics;
import io.fencelog.server.service.NodeService;
import io.fencelog.server.service.ServerStatus;
import io.fencelog.server.status.StatusReport;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.io.IOException;
import java.io.InputStream;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Status, probes, metrics and static files. None of them calls the node. Metrics are rendered on their own thread,
 * so that a scrape delays neither a transfer nor status.
 */
final class StatusRoutes {
    /** Above the number of calls after which the JVM generates a class for each of Jackson's accessors. */
    private static final int WARM_UP_REPLICA_COUNT = 160;

    private final NodeService service;
    private final NodeMetrics metrics;
    private final MetricsExporter exporter;
    private final ClusterStatusFetcher clusterStatus;
    private final Executor metricsThread;
    private final long startMillis = TimeSource.SYSTEM.getMonotonicMillis();

    StatusRoutes(
            NodeService service,
            NodeMetrics metrics,
            MetricsExporter exporter,
            ClusterStatusFetcher clusterStatus,
            Executor metricsThread) {
        this.service = service;
        this.metrics = metrics;
        this.exporter = exporter;
        this.clusterStatus = clusterStatus;
        this.metricsThread = metricsThread;
    }

    /** Returns the routes that the probe port serves, to anyone. */
    List<Route> getProbeRoutes() {
        return createMonitoringRoutes(MetricsExporter::scrapeAnonymizedMetrics);
    }

    private List<Route> createMonitoringRoutes(Function<MetricsExporter, byte[]> scraper) {
        return List.of(
                createMetricsRoute(scraper),
                Route.of("GET /livez", exchange -> completedFuture(Response.ofJson(Map.of("live", true)))),
                Route.of("GET /readyz", exchange -> completedFuture(checkReadiness())));
    }

    List<Route> getRoutes() throws IOException {
        Stream<Route> otherRoutes = Stream.of(
                Route.of("GET /v1/status?probeDisk", this::getStatus),
                Route.of(
                        "GET /v1/cluster/status",
                        exchange -> clusterStatus
                                .fetchStatuses()
                                .thenApply(nodes -> Response.ofJson(Map.of("nodes", nodes)))),
                createFileRoute("/", "status.html", "text/html"),
                createFileRoute("/status.js", "status.js", "text/javascript"),
                createFileRoute("/status.css", "status.css", "text/css"),
                createFileRoute("/openapi.yaml", "openapi.yaml", "application/yaml"));
        return Stream.concat(createMonitoringRoutes(MetricsExporter::scrapeMetrics).stream(), otherRoutes)
                .toList();
    }

    /** Renders a report with replicas, which a starting node does not have yet. */
    Response renderSample() {
        NodeStatus node = service.getStatus().node();
        ReplicaStatus replica = new ReplicaStatus(
                0,
                ReplicaRole.RECOVERING,
                0,
                0,
                0,
                0,
                0,
                0,
                0,
                0,
                0,
                0,
                List.of(),
                0,
                ReplicatedFormat.CURRENT,
                List.of(node.nodeId()),
                List.of(),
                Collections.unmodifiableSortedMap(new TreeMap<>(Map.of("", 0L))),
                0L,
                new LogStatus(true, 0, 0, List.of()),
                KeyStatus.EMPTY,
                "",
                List.of());
        NodeStatus sample = new NodeStatus(
                node.nodeId(),
                node.health(),
                node.metadata(),
                DeliveryStatus.IDLE,
                List.of(),
                0,
                0,
                0,
                0,
                List.of(),
                List.of(),
                Collections.nCopies(WARM_UP_REPLICA_COUNT, replica),
                false,
                NodeCapacity.UNKNOWN);
        return renderStatus(new ServerStatus(sample, node.health(), ServerStatus.Phase.STARTING, 0, 0));
    }

    private CompletableFuture<Response> getStatus(Exchange exchange) {
        if (exchange.getOptionalLong("probeDisk", 0, 1, 0) == 1) {
            service.probeDisk();
        }
        return completedFuture(renderStatus(service.getStatus()));
    }

    private Response renderStatus(ServerStatus status) {
        NodeStatus node = status.node();
        ClusterMetadata metadata = node.metadata();
        List<String> problems = NodeHealth.findProblems(status);
        Predicate<ReplicaStatus> isMetadataShard = replica -> replica.shard() == ClusterMetadata.METADATA_SHARD;
        return Response.ofJson(new StatusReport(
                node.nodeId(),
                problems.isEmpty(),
                status.health(),
                status.phase().name().toLowerCase(Locale.ROOT),
                status.loopLagMillis(),
                node.diskLagMillis(),
                node.messages(),
                problems,
                node.unreachablePeers(),
                status.clientConnections(),
                metadata.clusterId(),
                ClusterIdentity.of(metadata).formatInstanceId(),
                metadata.version(),
                metadata.shardCount(),
                metadata.replicaCount(),
                metadata.stateMachine(),
                metadata.nodes(),
                metadata.placement(),
                metrics.getEventCounts(),
                node.replicas().stream().filter(isMetadataShard).findFirst().orElse(null),
                node.replicas().stream().filter(isMetadataShard.negate()).toList(),
                node.diskFull(),
                Version.CURRENT,
                System.currentTimeMillis(),
                service.getNodeConfig().dataDirectory().toAbsolutePath().toString(),
                TimeSource.SYSTEM.getMonotonicMillis() - startMillis,
                ClusterVersion.LATEST.number(),
                node.capacity()));
    }

    private Route createMetricsRoute(Function<MetricsExporter, byte[]> scraper) {
        // Requests share the scrape that has not started yet, so the metrics thread has at most one queued task per
        // port.
        AtomicReference<@Nullable CompletableFuture<Response>> queuedScrape = new AtomicReference<>();
        Supplier<Response> renderer = () -> {
            queuedScrape.set(null);
            return Response.ofContent(MetricsExporter.CONTENT_TYPE, scraper.apply(exporter));
        };
        return Route.of("GET /metrics", exchange -> {
            CompletableFuture<Response> scrape = new CompletableFuture<>();
            CompletableFuture<Response> queued = queuedScrape.compareAndExchange(null, scrape);
            return queued == null ? scrape.completeAsync(renderer, metricsThread) : queued;
        });
    }

    private Response checkReadiness() {
        ServerStatus status = service.getStatus();
        if (!status.health().isReady()) {
            throw new ApiException(
                    ErrorCode.UNAVAILABLE,
                    "health=" + status.health() + ", problems=" + NodeHealth.findProblems(status));
        }
        // Peers ignore the calls of such a node. That is a step of its addition or removal, and so no problem.
        if (status.node().metadata().findNode(status.node().nodeId()).isEmpty()) {
            throw new ApiException(
                    ErrorCode.UNAVAILABLE,
                    "the cluster does not list this node, so it serves no call; add it with `fencelog node add`, or stop it if it was removed");
        }
        return Response.ofJson(Map.of("ready", true));
    }

    private static Route createFileRoute(String path, String resourceName, String mediaType) throws IOException {
        try (InputStream input =
                Objects.requireNonNull(StatusRoutes.class.getResourceAsStream(resourceName), resourceName)) {
            Response response = Response.ofContent(mediaType + "; charset=utf-8", input.readAllBytes())
                    .withHeader(HttpHeaderNames.CONTENT_SECURITY_POLICY, "default-src 'self'; frame-ancestors 'none'");
            return Route.of("GET " + path, exchange -> completedFuture(response));
        }
    }
}
