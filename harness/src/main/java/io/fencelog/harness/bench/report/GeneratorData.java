package io.fencelog.harness.bench.report;

import io.fencelog.checker.SampleEvidence;
import io.fencelog.harness.bench.context.BenchOptions;
import io.fencelog.harness.bench.context.LatencyKind;
import io.fencelog.harness.bench.context.RunContext;
import io.fencelog.harness.bench.workload.GeneratorShare;
import io.fencelog.harness.bench.workload.Workload;
import io.fencelog.protocol.ClusterIdentity;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.DataFormatException;
import org.HdrHistogram.AbstractHistogram;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/**
 * What {@link ResultMerger} needs of one generator beyond its figures. Histograms are in microseconds, compressed and in Base64.
 *
 * @param runId equal for the generators of one run: it covers the cluster, the workload, the start time and the kind of check
 * @param evidence null unless a sample check remains to be made over all generators
 */
public record GeneratorData(
        GeneratorShare share,
        String runId,
        int timeoutMillis,
        Map<LatencyKind, String> histograms,
        List<ShardData> shards,
        List<SecondHistograms> seconds,
        @Nullable SampleEvidence evidence) {

    /** The encoded {@link ShardWaits} of one shard. */
    public record ShardData(String histogram, long refused, double backlogEndSecond) {}

    /** The waits of the transfers and of the credits that one second of the timeline covers. */
    public record SecondHistograms(String commits, String credits) {}

    /** Returns null unless the run is a generator. */
    public static @Nullable GeneratorData of(
            RunContext context,
            Workload wholeWorkload,
            Map<LatencyKind, Histogram> histograms,
            List<SecondHistograms> seconds,
            @Nullable SampleEvidence evidence) {
        BenchOptions options = context.options;
        if (options.generator() == null) {
            return null;
        }
        String run = Stream.of(
                        ClusterIdentity.of(context.controlTransport.getMetadata())
                                .formatInstanceId(),
                        wholeWorkload,
                        options.startAt(),
                        options.sampleCheck())
                .map(String::valueOf)
                .collect(Collectors.joining(" "));
        return new GeneratorData(
                options.generator(),
                UUID.nameUUIDFromBytes(run.getBytes(StandardCharsets.UTF_8)).toString(),
                wholeWorkload.clients().timeoutMillis(),
                histograms.entrySet().stream()
                        .collect(Collectors.toMap(Map.Entry::getKey, entry -> encodeHistogram(entry.getValue()))),
                context.measurements.shardWaits.stream()
                        .map(waits -> new ShardData(
                                encodeHistogram(waits.histogram()),
                                waits.refusedCount().sum(),
                                waits.backlogEndSecond().get()))
                        .toList(),
                seconds,
                evidence);
    }

    static String encodeHistogram(AbstractHistogram histogram) {
        ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
        int length = histogram.encodeIntoCompressedByteBuffer(buffer);
        return Base64.getEncoder().encodeToString(Arrays.copyOf(buffer.array(), length));
    }

    static Histogram decodeHistogram(String text) {
        try {
            return Histogram.decodeFromCompressedByteBuffer(
                    ByteBuffer.wrap(Base64.getDecoder().decode(text)), 0);
        } catch (DataFormatException e) {
            throw new IllegalArgumentException("a histogram is damaged: " + e.getMessage(), e);
        }
    }
}
