package io.fencelog.cli;

import io.fencelog.client.FencelogTransport;
import io.fencelog.client.admin.ClusterAdmin;
import io.fencelog.protocol.ClusterMetadata;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Opens the shards that {@code keys reconcile} selects. */
final class ShardOpening {
    private final FencelogTransport transport;
    private final ClusterAdmin admin;
    private final List<Integer> shards;

    ShardOpening(FencelogTransport transport, List<Integer> shards) {
        this.transport = transport;
        this.shards = shards;
        admin = new ClusterAdmin(transport);
    }

    void openShards(@Nullable Instant newKeysSince, Set<Integer> lostNodeIds, Output output) throws IOException {
        List<Integer> unchangedShards = newKeysSince == null ? findReopenedShards() : findShardsOfOtherRecoveries();
        for (int shard : shards) {
            long timeMillis = newKeysSince == null || unchangedShards.contains(shard)
                    ? 0
                    : Math.max(1, newKeysSince.toEpochMilli());
            admin.openShard(shard, readGeneration(shard), timeMillis, lostNodeIds)
                    .join();
        }
        List<Integer> changedShards = shards.stream()
                .filter(shard -> !unchangedShards.contains(shard))
                .toList();
        StringJoiner text = new StringJoiner(" ");
        if (!changedShards.isEmpty()) {
            text.add("Absent keys count as new on shards %s, except a UUIDv7 or ULID from before %s."
                    .formatted(changedShards, Objects.toString(newKeysSince, "the recovery")));
        }
        if (!unchangedShards.isEmpty()) {
            text.add(
                    "Shards " + unchangedShards + " were opened earlier, and keep any --new-keys-since that they got.");
        }
        output.printResult(Map.of("shards", shards), text.toString());
    }

    /** Returns the shards that have lost history, and are open again. */
    private List<Integer> findReopenedShards() {
        List<Integer> recoveredShards =
                shards.stream().filter(shard -> readGeneration(shard) != 0).toList();
        if (recoveredShards.isEmpty()) {
            return recoveredShards;
        }
        ClusterMetadata metadata = admin.readMetadata().join();
        return recoveredShards.stream()
                .filter(shard -> !metadata.isClosed(shard))
                .toList();
    }

    /** The time that follows the last lost request of one recovery may precede a lost request of another. */
    private List<Integer> findShardsOfOtherRecoveries() {
        SortedMap<Integer, Long> generationsByShard = new TreeMap<>();
        shards.forEach(shard -> generationsByShard.put(shard, readGeneration(shard)));
        generationsByShard.values().removeIf(generation -> generation == 0);
        if (Set.copyOf(generationsByShard.values()).size() <= 1) {
            return List.of();
        }
        ClusterMetadata metadata = admin.readMetadata().join();
        Set<Long> closedGenerations = generationsByShard.entrySet().stream()
                .filter(entry -> metadata.isClosed(entry.getKey()))
                .map(Map.Entry::getValue)
                .collect(Collectors.toSet());
        if (closedGenerations.isEmpty()) {
            throw new UsageException("shards " + generationsByShard.keySet()
                    + " are open after different recoveries; select one with --shard to change its --new-keys-since");
        }
        generationsByShard.values().removeAll(closedGenerations);
        return List.copyOf(generationsByShard.keySet());
    }

    private long readGeneration(int shard) {
        return transport.describe(shard).join().generation();
    }
}
