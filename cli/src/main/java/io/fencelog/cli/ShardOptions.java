package io.fencelog.cli;

import io.fencelog.api.Limits;
import io.fencelog.api.LogRecord;
import io.fencelog.client.LogOperations;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Selects one shard or all of them. */
final class ShardOptions {
    @Option(names = "--shard", paramLabel = "SHARD", description = "Selects this shard.")
    private @Nullable Integer shard;

    @Option(names = "--key", paramLabel = "KEY", description = "Selects the shard of this key.")
    private @Nullable String key;

    /** Returns the selected shard, or all shards if none is selected. */
    List<Integer> getShards(LogOperations log) {
        return shard == null && key == null
                ? IntStream.range(0, log.getShardCount()).boxed().toList()
                : List.of(getShard(log));
    }

    /** Returns those of {@code records} that have the key of {@code --key}, or all of them without that option. */
    List<LogRecord> filterRecords(List<LogRecord> records) {
        if (key == null) {
            return records;
        }
        byte[] keyBytes = key.getBytes(StandardCharsets.UTF_8);
        return records.stream()
                .filter(record -> Arrays.equals(record.key(), keyBytes))
                .toList();
    }

    int getShard(LogOperations log) {
        if (shard != null && key == null) {
            UsageException.checkMinimum("--shard", shard, 0);
            Limits.checkRange("--shard", shard, 0, log.getShardCount() - 1L);
            return shard;
        }
        if (shard == null && key != null) {
            return log.getShard(key.getBytes(StandardCharsets.UTF_8));
        }
        throw new UsageException("select a shard with exactly one of --shard and --key");
    }
}
