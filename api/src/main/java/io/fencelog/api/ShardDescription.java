package io.fencelog.api;

import java.util.SortedMap;

/**
 * The retained offsets of a shard, {@code endOffset} exclusive, and the checkpoint of each registered consumer.
 *
 * @param generation as in {@link RecordPage}
 */
public record ShardDescription(
        int shard, long trimOffset, long endOffset, SortedMap<String, Long> checkpoints, long generation) {
    /** Describes a shard that has never lost history. */
    public ShardDescription(int shard, long trimOffset, long endOffset, SortedMap<String, Long> checkpoints) {
        this(shard, trimOffset, endOffset, checkpoints, 0);
    }
}
