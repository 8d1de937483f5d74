package io.fencelog.replica;

import io.fencelog.protocol.Generation;
import io.fencelog.raft.LogStatus;
import io.fencelog.raft.Survivor;
import io.fencelog.storage.segment.HistoryGap;
import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * The state of one replica at one moment.
 *
 * @param leader the known leader, or 0
 * @param missingRecords retained records that this replica has yet to fetch from peers
 * @param lostRecords the ranges of those records that no voter and no running replica has
 * @param formatVersion the shard's replicated format
 * @param generation the last one at whose start the shard may have lost history, or 0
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
        List<HistoryGap> lostRecords,
        long stateHash,
        int formatVersion,
        List<Integer> voters,
        List<Integer> learners,
        SortedMap<String, Long> checkpoints,
        long generation,
        LogStatus log,
        KeyStatus keys,
        @Nullable String problem,
        List<Integer> laggingVoters) {

    public boolean hasLoggedGeneration(long expectedGeneration) {
        return generation >= expectedGeneration;
    }

    public Survivor toSurvivor(int nodeId) {
        return new Survivor(
                nodeId,
                shard,
                term,
                commitIndex,
                log,
                voters,
                role == ReplicaRole.LEADER && !hasLoggedGeneration(Generation.of(term)),
                role != ReplicaRole.RECOVERING);
    }
}
