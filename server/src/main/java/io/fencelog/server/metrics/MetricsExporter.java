package io.fencelog.server.metrics;

import io.fencelog.protocol.ClusterIdentity;
import io.fencelog.protocol.TimeSource;
import io.fencelog.replica.serve.CheckpointQuota;
import io.fencelog.server.service.NodeService;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.instrumentation.jvm.JvmBufferPoolMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmGarbageCollectorMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmMemoryMetrics;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.UUID;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;

/** Renders all metrics of one node in the Prometheus text format. Thread-safe. */
public final class MetricsExporter {
    public static final String CONTENT_TYPE = PrometheusTextFormatWriter.CONTENT_TYPE;

    private static final int DISK_SAMPLE_INTERVAL_SECONDS = 10;

    /** Alerts recognize a backup by its prefix, so that stays. */
    private static final Pattern CONSUMER_LABEL =
            Pattern.compile("(consumer=\"(?:" + Pattern.quote(CheckpointQuota.BACKUP_PREFIX) + ")?)([^\"]*)");

    private static final int PSEUDONYM_LENGTH = 13;

    private final NodeService service;
    private final PrometheusRegistry registry = new PrometheusRegistry();
    private final PrometheusTextFormatWriter writer = PrometheusTextFormatWriter.create();
    private final Counter httpResponses = Counter.builder()
            .name("fencelog_http_responses")
            .help("HTTP responses by status code.")
            .labelNames("code")
            .withoutExemplars()
            .register(registry);

    /** Samples free space on {@code diskSampler} until that is shut down, so that a hung disk delays no scrape. */
    public MetricsExporter(NodeService service, NodeMetrics metrics, ScheduledExecutorService diskSampler) {
        this.service = service;
        DiskSpaceTrend diskSpace = new DiskSpaceTrend();
        File dataDirectory = service.getNodeConfig().dataDirectory().toFile();
        diskSampler.scheduleWithFixedDelay(
                () -> {
                    // A wiped node creates its directory during start-up; until then the usable space reads as 0.
                    if (dataDirectory.exists()) {
                        diskSpace.addSample(TimeSource.SYSTEM.getMonotonicMillis(), dataDirectory.getUsableSpace());
                    }
                },
                0,
                DISK_SAMPLE_INTERVAL_SECONDS,
                TimeUnit.SECONDS);
        registry.register(new NodeCollector(service, metrics, diskSpace));
        registry.register(metrics.getTimeBreakdown());
        // JvmThreadsMetrics is left out: its deadlock detection stops every thread at a safepoint.
        JvmMemoryMetrics.builder().register(registry);
        JvmBufferPoolMetrics.builder().register(registry);
        JvmGarbageCollectorMetrics.builder().register(registry);
        ProcessMetrics.builder().register(registry);
    }

    public void countHttpResponse(String statusCode) {
        httpResponses.labelValues(statusCode).inc();
    }

    public byte[] scrapeMetrics() {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        try {
            writer.write(output, registry.scrape());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return output.toByteArray();
    }

    /** Replaces each consumer's name by a hash that is equal on all nodes. It is salted with the instance ID, which no metric shows. */
    public byte[] scrapeAnonymizedMetrics() {
        long instanceId =
                ClusterIdentity.of(service.getStatus().node().metadata()).instanceId();
        return CONSUMER_LABEL
                .matcher(new String(scrapeMetrics(), StandardCharsets.UTF_8))
                .replaceAll(label -> label.group(1)
                        + UUID.nameUUIDFromBytes((instanceId + label.group()).getBytes(StandardCharsets.UTF_8))
                                .toString()
                                .substring(0, PSEUDONYM_LENGTH))
                .getBytes(StandardCharsets.UTF_8);
    }
}
