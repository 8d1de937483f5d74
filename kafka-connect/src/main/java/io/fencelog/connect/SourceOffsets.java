package io.fencelog.connect;

import io.fencelog.ledger.client.FeedCursor;
import io.fencelog.ledger.client.FeedCursor.Position;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.storage.OffsetStorageReader;

/** The form in which Kafka stores a cursor: the partition {@code {shard}} has the offset {@code {nextOffset, generation}}. */
final class SourceOffsets {
    private static final String SHARD = "shard";
    private static final String NEXT_OFFSET = "nextOffset";
    private static final String GENERATION = "generation";

    private SourceOffsets() {}

    static Map<String, Object> encodePartition(int shard) {
        return Map.of(SHARD, shard);
    }

    /** The worker compares partitions by their serialized form, so another spelling would be a partition that no task reads. */
    static void checkPartition(Map<String, ?> partition) {
        if (!partition.keySet().equals(Set.of(SHARD))) {
            throw new ConnectException("partition=" + partition + " must have only the field " + SHARD);
        }
        getNumber(partition, SHARD);
    }

    static Map<String, Object> encodePosition(Position position) {
        return Map.of(NEXT_OFFSET, position.nextOffset(), GENERATION, position.generation());
    }

    static Position decodePosition(Map<String, ?> offset) {
        return new Position(getNumber(offset, NEXT_OFFSET), getNumber(offset, GENERATION));
    }

    /** Returns the positions that Kafka has committed, and those of {@code defaults} for the other shards. */
    static FeedCursor readCursor(OffsetStorageReader reader, FeedCursor defaults) {
        List<Map<String, Object>> partitions = IntStream.range(
                        0, defaults.positions().size())
                .mapToObj(SourceOffsets::encodePartition)
                .toList();
        Map<Map<String, Object>, Map<String, Object>> offsets = reader.offsets(partitions);
        return new FeedCursor(IntStream.range(0, partitions.size())
                .mapToObj(shard -> {
                    Map<String, Object> offset = offsets.get(partitions.get(shard));
                    return offset == null ? defaults.positions().get(shard) : decodePosition(offset);
                })
                .toList());
    }

    private static long getNumber(Map<String, ?> fields, String name) {
        Object value = fields.get(name);
        if (!(value instanceof Long || value instanceof Integer) || ((Number) value).longValue() < 0) {
            throw new ConnectException(name + " of " + fields + " must be an integer of at least 0");
        }
        return ((Number) value).longValue();
    }
}
