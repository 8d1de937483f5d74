package io.fencelog.replica;

import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * The state of one replica at one moment.
 *
 * @param leader the known leader, or 0
 * @param missingRecords retained records that this replica has yet to fetch from peers
 * @param formatVersion the shard's replicated format; null in the status of release 0.3.0
 * @param problem why this replica is unhealthy, or null
 * @param laggingVoters on a leader, the voters that do not answer it or lack entries that were committed a second ago
 */
public record ReplicaStatus(
        int shard,
        ReplicaRole role,
        long term,
        int leader,
        long commitIndex,
        long appliedIndex,
        long uncommittedRecords,
        long waitingRequests,
        long trimOffset,
        long endOffset,
        long snapshotIndex,
        long missingRecords,
        long stateHash,
        @Nullable Integer formatVersion,
        List<Integer> voters,
        List<Integer> learners,
        SortedMap<String, Long> checkpoints,
        @Nullable String problem,
        List<Integer> laggingVoters) {
    public ReplicaStatus {
        // The JSON of release 0.3.0 has no such field.
        laggingVoters = Objects.requireNonNullElse(laggingVoters, List.of());
    }
}
