package io.fencelog.cli;

import io.fencelog.api.ErrorCode;
import io.fencelog.api.FencelogException;
import io.fencelog.api.ShardDescription;
import io.fencelog.client.LogOperations;
import io.fencelog.protocol.ClusterMetadata;
import java.util.Objects;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Where {@code read} and {@code tail} start. */
final class PositionOptions {
    @Option(
            names = "--from",
            paramLabel = "OFFSET",
            description = "By default, read starts at the first retained offset, and tail at the current end.")
    private @Nullable Long fromOffset;

    @Option(
            names = "--generation",
            paramLabel = "N",
            description =
                    "From the read that ended at --from; 0 by default. Fails with HISTORY_LOST if earlier records were lost since.")
    private @Nullable Long generation;

    record Position(long offset, long generation) {}

    /** Without options, both the offset and its generation come from one description of {@code shard}. */
    Position findPosition(LogOperations log, int shard, ToLongFunction<ShardDescription> defaultOffset) {
        UsageException.checkMinimum("--generation", Objects.requireNonNullElse(generation, 0L), 0);
        if (fromOffset != null) {
            UsageException.checkMinimum("--from", fromOffset, 0);
            long requestedGeneration = Objects.requireNonNullElse(generation, 0L);
            long shardGeneration = findShardGeneration(log, shard, requestedGeneration);
            // Another shard's generation does not show that the reader has seen the loss of this one.
            if (fromOffset > 0 && shardGeneration != 0 && shardGeneration != requestedGeneration) {
                throw new UsageException(
                        "shard=%d lost history at generation=%d, not at --generation=%d; read it with --shard %d and the generation of its last read, or 0"
                                .formatted(shard, shardGeneration, requestedGeneration, shard));
            }
            return new Position(fromOffset, shardGeneration);
        }
        ShardDescription description = log.describe(shard).join();
        return new Position(
                defaultOffset.applyAsLong(description),
                generation == null ? description.generation() : findShardGeneration(log, shard, generation));
    }

    /**
     * One option serves all shards, but a shard that lost nothing in a recovery keeps its generation. It would refuse a later one
     * with a retriable error, as a leader does that has missed its recovery.
     */
    private static long findShardGeneration(LogOperations log, int shard, long requestedGeneration) {
        if (requestedGeneration <= log.getMetadata().getLostGeneration(shard)) {
            return requestedGeneration;
        }
        long shardGeneration = log.describe(shard).join().generation();
        if (requestedGeneration <= shardGeneration) {
            return requestedGeneration;
        }
        ClusterMetadata metadata = log.getMetadata();
        if (requestedGeneration > metadata.getGeneration() || shardGeneration < metadata.getLostGeneration(shard)) {
            throw new FencelogException(
                    ErrorCode.UNAVAILABLE,
                    "--generation=%d is later than generation=%d of shard=%d; the cluster has generation=%d"
                            .formatted(requestedGeneration, shardGeneration, shard, metadata.getGeneration()));
        }
        return shardGeneration;
    }
}
